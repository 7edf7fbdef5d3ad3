# 192.2: A neighbour redirects the gateway's own address, and a friend reads early (open, no test in CI)

A model found it while [testing the round's first fixes](../testing-the-first-fixes.md), on real daemons at 0e2476c4. [A script](../../tests/open_bugs/breaker1_finds/a-redirect-of-the-gateways-own-address-pays.py) shows it.

The publisher's host has one subnet, one default route and Linux's default for `accept_redirects`. A neighbour forges "fragmentation needed" about the gateway's address, and then a redirect for that address. Every steered probe and copy then goes to the neighbour. It delays the probes for a friend's routers, and the friend reads 40 ms early. With the redirect alone, the friend reads 0.1 ms early. The publisher of this venue of three said `degraded`. It showed in 2 of 2 runs. Release 0.5.0 is not moved by these two messages, though it has 185.1.

**The cause.** The fix of [185.1](185.1-a-redirect-gives-a-friend-a-head-start.md) assumes that an address on the link cannot be redirected. But once the first message has made an exception for the gateway's address, the kernel takes the second. `is_redirected` looks only at members' addresses, and the gateway's watch sees nothing, since no ARP is forged and the replies still come from the gateway.

**A proposed fix.** Always name a secret address, or use the packet socket. At the least, doubt the uplink while the name in use is redirected.
