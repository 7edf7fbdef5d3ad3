# 74.6: a change of firm, or a new tape, hid confirmed orders or showed them twice

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** Two firms each had a writer `maker`, opened in one block. After the firms merged, a subscriber that resumed left out 20 of 40 confirmed orders as repeats. A venue of one that began a new tape did the same to its maker's next life. And after a node left its firm, a resuming subscriber got both copies of an order unmarked.

**Cause.** A cursor knew a writer by firm, name and number. The node took the firm from the newest roster, and a new tape uses numbers again.

**Fix.** Each writer now draws a mark, which is part of every id that it signs. The node gives the firm at the order's instant, and names any other firm that the writer may have gone by. See [copies of an order](../copies-of-an-order.md). A writer of 0.4.0 has no mark, so a new tape can still hide its orders.

**Test.** The stories in `crates/client/fixtures/copies.txt`, which both libraries play, and `an_order_has_the_firm_of_its_time_and_names_the_others_that_its_writer_may_have_gone_by` in `crates/api/src/writer_facts.rs`.
