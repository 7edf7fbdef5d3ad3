# 92.5: on a lopsided route a borrower's body comes after its key

**Found by** a tester, a model, on real daemons and Linux routers at b88321ad.

**The promise.** docs/posts.md says that posts make the difference between a route's two ways hardly matter, and that borrowed posts open a batch at the instant.

**How it shows.** The borrower's routes to three peers of seven take 130 ms, and 50 back. Every lender has a post beside those peers, which the borrower reaches in 50 ms. Nothing fails. Those peers read every order 31 ms late, and the borrower says `fair`. They are not clerks, and have no bound on their clocks. They are as late with release 971e8a31.

**Cause, by reading.** The sealed body goes straight from the borrower to each peer. `Planner::lead` allows it half of the round trip and `BODY_DETOUR`, which is 8 ms, and the hold adds little more. A peer is so late by nearly half the difference between the two ways, unless a clerk or the posts are as slow to reach. The audit asks only whose shares came.

**Script.** Commit b8a038d4 has it, as tests/open_bugs/fairness_finds/borrowers-body-comes-late-on-a-lopsided-route.py.

**Fix.** Peers now [tell the borrower how long after the shares its body came](../asking-the-readers.md), and it leaves early enough for the slowest that cannot all be liars. It is `degraded` until they read on time.

**Test.** `a_borrowers_bodies_come_in_time_on_routes_that_are_far_slower_outward`.

## State
It is fixed. Peers that are so few that all could be lying stay late, which is [5.5](5.5-false-fair.md).
