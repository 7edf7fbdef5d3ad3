# 72.1: One bad byte near the log's end lost the accepted orders after it

A tester of the tape, a model, found it. Its grade is Loss, and it is fixed.

**How it showed.** A node was cut off, accepted 20 orders, and was killed. One byte of an earlier record, which was another member's order, was then damaged. The node started and traded, and none of the 20 reached the tape.

**Cause.** A start took any bad frame in the log's last 2 s or so for a torn write, and cut the file there, whatever followed it. [32.1](32.1-copy-past-a-bad-sector-loses-all-later-orders.md) had mended one road to that cut.

**Fix.** A start never cuts off a sound frame. Only bad frames with nothing sound after them count as a torn write. [The decision](../durable-file.md#torn-or-damaged) has the other options. The note that 32.1 added is deleted.

**Cost.** If a power cut keeps a later sector of the last commit and loses an earlier one, the node now treats that as damage. It fetches the lost batches, and its subscribers wait for them.

**Test.** `one_bad_bit_just_before_a_crash_costs_no_own_batch` in `crates/store/src/tests/power_cuts.rs` failed at its first bit without the fix. `records_after_a_lost_sector_never_come_back` demanded the cut, and `a_lost_sector_costs_only_its_own_records` replaces it.
