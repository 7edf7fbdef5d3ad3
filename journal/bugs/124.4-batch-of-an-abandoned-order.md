# 124.4: `/v1/batch` gives the batch of an abandoned order

A tester, a model, saw it once ([100](100-leads.md)), at a node that had gone back to an old disk.

**Cause.** An opening that lies in a gap never takes the log's chain back, so the log keeps the batches that it abandoned. Reads for peers and the search for a retried id left those out, and this page did not.

**The fix.** The page asks `Reader::may_be_stray`, as that search and `final` do, and answers 404. That also covers a batch that only [may have been abandoned](11.3-witness-hides-what-precedes-its-gap.md).

**Test.** `the_batch_of_an_order_that_was_abandoned_in_a_gap_is_not_served` in crates/api/tests/server/damage.rs got 200 without the fix.
