# 86.2: A stale quote counts after most clerks restart during a lead (open)

A tester, a model, found it on real daemons, while it tested [one time](../one-time.md). It is open, and new: at 971e8a31 the same script's quote expired.

**The promise.** An order that is held up beyond its expiry does not count. [38.1](38.1-tape-stays-ahead-of-corrected-clocks.md) makes an exception only for a restart of all clerks.

**How it shows.** All clocks were two minutes fast, and were set right. Three clerks of four were then killed, and started again 8.5 s later. The fourth ran throughout. A quote of 3 s, whose publisher was cut off for 10 s, was confirmed in two runs of two. It expired with right clocks, and also when only two clerks restarted. A lead of two minutes takes 33 hours to fade, and the venue is exposed for that long.

**Cause.** This is read from the code. In `VenueTime::review`, a clerk that starts behind the tape takes the tape's end for its lead, and answers with that at once. Three such answers outvote the one clerk that has counted the stop.

**Script.** `tests/open_bugs/fairness_finds/stale-quote-counts-after-most-clerks-restart.py`.

**The fix to try.** Save the lead, so that a clerk that restarts goes on from it. `crates/replica/src/venue_time/tests.rs` has the expected failure.
