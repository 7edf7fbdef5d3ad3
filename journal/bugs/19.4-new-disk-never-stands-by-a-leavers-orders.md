# 19.4: A new disk never stands by a leaver's orders, so the holder of another version never goes back

The fifth core tester, a model, found it. Its grade is Loss, and it is fixed. It is a way round the fix for 2.9.

## The promise

A confirmed order reaches every subscriber even if its publisher leaves (D1, D17). A lost disk counts against that only "until its node has caught up". Once the faults end, every node catches up (D15).

## How it shows

In a venue of five, two processes with node 1's key sign orders under the same numbers. Node 5 is given one version and is cut off, and the others confirm the other. Member 1 is removed. Later node 2 replaces its disk
and catches up, and only then does the cut heal.

All three of node 5's peers hold the confirmed orders. Yet node 5 keeps the false version for good, tells its subscribers nothing, and says `caught_up: false`. All is right if member 1 stays, or if node 2 keeps its disk.
A joiner in place of the new disk has the same effect.

## The cause

`Reviews::follow_roster` in crates/proto/src/confirm/review.rs looks only at the chains of `roster.ids()`, which leaves out retired ids. So a new disk or a joiner fetches a leaver's chain, and never
comes to acknowledge any of it. It still counts among that chain's witnesses, and `Disputes::put_to_the_vote` in confirm/dispute.rs needs two thirds of them to have acknowledged the true batch.
Each later new disk or joiner takes one more vote away.

## The fix

A witness now reviews the chains of retired ids too, and goes on with a review though the chain is final. It also reviews a leaver's or a barred member's chain again whenever it has fetched more of it, since no publisher will solicit that.
It costs one round of questions for each such chain at a new disk.

`new_disks_stand_by_a_leavers_orders_against_another_version` in `crates/proto/tests/venue/disputes.rs` shows it.
