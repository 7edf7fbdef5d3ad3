# 31.7: Once the router that a listed sender checks is silent, a neighbour's queue pays (open)

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It needs the member's own host, and one router that makes no ICMP.

## The promise

docs/threat-model.md says that in a listed venue a queue in a publisher's uplink pays "usually for under a second". docs/distance.md says that a sender times its own anchor, or else the hop past the exit.

## How it shows

A member is listed on the publisher's router, with every fact, the last router among them. Their anchor stops making ICMP, while the hop past their uplink still answers. The member's host then holds a queue of 28 ms in that uplink.
45 s later it reads 17 to 28 ms before the others, and `peers` says `on time`. The same happens if the site has no anchor and that hop never answers.
It showed in 3 runs of 3, and the publisher said `fair` in two of them. In both controls, where the router answers, the member is set back and told so.

## The cause, before the fix

`Uplink::handle_check` in crates/distance/src/listed/uplink.rs gives up the anchor for the hop only while `least` is `None`, that is, if it has never answered. An anchor that falls silent later is asked for ever, and no queue is seen.
With no router left to ask, the queue passes for distance, so half of it pays. `review_readiness` in standing.rs does not ask whether a sender with neighbours can check its uplink, and `Hearing` leaves those checks out.

## The fix, and what is left

A sender now counts the checks that are lost while some router past its exit answers, which no cut explains. After six it asks the hop past the exit in place of its anchor, and goes back when the anchor answers.
If neither answers and it has a listed neighbour, it is `degraded` while most of its ways are longer than they have been. The tests are `a_queue_is_seen_though_the_own_anchor_has_fallen_silent` and `a_sender_with_a_neighbour_is_degraded_if_its_ways_grow_while_it_cannot_check_its_uplink`.

As first built it was `degraded` whenever it could not check. That failed three rehearsal tests, whose listed venues have such a silent router and must become fair. So a queue that has stood since the start goes untold.

The fallback as first built caused [35.1](35.1-silent-anchor-makes-a-link-a-queue.md), and missed [35.3](35.3-queue-that-outlives-the-anchor.md).

**With both routers silent the queue still paid.** The next router could be asked, but nothing vouches for the link to it. A long haul there would pass for a queue, and honest neighbours would be late by all of it for good.

The sender now checks at the nearest router that it times, and counts only a rise there. It goes on asking the hop every 2 s, so that a flood does not end the check of the vouched length.
In the tester's script the neighbour then read 1.2 to 3.4 ms after the others, in one run. The test is `a_queue_is_seen_at_a_farther_router_while_none_near_the_uplink_answers`.
A route to that router that grows passes for a queue, so the sender says `unknown` while it sees one. A queue that has stood since the start still pays, and `a_queue_from_before_the_start_is_seen_past_silent_routers` is expected to fail.

A publisher that has lenders now [sounds the ways to them](../ways-out.md), which needs no router and no knowledge of its neighbours. It sees any such queue that begins after its own start. The core's tests show that with an estimator that sees nothing, and it was not run on these routers.

## A margin for all that no check has shown

A sender whose checks had never been answered asked the next four hops, and set its neighbours back by half the round trip to the nearest that answered. The other half is in every credit already.
On the bench that ended the gain on 16 seeds of 16, and the margin went when the queue did.

But a flood looks like a silent router. In two rehearsed venues with no queue at all, whose senders' next hops were flooded, honest neighbours were then 12 and 18 ms behind everyone else. Any member could do that to any site with no anchor, for as long as it liked. So it was undone.

## State

- A queue that begins after the start is fixed.
- For one that has always stood, a real attempt failed, and no rule can be right. Past silent routers, a queue of 28 ms on the way out draws the very replies of a link of 14 ms each way. The first needs the neighbour's copy 14 ms later than the second does,
  so whatever the sender does, the neighbour is at least 7 ms early in one world or late in the other. A listed anchor that answers pings ends it.
- The false `fair` is fixed. A listed sender with a neighbour [says `unknown`](../evidence-for-fair.md) until a router near its uplink has once answered. `a_sender_with_a_neighbour_is_not_fair_until_its_uplink_has_once_been_checked` shows it.
