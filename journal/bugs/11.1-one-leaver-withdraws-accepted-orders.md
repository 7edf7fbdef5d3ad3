# 11.1: One member's leaving makes the witnesses stand by a stray, and an accepted order is withdrawn

Found by the third core tester, a model. Its grade is Loss, and it is fixed. It is a way round the fix for 7.25.

## The promise

An accepted order reaches every subscriber, unless its publisher loses its disk or leaves (D2). Once the faults end, every node confirms orders again (D15).
Here the disk that accepted the order never fails. One witness of six leaves, which is within the conditions, and no witness loses a disk.

## How it shows

In a venue of seven, node 1's order reaches only nodes 2 and 3, which are then cut off. Node 1 starts on a new disk with the promises of the other four.
It accepts an order, and is cut off as nodes 2 and 3 return, so their stray spreads. Node 7 then leaves, and the cut heals. Node 1 now refuses every order as
`catching_up` until it is restarted. At that start it withdraws the accepted order, which ends on no node. If node 7 stays, all is right.

## The cause

`Review::conclude` in crates/proto/src/confirm/review.rs has a witness stand by what `blocking` of the present witnesses have acknowledged. Two holders of six
left a quorum for the opening, but two of five are `blocking`. The change of roster starts a review at every witness that has fetched the stray, so all of them acknowledge it, although
each has promised the publisher a later number on a chain without it. All five then object to the honest opening. The same should follow whenever a venue shrinks from
3k + 1 members to 3k with k holders, and at any later restart of a witness.

## The fix

A witness that has promised a number stands by an earlier batch only if two thirds of the witnesses have acknowledged it. It may itself be part of the quorum that passed over the batch, and it cannot know who else was.

To stand by nothing below a promise was rejected. A dishonest publisher could then ask each new disk for a promise, and so leave its chain undefended. For the same reason a witness that holds a chain, and has said nothing of it yet, gives no promise in its first 2 s. That is the cost.

`witnesses_that_have_promised_do_not_stand_by_a_stray_because_a_member_has_left` in `crates/proto/tests/venue/reviews.rs` shows it.
