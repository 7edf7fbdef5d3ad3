# 16.3: A restart no longer cures a publisher whose opening is refused

Found by the fourth core tester, a model. Its grade is Stuck, and it is fixed. It came with the fix for 11.1. In 66cc63e the opening is refused too, but a restart cures the publisher, at the cost of its accepted order.

## The promise

Once the faults end, every node confirms orders again (D15). docs/guarantees.md says that a node whose opening is refused goes back at its next start, and the node's log asks for that restart.
One witness leaves here, and another loses its disk 5 s later. If the two count together, they are a third, and the case is outside the conditions, like what is left of 7.25.

## How it shows

In a venue of seven, node 1's order reaches only nodes 5 and 6, which are then cut off. Node 1 starts on a new disk, and accepts an order as it is cut off. The stray spreads, node 7 leaves, and node 4 replaces its disk.
When the cut heals, node 1 refuses orders as `catching_up`. Two restarts do not help, and the accepted order reaches no other node. If node 7 stays, all is right.

## The cause

This is by reading. The new disk has lost its promise, so it stands by the stray that two of five have acknowledged. Three witnesses then object, which leaves too few to consent.
`Appeals::handle_objection` in crates/proto/src/confirm/appeal.rs stops the publisher at over a third of objections, but takes it back only at two thirds.
The other witnesses used to join the objectors in their next review. Since they have promised, `Review::conclude` in confirm/review.rs now has them wait for two thirds too, so nobody moves. Bug 16.1 ends in the same state.

## The fix

The two thresholds did not meet. Of five witnesses, two are over a third, so a new disk stood by their stray. But the other three are a decisive number, so they would have let the opening through, had the new disk not joined the two.
That happens whenever the witnesses are two more than a multiple of three, which is what one leaver makes of a venue of 7 or 10.

A new disk or joiner now stands by a batch only if those that have acknowledged it could refuse an opening without it. That is three of five. It gives up no safety, since at least so many honest witnesses hold any confirmed order
while under a third have failed. `the_thresholds_hold_with_under_a_third_false` in confirm/jury.rs checks that for every size. It costs one more answer in such venues.

The fix for 11.1 stays. To go back at a restart on a third of objections would withdraw an accepted order. To count those that have promised would let false witnesses weaken the defence of a confirmed one. Neither was built.

`a_new_disk_does_not_give_the_holders_of_a_stray_the_vote_that_they_lack_after_a_member_has_left` in `crates/proto/tests/venue/reviews.rs` shows it.
If so many leave that the holders alone can refuse the opening, the publisher still stalls, as [bug 7.25](7.25-new-disk-stands-by-a-stray.md) tells.
