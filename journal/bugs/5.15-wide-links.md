# 5.15: links that are numbered as /24s cost an unlisted member its credit (open)

**Found by** the tester of public bug reports, a model, on real Linux routers at 44c44f3, as one part of bug 5.8. **Partly fixed.**

## How it showed
With /24s between routers, a venue of 34 credited none of its remote members, even for the routers that all ways share. All were `disputed`. A venue of 24 credited those routers.

## The cause
A hop whose address lies in a LAN of the router before it may be a host's forgery, so it is not believed. A thorough survey also believes the hops that a probe to a blind address outside the
member's block passes. Above 32 members voters only sample their checks, skipped that one, and so proved no hop at all.

## The fix
A sampled survey in which every hop answers and none is backed goes on as a thorough one. In the rehearsal the members' credit rose from nothing to 5.3 ms of the 10.5 ms that they are due (simulated).

## What is left
The hops inside the member's own site are still not believed, in a venue of any size, and it is told `unbacked`. A host on a wide link can answer ARP for any free address there and play the next router, and a real router on such a link draws the same replies as a host that has the member's subnet routed to it. Believing those hops would pay every routed block its whole lie, so they stay unbelieved. Listing the site mends it.

## The proof
Let R be the last router that is believed, and N the next, on a /24 that R serves. Every packet for N, for the links behind it or for the member's subnet leaves R for N's address, and every reply comes back that way.
Put a member's host at that address, on an ordinary LAN, with those prefixes routed to it. It can run N and all behind it in software, with any delays, so every probe draws the same reply at the same time.
It reads each copy as that leaves R. So whatever the honest member is credited past R, this one gains in full.

The same holds behind a /30. There the survey relies on providers giving hosts LANs and routers narrow links, which is why a routed block [can still pay](5.7-other-lies.md). A wide link leaves not even that sign.

## The attempt
I believed any hop whose own address is reached by the member's way, and whose IP id is not another router's, without asking whether it lies in a LAN. The member behind wide links then had its whole credit.
But a routed block that poses as a far town gained 15.6 ms with a lie of 30 ms, where it had gained nothing (simulated, 40 `clean` nodes, one run each). It was not kept.

## Tests
In the rehearsal's `one_lan`, `a_venue_of_over_32_credits_the_shared_routers_where_links_are_as_wide_as_lans` fails without the fix, and `wide_links_cost_a_member_no_credit` is expected to fail.

## State
No fix is possible for what is left, by [the proof](#the-proof), and [the attempt](#the-attempt) paid a liar.
