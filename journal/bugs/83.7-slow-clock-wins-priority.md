# 83.7: A slow clock wins priority (a limit)

A model that read [an earlier account](../one-hold.md) found that it had no number.

**How it shows.** A member with a slow clock gains up to 25 ms of priority on the tape.

**Cause.** The clerks allow a notice 25 ms, and cannot tell a slow clock from a slow route.

## State

No fix is possible. Take a member whose clock is 20 ms slow, 40 ms each way from every clerk, and one whose clock is right, with 60 ms out and 20 ms back. Each gets the same answers at the same readings of its own clock, and each clerk gets the same notices and copies at the same times.
So no node can act differently in the two cases, and a rule that took the first one's gain would take as much from the second. Only an outside source of time tells them apart, and a member that wants the gain would not run one. The gain is less than that of a skipped hold ([5.13](5.13-asymmetry-and-holds.md)), and the 25 ms of grace bound it.
`a_slow_clock_is_told_from_a_lopsided_route` in `crates/replica/src/venue_time/tests.rs` plays both members, and is expected to fail.

Colluders can also lower the common hold by claiming a short reach. That cannot be told from members that are near to all others, unless the highest claims count, and then one colluder could lengthen every hold.
