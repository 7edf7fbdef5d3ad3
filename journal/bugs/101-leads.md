# Leads from testing posts, lenders and clocks

A tester, a model, ran real daemons on Linux routers at 311b138f, on a very busy machine. It found 101.1 to 101.6. Each showed at least twice, and each control passed in its one run. Only the script of 101.1 used chrony.

## What held
Each was run once.

- An owner's steps back of 30 and 90 ms left all readers together. One of 150 ms made the post's peers late, under `degraded`.
- With auctions every 200 ms, no answer passed a borrower's order while its lenders, their posts and the borrower were killed, the posts were paused, and three posts' clocks stepped ahead.
- An owner's readers stayed together while it added a post, and while rosters removed a member, changed the clerks and unlisted the post's site.
- `posts borrow` refuses a lender that is named twice, and the node's own name.

## Leads
- After an owner's or a borrower's clock steps 30 ms ahead, the tape marks all its orders `late`, and places them up to 50 ms after they were read. It is soon `degraded`. The step is probably subtracted twice, once by the venue's time and once by `Planner::stamp`. With a shorter hold, answers should pass.
- When the clocks of an owner and its post stepped 90 ms ahead together, the post's peers read 49 ms early for about 2 s, under `degraded`.
- When two lenders of four were killed, the borrower said `fair` for 22 more orders, which the two other lenders read 12 and 23 ms late at the median.
- Revoking an old post after the new one had joined left two orders over 15 ms apart, under `fair`.
- By the code, `Audit::body_needs` keeps the answers of peers that have gone, so in a small venue their slow routes could delay a borrower until it restarts.
- By the code, the fix of 95.6 misses a post that is added just before the old one is revoked.
- Overload, dense fleets, posts with several owners, members that move, and changes of key were not run.
