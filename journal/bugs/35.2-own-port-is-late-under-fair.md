# 35.2: A host that keeps its own port leaves a peer late, and says `fair`

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It came with the fix of 31.1.

## The promise

`evencast status` exits with 0 only if the node is fair, and a node is `degraded` if too many peers get its orders over 5 ms late. docs/distance.md admits that such a peer is late, but not that the node says `fair`.

## How it shows

The venue of four is listed, and nobody lies. The sender's host has a rule for the node's port, which picks another address of the same router. Three of the four ECMP branches to one peer are 15 ms longer than the other.
That peer read 15 ms late for as long as it was watched, in every run in which the node's own port took a long branch. In the first two such runs the node said `fair` at all 11 looks.
At 8dbe794, and with no rule, the peers read within 1 ms.

## The cause, before the fix

This is by reading. `Outlet::seal` in crates/node/src/sender/outlet.rs ignores the race's winner, and the estimator is not told. It credits the quickest branch, and takes the peer to be on it.

## The first fix

The node said `degraded` from the first copy for which it passed a winning port over. The peer was still 15 ms late, and any member could degrade such a host by naming another port as the winner.

## The fix

The kernel routes a raw packet with no regard to its ports, but a sender may name the packet's next hop. Probes already did that. Races and copies now do too, so all of them take the gateway of the node's own port, from whichever port they leave.
`Routes::uplink` in crates/sys picks that gateway, for copies that go straight on the link as well. The flag that kept the node's own port is gone.

In the tester's script the peer read 13.5 to 15.4 ms late in 12 rounds of 12 before the fix. With it, 11 rounds were within 1 ms and one was 2.2 ms off, on a busy machine. That is one run of each, and the script is deleted.

The tests are `every_copy_takes_one_gateway_where_a_port_or_a_hash_picks_the_uplink` and `a_probe_takes_the_gateway_that_a_rule_gives_to_the_nodes_port`. The first replaces two tests of the flag. It asks what 31.1 needs, which is that a copy takes the uplink that was timed.
The second had expected a race to take the other gateway.

## Costs

These follow from the code, and were not measured.
- On such a host each copy takes a system call of its own, unless it goes straight on the link.
- Every node now looks its members' routes up when a route or a neighbour changes, by three queries for each. Only nodes that send on the link did, by one.
- Each probe takes three queries. It took two, or none on a node that sends on the link.
