# 25.3: A node that restarts while its uplink is busy in bursts credits some peers too little (open)

The fourth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. The fix of 5.2 for a queue that outlasts a restart made it more frequent and larger.

## The promise

The peers of a node that says `fair` read together, and a restart may cost time but never a right answer.

## How it shows

The venue lists no sites, and nobody lies. For 6 s after a node's restart, the delay of its router's uplink swings between 0.2 ms and 15 or 20. Half a minute after that has ended, some peers still read 6 to 20 ms late, mostly under `fair`.
In one run they read 71 ms apart under `fair`, and in another a peer had no credit at all, also after the next restart. Peers were over 5 ms apart after 10 of 15 such restarts.
At d957075 that was so after 4 of 13, by up to 14 ms, and where the direction was noted a peer was early. With restarts and no bursts they read within 0.3 ms.
With bursts and no restart they were 5 and 20 ms apart in two runs of seven, both on a very busy machine, and within 1 ms in the rest. So a restart is not the only way in.

## The first cause

This is by reading. `true_round_trip` in crates/survey/src/track/replies.rs now takes the longest recent queue off the first reply of a saved anchor, although that reply may have met no queue.
`take_back_rises` in uplink.rs can then take more off, since such an anchor is noted as raised whether or not it rose. The floor cannot rise again for the minute in which the queue is remembered, and it is saved meanwhile.
A peer whose credit falls to nothing also passes for a neighbour, so that all others get a margin over it.

That fix of 5.2 was undone. Peers then still read 9 to 20 ms apart after 3 of 6 such restarts, under `fair`.

## The other causes

The guess was that `take_back_rises` made peers late. The survey's fixer, a model, logged every sample on real routers, and in all three failures that it read a peer was **early**. The tracker's bench then showed two ways to be late as well.

| Cause | Effect | Fix |
|---|---|---|
| Bursts make an anchor look as if it had ECMP branches. A peer's own flow that has met them twice is credited a slow branch, and is never timed again | 10 ms early | In a venue of up to 256, a flow with a credited branch is timed again in every second spare turn, up to 64 times. That can only lower it |
| One burst can hold eight checks in a row, and so pass for a queue that stands. It is taken off replies that missed it, and the floor cannot rise while the queue is remembered | 10 or 20 ms late for a minute | Once three checks have met no queue, the floor goes back up to the anchor's quickest reply ever |
| A burst caps a member with no blind address at its beacon's own depth. Only one comparison in four looked whether such a way is whole | The same | A comparison whose last hop is as far as the beacon always looks |

Longer spacing of the eight checks was not built. It would delay a true fall under a standing queue, which makes a peer early, and a longer burst would still pass.

## Results

On real routers the tester's script failed in 5 of 6 runs before, and in none of 6 after, in which peers read within 0.7 ms after all 24 restarts.
On the bench, 51 of 600 runs of three bursts each had left a wrong credit 10 s after one, and none does now. The test is `bursts_in_the_uplink_leave_no_mark_on_a_credit`.

## What is left

With 3,000 seeds, 19 of 54,000 such looks found the peer 10 ms late, and none found it early. In the one that was read, an anchor was still being sounded for the branches that the bursts had suggested, and its peer's cause was `waiting`.
While the bursts last, copies meet different queues, and a credit can be off by half of one. A venue of over 256 does not time a flow again. A floor is given back only as far as the quickest reply since the node's start, so a route that has grown since waits its minute.
`a_credit_is_right_soon_after_bursts_that_have_passed_for_branches` has one of those seeds. It passes since [a branch must recur](../odd-replies.md).
The same 54,000 looks then found 7 wrong credits where there had been 19, but all 7 were 10 ms **early**, where none had been. I did not trace them. `no_peer_is_early_soon_after_bursts` has one, and is expected to fail.

## Why those peers stayed early
A flow that has passed for a slow branch is meant to be timed again in every second spare turn. In two cases it was not. These are 108,000 looks on the bench, ten seconds after the bursts.

| Each row adds to the one above | Peers 10 ms early |
|---|---|
| Before | 15 |
| The flow is also timed while its anchor is being sounded, which leaves no spare turn | 9 |
| It is timed in two turns of four, since an anchor that alternates with a trace may never have an odd one | 0 |

None was late. `no_peer_is_early_soon_after_bursts` now passes, with a seed for each case. A credit can still be wrong while the bursts last, so `no_peer_is_early_while_bursts_last` is expected to fail. A venue of over 256 still does not time a flow again.

## A rise that any check has seen

While bursts last, three slow replies in a row pass for a longer route, unless the one check that follows them meets a burst too. I tried taking off every reply the deepest queue that any check of the last 10 s had met, believed or not.
These are 400 seeds on the bench, with the number in which the peer was ever credited 10 ms too much.

| | As it is | With that rule |
|---|---|---|
| A sender that publishes | 22 | 14 |
| One that restarts as the bursts begin | 170 | 167 |

It also left a peer 20 ms late in `bursts_in_the_uplink_leave_no_mark_on_a_credit`, so it was undone. Sending a check with each probe, as a listed sender does, might end the first row. It was not built.

## State

- A wrong credit after the bursts have ended is fixed in a venue of up to 256. In a larger one the budget of probes leaves no turn to time a flow again.
- For a wrong credit while they last, a real attempt failed. The copies then land apart by the bursts' whole depth anyway, and the publisher now [says so](../pulses.md).
- After a restart no fix is possible until some probe has missed the bursts. Until then the replies are those of a link that has grown, which [must be credited](25.1-restart-on-a-longer-uplink.md).
