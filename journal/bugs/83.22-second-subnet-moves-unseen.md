# 83.22: A second subnet behind one router can move unseen (open)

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

### With no anchor
There the audit of c37df641 is back, and a move pays for two minutes. The trace showed the subnet's four members losing their credits one by one. Each has an audit of its own for the same gateway, of 12 to 29 probes, at a pace that its hop's sites share.

In 4d64c01c, one audit of a gateway convicted every member of that subnet. It went before the members' own audits, and took the pace of a flood once the watcher had grounds for it.
The table gives the last second that paid, in simulation, with `paid --rate 5 --colluders 0 --warm-up 20 --second-subnet --no-anchor`. The figures in brackets are with `--flood`.

| Option | 40 nodes, seed 1 | 60, seed 20102 | 60, seed 20103 |
|---|---|---|---|
| As it is | 118 | Over 60 (54) | Over 60 (59.5 of 60) |
| The pace of a flood alone, which was our first guess | Over 90 (50) | | |
| A place for each subnet, in 0af70a64 | 1.5 (1.5) | | |
| One audit for the subnet, first and at that pace | 22 (32.5) | 23.5 (40) | 20.5 (27) |

The last one made no honest pair over 0.2 ms late, and no unflooded router got over 333 probes in a second, against 361 before. A place for each subnet is far quicker, but it made an honest peer 86 ms late for a moment, and [costs too many probes](../silent-routes.md#every-subnet-is-a-place). It would need the subnets to share one trace.

That commit was first taken back, because `false_watchers_hide_no_shorter_route_on_a_routed_network` failed with it. [Nine seeds with and without it](182.2-moved-site-gains-on-a-routed-network.md#nine-seeds-before-and-after) showed that it only tipped [an older fault](206.3-a-moved-site-gains-a-branch-by-a-flood.md). That is mended, and **the audit is back**.

`a_second_subnet_with_no_anchor_is_found_in_half_a_minute` fails without it. Behind floods the move still pays for up to 40 s, so `a_second_subnet_with_no_anchor_is_found_as_soon_behind_floods` is expected to fail. A venue of 200 or more audits more seldom, and was not timed.
