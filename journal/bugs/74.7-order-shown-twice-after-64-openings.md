# 74.7: a writer's order was shown twice after its firm had opened 64 writers

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** A writer's node died with one accepted order. The firm ran `evencast publish --writer` 70 times before that node returned, and subscribers then got the order again, unmarked.

**Cause.** A cursor kept the last 64 writers of each firm, and took an order of any other for new.

**Fix.** A cursor forgets a writer only once no order of it can count, and takes a later copy from that time for a repeat. See [copies of an order](../copies-of-an-order.md).

**Test.** The stories in `crates/client/fixtures/copies.txt`, which both libraries play.
