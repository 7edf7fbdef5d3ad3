# 81.1: A writer's lost order seems to be on the tape

A tester, a model, found it at 971e8a31 on real daemons. It is open.

**The promise.** The manual says of a writer: "If an order ends as unknown, look for its id on the tape."

**How it shows.** A writer with a lease of 30 s submits `cancel all` with a timeout of 1 s, while its link is down. No node ever gets the order, and it ends as unknown. When the link is back, the tape has an order under that id, with no `void` and no bytes. A trader who follows the manual finds the id, and believes that the cancel counts.

**Cause.** A turn that has gone stale is sent again empty, under the order's own id. `Turns.take_frames` in `_turns.py` does so. By reading, `Turns::send_waiting` in `publisher/turns.rs` does the same. The manual says only that empty orders open or renew a lease, and never tells the trader to compare the bytes.

**Test.** `tests/open_bugs/client_finds/unknown-order-is-on-the-tape-without-its-bytes.py` shows it, and passes with `CONTROL=1`.
