# 81.2: A busy Python publisher never leaves a node that is cut off

A tester, a model, found it at 971e8a31 on real daemons. It is open.

**The promise.** A publisher with several endpoints moves when its node is down or cut off, once its unconfirmed orders have expired.

**How it shows.** The publisher has two endpoints at a round trip of 100 ms, and submits 200 orders a second with a timeout of 1 s. Its first node is cut off. In the seventh second after that, all 106 orders were still refused as `cut_off`. At 3 orders a second it moves, and all are confirmed. At a round trip of 20 ms it showed in only some runs, on a busy machine.

**Cause.** `Publisher._take_turn` in `_publisher.py` asks `must_disconnect` before it handles the refusals that have come. It then sends the waiting orders in the same turn. So if an order is submitted in each round trip, one is always in flight when `_may_leave` looks. By reading, the Rust library asks between those two steps.

**Test.** `tests/open_bugs/client_finds/busy-python-publisher-never-leaves-its-node.py` shows it, and passes with `CONTROL=1`.
