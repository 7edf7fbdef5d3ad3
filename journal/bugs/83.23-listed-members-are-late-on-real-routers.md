# 83.23: Listed members were late on real routers (open, no test in CI)

A model that read [an earlier account](../scarce-errors.md) found that it had no number. It was not run again.

**How it shows.** Five listed venues on real routers had a member 4 to 9 ms late, at least one of them under `fair`. The causes are not known.

**Cause.** None of them was traced.

No fix has been tried since, and no test is expected to fail for it.
