# 83.17: Colluders can delay blocks (open, no test in CI)

A model that read [an earlier account](../tape-at-members.md) found that it had no number. It was not run again.

**How it shows.** A false clerk can prolong a backlog while it leads, and colluders can take every place at a clerk's feed, which delays blocks by about 200 ms.

**Cause.** A leader is allowed more time while there is a backlog, and a clerk's feed has 256 places.

No fix has been tried since, and no test is expected to fail for it.
