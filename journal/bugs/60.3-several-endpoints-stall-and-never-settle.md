# 60.3: A publisher with several endpoints stalls for 30 s, and then cannot settle its order (open)

A tester, a model, found it at e6427c91 on real daemons, working from the manual. No order is lost or doubled.

**How it shows.**

```python
publisher = Publisher([a, b])
first = publisher.submit(b"one")
venue.kill(0)  # the node at `a`
publisher.publish(b"two", timeout_s=10)  # NotSent, though `b` is healthy
```

The manual says that a client moves when its node is down. A busy publisher always has an order in doubt, and stays until that order's timeout is over, which is 30 s by default.

Once it has moved and `a` is back, `publisher.publish(b"one", retry_of=first.id)` answers unknown at once, without asking `a`. Likewise `evencast publish --api a,b --retry ID` asks only `a`, and answers unknown for an order that `b` has confirmed.

**Mended in part.** A retry now asks every endpoint, and waits for one that is down. A publisher moves as soon as its orders in doubt have expired, and goes on asking after them.

**What is left.** An order with no expiry of its own holds the publisher until its timeout. [No client can do better](../orders-across-nodes.md#why-a-publisher-must-wait) without letting that order count after later ones, which is 60.10. In `clients/python/tests/test_several_nodes.py`, the first test is expected to fail, and the second bounds it.

## State

Retries and orders with an expiry are fixed. For the rest no fix is possible. A node that is dead for good and one that is about to return with the order look the same. If the publisher moves, the order counts after later ones in the second history, and only its own signed expiry could prevent that.
