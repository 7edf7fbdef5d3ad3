# 112.3: a longer route out of a publisher's site leaves a near member late (open, no test in CI)

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**The promise.** Honest members read together, and a change of route costs only time.

**How it shows.** An honest, unlisted member hangs on the router above the publisher's. The fifth link of the publisher's way out becomes 10 ms longer each way. The member then read about 10 ms late, and the publisher said `degraded`, in four runs of four. The longest was watched for two minutes. With no change, and in two runs of release 971e8a31 with it, they read within 1 ms under `fair`.

In three runs the link then became as short as before. The publisher still said `degraded` at 21 of 24 looks over up to 100 s, and the member was up to 5 ms late. A program carries that link's packets, so its jitter probably counts as a queue once the checks have moved there.

**Cause.** The fix of [31.9](31.9-border-tenant-is-not-found.md) takes a growth of 2 ms in any of the first nine hops for a tenant's queue. Its journal names that cost, but the manual did not. By reading, `review_border` never ends a border that rests on growth.

**Script.** tests/open_bugs/fairness_finds/longer-way-out-leaves-a-near-member-late.py.
