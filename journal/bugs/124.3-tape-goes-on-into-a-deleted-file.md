# 124.3: An archive, or a node's tape, goes on into a deleted file

A tester, a model, saw it at an archive ([117](117-leads.md)). A node's tape has the same code. In a test, a node called 100 blocks synced, and had none after a restart. The log already checks its files' names, and has tests of that.

**Cause.** A sync of an open file succeeds after its name has gone. Only the scrubber looked at names, and a round over a long tape takes days.

**The fix.**

- Each sync also checks that the last segment still has its name. If not, the sync fails, and the path for a failed sync writes the segment again from the open file. A file that has taken the name is set aside.
- The scrubber lists the folder every 5 s. The blocks of any other deleted file are then `missing`, and are fetched again.
- An archive writes its copy of the rosters again if that has gone.

I first took a file that had become shorter for a lost one too. `a_disk_that_reads_nothing_is_noticed_without_a_reader` then failed, since the tape replaced a file that only could not be read for a while. A short file stays what it was: damage, which the scrubber finds.

**Tests.** `files_that_are_deleted_under_it_are_written_again_or_listed_as_missing` in crates/replica/tests/replicas/vaults.rs, and `a_tape_that_is_deleted_or_replaced_under_a_node_loses_no_block_that_it_calls_synced` in disks.rs beside it. Both failed without the fix.
