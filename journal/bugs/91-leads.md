# 91: Checks after the fixes of cursors, retries and outcomes

The developer of those fixes, a model, made these checks at 2a71da4c, on a machine that was far over its capacity.

## What held

- Seven records of clients under faults had writers, retries after 85 to 200 s, and logs of 2 or 4 MiB. They had 77,349 orders confirmed at the first attempt. Five had gaps, and two confirmed too little for a log to wrap. Six broke no promise, and one had [a single `gap` that was too young](91.2-new-disk-gives-a-gap-over-recent-orders.md).
- The 27 scripts of the clients' bugs passed, and so did their controls. Those of 85.1, 85.3 and 85.4 run the Rust library through the command.
- With the fixes taken out, 19 Rust tests failed. So did the Python tests of the same rules, and the tests of 79.6 and 85.2.

## A second reading of the tests that changed since 0.4.0

| Test | Verdict |
|---|---|
| A publisher follows its address, in both libraries | It is stricter, and keeps each old check but the move that was bug 81.7 |
| The saved `writers` in `test_cursor.py` | It still compares the whole entry |
| The same in Rust | It had stopped checking that each firm has just one writer. That is back |
| The two failover tests | They are as strict, since `accepted` once meant confirmed for a writer |
| Three tests in `test_node_clock.py` | They set the clock back by far less than an hour, since the venue's time no longer follows such a step. Their checks are the same, and a new test has the hour |

## Leads

- None of the seven records had a `superseded` event. An earlier one with the same fixes of cursors had 39. [Seven later records](../twelve-records.md) have some.
- `test_every_client.py` had no case of rights or of several endpoints. It now has three, which found no bug.
