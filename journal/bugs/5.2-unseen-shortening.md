# 5.2: a route that has shortened goes unseen (open)

**Found by** the fairness tester and the tester of hosts, both models, on real daemons and Linux routers at 44c44f3.

## How it showed, and why
| A peer read early by | When | Because |
|---|---|---|
| 55 ms | Its last router made no ICMP, and its provider took a shorter uplink | With no blind address nothing was traced, and the beacon went on answering. A restart took the saved finding unchecked |
| 10 ms | The sender's own uplink had grown, and then the peer's route shortened | Growth looks like a queue for ever. Since a queue may be empty for one probe, taking it off never took a sample below the old floor |
| Up to 10 ms | The sender's gateway failed over to a longer uplink | Some anchors took the growth for distance before the queue was seen, and the same clamp kept them there |

The scripts of the last two passed once on 0.3.0, but one of them only by 0.2 ms, and the network model still showed the whole 10 ms. The listed estimator passed the first two. After the fix, the peers in the third read within 0.5 ms of each other, where they had been 4.8 ms apart.

## The fix
- A member with no blind address is [traced](../silence.md) by its own. If that way does not pass the beacon, its deepest hop caps that one member's credit. A host can forge hops only past the true ones, so it can lift the cap and no more.
- In a venue of up to 256, a node that restarts checks such ways before it takes orders.
- A queue that eight checks in a row have met, and that has not fallen for a minute, is taken off in full. A fall that rests on it must be seen twice, with a check in between. Traces count meanwhile, and the samples of a peer's own flow have the queue taken off too.
- A subnet that moves to a slower anchor keeps the gateway's answer that ended its trace, and in a venue of up to 256 its members are asked again at once. Before, a slow router was credited until their next turns.
  An honest member was early in 2 of 200 rehearsed open venues, and now is in none.

I did not subtract the queue from every sample, because a neighbour that ends its queue between two checks would then make a far peer late by half of it.

## The failover, again
The script in which a sender's gateway fails over had passed by chance. It failed in 1 of 6 runs at 66cc63e, and in 2 of 6 at d957075. The tracker's own bench showed it once the grown link had 1.2 ms of jitter. There were three causes.

| Cause | Fix |
|---|---|
| An anchor that answered twice before the first check of the uplink did took the growth for distance | The check that first meets a queue takes it off every anchor that has risen since the last check. One that has truly risen rises again |
| Such an anchor could fall only under a queue that stood, and that meant eight checks within 0.4 ms of each other and no fall for a minute. Jitter broke both, so it also hid true falls for good | What stands is the least of the last eight checks, and for a minute after a fall no more than the queue fell to |
| The gateways' round trips kept the queue, so the peers that were credited rightly were told `last_link` | The queue is taken off before that cause is named |

On real routers the peers last read 0.9 to 1.6 ms apart in 4 runs of 4, on a busy machine.

They are all late by the growth, though, until the node restarts, and its own subscribers read first. So a sender with no neighbours says `degraded` while a queue of over 5 ms stands.
As first built, a check that met a deeper burst than the anchor had could take back more than the rise. A tester saw peers 5 and 20 ms late under bursts, which may have been that. No more than the rise is now taken back.

## A queue that outlasts a restart
The auditor of the tests, a model, held a queue of 30 ms in a surveying sender's uplink from its restart. When it ended, copies landed up to 30 ms early for 2.5 s. The checks had taken the queue for the link, and each anchor fell only in its own turn.
Those figures are simulated. The instant is now [named for the copies that have a margin](5.5-false-fair.md), so a margin makes no copy early. The half of the queue that was credited still does.

A fix for that was built, and undone. It saved the link's round trip with the estimates, and after a restart took any excess of over 3 ms for a queue, which came off every anchor. When the link's least round trip fell by over 3 ms,
it also lowered every anchor that had not just fallen. With simulated queues that lasted from 0.5 to 10 s, the earliest copy then came 18 us before its instant.

On real routers it caused two worse bugs, which need no liar. A link that had truly grown during a restart was a queue until the next ([25.1](25.1-restart-on-a-longer-uplink.md)).
And a queue that came in bursts was taken off replies that had not met it, which left peers up to 71 ms apart ([25.3](25.3-restart-under-a-bursty-queue.md)).

## What is left
A peer is early until each sender's next probe, as in [5.1](5.1-lying-pays.md). A slow router with nothing prompt behind it is still credited, which is part of [5.7](5.7-other-lies.md).
A queue that has stood since a surveying sender's start leaves copies early when it ends, by half its depth, until each anchor's next turn. No sender can avoid the first moments of that. Until it ends, the queue draws the very replies of a longer link,
whose half must be credited, and the copies that are on their way as it ends cannot be called back. `a_queue_that_outlasts_the_start_makes_no_copy_early` in testbed/sim is expected to fail.
Two older reports, of a node short of cores and of one joiner under churn, were of an earlier estimator, and I did not try them again.

## Tests
`a_shortcut_past_a_beacon_is_seen_with_no_blind_address` and `a_saved_way_is_traced_again_before_a_node_starts` in `track::tests::silence`, and
`after_the_senders_own_uplink_has_grown_its_peers_read_together_and_a_fall_still_counts` in crates/survey/tests/estimator. `track::tests::growth` holds the failover.

## All anchors fall together
The half of the undone fix that needs nothing saved is back, with one more condition. When the link's least round trip falls, and any anchor falls by as much, all the others are lowered at once (`track/ebb.rs`). A second hop that was only slow moves no anchor, and so changes nothing.

From half a second after the end of simulated queues of 3 and 10 s, the earliest copy had come 14.5 ms before its instant, and now none is early. Some peers are 11 to 15 ms late instead for a few seconds, which I did not trace. All read together within 10 s.
The test is `half_a_second_after_a_queue_that_outlasted_the_start_no_peer_is_early`.

## State
The three first forms, the failover, and the seconds after a queue's end are fixed. For the copies that leave before any probe has shown that end, no fix is possible, as [said above](#what-is-left).
