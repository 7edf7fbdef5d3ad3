# 31.9: An unlisted tenant of the router above a publisher's reads early by its queue (open)

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It needs only the member's own host, in a mixed or an open venue.

## The promise

docs/threat-model.md says that a tenant of a publisher's border router wins nothing if the publisher finds it, and names only a silent, flooded or privately numbered router as the exception.

## How it shows

Every router answers. An unlisted member hangs on the router above the publisher's, and its host holds a queue of 28 ms in that router's uplink. It reads 15 to 20 ms before the others, and the publisher often says `fair`.
That showed in 3 runs of 3 with a listed publisher, and in 3 of 3 in an open venue, with four members and with eight.
With both sites listed the tenant was set back in 3 runs of 3. In one of those it still read 13 ms early 15 s after the queue began, under `degraded`, and was set back a few seconds later.

## The cause

For a listed sender, `as_border` in crates/survey/src/track/border.rs looks for no tenant at all, by design, and no document says so.
The cause in the open venue was not found. The rig's site has no delay between its routers, which may matter. A listed tenant of an unlisted publisher's border gained as much, in one run.

## What the first fixer found

In the open venue the tenant's panel proves no blind address for it, and its cause is `unbacked`. `as_border` takes only a subnet that has one, since it needs the panel's word for the hop above that router.
Such a member is credited almost nothing by the other senders, so it gains only on this publisher's orders.

The sender's own trace does show that the tenant is two hops away. But the ways to other members would have to show the far end of the link, and [a far router that was taken for the border](10.6-far-router-is-taken-for-the-border.md) made honest peers late.
A listed sender would also have to move its listed checks by what a survey has found. Listing both sites ends it.

A publisher that has lenders now [sounds the ways to them](../ways-out.md), which needs no router and no knowledge of its neighbours. It sees any such queue that begins after its own start. The core's tests show that with an estimator that sees nothing, and it was not run on these routers.

## The fix

| The tenant was missed because | Now |
|---|---|
| The sender is listed | It looks for unlisted tenants too, and gives the survey's margin to its listed peers |
| The tenant's router answers nothing | Its depth is that of its anchor, and one more |
| The tenant floods the router past the link ([83.2](83.2-queue-at-an-unlisted-border-pays.md)) | Silence there does not count against a tenant that is proven to be within 1 ms |
| It has no blind address | If its beacon was within 1 ms, and the route to that beacon grows while the member's own does not, it lies before the link that has grown. The routes to other members must still be seen to pass that beacon |

The last rule acts only once a route has grown, so it costs an honest venue nothing. In the network model each of these tenants gained 14 ms by a queue of 28, and now gains under 0.5. crates/survey/tests/estimator/borders.rs holds them.

The cost falls on a listed sender with an unlisted tenant above it. Its neighbours are late by the part of the way out that nothing vouches for, as an unlisted sender's are. While a queue stands, its listed credits also take in half of it, so its unlisted peers can be that much behind.

## The tester's script still showed it

On real routers the tenant still read 17 to 28 ms early, with the publisher listed and in an open venue. Among four members its panel proves no blind address, and the publisher times it at the publisher's own gateway. So no beacon lies past the link, and the last rule never acts.
Trying every beacon of the finding, and not only the nearest, changed nothing in either venue, and was not kept.

## The sender's own way out

The last rule of the table is now replaced by crates/survey/src/track/trunk.rs, which needs no panel. A sender that has a member within 1 ms, and cannot tell on which router that hangs, traces its own first nine hops every third sweep, and at most every 3 to 5 s.
If two traces in a row show one hop and all after it 2 ms later than they have been, and the routes to other members pass that hop, the uplink's checks move there. Only the growth counts as a queue, so the margin goes when the queue does.

In the tester's script the tenant read 19 to 21 ms early before, mostly under `fair`. Now it read from 0.1 ms early to 1.2 ms late with the publisher listed, and from 0.5 ms early to 5.4 ms late in an open venue, and the publisher did not say `fair`. That is one run of each, 15 s after the queue began, and the script is deleted.
The same rule finds a listed tenant above an unlisted sender, so `nor_does_a_listed_one_on_an_unlisted_senders_orders` now passes.

It costs such a sender seven probes for each trace. A link of its way out that truly grows passes for a queue, and sets the near members back until the sender restarts.

## State

- A standing queue that begins after the sender's start is fixed, once two traces have met it. That takes seconds in a small venue, and by the code over ten minutes for a quiet publisher among 4,000. Rare pulses can escape the traces for long.
- A queue that has stood since the start still gains half its depth, if the tenant is listed or has no blind address. It draws the replies of a long link, so no rule can be right for both, as in [31.7](31.7-silent-check-lets-a-queue-pay.md#state). `nor_does_it_by_a_queue_from_before_the_senders_start` is expected to fail.
