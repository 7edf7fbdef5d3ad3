# 86.1: After the clerks' clocks step back, answers pass another member's orders (open)

A tester, a model, found it on real daemons, while it tested the fix of [77.4](77.4-small-step-lets-answers-pass.md). It is open.

**The promise.** An order that answers another cannot get ahead of it on the tape while the clocks agree.

**How it shows.** Four clerks' clocks were 0.9 s fast, and were set right together. The publisher was no clerk, and its clock was right all along. After three such steps, 79 of 83, 72 of 99 and 57 of 100 answers came before their orders, most by about 815 ms. Of those 208 orders, 202 had no `late` mark. The publisher said `fair` for most of the third trial.

At 971e8a31 the same three steps let 18, 19 and 17 answers of 100 pass, and those that were sampled led by up to 107 ms. So it has become worse, for a reason that was not traced.

**Cause.** This is read from the code. A member whose own clock has not stepped asks the clerks only every 4 s. Until then it adds the old offset, so its orders land 0.9 s before the instants that they name. The clerks take such an instant as it is, and the answer names an earlier one.

**Script.** `tests/open_bugs/fairness_finds/answers-pass-orders-after-the-clerks-step-back.py`. Answers passed 26 and 69 orders of 140 in two runs, and none in the control.

**The fix to try.** Begin a lead at any step back of a clerk's clock, however small. Three tests of the clients need another way to make a node's time fall first. `crates/replica/src/venue_time/tests.rs` has the expected failure.
