# 5.5: `fair` and `on time` are said of peers that are served late (a limit)

**Found by** the fairness tester and the hosts tester, both models, on real daemons and Linux routers at 44c44f3. The figures are from single runs of their scripts.

| How it showed | The cause | The fix |
|---|---|---|
| A joiner read 61 ms late for 15 s, and a member whose subnet had just been vouched for read 63 ms late for 4 s. The publisher said `fair` for 308 of 308 and 73 of 78 of those orders | After its start, the survey counted only unproven peers, and not those that wait | Peers that wait with no credit count towards the 5%. It said `fair` for none of 335 and none of 69. A peer that keeps an earlier credit does not count |
| With ICMP blocked, a node credited nobody and confirmed orders that were read 98 ms apart | There was no way back to `surveying` | It refuses while 40% have no credit and no probe has been answered for 5 s |
| A node that was stalled half the time, and sent an order a second, said `fair` in 270 of 278 readings | Fewer than 200 copies were never judged, and any idle half second reset the count | Such copies are judged over 20 s. It said `fair` in 43 of 288, before it had seen five stalls |
| A neighbour that is set back by the sender's uplink of 20 ms was listed `on time` | The verdict knew nothing of the margin | Its cause is `uplink` |

0.3.0 had already mended the peer past `max_delay`, the one-way partition and the tunnel mesh, whose scripts pass.

## Choices and costs
The share of 40% alone would let a flood of a few far routers stop every publisher, so the node must also be deaf. That costs a node its orders while its own ICMP is blocked.
A quiet sender is judged at 5 ms and not 1 ms, and by five separate stalls, because a few copies say little about a host.
In a venue of up to 20, each joiner now makes the others `degraded` until it is timed.

## Peers that have a credit, and are late all the same
The third fairness tester, a model, later saw a member 61 ms late under `fair`, behind a filter that left it a credit of 0. Peers with the causes `last_link`, `steep` and `uplink` never counted either, however late they were.
Each estimator counted only the peers that it could not time. And a neighbour that was held back was told `on_time`, since the signed instant was that of its own copy, and everyone else read before it.

- **The core now counts late peers once, for every cause,** in `fairness/shortfall.rs`. A peer counts if half its node's round trip puts its copy over 5 ms after the instant, and the estimator gives a cause.
  The node is `degraded` once more of them count than the 15% who may lie and 5% besides.
- **The instant is named for the copies that have a margin.** No copy leaves at another time than before. A neighbour that is held back is told `late`, and nobody reads before the instant.

| Option | |
|---|---|
| Count every peer that has a cause | Nearly every peer of an open venue is late by a short last link, so it would be `degraded` for good |
| Go by the gateway's round trip | A colluder that loads a gateway would add every honest member behind it |
| Go by the node's round trip alone | A busy host answers late, and would make its peers `degraded` on one LAN |
| Tell a neighbour by a note that it is held back | A note can be lost, and the far peers would still read before the instant |

The cost is that a venue in which over a fifth of the members lie behind long links that nothing vouches for is now `degraded`, and answers 503 at `/health`, until the roster vouches for them.
While a queue that points outward stands in a publisher's uplink, all its orders are `late` everywhere, though they land together.
The simulator's warm-up had waited for `fair`. It no longer waits for a node that is `degraded` for this reason, as one test's unvouched 13 ms makes it, and does not count that node as fair.
The judge of the real routers now reads a publisher's margin from its neighbours' copies, where it had read it from the others'.

## What is left
- The joiner and the newly vouched member are still late for those seconds, and are told so.
- A node says `fair` with up to 5% of its peers unproven, or 16% late by their own word, since it cannot tell those from liars. `evencast peers` names each. It cannot know of a lie that has worked.

Copies that the node holds back itself, by a margin or by `max_delay_ms`, [now count apart](../one-claim.md), with no allowance for liars.

## Tests
`verdicts` in crates/proto/tests/venue, `verdicts` in crates/survey/tests/estimator, and `a_quiet_sender_that_keeps_stalling_is_degraded_for_twenty_seconds` in the node's `overload`.

## Why a few late peers cannot count
A member behind a long link that nothing vouches for is late, and so is one behind a filter. A member beside its router can delay its answers, or filter its own probes, and then shows the sender exactly the same. If the first made a node `degraded`, the second could keep every node of the venue so for good, and `fair` would mean nothing. So up to 15% must be allowed for. A further 5% were once allowed, which was a choice. It is [now 1%](../evidence-for-fair.md), and peers that are late by a lapsed lease get no allowance for liars.

A joiner cannot be credited before it has been timed, or a liar would join anew for each lie.

`a_node_is_not_fair_while_one_honest_peer_is_late` is expected to fail.

## State
The four ways in the table, and the late peers that had a credit, are fixed. No fix is possible for as many as could be liars, or for a joiner.
