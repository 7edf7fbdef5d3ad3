# 83.23: Listed members were late on real routers (a limit)

A model that read [an earlier account](../scarce-errors.md) found that it had no number.

**How it shows.** Five listed venues on real routers had a member 4 to 9 ms late, at least one of them under `fair`.

| Seed | Late by | Cause |
|---|---|---|
| 41019 | 5.4 ms | The route enters the member's border router by a link of 21.3 ms, and the one of 16.0 is listed. That is [53.1](53.1-longer-link-into-a-border.md) |
| 41046 | 8.9 ms | The same, with 19.6 and 10.8 ms |
| 41009 | 3.8 ms | The sender sees a queue of 6.9 ms in its uplink, and holds a neighbour back. The router past its exit answers 7.0 ms late. Only one signer of three found that, so it is not listed |
| 41010 | 6.2 ms | One of several spines is silent, and routers pick a spine by addresses alone. So no probe from that sender to that gateway meets a hop that answers |
| 41004 | 5.0 ms | Senders and signers disagreed on which router is timed. That is [108.1](108.1-router-of-an-empty-subnet.md), and is fixed |

The first two were run again on real routers, and gave the same figures there as in the rehearsal. The others were only rehearsed, since the machine was too busy for venues of 20. A sender may say `fair` over so few late peers, which is [5.5](5.5-false-fair.md).

**Tests.** `the_venue_that_had_a_late_member_on_real_routers_has_none` and `a_silent_spine_on_the_route_to_a_gateway_costs_its_members_nothing` are expected to fail.

## State
All five are traced, and 41004 is fixed. No fix by probes is possible for the two that are 53.1.

In 41009 the sender cannot tell the slow router from [a standing queue](5.7-other-lies.md#where-liars-gain-in-listed-venues). Listing a slowness on one signer's word was not tried, since a false one hides a queue as deep.

For 41010 I first blamed the sender for using up the spines' errors, since nine of its probes in ten went unanswered. But over 1,000 for one gateway never drew a reply, while others' did.
I then sought the hidden hop by other addresses of the subnet. That made 41010 fair, and 57 of 60 other rehearsed venues where 56 had been.
It was not kept, by reading and not by a measured gain: a liar that floods its own hop and has spare addresses routed to a far town would be credited that town's distance. The gateway's is the only address that cannot be moved.
