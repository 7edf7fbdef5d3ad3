# 81.2: A busy Python publisher never leaves a node that is cut off

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** A publisher with several endpoints moves when its node is down or cut off, once its unconfirmed orders have expired.

**How it shows.** The publisher has two endpoints at a round trip of 100 ms, and submits 200 orders a second with a timeout of 1 s. Its first node is cut off. In the seventh second after that, all 106 orders were still refused as `cut_off`. At 3 orders a second it moves, and all are confirmed. At a round trip of 20 ms it showed in only some runs, on a busy machine.

**Cause.** `Publisher._take_turn` in `_publisher.py` asks `must_disconnect` before it handles the refusals that have come. It then sends the waiting orders in the same turn. So if an order is submitted in each round trip, one is always in flight when `_may_leave` looks. By reading, the Rust library asks between those two steps.

**Fix.** A publisher that has met a better node sends no more orders to the old one, so its orders in flight come to an end. That is part of [one rule for each endpoint](../choosing-an-endpoint.md). The move then showed [79.8](79.8-a-backlog-never-gets-through.md).

**Test.** `test_it_leaves_a_near_node_for_a_fit_one_across_the_world` in `clients/python/tests/test_endpoints.py`, with `publish_busily`.
