# 83.12: Three fast clocks of seven can set the time (open, no test in CI)

A model that read [an earlier account](../one-answer.md) found that it had no number. It was not run again.

**How it shows.** If three clerks of seven have fast clocks while two of the others are down, the venue takes the fast time.

**Cause.** The clerks must agree on one time, and the fast ones are then most of those that run. The passing test `three_fast_clocks_of_seven_yield_unless_two_right_ones_are_down` holds the present rule.

No fix has been tried since, and no test is expected to fail for it.
