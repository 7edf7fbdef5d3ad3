# 81.13: After a refused renewal, a writer skips a turn, and all its later orders are void

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** A writer waits out refusals, and the libraries reconnect without losing an order.

**How it shows.** An idle writer with a long lease has its node at a round trip of 0.2 or 0.3 s. The node dies just after it has sent a renewal, and the trader submits `cancel all`. The node comes back, and for 2 s it gets blocks while it still refuses orders. Once it is healthy, the tape has turn 1, and then turns 3, 4 and so on as `out_of_turn`. Turn 2, the cancel, is never sent again. It ends as unknown, and `Writer.ended` says nothing while the lease lasts. That happened in five of six tries in Python, and in one of three with `evencast publish --writer`. Six restarts with no partition, of 0.4 s each, did not show it.

**Cause.** All renewals have one id, and a writer finds a refused turn by its id. If the tape has settled the refused renewal meanwhile, the search finds a later renewal instead. The writer goes back only to that one, though the node has refused every turn between the two. The search is in `Turns.handle` in `_turns.py`, and in `Turns::handle_refusal` in `publisher/turns.rs`. Neither library acts on its own turns that the tape marks `out_of_turn`.

**Fix.** After a refused renewal, a writer goes back to its first turn that the tape has not settled.

**Test.** `a_refused_renewal_that_the_tape_has_settled_makes_it_skip_no_turn` in `crates/client/src/publisher/writer_tests.rs`, and its twin in `clients/python/tests/test_turns.py`.
