# 81.11: A Python publisher freezes, and then crawls, after it leaves a dead node

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** A publisher moves to its next endpoint once its unconfirmed orders have expired. `submit` returns at once, and an order ends at its timeout.

**How it shows.** The first of two nodes hangs with 1,000 quotes that expire in 0.3 s, and dies. The next order took 6 s to be confirmed at the second node. The publisher then made 31 submits a second, where it had made 2,146. With 5,000 quotes it sent nothing for 60 s, and an order with a timeout of 30 s ended as `NotSent` only after that. These times are from a busy machine.

**Cause.** `Publisher._inquire` in `_publisher.py` runs on the publisher's only thread. It hands each order in doubt to each node's asker with a `submit` that blocks, and does all of them before it sends anything else. After that, every turn of the thread looks through every open inquiry, and those stay open until their timeouts while a node is down.

**Fix.** The publisher's thread hands its questions over without waiting, and each answer comes back on a queue. So an open inquiry costs that thread nothing.

**Test.** `test_orders_that_are_left_at_a_dead_node_add_no_work_to_later_ones` in `clients/python/tests/test_several_nodes.py`, which counts calls and not time.
