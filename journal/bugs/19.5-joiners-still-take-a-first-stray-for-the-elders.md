# 19.5: Once joiners are most of the witnesses, they stand by a publisher's first stray, and accepted orders are lost

The fifth core tester, a model, found it. Its grade is Loss, and it is open. It is a way round the fix for 16.1, and needs the venue to more than double while the publisher is cut off.

## The promise

An accepted order reaches every subscriber, unless its publisher loses its disk or leaves (D2). Here the disk that accepted the order never fails.

## How it shows

In a venue of seven, node 1's first order reaches only nodes 2 and 3. Node 1 starts on a new disk with the promises of the other four, and accepts an order as it is cut off. The stray spreads.
Seven or more members then join, one at a time, and each catches up before the next. When the cut heals, node 1 refuses orders as `catching_up`. After the restart that it asks for, the stray stands,
and the accepted order is on no node.

It is a race between the joiners' reviews. It showed in 1 of 2 runs with seven joiners, and in 2 of 5 with nine. It did not show with five or six, with nine that joined together, or if nodes 5 and 6 held the stray.
`tests/open_bugs/core_finds/joiners-still-take-a-first-stray-for-the-elders.py` shows it.

## The cause

The fix for 16.1 no longer counts a founder that has promised as a newcomer. But `Review::elders` in crates/proto/src/confirm/review.rs still ends the run of elders where acknowledgements thin out, although the
founders beyond that have said that they are not new. It takes nodes 2 to 4 for all who were there before, and two of those three are over a third.
