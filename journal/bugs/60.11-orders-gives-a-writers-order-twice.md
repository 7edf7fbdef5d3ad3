# 60.11: `orders()` gives a writer's order twice

A tester, a model, found it at e6427c91 on real daemons, working from the manual. **A subscriber sees an order twice**, with no `repeat` mark. The tape is right.

**How it shows.** Open `Writer("m", [a, b])`, drop the UDP of `a`, publish at once, and heal `a`. `orders()` at a third node gives the order twice. Three runs of random faults, of 70 to 80 s each, doubled 655, 1,095 and 250 orders in this way.

The page on trading admits it. But the promise Once has no such condition, and the changelog does not warn existing subscribers, which meet this as soon as any other member uses a writer. Both copies have one id and one turn, so the libraries could mark the second.

**Fixed.** A cursor [remembers the turns that each firm's writers have shown](../orders-across-nodes.md), and marks the second copy. The clients of 0.3.0 cannot. `clients/python/tests/test_several_nodes.py` shows it, and each library's cursor has a test.
