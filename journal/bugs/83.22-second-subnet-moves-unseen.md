# 83.22: A second subnet behind one router can move unseen (open, no test in CI)

A model that read [an earlier account](../../crates/distance/WATCHERS.md) found that it had no number. It was not run again.

**How it shows.** A second subnet behind one last router can move unseen, if its member hides that with a queue.

**Cause.** Subnets behind one router are one place, and only the first one's gateway was timed or watched. An audit compared a member with its own subnet, which had moved along with it. Among 40 simulated members, four senders credited such a subnet 121 ms too much for the whole minute that was watched.

**The fix.** Watchers now look at each gateway of a router in turn, in `watch/rota.rs`. With no anchor, a member is audited against the first subnet. [The decision](../routes-adrift.md) has the options and the costs.

**Tests.** `a_second_subnet_of_one_router_cannot_move_behind_a_queue` in tests/attacks plays that venue. A unit test of the same name, and `a_second_subnet_with_no_anchor_must_share_the_route_to_the_first`, hold each half.

## A fault in the first fix
Among 200 simulated members, 16 senders credited one site only its last link for a second in every twenty, where up to 130 ms were due.
Senders time only a router's first gateway, but a watcher told the delay of whichever had its turn. By reading, each turn of a prompt one then ended the finding of a delay, and with it went each sender's own trace.
A watcher now tells only the first gateway's delay, and goes on asking that one while another has the turn. That costs the gateway one more probe from each watcher every 5 s. The same venue then showed no such fall.
`a_watcher_tells_the_delay_of_the_timed_gateway_whichever_has_its_turn` fails without it.

## What that attempt gave
It ended the bug. Like any other move, it pays until the look that finds it ([5.1](5.1-lying-pays.md)). Behind a flood, or with no anchor, that also holds for a move from before the start.

That attempt [was taken back](../routes-taken-back.md#taken-back-again), since it tipped tests that play one seed. A second, c37df641, audited each subnet's gateway against the watched one. It [was taken back](../large-start.md#built-and-taken-back) too, because its test waited 30 s. A later trial showed that it works, but takes 83 to over 150 s.

## State
**It is fixed where the router has an anchor.** Each subnet is then [a place of its own](../silent-routes.md#every-subnet-is-a-place), and `a_second_subnet_of_one_router_cannot_move_behind_a_queue` passes. Among 40 simulated members the move paid for 13.5 s, and for 14.5 s behind floods.

With no anchor, the audit of c37df641 is back, so such a move should pay for minutes and not for good. That case is open, and was not measured again.
