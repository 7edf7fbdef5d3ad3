# 130.1: A node that was away showed an older writer's order twice

A tester, a model, found it on real daemons while it tried to break the fix of [121.3](121.3-a-stale-tape-names-the-wrong-firm.md).

**How it showed.** Node 4 was killed, cut off or paused for about 6 s. Meanwhile node 2 joined node 1's firm, and a writer sent one turn through each of them. Node 4 came back with no new venue file, and showed the two copies under firms 1 and 2, both with no `repeat`. That happened in all three forms if the writer had opened before the absence, and in none if it had opened during it.

**Cause.** A node suspected that it had missed a roster only when a writer named a block that the node lacked. An older writer names a block that the node has. And the missed orders come before the missed roster does.

| Option | Outcome |
|---|---|
| Every writer's order waits once the tape is 3 s behind it | Not built. Each outage of the clerks would hold live orders for 10 s |
| Wait if the publisher was never in the firm under which the writer opened | Not built. A trader could delay its node's orders at will, and `firm` would stay wrong after other changes |
| Wait if the order reached the host late | Not built. A paused node's orders reach its host in time |
| Every order that is over 1 s old waits for its block | Not built. Where finality takes over a second, a subscriber that had waited once would wait for good |
| **An order that is over 1 s old waits while the tape has not come to it and is over 3 s behind the clock, or names a roster that the node lacks** | Built |

A node also reads its tape's roster as soon as that tape has a block, and no longer only at its next tick.

**The cost.** While the clerks are down, a subscriber that is over a second behind can be held for up to 10 s at a writer's order. That happens once for each node and outage.

**Test.** `a_node_that_was_away_gives_an_older_writers_order_no_firm_by_a_roster_that_has_ended` in `crates/api/src/writer_facts.rs` failed without the fix. On real daemons all six forms then showed the second copy as a repeat.

## State
It is fixed. Shorter absences and live orders are [130.3](130.3-a-live-order-has-the-former-firm.md).
