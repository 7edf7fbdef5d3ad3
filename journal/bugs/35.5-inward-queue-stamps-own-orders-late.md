# 35.5: A queue into a sender's site stamps its own orders late (open)

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Promise. It came with the fix of 25.1.

## The promise

Each order lands on every peer at the same instant, the publisher's own node included.

## How it shows

The sender has no neighbours. A far member pings its gateway until the link into that router holds a queue of about 28 ms. Copies leave by the other direction, and land on time.
But `arrived_ns` at the sender's own node is then up to 13 ms behind its peers', in a listed venue and in an open one, and the node says `degraded`. At 8dbe794 the stamps were within 2 ms, and the listed node said `fair`.
That was one run of each. When live subscribers were shown the orders was not measured, and no peer read early.

The set-up is that of [35.4](35.4-far-listed-member-wins-the-margin.md), with every site listed or none, and `lead(1)` as the measure.

## The cause

This is by reading. `uplink_lag` is half of any queue that stands, whichever way it points.

## What is left

It is open. Only other publishers' copies show which way a queue points. Commit 26daa968 has a sender with no neighbours follow them, and was taken back.
Simulated, they explained all but 0.2 ms of a queue of 28 ms at first, and all but 2.6 ms after 12 s, since the sender must allow for the clocks' drift. A queue that stands would be explained no longer after two minutes,
and each check that was partly unexplained counted in full for a moment, so the wait was 13 ms again. Clocks with a bound would settle it.
 The fix of 25.1 stays, since it errs late for the publisher's own subscribers where the old bug erred early.
`a_queue_into_a_publishers_site_does_not_hold_its_own_subscribers_back` in testbed/sim is expected to fail.

## State

A real attempt failed, and without clocks that have a bound no fix is possible. A queue that turns slowly from inward to outward leaves every round trip as it was, and lowers other publishers' offsets just as a drift of this node's clock does.
Its own subscribers need no wait in the one world, and the whole queue in the other. A node that stopped waiting would show them its orders early.
