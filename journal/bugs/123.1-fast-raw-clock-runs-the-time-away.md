# 123.1: A fast raw clock runs the venue's time away

A model found it at 475c4788, from reports of WSL2 hosts whose oscillator is 4% fast. The fix of [86.1](86.1-answers-pass-orders-after-the-clerks-step-back.md) caused it.

**How it shows.** The clerks' wall clocks were right, and their raw clocks 4% fast, by a preloaded library. The venue's time gained 2.5 s a minute, without end. In virtual time, an hour's stall or stop of such a clerk gave a lead of 144 s.

**Cause.** Any gap of over 0.1% between the two clocks was taken for a wall clock that was being slewed back. [One time](../one-time.md) assumed that the kernel corrects 0.05% at most, but its `tick` corrects 10%. A slew and a corrected oscillator give the very same readings, on every clock of the host.

| Option | Outcome |
|---|---|
| Never count a slew | Not built. It brings 86.1 back: a member that asks every 4 s is 330 ms off a slewing clerk |
| Measure against `CLOCK_MONOTONIC` | Not built. That clock is slewed too, so it is the first option |
| Learn the oscillator's rate | Not built. A start during a slew learns a wrong one, and a rate that comes and goes still adds to the lead each time |
| **A gap counts as a slew only if its start was seen, and only up to an allowance of 1 s** | Built, in `venue_time/slew.rs`. The allowance returns at the rate at which a lead fades, and only while the clocks keep together |

Any other gap is left in doubt. It widens the bounds from the clerks' answers, so that the raw clock cannot prove a right wall clock wrong, and it adds nothing to a lead. A gap of up to an eighth of a stall or a stop is no step.
A member now also asks often while a clerk's lead grows. It has therefore begun to before the allowance runs out.

**Measured.** In virtual time, raw clocks from 10% slow to 10% fast leave every node within 0.25 ms of the wall clocks, whichever nodes have them. Raw clocks that turn fast ten times never give a lead of over 1 s, and it fades wholly. On real daemons the script passes.

**The cost.** Once a slew of most clerks outlasts the allowance, their time runs 8% slow with it, and members follow within 25 ms in the test, where they were within 10. If an earlier slew has spent most of the allowance, a member can be 4 s late to notice. A daemon that corrects a fast oscillator by steps still adds each step to the lead, since those clocks really were fast.

**Tests.** `right_clocks_are_followed_however_wrong_the_raw_clocks_rate` and the three after it, in `crates/replica/src/venue_time/tests.rs`.

## State
It is fixed.
