# 10.8: a listed sender on a spare uplink sends its near peers' copies early

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong.

## The promise
Each order lands on every peer at the same instant. docs/distance.md says that a queue in the sender's uplink is taken out of its other round trips, and that each cause's remedy cures it.

## How it shows
Every router and host answers. The publisher's router moves to a spare uplink of 40 ms, and its listed anchor still answers, by way of the core. Its near peer is then credited nothing, and reads 14 ms before the others. `peers` calls every peer late, and says that their last links are false, though those facts are true. It showed in 2 runs of 2. With a spare uplink of 15 ms the gap was 5 ms for the 80 s that were watched, and the publisher said `degraded`. The control, in which the anchor is cut off, reads within 0.1 ms.

## The cause
There were two, and the script showed only the first.

1. In the script's network, the sender's own anchor answered only by way of the spare uplink. The sender had given it up at its start, and now took it up again and forgot every station's samples. It kept the gateways' old round trips, which then looked nearer than the roster says, and had the new queue taken off them as well.
2. The tester's reading of the code was true too. If the echo to the own anchor grows by more than a near peer's whole round trip, that peer's credit stops at zero, and it loses less than the others.

## The fix
Forgetting the stations' samples now renews every cap too. And when a station past the exit twice answers sooner than the queue, only its round trip is taken off the others, for as long as that lasts.
The margin still goes by the whole queue, so a neighbour gains nothing if it can fake that. The sender's neighbours stay late, and are told `uplink`, until the roster lists the new uplink.

## Tests
`a_spare_uplink_moves_every_credit_alike` and `an_own_anchor_that_answers_only_by_the_spare_uplink_leaves_no_old_cap`, in `listed::tests` in crates/distance.
