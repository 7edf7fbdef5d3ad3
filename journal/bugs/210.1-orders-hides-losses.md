# 210.1: `orders()` hides gaps and abandoned orders, and gives expired ones

A model found it by reading, in an audit of 8faa7a69.

**How it showed.** `orders()` is the first example in the manual and in both READMEs. A program that used it was never told that orders were missing or withdrawn, and was given quotes that had expired on their way. Rust has no `orders()`, but its first example hid the same events.

**Cause.** It was a filter for one type of event. The fix of [60.2](60.2-orders-skips-confirmed-orders.md) also took out its test of `expired`, though mending the mark was enough for that bug.

**Fix.** In Python and JavaScript it raises `LostOrders`, which holds the event, and skips an order that is marked `expired`. Each has an option that gives the old behaviour. Rust's example ends at either event. The command already printed both, and marks an expired order.

| Option | Why not |
|---|---|
| Give the events among the orders | Every caller would need a test of the type, and then it is the subscriber itself |
| Raise only if an order that was given is abandoned | After a resumption, `orders()` cannot know what an earlier process was given |
| After the error, give the retries of abandoned orders | A writer's `repeat` does not say whether its first copy stands. So another call never gives an order again, and a program that undoes orders must read the events |

**Cost.** A program that used `orders()` now stops at a loss, also when it replays logs that have wrapped. An order that was repaired after its expiry is left out, and may count on the tape. One that is replayed is still judged by its instant, so the test of 60.2 passes unchanged.

**Tests.** `clients/python/tests/test_orders.py`, and `orders_hides_no_loss_and_gives_no_expired_order_unless_asked` for JavaScript.
