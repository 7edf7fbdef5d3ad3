# 5.11: an order shows early

**Found by** the fairness tester, a model, on real daemons at 44c44f3, and in the project's own records.

## The publisher's own subscribers
With last links of 10 ms that nothing vouched for, they had each order 8.7 ms before the first copy reached a peer. The release went by the credits, which leave such links out.
It now also waits for the soonest landing that the peers' own round trips imply, and in one run they had it 1.1 ms after. A liar can slow only its own answer, the soonest of all counts, and `max_delay` caps the wait.
Own subscribers wait that much longer, and only where no peer is credited to within 1 ms. It takes half of each round trip, so a route that is slower outward still shows the order early by the difference.
The test is `own_subscribers_wait_for_the_first_copy_to_cross_a_last_link_that_earns_no_credit`.

## What is left
These follow from the design, and no fix was tried. A relayed or split body shows its publisher and size before its instant. A post reads its owner's orders early, and so do most of a borrower's lenders together,
which tests/attacks/posts.rs shows.
