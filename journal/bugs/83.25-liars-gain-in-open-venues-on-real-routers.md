# 83.25: Liars gain in some open venues on real routers (open, no test in CI)

A model that read [an earlier account](../one-tracker.md) found that it had no number. It was not run again.

**How it shows.** On real routers, a liar gained 1 to 9 ms in 3 of 32 open venues.

**Cause.** The causes were not traced. The seeds were 9601 to 9624, and 9631 to 9638.

No fix has been tried since, and no test is expected to fail for it.
