# 112.3: a longer route out of a publisher's site leaves a near member late (open)

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**The promise.** Honest members read together, and a change of route costs only time.

**How it shows.** An honest, unlisted member hangs on the router above the publisher's. The fifth link of the publisher's way out becomes 10 ms longer each way. The member then read about 10 ms late, and the publisher said `degraded`, in four runs of four. The longest was watched for two minutes. With no change, and in two runs of release 971e8a31 with it, they read within 1 ms under `fair`.

In three runs the link then became as short as before. The publisher still said `degraded` at 21 of 24 looks over up to 100 s, and the member was up to 5 ms late. A program carries that link's packets, so its jitter probably counts as a queue once the checks have moved there.

**Cause.** The fix of [31.9](31.9-border-tenant-is-not-found.md) takes a growth of 2 ms in any of the first nine hops for a tenant's queue. Its journal names that cost, but the manual did not. By reading, `review_border` never ends a border that rests on growth.

**Script.** tests/open_bugs/fairness_finds/longer-way-out-leaves-a-near-member-late.py.

## State
**Open. No fix was built.** A link that grows by 10 ms each way draws the same round trips as an outward queue of 20 ms, and the sender takes the explanation that makes nobody early. Only other publishers' copies can tell the two apart. Ending the border once the link is short again was not tried.
`a_link_that_becomes_longer_leaves_no_tenant_late` is expected to fail. In the network model, 28 ms more each way leaves the tenant 56 ms late.
