# 90.6: One bad bit costs every block of its record (open)

A model that was fixing the log found it, with the tester's script for [72.3](72.3-start-cuts-the-tape-at-a-bad-bit.md). Its grade is Loss.

**How it showed.** One bit flipped in an archive that had the only copy. On a busy machine, it then lacked 21 blocks in a row, with 1,528 confirmed orders. The script allows 12, and passed in two other runs. An earlier run of its control lost 32.

**Cause.** Blocks that become final together are stored as one record, with one checksum, and a tape that is behind makes many final at once. We did not inspect the file of that run, but the test below shows the same loss.

**A fix to try.** The sound bytes stay on the disk. Each block names the hashes of its batches, so a reader could be given the blocks whose batches all match. Entries are now read, served and fetched only whole.

**Test.** `one_bad_bit_in_a_long_record_costs_one_block` in `crates/replica/tests/replicas/disks.rs` is expected to fail.

## State

It is open, and no fix has been tried.
