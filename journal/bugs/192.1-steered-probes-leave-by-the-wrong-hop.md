# 192.1: On four working kinds of route, a node never takes an order (open, no test in CI)

A model found it while [testing the round's first fixes](../testing-the-first-fixes.md), on real daemons at 0e2476c4. [A script](../../tests/open_bugs/breaker1_finds/steered-probes-leave-by-the-wrong-hop.py) shows it.

The node reaches its peers and follows the tape, but its probes are lost, so it stays `surveying`. Release 0.5.0 takes orders on all four, and so does each control, in which the gateway has a route on the link.

| The host's route to its peers | Where the probes go |
|---|---|
| A prefix by an `onlink` gateway, on a link with no default route | The kernel asks by ARP for each probe's target |
| A default route by an `onlink` gateway in a block that the host drops | The same |
| A prefix by one gateway, in a policy table whose default route has another | To the other gateway |
| A default route that names the host's own address | They do not reach the link |

**The cause.** Since the fix of [185.1](185.1-a-redirect-gives-a-friend-a-head-start.md), a steered packet names its gateway, and the kernel looks up a route to that address. `Routes::with_alias` does not check that this route leads to the wanted hop. The send succeeds, so nothing falls back. By reading, the third kind also parts probes from copies in a venue of over 64, whose copies go on the link to the right gateway.

**A proposed fix.** Steer only by a name whose route, on that link, gives the wanted hop. Otherwise use the packet socket, or name the target and watch it for redirects.
