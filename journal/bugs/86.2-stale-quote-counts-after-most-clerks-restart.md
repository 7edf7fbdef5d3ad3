# 86.2: A stale quote counts after most clerks restart during a lead

A tester, a model, found it on real daemons, while it tested [one time](../one-time.md). It was new: at 971e8a31 the same script's quote expired.

**The promise.** An order that is held up beyond its expiry does not count. [38.1](38.1-tape-stays-ahead-of-corrected-clocks.md) makes an exception only for a restart of all clerks.

**How it shows.** All clocks were two minutes fast, and were set right. Three clerks of four were then killed, and started again 8.5 s later. The fourth ran throughout. A quote of 3 s, whose publisher was cut off for 10 s, was confirmed in two runs of two. It expired with right clocks, and also when only two clerks restarted. A lead of two minutes takes 33 hours to fade, and the venue is exposed for that long.

**Cause.** This is read from the code. In `VenueTime::review`, a clerk that starts behind the tape takes the tape's end for its lead, and answers with that at once. Three such answers outvote the one clerk that has counted the stop.

**Fix.** A node saves the venue's time against both of its host's clocks, in the file `clock`, and goes on from that. [One time](../one-time.md#a-restart) has the reasons.

**Tests.** `the_time_counts_a_stop_of_any_clerks_whose_clocks_were_fast` in `crates/replica/src/venue_time/tests.rs`, which was the expected failure, and `test_a_stop_counts_while_the_time_is_ahead_of_the_clerks_clock` in `clients/python/tests/test_node_clock.py`, on a daemon.

## State
It is fixed.
