# 16.3: A restart no longer cures a publisher whose opening is refused

Found by the fourth core tester, a model. Its grade is Stuck, and it is open. It came with the fix for 11.1. In 66cc63e the opening is refused too, but a restart cures the publisher, at the cost of its accepted order.

## The promise

Once the faults end, every node confirms orders again (D15). docs/guarantees.md says that a node whose opening is refused goes back at its next start, and the node's log asks for that restart.
One witness leaves here, and another loses its disk 5 s later. If the two count together, they are a third, and the case is outside the conditions, like what is left of 7.25.

## How it shows

In a venue of seven, node 1's order reaches only nodes 5 and 6, which are then cut off. Node 1 starts on a new disk, and accepts an order as it is cut off. The stray spreads, node 7 leaves, and node 4 replaces its disk.
When the cut heals, node 1 refuses orders as `catching_up`. Two restarts do not help, and the accepted order reaches no other node. If node 7 stays, all is right.

`tests/open_bugs/core_finds/restart-no-longer-cures-a-refused-opening.py` shows it.

## The cause

This is by reading. The new disk has lost its promise, so it stands by the stray that two of five have acknowledged. Three witnesses then object, which leaves too few to consent.
`Appeals::handle_objection` in crates/proto/src/confirm/appeal.rs stops the publisher at over a third of objections, but takes it back only at two thirds.
The other witnesses used to join the objectors in their next review. Since they have promised, `Review::conclude` in confirm/review.rs now has them wait for two thirds too, so nobody moves. Bug 16.1 ends in the same state.

## Why it is still open

No fix was built. The fix for 11.1 stays, since without it a restart ends the wait only by withdrawing an accepted order, and one leaver alone is enough for that.
A new disk could demand two thirds when over a third of the witnesses say that they have promised past the batch without acknowledging it. That has not been tried, and false witnesses could use it to weaken the defence of a confirmed order.
