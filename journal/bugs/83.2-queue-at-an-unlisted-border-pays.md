# 83.2: A queue at an unlisted site's border pays on some seeds (open)

A model found it in the simulator, and [recorded it](../held-back.md) with no number.

**How it shows.** In an open venue of 60 on `routed`, `queue-at-border` gave one colluder 7 to 23 ms on one publisher's orders, on seeds 22 to 24. The passing test of that attack plays only seed 21.

**Cause.** It was not traced. It may be [31.9](31.9-border-tenant-is-not-found.md).

`a_queue_at_an_unlisted_border_gains_nothing_on_any_publisher` in `tests/attacks/open_bugs.rs` is expected to fail.
