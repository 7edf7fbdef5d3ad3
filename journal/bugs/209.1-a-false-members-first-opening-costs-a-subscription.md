# 209.1: A false member can make a node's subscribers reconnect once (open)

It is what the fix of [200.3](200.3-a-held-opening-delays-honest-orders.md) leaves of [186.6](186.6-openings-make-subscribers-reconnect.md). The model that wrote the fix found it.

**How it shows.** A member shows a node an opening and a batch after it, and gives the clerks another opening. That node's subscribers subscribe anew, and get the other members' orders of those milliseconds as `replayed`. On real daemons that was 4 orders, up to 10 ms late. With three stacked openings that happens three times. The node then doubts the member until it restarts, so each colluder has one such moment at each node, where it had six a second.

**Cause.** The libraries subscribe anew whenever an abandonment undoes a jump, in case the jump passed over orders that stand again.

**To try.** The node knows the jumps that it has told on this connection, and could give those orders itself. The libraries would need to learn that it does, and older ones would still reconnect. Libraries that only skip the new subscription where the jump passed over nothing are not enough, since the member can make it pass over something. An opening that was built on and then given up could also bar its member, but a restart of the tape makes honest members do the same.

**The test** is `a_false_members_first_opening_costs_no_subscription`, which is expected to fail.
