# 60.10: A publisher that moves to another node can reverse its orders

A tester, a model, found it at e6427c91 on real daemons, working from the manual. **A buy can count after its own cancel.** The manual says that orders are published in the order of the calls, even through lost connections and restarts.

**How it shows.** Open `Publisher([a, b])`, and drop the UDP of `a`. Submit `buy` at once, with a timeout of 2 s. It ends as unknown, and the publisher moves. Publish `cancel`, which is confirmed, and heal `a`. The tape has `cancel` and then `buy`, and both count. `evencast publish --api a,b,c` did the same under random faults.

With one endpoint, the node's own sequence keeps an unknown order before all later ones.

**Fixed.** With several endpoints, [each order expires with its timeout](../orders-across-nodes.md), so none can count after the publisher has moved on. `test_a_publisher_that_moves_keeps_its_orders_in_turn` in `clients/python/tests/test_several_nodes.py` shows it.
