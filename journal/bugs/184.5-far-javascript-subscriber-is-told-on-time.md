# 184.5: A far JavaScript subscriber is told `on_time`

A model that tested the libraries of 8faa7a69 found it.

**How it showed.** A subscriber 50 ms from its node was told `on_time` of orders that came 51 ms after their instants. This was 8.5 again.

**Cause.** It took the way from the node for a difference between the clocks.

**Fix.** It times a round trip at each connection, and again at each heartbeat while that is over 2 ms. A page can send no ping, and opening a WebSocket takes from two to four round trips, so the node now answers `ask_time` in JSON too. A node of 0.5.0 rejects that, so it must be upgraded before this library.

**Test.** `a_far_subscriber_is_not_told_on_time`, in `clients/python/tests/scripted_node.mjs`.
