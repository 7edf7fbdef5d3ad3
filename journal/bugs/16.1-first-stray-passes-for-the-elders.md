# 16.1: One new witness stands by a publisher's first stray, and that publisher never confirms again

Found by the fourth core tester, a model. Its grade is Loss, and it is fixed. It came with the fix for 7.1, and 66cc63e does not have it.

## The promise

An accepted order reaches every subscriber, unless its publisher loses its disk or leaves (D2). Once the faults end, every node confirms orders again (D15).
Here the disk that accepted the order never fails, and only one witness joins or loses its disk.

## How it shows

In a venue of seven, node 1's first order reaches only nodes 2 and 3, which are then cut off. Node 1 starts on a new disk with the promises of the other four, and accepts an order as it is cut off.
The stray spreads, and one member joins, or node 7 replaces its disk. When the cut heals, node 1 refuses orders as `catching_up`, and its log asks for a restart. The restart does not help, and
the accepted order reaches no other node. If nodes 5 and 6 hold the stray instead, all is right.

## The cause

`answer` in crates/proto/src/confirm/review.rs calls a witness new if it has acknowledged none of the chain. That is also true of the founders that never got a first order, and that have promised a later number.
`Review::elders` then takes the two holders, which have the lowest ids, for those who were there before. The new witness has promised nothing, so it stands by their stray.

Three witnesses then object to the honest opening, which leaves too few to consent. They are also short of the two thirds that `Appeals::handle_objection` in confirm/appeal.rs needs before the publisher goes back at a start.
The others never join them, since the fix for 11.1 keeps a witness that has promised from standing by the stray.

## The fix

A witness that has given the publisher a promise is no newcomer. An honest opening has the promises of two thirds, so newcomers are then never most of the witnesses unless the venue has really grown. It costs nothing.

`the_holders_of_a_publishers_first_stray_do_not_pass_for_the_elders` in `crates/proto/tests/venue/reviews.rs` shows it.
