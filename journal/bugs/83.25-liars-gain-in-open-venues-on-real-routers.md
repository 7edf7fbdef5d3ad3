# 83.25: Liars gain in some open venues on real routers (open, no test in CI)

A model that read [an earlier account](../one-tracker.md) found that it had no number. It was not run again.

**How it shows.** On real routers, a liar gained 1 to 9 ms in 3 of 32 open venues.

**Cause.** The seeds were 9601 to 9624, and 9631 to 9638. Their rehearsal in virtual time also shows three gains. On seeds 9621 and 9636 the liar has a routed block and plays routers, which is bug 5.7, and gains 9.0 and 2.0 ms.
On seed 9609 it forges hops behind a slow last router and a silent one, and gains 4.2 ms under `degraded`. The step at which each survey is fooled was not found.

No fix has been tried since, and no test is expected to fail for it.
