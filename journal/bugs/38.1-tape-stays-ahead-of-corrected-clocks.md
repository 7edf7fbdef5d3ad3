# 38.1: Once the clerks' clocks have been fast, every order is late, and nothing says so (a limit)

The tape's first tester, a model, found it. Its grade is Wrong. Orders are now on time again within seconds. A small part cannot be fixed, as the last section says.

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

A clerk that votes then kept its steady time through a leap of over 5 s. It follows only once the leap has lasted for its own length, or for ten minutes, or once the tape has. Orders are late meanwhile, and on time as soon as the clocks are right.

| Option | Verdict |
|---|---|
| The whole node ignores the leap | A leap looks just like a pause of the host, after which orders that have timed out would be published |
| The venue keeps the hour after the clocks are corrected | Every instant would be an hour off for good, and owners of posts, who go by their own clocks, always late |
| The tape's time falls back | It breaks TapeOrder, and every engine's clock |
| Never follow a leap | Clocks that were slow and are put right would make every order late until the clerks restart |
| **Only the clerk doubts it, for a while** | Kept. After a true leap, or a pause of all clerks, orders are late for up to ten minutes |

**What that left.** A clerk that starts has no steady time to go by, so it cannot tell fast clocks from a venue that was down for an hour. Nor can one tell a lasting error from a correction.

## The doubt is deleted

It gave the clerk a time of its own, and [a stale quote then counted](77.2-stale-quote-counts-after-a-step.md). The second option above won after all, once the lead could fade and owners of posts could follow it: [one time](../one-time.md).

The two tests in `testbed/clerks/tests/clerks/outages.rs` now drive the clerks' and publishers' clocks through the real `VenueTime`, with the same leap, spans and limit. The second was an expected failure, and passes.

## State

Late orders are fixed, and so is a stop of the clerks while the time is ahead ([86.2](86.2-stale-quote-counts-after-most-clerks-restart.md)).

No fix is possible for a stop that no clock has counted. If most clerks' hosts reboot, and their clocks are set back before the nodes start, then a stop of ten minutes with a step of nine leaves the same disks and readings as a stop of one minute.
Likewise, a suspension of most clerks during a lead, or a reboot that lasts for half of the lead, reads just like clocks that had been set back by mistake, and are set right. Taking it for a suspension would leave the venue's time ahead for weeks after each such slip, which expires quotes that should count.
The clerks that ran on are under a third, so their word cannot decide it. `the_time_counts_a_reboot_in_which_the_clocks_are_set_back` is expected to fail.
