# 55.10: A new disk fetches old blocks at one window for each round trip

[The tape's long record](../tape-record.md), by a model, found it at 70690aff. Its grade is Stall, and it is fixed.

**How it shows.** A member joins 75 s before the record ends, and then meets two power cuts and a partition. Its reader, which began at block 0, has 24,902 of 25,676 blocks at the end. That breaks ToTheEnd. No block is lost.

**Cause, by reading.** It fetches 75 KB for each round trip, from one peer. A restart throws away the segment that it was writing, of up to 16 MB.

**Fix.** It goes on with the segment that it was writing. It asks a far peer for up to 16 windows in each round trip, 5 ms apart, and no longer rests for a second between segments. At a round trip of 200 ms, a simulated node fetches 3,000 blocks in 5 s, and in 82 s with one window at a time.

**Tests.** `restarts_do_not_keep_a_member_from_fetching_the_blocks_that_it_leapt_over`, and the test after it, in `crates/replica/tests/replicas`.
