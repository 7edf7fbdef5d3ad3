# 83.22: A second subnet behind one router can move unseen

A model that read [an earlier account](../../crates/distance/WATCHERS.md) found that it had no number. It was not run again.

**How it shows.** A second subnet behind one last router can move unseen, if its member hides that with a queue.

**Cause.** Subnets behind one router are one place, and only the first one's gateway was timed or watched. An audit compared a member with its own subnet, which had moved along with it. Among 40 simulated members, four senders credited such a subnet 121 ms too much for the whole minute that was watched.

**The fix.** Watchers now look at each gateway of a router in turn, in `watch/rota.rs`. With no anchor, a member is audited against the first subnet. [The decision](../routes-adrift.md) has the options and the costs.

**Tests.** `a_second_subnet_of_one_router_cannot_move_behind_a_queue` in tests/attacks plays that venue. A unit test of the same name, and `a_second_subnet_with_no_anchor_must_share_the_route_to_the_first`, hold each half.

## State
**Fixed.** Like any other move, it pays until the look that finds it ([5.1](5.1-lying-pays.md)). Behind a flood, or with no anchor, that also holds for a move from before the start.
