# 39.4: A short queue in an uplink draws over 350 probes a second at one router

A fairness tester, a model, found it in the simulator. 8dbe794 has it too.

## The promise

No router is sent over 350 probes a second under attack.

## How it shows

The busiest publisher's uplink holds a queue of 30 ms for 250 ms in every 12 s, in a listed venue with no colluders. These are the most probes in a second at any router, simulated.

| Venue | Seeds | 8dbe794 | Since "Count a late reply only once it recurs" |
|---|---|---|---|
| `crowded`, 40 nodes | 9122, 9123 | 486, 377 | 417, 418 |
| `clean`, 100 nodes | 9122, 9123 | 405, 428 | 409, 432 |

Pulses of 100 ms in every second, each of another depth, gave 422 and 500 among 60 `crowded` nodes.

## The cause

The queue is not the cause. The venue of 40 gives 426 a second with no queue, and 421 with it. Nearly every member of so small a venue has 1% of the flow, and each such sender with a neighbour checks its uplink 25 times a second, at the metro router that many of them share. That last step is by reading.

The first guess was that the senders behind the queue all check faster at once. A budget of 100 prompted checks a second between them changed nothing, and was not kept.
Sharing the checks by flow would mend it, but a sender with 1% of the flow would then check two or three times a second, and see a new queue ten times later.

## The fix

A sender counts the busy senders that may check the same router, by the orders that it gets from them. Up to ten check every 40 ms, as before, and more share those 250 checks a second.
So with 17 of them a new queue is seen 1.7 times later. A first form counted those with 1% of the last eight seconds' flow, and left 423 a second,
since 19 took themselves for busy where it counted 14. It now counts from a quarter of that share, so colluders must really send as much each to slow the checks.
The test is `a_short_queue_in_an_uplink_draws_no_storm_of_probes`.
