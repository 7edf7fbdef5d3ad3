# 121.3 and 121.4: A stale tape named a writer's firm, and its order was shown twice

A tester, a model, found both at 475c4788 on real daemons. They came with [the firm at an order's instant](../copies-of-an-order.md), and are fixed.

**How they showed.** A node that was down while a firm was named showed a writer's first copy under the old firm, and the second under the new one with no `repeat` (121.3). A node that had leapt over the block which named the firm replayed its orders under the old firm for good (121.4).

**Cause.** The node took the roster of the last block that it had read, however long before the order that was. And when the halving that places a change met a block that was still awaited, it gave up and was never tried again.

## Options

| Option | Result |
|---|---|
| Every writer's order waits for its block | Not built. It would delay each by about half a second |
| Name every firm that the publisher and its mates ever had | Not built. It matches the copies, but `firm` stays wrong, and a node that has left a firm is trusted for ever |
| Guess a roster that is no earlier than the writer's opening | Other copies name that firm, so they match. But `firm` can be wrong, and the node may lack that roster. It is now the last resort |
| Wait only while the firm is in doubt | Chosen |

## The rule

`roster_times.rs` gives the rosters that may have been in force at an instant. It halves around holes, and tries again at each tick. A batch with a writer's order waits, with its publisher's later orders, in three cases:

1. Its publisher's firm differs among those rosters, and the blocks that would decide are still to come.
2. Its writer opened in a block that the node lacks, and the node's tape is over 3 s behind the order. Such a node may not know yet that it has missed a roster.
3. Its writer opened under a roster that the node lacks.

None holds in ordinary running, or while the clerks are down with no change pending. When a firm changes, the orders of just the nodes whose firm changes wait until the tape names the roster, and then for up to a tick of 0.5 s.

A node whose tape's disk has failed would hold such a chain for ever. So the wait ends once what it waits for has come no nearer for 10 s, and an order that is dated over 5 s ahead never waits. The node then guesses. Copies still match unless it also lacks the roster, or the writer has 0.4.0's ids.

The old search was also one block out. It took the roster of the last block that ended before the instant, where the tape judges an order by the block that holds it.

**Tests.** The four that follow `an_order_has_the_firm_of_its_time_and_names_the_others_that_its_writer_may_have_gone_by` in `crates/api/src/writer_facts.rs`, and `an_order_whose_firm_is_in_doubt_waits_alone_and_comes_once_that_is_settled` in `crates/api/tests/server/copies.rs`. The tester's two scripts pass, with their controls and with the node away in place of a new disk. At 475c4788 the second script failed with the node away, and passed its one further run with a new disk, so that form depends on timing.
