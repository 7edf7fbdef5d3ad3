# 35.2: A host that keeps its own port leaves a peer late, and says `fair` (open, no test in CI)

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It came with the fix of 31.1.

## The promise

`evencast status` exits with 0 only if the node is fair, and a node is `degraded` if too many peers get its orders over 5 ms late. docs/distance.md admits that such a peer is late, but not that the node says `fair`.

## How it shows

The venue of four is listed, and nobody lies. The sender's host has a rule for the node's port, which picks another address of the same router. Three of the four ECMP branches to one peer are 15 ms longer than the other.
That peer read 15 ms late for as long as it was watched, in every run in which the node's own port took a long branch. In the first two such runs the node said `fair` at all 11 looks.
At 8dbe794, and with no rule, the peers read within 1 ms.

## The cause, before the fix

This is by reading. `Outlet::seal` in crates/node/src/sender/outlet.rs ignores the race's winner, and the estimator is not told. It credits the quickest branch, and takes the peer to be on it.

## The fix, and what is left

The node is `degraded` from the first copy for which it passes a winning port over, until its routes no longer go by port. It names the rule by address, which cures both.

**The peer is still late**, by 15 ms in the tester's script, as it is behind the hosts of 5.8. The fix of 31.1 stays, since that bug made a peer 31 ms early under `fair`. Any member can make such a host `degraded` by naming another port as the winner.
`no_copy_leaves_from_a_raced_port_where_the_host_picks_its_uplink_by_port` tests the flag, and tests/open_bugs/fairness_finds/own-port-leaves-a-peer-late.py shows the lateness.

## State

It is open. A trial sent each raced copy, and each race, to the gateway that the node's own port would take. In one run of the script the peer then read within 1 ms of the others, under `fair`. Its unit tests have not been run, so it is not merged yet.
