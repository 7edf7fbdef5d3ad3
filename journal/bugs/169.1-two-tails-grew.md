# 169.1: Two tails are longer than in 0.4.0 (open, no test in CI)

**How it shows.** [The figures](../../docs/figures.md#one-real-node-among-4000) ran both releases in turn. The busiest publisher's copies left later at p99 in all three pairs, and so did the hand-over of a node that is its venue's only clerk. A member also takes about 214 MiB, against 153.

**Cause.** Neither was traced. The first appeared with [fewer batches](../fewer-batches.md), which also saved a core and a fifth of the link. The second may come from the log's syncs or from the allocator, but that is a guess.

The publisher's tail has since been traced and mended, as [the busiest sender](../the-busiest-sender.md) describes.

Only a timing shows either, so no test is expected to fail.
