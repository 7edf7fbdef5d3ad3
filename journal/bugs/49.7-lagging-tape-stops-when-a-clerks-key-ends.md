# 49.7: A tape that is behind stops, with all clerks voting, after a clerk's key has ended

[The tape's long record](../tape-record.md), by a model, found it in two builds in which the tape alone confirms orders. Its grade is Stall, and it is fixed in 8dd40545.

**How it shows.** Five clerks are short of cores, and their tape is 15 s behind. The signers revoke one clerk's key. The other four all say that they vote, and make no further block in four minutes.
No order is confirmed, and a node that starts stays `catching_up`.

In a second record, one of four clerks got a new disk and another rotated its key. The tape was over 20 s behind, and then made no block for a minute. A restart cured that, and it stopped again after the next rotation.
`evencast check sim --revival --seed 4954012 --seeds 1` also stopped for good at 62b3d230.

**Cause.** The tape's author takes it for bug 48.1, in which a clerk drops an opening that undecided reports still name. That needs a restarted publisher, and no change of key. The simulated seed passes with that fix.
The first case seemed to outlive a restart from its saved files, but only because they were replayed on a build with another numbering of epochs.

**Test.** No script shows it on real daemons. Three short records that aimed at it held. With that fix, it did not show in three records of 30 minutes.

**The trace.** `a_tape_that_is_far_behind_goes_on_after_a_clerks_key_has_ended` in `crates/node/src/tape/tests` plays the first case in virtual time. With the fix of 48.1 taken out, the tape stops while every clerk says that it votes. The key matters only because its node starts again, and signs a new opening.

## State

It is fixed.
