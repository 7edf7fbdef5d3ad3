# 29.2: a trader that computes for half a second between orders has fresh orders refused as `expired`

The eighth clients tester, a model, found it. Its grade is Promise. It is a way round the fix of 24.3, and so a regression that the fix of 20.3 caused.

## The promise

docs/client-api.md gives `expired` for an order that "came after its deadline", and advises a short timeout for orders that go stale.

## How it shows

A Python trader spends 0.5 s in a call that holds the interpreter's lock, and then sends an order with a timeout of 0.1 s to a healthy node on its own host, in a loop. Of 40 orders, 31 were refused as `expired`, in each of three runs.
None was with the library from before the fix of 20.3, or if the call lets go of the lock. The tester's script shows it.

## The cause

`Ledger.handle` in clients/python/src/evencast/_ledger.py takes two heartbeats that are read 0.4 to 0.6 s apart for ones that have not waited. After two stalls of about that length both have waited, so every deadline is early by up to half a second.
By reading, `Deadlines::after_heartbeat` in crates/client/src/publisher/deadlines.rs does the same if its runtime is blocked so. Neither asks the node for the time when an order is refused as `expired` too soon.

## The fix

No pattern of heartbeats tells a stall from a slowed clock, so the rule of 24.3 is gone. A publisher keeps the best that any heartbeat has shown, and asks the node for the time whenever one shows over 1 ms less.
Only an answer that proves the reckoning wrong, even if it waited for its whole round trip, cuts it short. Later answers then do so too, until a heartbeat agrees again. A step back needs none of this, since the node [closes the connection](20.3-small-step-back-extends-timeouts.md).

While a node's clock is slewed back by over a thousandth, a deadline can be late by half a second of that slew, and at first also by the way to the node.

The first form of this fix took the quickest round trip so far for the way, and only the rest for waiting. But a trader that computes for seconds has no quick answer. After 7 s of stalls, 3 of 8 fresh orders were refused with that form, and none with this one.

The tests of 20.3 in both libraries cut a deadline short by two heartbeats alone, which is this bug. They now ask for that after one heartbeat and one answer.
`test_heartbeats_that_waited_for_a_stall_shorten_no_deadline` and its twin in crates/client/src/publisher/deadlines.rs have this bug's two stalls. The tester's script passed, with 0 of 40 orders refused.
