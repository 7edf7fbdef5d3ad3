# 209.11: A clerk on a slow disk falls behind without bound

A tester, a model, found it in 0.5.0.

**How it showed.** One clerk had `retention_mib = 16` and syncs of 40 ms, in a venue that traded 10 MB/s. It confirmed nothing within 3 s, and its memory reached 550 MB. With 8 MiB and 60 ms it reached 817 MB.

**Causes.** A segment of the tape filled in less time than the three syncs that begin the next. And the clerk kept every final block until it was stored, for as long as the node stored anything at all.

**The fix.** [The tape's floor](../the-tapes-floor.md) had ended the first cause, since a segment is now an eighth of the last 90 s. The tester's script then had each order confirmed within 1.2 s, in 110 MB. For the second, a clerk now stops voting once its node is 20 s behind it, and goes on when the node has caught up.

**What it costs.** A clerk whose node takes over 20 s to store a backlog sits out until it has.

**The test** is `a_clerk_whose_node_stores_ever_later_stops_before_it_holds_much`.
