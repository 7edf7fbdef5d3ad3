# 81.1: A writer's lost order seems to be on the tape

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** The manual says of a writer: "If an order ends as unknown, look for its id on the tape."

**How it shows.** A writer with a lease of 30 s submits `cancel all` with a timeout of 1 s, while its link is down. No node ever gets the order, and it ends as unknown. When the link is back, the tape has an order under that id, with no `void` and no bytes. A trader who follows the manual finds the id, and believes that the cancel counts.

**Cause.** A turn that has gone stale is sent again empty, under the order's own id. `Turns.take_frames` in `_turns.py` does so. By reading, `Turns::send_waiting` in `publisher/turns.rs` does the same. The manual says only that empty orders open or renew a lease, and never tells the trader to compare the bytes.

**Fix.** The empty turn has another id, which is the order's with its first bit flipped. The id of a renewal would not do, since a subscriber would then take a first copy that still counts for a repeat.

**Test.** `a_writers_order_has_its_timeout_for_a_deadline_and_its_turn_is_then_sent_empty` in `crates/client/src/publisher/writer_tests.rs`, and its twin in `clients/python/tests/test_turns.py`.
