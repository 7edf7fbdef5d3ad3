# 210.9: A far subscriber is told `on_time` if its first heartbeat has waited

A model found it on real daemons, in one of 20 runs of `test_a_far_subscriber_is_never_told_on_time` on a busy machine. Python, 50 ms from its node, was told `on_time`. We did not trace that run. The cause below was found by reading, and gives the same answer in all three libraries.

**Cause.** A subscriber takes its clock's lead from the heartbeat that waited least. If the only one so far has waited, as for a program that is short of a core while it connects, the lead is too large by that wait. An order that comes promptly then seems to arrive before it was written, and that cancels the half round trip.

**Fix.** An order's wait is never taken as less than nothing, so the way from the node always counts. The Rust and Python libraries and JavaScript all have it.

**Cost.** If a near subscriber's first question takes over 10 ms, its orders are `late` until the next answer, which it asks for at once. On busy cores that happened in 2 of 80 runs of `each_start_begins_at_its_own_place`, which now reads the node's own label from a raw connection. A slow first timing looks the same from near and from far, so one of the two must be misjudged, and `late` is the safe one.

**Tests.** `a_first_heartbeat_that_has_waited_does_not_hide_the_way` in Rust and Python, and its like in `scripted_node.mjs`.
