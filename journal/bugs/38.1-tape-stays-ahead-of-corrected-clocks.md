# 38.1: Once the clerks' clocks have been fast, every order is late, and nothing says so

The tape's first tester, a model, found it. Its grade is Wrong, and `status` now tells of it. The rest is [a stated limit](../../docs/known-issues.md#a-client-can-get-a-wrong-answer).

## The promise

A block's `end_ns` is an engine's clock, and a node whose clock is wrong goes by the venue's. `status` says when the tape is in trouble.

## How it shows

The clocks of all three clerks run an hour fast for a few seconds, and are then put right. In a venue of one, a single clock is enough.
Blocks go on, with an `end_ns` that is an hour ahead and gains only about 50 ms a block. All 15 orders of the next 20 s were `late`, and a restart of every node changed nothing.
Meanwhile `status` says "fair and keeping up", and that the last block "ended 120 ms ago". A slip of a year would last for a year.

One fast clock among two, three or four clerks did not move the tape's time.

## The cause

The tape's time may never fall, so it waits for the clocks to pass it. That follows from TapeOrder, and cannot be undone afterwards.

## The fix

Since 7cbe2836, `status` says that the clerks' clocks were ahead, and for how many seconds more every order is late. The same trial then gave 3,578 s.

## Doubting a leap

A clerk that votes now keeps its steady time through a leap of over 5 s. It follows only once the leap has lasted for its own length, or for ten minutes, or once the tape has (`crates/clerk/src/clerk/leaps.rs`). Orders are late meanwhile, and on time as soon as the clocks are right.

| Option | Verdict |
|---|---|
| The whole node ignores the leap | A leap looks just like a pause of the host, after which orders that have timed out would be published |
| The venue keeps the hour after the clocks are corrected | Every instant would be an hour off for good, and owners of posts, who go by their own clocks, always late |
| The tape's time falls back | It breaks TapeOrder, and every engine's clock |
| Never follow a leap | Clocks that were slow and are put right would make every order late until the clerks restart |
| **Only the clerk doubts it, for a while** | Kept. After a true leap, or a pause of all clerks, orders are late for up to ten minutes |

**What is left.** A clerk that starts has no steady time to go by, so it cannot tell fast clocks from a venue that was down for an hour. Nor can one tell a lasting error from a correction.
In `testbed/clerks/tests/clerks/outages.rs`, `clocks_that_were_an_hour_fast_for_a_while_make_no_later_order_late` shows the mend, and the test after it is expected to fail.
