# 74.4: a writer's order was taken, and counted, after its timeout

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** The link to the node stalled for 4 s. An order with a timeout of 1 s ended as unknown, and was not on the tape when the trader looked. Then the node took it.

**Cause.** A writer sent no deadline, since each of its turns must reach the tape.

**Fix.** A turn that has bytes now has its order's timeout for a deadline. If the node refuses it as `expired`, the writer sends the turn again at once, empty, and stays at that node. The fix is in the libraries, so writers of 0.4.0 still have the bug.

**Test.** `test_no_node_takes_an_order_after_its_timeout` in `clients/python/tests/test_every_writer.py`, and `a_writers_order_has_its_timeout_for_a_deadline_and_its_turn_is_then_sent_empty` in `crates/client`.
