# 19.5: Once joiners are most of the witnesses, they stand by a publisher's first stray, and accepted orders are lost

The fifth core tester, a model, found it. Its grade is Loss, and it is fixed. It is a way round the fix for 16.1, and needs the venue to more than double while the publisher is cut off.

## The promise

An accepted order reaches every subscriber, unless its publisher loses its disk or leaves (D2). Here the disk that accepted the order never fails.

## How it shows

In a venue of seven, node 1's first order reaches only nodes 2 and 3. Node 1 starts on a new disk with the promises of the other four, and accepts an order as it is cut off. The stray spreads.
Seven or more members then join, one at a time, and each catches up before the next. When the cut heals, node 1 refuses orders as `catching_up`. After the restart that it asks for, the stray stands,
and the accepted order is on no node.

It is a race between the joiners' reviews. It showed in 1 of 2 runs with seven joiners, and in 2 of 5 with nine. It did not show with five or six, with nine that joined together, or if nodes 5 and 6 held the stray.

## The cause

The fix for 16.1 no longer counts a founder that has promised as a newcomer. But `Review::elders` in crates/proto/src/confirm/review.rs still ends the run of elders where acknowledgements thin out, although the
founders beyond that have said that they are not new. It takes nodes 2 to 4 for all who were there before, and two of those three are over a third.

## The fix

A run of low ids passes for the elders only if the witness after it has said that it is new, so no answer that is still on its way can be the one that matters most. Witnesses that have only promised count as elders wherever they stand.
The two holders are then two of six. It costs nothing but the wait for that one answer.

`members_that_double_a_venue_do_not_take_the_holders_of_a_first_stray_for_the_elders` in `crates/proto/tests/venue/reviews.rs` shows it.
