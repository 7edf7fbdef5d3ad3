# 25.1: After a restart on a longer uplink, a publisher's own subscribers read first

The fourth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. The fix for [a queue that outlasts a restart](5.2-unseen-shortening.md) caused it.

## The promise

A publisher's own subscribers read when its peers do, and a node is `degraded` if over a fifth of its peers are over 5 ms late. docs/survey.md says that such a link is taken for a queue, but not that the node says `fair`.

## How it shows

The venue lists no sites, and nobody lies. While a node is stopped, its router's uplink grows from 0.2 ms to 15. After the start every peer keeps its old credit, and reads at least 15 ms after the node's own subscribers.
The node says `fair`, and `peers` says `on time`. That lasts until it is restarted again. In the control, and at d957075, they read within 3 ms.

## The cause

`handle_check` in crates/survey/src/track/uplink.rs takes the saved round trip for the link's, so the growth is a queue and is taken off every anchor.
A node with no neighbours has no margin, so nothing holds its own subscribers back. `Shortfall::review` in crates/proto/src/fairness/shortfall.rs counts a peer only if the estimator gives a cause, and a queue in the uplink is no cause for a far peer.

## The fix

That fix is undone, since the bug that it mended lasts seconds. The tester's script then passed, with the node's own lead under 1 ms.
The test is `an_uplink_that_grew_while_the_publisher_was_down_is_credited` in testbed/sim.

## Older forms

The same lead of 15 ms under `fair` shows, at d957075 too, if the uplink grows under a running node of an open venue, or if a listed node's uplink has grown past its vouched length. The second outlasts restarts. That was one run of each on each build.
In the first of those the sender now [says `degraded`](5.2-unseen-shortening.md#the-failover-again), if it has no neighbours.

### What was really wrong
The survey's fixer, a model, timed live subscribers on real routers, with a venue of four and an uplink that grew by 15 ms. The own subscriber was shown each order within 0.2 ms of its peers, in both kinds of venue.
The 15 ms were in its `arrived_ns`, which was the instant. The node already waited for the least of its peers' round trips, and among four those rise within seconds.
They rise by an eighth with each ping, though, and a node pings about seven peers a second. So by the code a larger venue's own subscribers did read first, for minutes.

### The fix
An estimator now tells the publisher its `uplink_lag`. That is half of the queue that the last eight checks have all met, if there is no neighbour and so no margin. It is just what the credits leave out.
Own subscribers wait at least that long, and their stamp includes it. A listed sender is `degraded` while it is over 5 ms.

| Option | |
|---|---|
| Give a margin with no neighbour too | It would rename the instant for every order of a lone sender whose uplink nothing vouches for |
| Wait for the whole queue, in case it points outward | Own subscribers would be 15 ms late after a growth. With half, they are first by half of an outward queue, as on any asymmetric route |
| Stamp own orders with all that they wait | One slow handshake would make a small venue's own orders `late` |
| Go by the survey's own level of the queue | Tried. The stamp was still 15 ms early on real routers, probably because one fall in the noise hides that level for a minute |

On real routers the stamp was then within 3 ms of the peers' in both kinds of venue, on a busy machine, and the node said `degraded`. The listed one did so after a restart too, and said `fair` once the link was back.
The test is `own_subscribers_wait_for_an_uplink_that_has_grown_and_their_node_is_not_fair` in testbed/sim.

`an_own_anchor_that_answers_only_by_the_spare_uplink_leaves_no_old_cap` had required `fair` of a sender on a spare uplink that is 25 ms longer, which is this bug. It now requires the same credits whenever that is the only trouble, or there is none.

## With one tracker
[The listed tracker](../one-tracker.md) now times unlisted members, so both kinds of venue share its rule, and the open venue's own is deleted.
