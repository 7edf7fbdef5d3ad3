# 76.9: A route that was withdrawn during the survey leaves a member late

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers.

A member's /24 was withdrawn for the first minute of an open venue, while its provider's /16 dropped the probes. The member stayed 41 ms late for the six minutes that were watched. The publisher did not say `fair`.

## What is mended
Voters waited twice as long after every survey that fell short, and gave up after the sixth until their hourly review. A new session with the member now begins those retries afresh, up to six times an hour.
`a_member_whose_route_was_withdrawn_during_the_survey_is_credited_soon_after_it_returns` failed without that, and now holds after outages of 60 to 900 s.

## What failed
The tester's case still showed the bug. I guessed that retries reused the outage's silences, which surveys share for 90 s. Having every retry ask again did not mend it, and left members late in three rehearsed venues. So those replies are dropped only when the member returns.

A capture then showed that the retry does run, 11 s after the return, and that a fresh `evencast probe` fails in the same way. Addresses of the /16 outside the member's /24 vanish at the provider's router, and no hop from there on is believed.
So the fault is in how a survey reads that silence. I did not find out why the case passes when the route is withdrawn only after the survey.

## The cause
The withdrawal only exposed it. `evencast probe` failed in the same way on a network whose route had never been withdrawn.

In that network, only the two ends of each /30 link have routes. A survey tells a link from a LAN by its broadcast address, which the hop before must swallow. Here an earlier router said that it had no route for it. So each link numbered .1 and .2 passed for a gateway and a host, and no hop past the provider's router was believed.
I infer that a first survey passes because a starting node has used up its own router's errors, so that the same probe meets silence. A lone retry has errors to spare.

## The fix
A broadcast address that has no route, at a router before the link's own, now shows a link as well as a swallowed one does. A LAN's addresses are all routed to its router, and no host sees that probe.
`a_link_whose_broadcast_address_has_no_route_is_not_taken_for_a_lan` failed without it.

## State
**Fixed.**

The tester's case now passes on real daemons, with the member within 0.4 ms of the others, and so does its control.
