# 112.5: a deep queue of three seconds ends borrowing for over half a minute

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**The promise.** A borrower's lenders time its orders while their posts serve (docs/posts.md).

**How it shows.** The way to the lenders' posts took 450 ms longer for 3 s. In two runs of two the borrower was then `degraded` for about half a minute. `evencast posts` said that the posts did not answer in time, and that the node was halving its round trips. On lopsided routes its peers would read apart meanwhile. Release 971e8a31 was `fair` as soon as the queue had gone. With no queue the borrower kept its lenders, and said `fair` for 122 of 199 orders.

**Cause, by reading.** Since the fix of [101.3](101.3-borrower-misses-a-pulsed-queue.md), `Needs` keeps the second slowest answer for 35 s, even if that is too long to borrow by. An owner's `follow_surge` leaves such a haul out.

**Script.** tests/open_bugs/fairness_finds/short-queue-ends-borrowing.py.

**Fix.** An answer that is too slow to borrow by is dropped at the next one that is not.

**Test.** `a_borrower_goes_back_to_its_lenders_as_soon_as_a_deep_queue_has_gone` in crates/proto/tests/venue/audits.rs. It fails without the fix.

## State
It is fixed.
