# 87.1: A neighbour that overfills the uplink reads earlier than its queue is deep

A tester, a model, found it in listed venues of 20 on real routers, and left no script. The fixer, a model, wrote one.

## How it showed
A neighbour held a queue of 30 ms in a publisher's uplink for 2 s, and read some orders 47 to 236 ms before the median.

## The cause
A real queue that is 30 ms deep is usually a buffer of that size, which drops whatever does not fit. The peers whose copies are dropped wait for repair, which must cross the same link, and every later order waits behind the gap. The neighbour's copy crosses no link.

Five daemons on Linux routers, behind an uplink of 8 Mbit/s, showed it in one run each.

| The link | The neighbour's lead |
|---|---|
| Has room for a second, and the neighbour keeps 30 ms in it | Up to 44 ms on a busy machine, and none after 0.6 s |
| Has room for 30 ms, and the neighbour sends more than it carries | 81 to 554 ms, on every order from 0.6 s until the upload ended |

The publisher saw the queue, said `degraded`, and gave a margin of 30 ms. But a lost check counted for nothing, so it went on taking orders. A link that dropped everything, with no delay, left it `fair`.
The first finder's rig is lost, so that this was its cause is an inference.

## The fix
No margin is long enough for a lost copy, so the orders are refused at the door.

- A check is missing if neither it nor its witness has come back in 350 ms. One silent router proves nothing.
- A publisher with neighbours says `unknown` while its latest checks are missing, and for a minute after the third such spell.
- It refuses orders as `overloaded` while it sees a queue that may point outward, and three checks of the last 1.5 s, or of its last eight, are missing.

In one run of the same script, the publisher took no orders from the first second of the upload until about a second after its end. The neighbour read 19 orders early where it had read 49, still by up to 584 ms.

The cost is that a neighbour which overfills the link now stops the publisher for as long as it does so, and for about a second more. It could do that before, by sending enough to cut the node off.

## Tests
`a_publisher_refuses_orders_just_while_a_queue_on_its_way_out_overflows` in testbed/sim/tests/own_uplink.rs, and `a_publisher_with_a_neighbour_is_not_fair_while_its_uplink_carries_nothing_or_keeps_doing_so` in the listed estimator.

## State
Fixed. The orders that were taken before the first checks went missing still pay, as with any [new queue](5.7-other-lies.md#a-new-queue-beside-a-publisher), and [no fix is possible](../pulses.md#what-no-publisher-can-do-alone) for those.
