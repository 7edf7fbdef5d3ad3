# 92.5: on a lopsided route a borrower's body comes after its key (open, no test in CI)

**Found by** a tester, a model, on real daemons and Linux routers at b88321ad.

**The promise.** docs/posts.md says that posts make the difference between a route's two ways hardly matter, and that borrowed posts open a batch at the instant.

**How it shows.** The borrower's routes to three peers of seven take 130 ms, and 50 back. Every lender has a post beside those peers, which the borrower reaches in 50 ms. Nothing fails. Those peers read every order 31 ms late, and the borrower says `fair`. They are not clerks, and have no bound on their clocks. They are as late with release 971e8a31.

**Cause, by reading.** The sealed body goes straight from the borrower to each peer. `Planner::lead` allows it half of the round trip and `BODY_DETOUR`, which is 8 ms, and the hold adds little more. A peer is so late by nearly half the difference between the two ways, unless a clerk or the posts are as slow to reach. The audit asks only whose shares came.

**Script.** tests/open_bugs/fairness_finds/borrowers-body-comes-late-on-a-lopsided-route.py.

## State
It is open, and no fix has been tried.
