# Keeping idle senders fresh

Figures are simulated.

## The problem
After a route shortens, a sender's copies are early until it notices. At 4,000 senders an idle one has a turn at each router once in two minutes, and the aim is
no early copy after 20 s. [Probing harder is not allowed](probe-budget.md).

## The design
Members can be pinged without limit, and an answer cannot come too soon. So each node pings a member every 300 ms. An answer that beats its anchor sends scouts to
eight more behind it, and two such answers cap the anchor until it is next timed. Whoever finds a fall prompts its neighbours and the members at the far end.

| After one fall, scouts go to | |
|---|---|
| Anchors about as far away (fbe9c7e) | It misses a change in the sender's own uplink, which moves every anchor |
| **Every anchor: eight behind those about as far away, two behind the rest** (9048c3f) | A few hundred pings, at most once in 5 s, and none to a router |

With probes alone, 1,000 nodes, 60 trunks shortening by 1 to 20 ms and a seventh of the members answering late, a pair was over 1 ms early for 1.0 s on average,
at one ping in 600 ms. The slowest were small cities, at 5 to 10 s, where few senders ping few members. That is why the pace was doubled.

## A figure that was not about freshness
The `stale` scenario had 0.05% of early copies "after 20 s". I rebuilt the scouts before I saw that the phase named "before" had them too, when no route had changed.
They were orders still held when the next phase's change came. With half a second without orders before each change there were none at 1,000 nodes.

## What is still missed

| With slow replies and phantom hops | Early copies | Aim |
|---|---|---|
| `stale`, 4,000 nodes, false prompts, 20 s after the idle changes (18cdac4, seed 1) | 0.003%, by up to 6 ms | None |
| The same, 20 s after the changes under load | 0.017%, by up to 7 ms | None |
| The same two with no false prompts | 0.0001% and 0.003% | None |
| Ten minutes of churn, 1,000 nodes, no stalls (54e8cf7, three seeds) | 0.012 to 0.018% | 0.005% |
| The same with stalls, seed 1 | 0.011% | |

I did not trace these copies to their readers. One estimate was still 5 ms too high at the end of `stale`, which is the size of its change to a last link: with fewer than
two honest members behind an anchor, only the sender's own turn helps. Doubling the pings did not move the churn figure (0.0106% before). An earlier build had 0.008% in
150 s with no change of route, so I blamed senders' stalls. The runs without stalls show that this was wrong.

## What a colluder can still do
**Hide a shortening of its own last links.** It answers pings late, so only a probe to a router shows the change. A sender's turn at that anchor is now a trace, which
no queue can fool, so the gain ends with the next turn if the anchor leads to nobody else. That is a second or two for a busy sender, and a sweep for an idle one.
At 500 nodes over 30 s (54e8cf7), the best colluder gained 4.9 ms on average, and no estimate was over 75 us too high by the end.

| Option | Why not |
|---|---|
| Believe a prompt | A false one would make any peer late |
| Believe more prompts than 15% of the venue could make | 600 senders take 18 s to see it, and then send 2.4 million notes |
| The member's panel checks at once, and a quorum lowers the credit for all | It would end the gain in about a second at any size, and is the next thing to build. It still misses 250 us over 10 s, which needs under 0.2 s |

**Make its neighbours late for one sweep.** Two colluders behind an anchor can answer early through their private line. Once the anchor has been timed they lose their
voice with that sender. Asking for most of the scouts would stop it, and would let slow liars hide a true fall. Late is the smaller wrong.

**Pick the port of the quick branch.** Its gain is the lateness that it sheds: a flow on the slow branch is credited half of the extra round trip, and is late by the other
half. [Crediting it all](gates.md) removes the gain, and puts the estimate 2.6 ms above half the round trip. The two aims cannot both be met by an estimate. Choosing
each peer's source port so that orders take the quick branch would meet both, at the price of many sockets. At 200 nodes the best colluder gains
2.3 ms on `internet` and 1.1 ms on `routed`.

## Wrong guesses
- **That a fall is seen whole.** A probe in flight across the change shows half of it, and that became the floor for a sweep. Scouts now follow every fall.
- **That an address which was blind stays blind.** A host kept one quiet while its panel surveyed, then played routers behind it, and was credited 100 ms. A trace
  now stops at the last router, and behind a swallowed address at the anchor that it knows.
