# 31.9: An unlisted tenant of the router above a publisher's reads early by its queue (open)

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It needs only the member's own host, in a mixed or an open venue.

## The promise

docs/threat-model.md says that a tenant of a publisher's border router wins nothing if the publisher finds it, and names only a silent, flooded or privately numbered router as the exception.

## How it shows

Every router answers. An unlisted member hangs on the router above the publisher's, and its host holds a queue of 28 ms in that router's uplink. It reads 15 to 20 ms before the others, and the publisher often says `fair`.
That showed in 3 runs of 3 with a listed publisher, and in 3 of 3 in an open venue, with four members and with eight.
With both sites listed the tenant was set back in 3 runs of 3. In one of those it still read 13 ms early 15 s after the queue began, under `degraded`, and was set back a few seconds later.

tests/open_bugs/fairness_finds/border-tenant-is-not-found.py shows it.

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

## The tester's script still shows it

On real routers the tenant still read 17 to 28 ms early, with the publisher listed and in an open venue. Among four members its panel proves no blind address, and the publisher times it at the publisher's own gateway. So no beacon lies past the link, and the last rule never acts.
Trying every beacon of the finding, and not only the nearest, changed nothing in either venue, and was not kept. The next thing to try is to take the far end of the link from the sender's own routes to other members, with no help from the panel.

## State

- An unlisted tenant with a blind address, or with a beacon past the link, is fixed in the network model, whether or not the sender is listed.
- For one with neither, which is the tester's case, two attempts failed.
- A listed tenant above an unlisted sender is open, and no fix was tried. The survey knows nothing of listed sites, and the listed estimator nothing of this sender's routers. `nor_does_a_listed_one_on_an_unlisted_senders_orders` is expected to fail.
- A tenant with no blind address, whose queue has stood since the sender's start, draws the replies of a long link, as in [31.7](31.7-silent-check-lets-a-queue-pay.md#state).
