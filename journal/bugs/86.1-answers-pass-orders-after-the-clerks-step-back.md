# 86.1: After the clerks' clocks step back, answers pass another member's orders

A tester, a model, found it on real daemons, while it tested the fix of [77.4](77.4-small-step-lets-answers-pass.md).

**The promise.** An order that answers another cannot get ahead of it on the tape while the clocks agree.

**How it shows.** Four clerks' clocks were 0.9 s fast, and were set right together. The publisher was no clerk, and its clock was right all along. After three such steps, 79 of 83, 72 of 99 and 57 of 100 answers came before their orders, most by about 815 ms. Of those 208 orders, 202 had no `late` mark. The publisher said `fair` for most of the third trial.

At 971e8a31 the same three steps let 18, 19 and 17 answers of 100 pass, and those that were sampled led by up to 107 ms. So it has become worse, for a reason that was not traced.

**Cause.** This is read from the code. A member whose own clock has not stepped asks the clerks only every 4 s. Until then it adds the old offset, so its orders land 0.9 s before the instants that they name. The clerks take such an instant as it is, and the answer names an earlier one.

The tester's script had answers pass 26 and 69 orders of 140 in two runs, and none in the control.

**Fix.** A clerk never takes back a time that it has told a member. Any fall of its clock begins a lead, however small, and a quick slew counts as a fall, since that is how chrony mends 0.9 s.
I had expected to rewrite three tests of the clients that set a lone node's clock back. A lone node has told no member anything, so they stand as they were.

**What failed.** I first counted only the part of a slew that was quicker than a lead fades. The time then lost twice the fade, and a member was 10 ms off after 8 s.
Next, clerks took the median of each other's leads while those were still growing, which put a member 15 ms off. A clerk now keeps its own time for 4 s after its clock last moved.

**Test.** `a_member_keeps_the_clerks_time_while_their_clocks_are_stepped_or_slewed_back` in `crates/replica/src/venue_time/tests.rs`. Its first case of four clerks was the expected failure, with a looser limit.

## State
It is fixed.
