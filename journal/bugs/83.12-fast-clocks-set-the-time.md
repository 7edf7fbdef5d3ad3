# 83.12: Three fast clocks of seven can set the time (a limit)

A model that read [an earlier account](../one-answer.md) found that it had no number.

**How it shows.** If three clerks of seven have fast clocks while two of the others are down, the venue takes the fast time.

**Cause.** The clerks must agree on one time, and the fast ones are then most of those that run. The passing test `three_fast_clocks_of_seven_yield_unless_two_right_ones_are_down` holds the present rule.

## State

No fix is possible. Five clerks of seven are faulty here, and the tape bears two. A node sees three clerks step ahead, two stay, and two fall silent. It sees just the same if all clocks were slow, three have been set right, and the two that stay are false.
Staying would then let two clerks of seven hold the time back, and keep stale quotes alive. Stopping the tape would let them stop it. Following costs only quotes that expire early, so that is what a node does.
`three_fast_clocks_of_seven_yield_to_two_right_ones` in `crates/replica/src/venue_time/tests.rs` is expected to fail.
