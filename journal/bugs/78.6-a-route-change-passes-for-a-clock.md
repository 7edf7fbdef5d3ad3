# 78.6: a change of route passes for a move of a clock

**Found by** the fairness tester, a model, on real routers at 971e8a31. It is fixed, as far as the two can be told apart.

**How it showed.** A haul of 60 ms out and 40 back became 40 and 60. The post's peers read 20 ms early, and would have for 35 minutes. The owner said `degraded`.

**Cause.** The two hosts see just what they would if the owner's clock had gained 20 ms. Nothing that chrony said later could refute that.

**No choice is safe under both explanations.** If the owner obeys a false move, the post's peers are early. If it ignores a true one, its own peers are early by as much. Only a third clock can decide.

**Fix.** Each host counts chrony's measurements, and a post adds its count to the end of its pulse, where 0.4.0 ignores it. A jump is taken back once both daemons have measured three more times, and their bounds are still under a quarter of it. A borrower needs only its own daemon's word. A creeping move is never taken back so, because a source that smears a leap second vouches for its own error.

I first meant to infer a measurement from a fall in the bound, which needs no new field. But the bound also falls while chrony slews an old offset away.

**Cost.** The peers are still early, under `degraded`, for three of chrony's polls. If a time server jumps and chrony follows it, that is now believed after three polls too, like any error that chrony does not report (5.9).

**Tests.** `routes_that_trade_places_pass_for_a_clock_only_until_both_sources_have_looked_again`, and two in `drift.rs`.

## State
It is fixed, but for [95.2](95.2-traded-routes-pass-for-a-clock.md), for which no fix is possible.
