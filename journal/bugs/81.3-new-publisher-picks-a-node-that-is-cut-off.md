# 81.3: A new publisher uses a node that greets it as cut off

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** A client with several endpoints moves to the next when its node is down or cut off.

**How it shows.** The first of two endpoints is cut off, and the second is healthy. A Python program that connects, publishes and ends, as the manual's first example does, is refused as `cut_off` each time that it runs. So is `evencast publish` with `--expires-in 0.5` or with `--fail-fast`. If the first node is killed instead, all three are confirmed.

**Cause.** `connect_to_a_node` in `_connection.py` and `Publisher::start` in `publisher/mod.rs` read the first health, but pass over only an archive. A publisher then stays at any other unfit node for the shortest stay of 1 s, and sends its orders there.

**Fix.** A greeting now includes the first health, and a client takes an unfit endpoint only if no other is better. That is part of [one rule for each endpoint](../choosing-an-endpoint.md).

**Test.** `test_its_first_order_goes_to_a_fit_node` in `clients/python/tests/test_endpoints.py`.
