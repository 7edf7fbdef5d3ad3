# 55.10: A new disk fetches old blocks at one window for each round trip

[The tape's long record](../tape-record.md), by a model, found it at 70690aff. Its grade is Stall, and it is open.

**How it shows.** A member joins 75 s before the record ends, and then meets two power cuts and a partition. Its reader, which began at block 0, has 24,902 of 25,676 blocks at the end. That breaks ToTheEnd. No block is lost.

**Cause, by reading.** It fetches 75 KB for each round trip, from one peer. A restart throws away the segment that it was writing, of up to 16 MB.

**What to try.** Keep several windows in flight, and go on with a draft after a restart. A test in `crates/replica/tests/replicas` shows the second, and is expected to fail.
