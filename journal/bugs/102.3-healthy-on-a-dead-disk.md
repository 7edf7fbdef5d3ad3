# 102.3: An archive or a node says `disk_ok` while its disk fails every read

A tester, a model, found it at 311b138f on real daemons, from [an earlier lead](94-leads.md).

**Promise.** `disk_ok`, `status` and `/health` tell an operator of a failing disk.

**How it shows.** An archive's disk fails every read for 40 s. Each reader is told that the block cannot be read from the disk, but the archive says `disk_ok` and passes for healthy. That happened in two runs of two. A node did the same for 36 s in one run, and its `status` exited with 0.

In one more run, none of an archive's syncs ended for 40 s, and it stayed healthy too.

**Cause.** If the disk reads nothing at all, `Reader::held_entry` and `Reader::check` rightly keep the blocks as held. But they record no failure, and an archive's `disk_ok` looks only at missing blocks and at failed writes and syncs. `keep_synced` reports a sync only once it has returned.

**A disk that hangs.** An archive now reports one once no sync has ended for 10 s. Its `status` also ignored every failure of the disk, and now says `DISK` and fails. The last test of `clients/python/tests/test_archive.py` has both.

**Script.** Commit 876cbb38 has it, as `tests/open_bugs/operator_finds/archive-is-healthy-on-a-dead-disk.py`. `DISK=sync-hangs` shows the second case. The node's case has no script.

## State

Both cases have a fix. The scrubber now tries the disk each second, and `disk_ok` is false while it reads nothing or an archive's sync hangs. The script passed once in each form, and `a_disk_that_reads_nothing_is_noticed_without_a_reader` in `crates/replica/tests/replicas/disks.rs` guards the first.
