# 90.2: A new archive left out every block from before its clerks changed their keys

A tester of the operator's tools, a model, found it in release 0.4.0. Its grade is Loss, and it was fixed together with [73.15](73.15-two-new-archives-wait-for-each-other.md).

**How it showed.** Three of four clerks changed their keys, and the nodes no longer had block 0. A new archive then left out about 1,700 confirmed orders that all four sources served, and listed nothing as missing. It did so in three runs of three.

**Cause.** The archive passed over each checkpoint that the present keys did not vouch for, and began at the first that they did. It never asked for what lay before that.

**Fix.** An archive now uses [the same fetcher as a node](../holding-the-tape.md). It lacks every block before its checkpoint, and proves them by their hashes, backwards.

**Test.** `it_ends_with_every_block_that_any_source_has` in `crates/replica/tests/replicas/vaults.rs` begins one archive with no block. It failed when the old behaviour was put back.

## State

It is fixed.
