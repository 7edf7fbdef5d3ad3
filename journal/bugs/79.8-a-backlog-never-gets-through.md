# 79.8: After a long wait, a busy client never gets an order through

A model found it while it tested the fix of 81.4. It is fixed.

**How it shows.** A publisher submits 200 orders a second with a timeout of 2 s, and waits that long for a node at a round trip of 300 ms. For the next 60 s, until the test gave up, that healthy node confirmed none.

**Cause.** The oldest waiting order has less than a round trip left, so the node refuses it as expired, and refuses all that follow it as out of turn. When those answers come, another order is the oldest, and has as little left. A writer sends its turns again in the same way.

**Fix.** After each such refusal, the client gives up the oldest orders that have less than a margin left. The margin begins at 20 ms, and doubles until the node takes an order. A measured round trip would get there in one try, where this takes five at 300 ms. But one stall would then pass for the round trip, and fresh orders would be given up.

**Test.** `a_backlog_gets_through_to_a_far_node`, for the ledger and the writer of both libraries.
