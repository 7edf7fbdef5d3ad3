# 185.1: A neighbour's forged redirect gives a friend any head start, under `fair`

A tester, a model, found it at 8faa7a69, on real daemons behind Linux routers.

**How it shows.** A member on the publisher's switch sends ICMP redirects in the gateway's name, for a friend's anchor and gateway. It passes those probes on 80 ms later, and the friend reads every order 40 ms early.

**Cause.** Probes and copies followed the kernel's route cache, which takes redirects by default. So did the lookup that finds the next hop for copies on the link.

**Fix.** Probes and timed copies name the gateway of the routing table's entry. That holds for posts, `doctor`, `probe` and the signers' review too, since the probes' socket does it. [The decision](../a-neighbour-as-gateway.md) has the options.

**Tests.** `no_redirect_moves_a_probe`, `no_redirect_moves_a_copy` and `a_redirect_is_seen_until_it_is_flushed`, in crates/node. The tester's script, on a host with Linux's defaults and without the package's settings, now has 0 orders of 149 read early.
