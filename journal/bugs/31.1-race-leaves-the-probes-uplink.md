# 31.1: The race of ports takes copies off the uplink that the probes take

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It is a way round the fix of 5.8.

## The promise

docs/distance.md says that a host may pick its uplink by port, and that probes take the uplink of the copies. It says that copies from another port ignore such a rule, "and so do their probes", and that a credit is always that of the quickest branch.

## How it shows

The venue is listed, and nobody lies. A publisher's host has two uplinks, and the rule `ipproto udp sport 7400 table 52` keeps its node on one of them. The other is 31 ms shorter to one peer.
That peer reads 31 ms early, the node says `fair`, and `peers` says `on time`. It showed in 3 runs of 3, one of them with anchors.
Peers read within 0.2 ms if the rule goes by address, if the race's ports are filtered, or if the venue is open.

## The cause, before the fix

`Listed::race` in crates/distance/src/listed/ports.rs runs ports from 61000 up for every peer of a small venue, and of a busy sender. They miss the rule, so one wins by the other uplink, and the peer's copies then leave from it.
Every probe still leaves from the node's own port, and so times the rule's uplink. `first_with_several_uplinks` in crates/sys/src/host/routes.rs asks only about the node's own port, so it sees one uplink.

## The fix

Twice a second the node asks the kernel whether its own port's route to a member differs from a raw packet's. While it does, the sender ignores the races' winners, and every copy leaves from the node's own port.

Dropping the runners instead would not do, since a member can name any port as the winner. Sending raced copies by the rule's uplink would keep the race, but needs a route for each copy.
So such a host leaves a peer on whichever ECMP branch its own port takes, as a firewall that drops the runners does. That first went untold ([35.2](35.2-own-port-is-late-under-fair.md)). Among 4,000 members, a rule for only a few of them is seen within half a minute.

The tester's script then had the peers 0.1 ms apart. The tests are `a_rule_for_the_nodes_port_is_seen_while_other_ports_take_another_uplink` and `no_copy_leaves_from_a_raced_port_where_the_host_picks_its_uplink_by_port`.
