# 5.13: asymmetric routes, skipped holds and the full load (a limit)

**Found by** the project's own measurements, and listed by the reader of its records, a model. No fix was built then, for the reasons below.

## Asymmetric routes cost 46 to 160 ms without posts
Take a sender and a router whose ways out and back take `a` and `b`. Now move `d` from the way back to the way out. Every round trip that the sender can time is the same, and so is every reply's TTL and address.
The copy arrives `d` later all the same. So no rule that rests on the sender's own probes can tell the two networks apart, and it must be wrong by `d / 2` on one of them.
Nor do the members' clocks help unless they are trusted: set the far one back by `d`, and every time that it reads is the same too. Being late on purpose is no way out, since the two networks could as well be swapped between two peers.

Only a clock at the far end can show `d`, and that clock must belong to somebody.

| Whose | What came of it, simulated |
|---|---|
| The receiver's, or its neighbours' | The head start fell from about 30 ms to 9, and [a lie of 20 ms gained 19.9](../unprovable-distance.md#asymmetry) |
| The publisher's own, on a host near the receiver | That is a [post](../../docs/posts.md), and it is the remedy |

## Nothing makes a publisher hold its own orders
A publisher knows its order before anyone else, and chooses when to hand it to its node. An order that was made late and sent at once to a near peer draws the same packets there as one that was made earlier and held.
Only the far peers see it late, and a queue on the way would explain that as well. Peers could refuse an order that most of them got late, but that needs a vote on every order, and clocks that agree.
It is a matter for the layer that orders trades, which this one is not.

## Real daemons have never carried the full load
4,000 nodes at 20,000 orders a second need some 2,400 cores for the nodes alone, at the 0.6 cores that one was measured to take. The project has never had that many. The figures at that size are simulated, and say so.

## Tests
The first two are expected failures in tests/attacks/open_bugs.rs. The third is a measurement that was not made, and has no test.

## State
| Part | |
|---|---|
| Lopsided routes | **No fix is possible** without posts. The two networks above give every host the same packets at the same readings of its clock. Trusting members' clocks was tried, and paid a liar 19.9 ms of 20 |
| A skipped hold | **No fix is possible** for who reads first. A near peer gets the same bytes at the same moment whether the order was held or was made late. To tell, it must wait for word from far peers, and then a liar, which does not wait, reads before it. The tape can only mark such an order afterwards, and what it still gains there is 83.8 |
| The full load on real daemons | It is a measurement that needs 2,400 cores, and no fault in the product is known |
