# 71.1: `orders()` still gives a writer's order twice, if stale quotes lie between its orders

A tester, a model, found it at 7e3ac058 on real daemons, working from the manual. **A subscriber sees an order twice**, with no `repeat` mark, which breaks the promise Once. The tape is right. It is what is left of [60.11](60.11-orders-gives-a-writers-order-twice.md), and it is fixed.

**How it shows.** Open `Writer("maker", [a, b], lease_s=60)`, and pause its node with SIGSTOP. Then submit these, wait until the buys are confirmed, and let the node go on:

```python
for n in range(30):
    writer.submit(b"quote %d" % n, expires_in_s=0.3)
    writer.submit(b"buy %d" % n)
```

At a third node, `orders()` gave 14 of the 30 buys twice, and `evencast subscribe --json` printed 44 buys with no mark. That held in two runs of three. In the third, the paused node published none of its copies.
One of two runs of random kills and pauses, of 70 s each, also showed 7 orders twice.

**Cause.** A stale turn is sent again empty, and a cursor does not count it as shown. So each stale quote splits the ranges of shown turns, and a cursor keeps only the highest 16 (`_shown_turns.py`, and `crates/client/src/cursor/turns.rs`). The first copies then come lowest first, and each is forgotten at once.

**Fix.** A cursor keeps every range. See [copies of an order](../copies-of-an-order.md).

**Test.** `test_a_writers_repeats_are_marked_though_stale_quotes_lie_between_them` in `clients/python/tests/test_cursor.py` failed with 17 buys, and now passes with 5,000. The first story in `crates/client/fixtures/copies.txt`, which both libraries play, is the same.
