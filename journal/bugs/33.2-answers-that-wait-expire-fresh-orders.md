# 33.2: a trader that submits an order and then computes has fresh orders refused as `expired`

The ninth clients tester, a model, found it. Its grade is Promise. It is a way round the fix of 29.2, and for stalls of 0.33, 0.35, 0.7 and 1.2 s a regression that this fix caused.

## The promise

docs/client-api.md gives `expired` for an order that "came after its deadline", and advises a short timeout for orders that go stale.

## How it shows

A Python trader, 1 ms from a healthy node, calls `submit` with a timeout of 0.1 s and then holds the interpreter's lock for 0.7 s, in a loop. In each of three runs of the tester's script, 9 of 15 orders were refused as `expired`.
None was in its control, or with the library from before the fix. On the node's own host it showed with stalls of 0.5 s, for 10 orders of 12.

## The cause

The question leaves with the order, so each answer waits for the next stall. `Deadlines.handle_time` in clients/python/src/evencast/_deadlines.py then keeps 0.7 s as the least round trip, and takes the next such answer for one that has not waited.
It cuts the reckoning short by the whole stall. By reading, crates/client/src/publisher/deadlines.rs does the same.
Only `time + round trip` is a sure bound. The least round trip could be capped by that of the greeting, which no order's caller holds up.

## The fix

The least round trip is gone, and only that sure bound [cuts the reckoning short](29.2-two-stalls-expire-fresh-orders.md). The test of stalls in both libraries now has two answers that wait equally long. The tester's script passed.
