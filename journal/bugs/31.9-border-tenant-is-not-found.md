# 31.9: An unlisted tenant of the router above a publisher's reads early by its queue (open, no test in CI)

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

## What the fixer found

**The bug is open, and no fix was tried.** In the open venue the tenant's panel proves no blind address for it, and its cause is `unbacked`. `as_border` takes only a subnet that has one, since it needs the panel's word for the hop above that router.
Such a member is credited almost nothing by the other senders, so it gains only on this publisher's orders.

The sender's own trace does show that the tenant is two hops away. But the ways to other members would have to show the far end of the link, and [a far router that was taken for the border](10.6-far-router-is-taken-for-the-border.md) made honest peers late.
A listed sender would also have to move its listed checks by what a survey has found. Listing both sites ends it.

A publisher that has lenders now [sounds the ways to them](../ways-out.md), which needs no router and no knowledge of its neighbours. It sees any such queue that begins after its own start. The core's tests show that with an estimator that sees nothing, and it was not run on these routers.
