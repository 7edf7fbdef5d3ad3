# 215.1: `prune` can delete the first snapshot after an upgrade

A tester, a model, found it on real daemons. It came with the fix of [188.2](188.2-keep-deletes-the-last-trusted-snapshot.md), and no release has it.

**How it showed.** A folder had eight snapshots of release 0.5.0. If the next one had the lowest hash of the nine, it was deleted at once, and `restore` found none though the clerks then attested it.

**Cause.** The old files were labelled with the new snapshot's block, so their hashes decided which was the oldest.

**Fix.** They are labelled with the block before, in both libraries.

**Test.** `test_the_first_snapshot_after_an_upgrade_is_newer_than_those_of_release_0_5_0`, in clients/python/tests/test_engines.py.
