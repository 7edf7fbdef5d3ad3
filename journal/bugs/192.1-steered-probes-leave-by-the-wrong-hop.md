# 192.1: On four working kinds of route, a node never takes an order

A model found it while [testing the round's first fixes](../testing-the-first-fixes.md), on real daemons at 0e2476c4.

The node reaches its peers and follows the tape, but its probes are lost, so it stays `surveying`. Release 0.5.0 takes orders on all four, and so does each control, in which the gateway has a route on the link.

| The host's route to its peers | Where the probes go |
|---|---|
| A prefix by an `onlink` gateway, on a link with no default route | The kernel asks by ARP for each probe's target |
| A default route by an `onlink` gateway in a block that the host drops | The same |
| A prefix by one gateway, in a policy table whose default route has another | To the other gateway |
| A default route that names the host's own address | They do not reach the link |

**The cause.** Since the fix of [185.1](185.1-a-redirect-gives-a-friend-a-head-start.md), a steered packet names its gateway, and the kernel looks up a route to that address. `Routes::with_alias` does not check that this route leads to the wanted hop. The send succeeds, so nothing falls back. By reading, the third kind also parts probes from copies in a venue of over 64, whose copies go on the link to the right gateway.

**The fix.** A packet names only an address whose route on that link is the wanted hop. If there is none, it names its target, and the node says `unknown` while the link accepts redirects. The wrong guess had been that a gateway's address always leads to the gateway.

**Tests.** `a_probe_takes_its_own_routes_next_hop_though_no_other_address_has_that_route`, which was not run without the fix. The tester's script failed on all four kinds before, and passed on them after.
