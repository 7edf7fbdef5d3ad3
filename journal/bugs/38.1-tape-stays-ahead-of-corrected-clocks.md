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
Nothing bounds how far the time may leap while the clerks run without a break, and no alert watches it.
