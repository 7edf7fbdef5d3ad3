# 192.2: A neighbour redirects the gateway's own address, and a friend reads early

A model found it while [testing the round's first fixes](../testing-the-first-fixes.md), on real daemons at 0e2476c4.

The publisher's host has one subnet, one default route and Linux's default for `accept_redirects`. A neighbour forges "fragmentation needed" about the gateway's address, and then a redirect for that address. Every steered probe and copy then goes to the neighbour. It delays the probes for a friend's routers, and the friend reads 40 ms early. With the redirect alone, the friend reads 0.1 ms early. The publisher of this venue of three said `degraded`. It showed in 2 of 2 runs. Release 0.5.0 is not moved by these two messages, though it has 185.1.

**The cause.** The fix of [185.1](185.1-a-redirect-gives-a-friend-a-head-start.md) assumes that an address on the link cannot be redirected. But once the first message has made an exception for the gateway's address, the kernel takes the second. `is_redirected` looks only at members' addresses, and the gateway's watch sees nothing, since no ARP is forged and the replies still come from the gateway.

**The fix.** A steered packet names the secret address wherever that has the same route, as it does under a default route. A host that reaches its peers by a narrower route still names the gateway. It says `unknown` within half a second of such a redirect, and the gain there is part of [185.2](185.2-forged-arp-gives-a-friend-a-head-start.md).

**Tests.** `no_redirect_of_the_gateways_own_address_moves_a_probe`, and `a_host_whose_packets_cannot_name_a_secret_address_doubts_what_a_redirect_may_move`. They were not run without the fix.
