# 90.3: An archive never fetched a hole whose first block no source had

A tester of the operator's tools, a model, found it in release 0.4.0. Its grade is Loss, and it was fixed together with [73.15](73.15-two-new-archives-wait-for-each-other.md).

**How it showed.** Two archives named each other as sources. One lacked blocks 12 to 68, and the other 12 to 20. The first never fetched blocks 21 to 68, which held about 2,000 orders. That happened in three runs of three.

**Cause.** It asked only for the first block of each range that it lacked.

**Fix.** An archive now uses [the same fetcher as a node](../holding-the-tape.md). A source that lacks a block says which it holds next.

**Test.** In `it_ends_with_every_block_that_any_source_has` in `crates/replica/tests/replicas/vaults.rs`, the source lacks the start and the middle of a hole. It failed when the old behaviour was put back.

## State

It is fixed.
