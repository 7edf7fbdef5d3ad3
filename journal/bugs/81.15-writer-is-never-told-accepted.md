# 81.15: `publish --writer --wait accepted` waits for the tape

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** The help says that `--wait accepted` waits until the order is on the node's own disk.

**How it shows.** Two of four clerks are paused. A writer's order reaches another node, but the command ends as unknown, with status 3. Without `--writer` it says `accepted` at once.

**Cause.** `Turns::handle_message` in `publisher/turns.rs` uses `Accepted` only to widen its window. That may be the safer meaning for a writer, but the command takes both options and the manual says nothing of it. By reading, Python's `Pending.accepted` does the same for a writer.

**Fix.** Both libraries now tell a writer's order as accepted when its node does. If the writer then moves, the copy that is confirmed may have another number.

**Test.** `an_order_is_accepted_before_it_is_on_the_tape` in `crates/client/src/publisher/writer_tests.rs`, and its twin in `clients/python/tests/test_turns.py`.
