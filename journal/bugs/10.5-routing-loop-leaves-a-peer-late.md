# 10.5: after a routing loop, a listed peer is late and is called on time

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong.

## The promise
docs/distance.md says that a node is `degraded` while routes change or peers have no credit, and that `peers` gives the cause for a peer that is late.

## How it shows
A listed site's gateway answers nothing that is sent to its own address. For 20 s its packets loop between two routers, and then the old route is back. The member is credited 1 ms of its 61, with no anchor, and reads 60 ms late for 25 to 40 s more. The publisher says `fair`, and `peers` says `on time`. It showed in 4 runs of 4. The control, which drops the packets for as long, reads within 1 ms, and so does a site whose gateway answers.

## The cause
By the code, a trace in a loop expires at every depth, so `Trace::conclude` in crates/distance/src/listed/trace.rs takes a router of the loop for the deepest hop, and the place is timed there. Afterwards `handle_kept_hop` in kept.rs drops that hop, and the next trace walks back from the greatest depth, at a second for each silent one. Meanwhile `progress` in standing.rs keeps the place `Done` with the loop's credit, and `cause` names nothing for a place with no way.

## The fix
A trace that meets one address three times is void, so the site keeps its credit through the loop. Twice is not enough, since a way can pass a router on both sides of a firewall.
If routers are too short of errors to show the loop, the credit falls, and the site then [counts as late](../kept-hops.md) until its way is back.

## Tests
`a_routing_loop_takes_no_credit_away` and `a_loop_too_short_to_be_seen_leaves_no_wrong_credit_called_fair`, in `listed::tests` in crates/distance.
