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
