# 24.3: after a trader has stalled for a second, its fresh orders are refused as `expired`

The sixth clients tester, a model, found it. Its grade is Promise. It is a regression, which the fix of 20.3 caused.

## The promise

docs/client-api.md gives `expired` for an order that "came after its deadline", and advises a short timeout for orders that go stale.

## How it shows

A Python trader spends 1.25 s in a call that holds the interpreter's lock. It then sends a cancel with a timeout of 0.15 s to a healthy node on its own host. The cancel is refused as `expired`, four times of four.
After stalls of 1.13 s, 13 of 70 orders with a timeout of 0.1 s were refused, and none with the library from before the fix. The journal of 20.3 says that such an order is sent again, but its timeout can end before the next heartbeat.

## The cause

`Ledger.handle` in clients/python/src/evencast/_ledger.py reckons by the last two heartbeats alone. After a stall both are read late, so every deadline is up to half a second early until the next one.
By reading, `Deadlines::after_heartbeat` in crates/client/src/publisher/deadlines.rs does the same after a pause, or after its runtime was blocked. Neither asks the node for the time when it is refused as `expired` too soon.

## The fix

Only heartbeats that come half a second apart cut the reckoning short. Those that come late or in a bunch leave it as it was.
`test_heartbeats_that_waited_for_a_stall_shorten_no_deadline` in Python, and the last test in crates/client/src/publisher/deadlines.rs, show it. The tester's script passed.

That rule failed for [stalls of half a second](29.2-two-stalls-expire-fresh-orders.md), and has been replaced.
