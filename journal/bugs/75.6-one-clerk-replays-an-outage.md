# 75.6: One false clerk makes honest leaders replay an outage slot by slot

A reviewer, a model, found it by reading 971e8a31. It was shown in a unit test, and not on daemons. It is fixed.

**How it showed.** After a stop of 1,000 slots, one clerk of four sent a report with a made-up row for each slot. The leader made an empty block for each, where one would have covered them all.

**Cause.** A block's slot is that of its earliest report, and a leader left out an early report only if it was empty.

**Fix.** A leader also leaves out a report that is over 2 s earlier than anything of which a third of the clerks speak, if the quorum can spare it. No row of it could have counted. Only the leader's choice has changed, so every release accepts the result.

**Test.** `a_stop_is_replayed_slot_by_slot_only_if_a_third_of_the_clerks_speak_of_it` in crates/tape/tests/rules/backlogs.rs, which failed before the fix.
