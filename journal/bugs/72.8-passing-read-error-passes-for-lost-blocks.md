# 72.8: A passing read error passed for lost blocks

The model that wrote [the new store](../holding-the-tape.md) found it, in a record of clients under 84 faults. That store had caused it. Its grade is Promise, and it is fixed.

**How it showed.** The disks of both of an archive's sources failed every read for some seconds. They told the archive that its next blocks were past their retention. It leapt over them, and its reader was told `unreadable` for 2 s, until the archive had fetched them.

**Cause.** Any failed read took its blocks out of the set that is held. The node then closed its segment and fetched them again, and did the same when it could not read the patch.

**Fix.** As in the log, an error counts as a bad sector only if the disk reads elsewhere.

**Test.** `a_disk_that_reads_nothing_for_a_moment_has_lost_no_block` in `crates/replica/tests/replicas/disks.rs`.
