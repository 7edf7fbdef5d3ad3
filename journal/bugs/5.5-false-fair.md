# 5.5: `fair` and `on time` are said of peers that are served late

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

## What is left
- The joiner and the newly vouched member are still late for those seconds. Only the verdict has changed.
- A set-back neighbour's own subscribers are told `on_time`, since its copy does come at the signed instant, and the publisher says `fair`.
- By design, a node says `fair` with up to 5% of its peers unproven, and starts `degraded` at its last call. It cannot know of a lie that has worked.

## Tests
`verdicts` in crates/survey/tests/estimator, and `a_quiet_sender_that_keeps_stalling_is_degraded_for_twenty_seconds` in the node's `overload`.
