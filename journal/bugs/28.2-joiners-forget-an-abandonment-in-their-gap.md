# 28.2: Members that join together never learn of an abandonment in their gap

The eighth core tester, a model, found it. Its grade is Wrong, and it is fixed. It is a way round the fix for 3.9. The form in which the publisher is down came within reach with the fix for 23.4.

## The promise

An order that one subscriber is shown reaches all of them, or else that subscriber is told `abandoned` (D9). docs/log-format.md says that this holds after retention too.

## How it shows

In a venue of four, a subscriber is shown an order that node 1 then loses with its disk. Node 1 trades on until the logs wrap, and five members join at once. The subscriber resumes at one of them.
Each of the five tells it `fork` and `gap`, and no `abandoned`, so it keeps an order that nobody else has. A founder tells it `abandoned`. Three joiners are enough if node 1 is down. If the members join one at a time, each tells it `abandoned`.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

`Retention::is_voted_gone` in crates/proto/src/repair/retention.rs gives up the hole on the word of a few, since it counts peers that are stuck too. But `Retention::missed_jumps` still wants a jump named by over half of all who were drawn,
and the stuck peers name none. So the joiner takes the gap with no jumps, and never asks again. It does get the receipt of the opening, or the proof of the fork, which would show the jump.

## The fix

Where the vote needed stuck peers, a node now also takes the jumps that its search finds, in crates/proto/src/repair/missed.rs. The search asks the publisher and every witness. A jump counts if most of those that have passed it name it, if they are at least two, and if the lowest id is one of them.

To count the poll's few voters alone was rejected. In a draw of twelve with one voter, one colluder could have had confirmed orders abandoned. The signed opening would not do either, since the witnesses may have refused it.

A false founder with the lowest id can still hide a jump from such joiners, and so can the absence of all founders but one. To believe a lone founder would let it have confirmed orders abandoned. The test of that in `jumps.rs` is expected to fail.

**Test.** `members_that_join_together_learn_the_jumps_in_their_gaps_and_no_false_ones` in `crates/proto/tests/venue/jumps.rs`.

## Since the tape decides

The jumps in a gap come from the tape, since [repair goes by the tape](../history-by-the-tape.md). The forms that were expected to fail are now part of `members_that_join_together_learn_the_jumps_in_their_gaps_and_no_false_ones`.
