# 112.4: a far colluder hides a tenant's queue (open, no test in CI)

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**How it shows.** The farthest member, nine hops away or fewer, answers the trace of the way out as a router with two addresses. The tenant of 31.9 then reads 19 to 21 ms early under `fair`.

**Cause, by reading.** `handle_trunk` takes each new answer for a new route, and forgets which hop had grown.

**Script.** tests/open_bugs/fairness_finds/far-colluder-hides-a-tenants-queue.py.

## State
It is open, and no fix has been tried.
