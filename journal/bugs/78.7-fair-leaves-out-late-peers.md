# 78.7: `fair` leaves out peers that the node knows to be late

**Found by** the fairness tester, a model, on real routers at 971e8a31. It is fixed.

| How it showed, under `fair` | Cause | Test |
|---|---|---|
| Three peers of six got no datagram, and read up to 185 ms late | The verdict knew nothing of the echoes | `peers_that_run_and_are_not_reached_are_late_and_those_that_are_off_are_not` |
| Three of five read 20 ms late through a post | Only the owner's own peers were counted | `peers_that_are_late_count_though_posts_serve_them` |
| Three of seven read a borrower's orders 20 ms late | A lender with posts spoke of its fleet alone | `a_borrower_is_degraded_by_the_peers_that_its_lenders_serve_late` |

**Fix.** There is [one count of late peers](../one-verdict.md), whichever host serves them, and a lender tells its borrowers its whole verdict.

## State
It is fixed, but for [the first seconds](95.3-fair-for-seconds-after-a-filter.md).
