# 6.3: the checker excused breaches of the guarantees

**Found by** a reviewer of the project's records, a model, at 44c44f3, who listed twenty exemptions as E1 to E20. A model that wrote none of the fixes then held each against the checker's code. **Partly fixed.**

## The cause
Most were added when a campaign failed and its failure was taken for a limit. They were wider than the limit, so they would have passed bugs 1.1, 2.4, 3.2 and part of 3.11.

## Those that are gone
| Id | What passed | Now |
|---|---|---|
| E1 | A subscriber whose node was removed was not owed the last 45 s | It moves to another member with its cursor, in the simulator and the lab, and is owed everything |
| E2 | An order that was abandoned and then confirmed by its retry counted as delivered | It must be shown again, and marked. That came with the fix of 3.2 |
| E7 | One lost disk excused every later `abandoned` | The disk must have been lost after that order was submitted. A `fork` that bars nobody still needs only some earlier lost disk, since its proof is kept for ever |
| E8 | After `abandoned`, the next order could have any number | It may not be past the first abandoned number |
| E17 | Every seed used `direct-ping`, and all nodes got a roster at once | `--surveys` uses the product's estimator, and CI plays two such seeds. Half of the nodes get each roster late, and a new disk starts on an old one |
| E18 | A node could exit on a disk that was new and full | That is a crash again, since [1.12](1.12-bad-sector-or-full-disk.md) |

## Those that are narrower
| Id | Now | What still passes | It stands for |
|---|---|---|---|
| E3 | No gap may cover an order under 90 s old, if it was confirmed, or accepted by a publisher that kept its disk. It was 80 s, and confirmed orders only | A gap over an older order that some peer still holds | No open bug. The record does not say what peers hold, so only the core's tests show [2.4](2.4-gap-despite-a-holder.md) |
| E4, E5 | A removal or a lost disk excuses only the 45 s before it, and no accepted order that a later confirmation covers | Unconfirmed orders of those 45 s | The stated exceptions to Accepted and Agreement |
| E6 | A connection that shows an order and then withdraws it must have brought a `fork` since the order was submitted. That holds at the publisher's own node, and whatever the subscriber does later | A change of key or a removal, and a withdrawal of what an earlier connection showed | The first is a stated exception. In the second, the record does not say whether the node withdrew anything, so [11.4](11.4-withdrawal-without-a-proof.md) and [14.2](14.2-proof-comes-before-the-subscriber.md) can pass there |
| E11 | The simulator judges CutOff for every partition that leaves a running node alone for a second | The lab judges one cut in each round | A subscriber that leaves within the second is owed no warning |
| E15 | An announcement may not come twice, or before an old holder's confirmed order | A false `next`, and orders submitted within 2 s of the replacement | 8.10 |
| E16 | A publisher must recover until it is removed | Refusals before the calm, and `barred` within 5 s of a change of key | Neither is promised against. A node whose key is not in the roster is meant to say `barred` |

## Those that remain
| Id | What passes | It stands for |
|---|---|---|
| E9 | A node may stay `degraded` for good | 5.10 |
| E10 | CatchUp is judged only by `check absence` | 2.18 |
| E12, E13 | NeverEarly forgives 5 ms, and is judged only by `check reroute` | No open bug. The 5 ms are for a busy machine, and the simulator's tests hold it to 250 us |
| E14 | Surveying is judged by the node's own word | [5.5](5.5-false-fair.md): a node stops waiting for distances |
| E19 | Campaigns lose only as many disks as the conditions allow | The stated conditions, which leave out [7.3](7.3-joiners-never-get-a-leavers-orders.md) |
| E20 | CI plays 12 plain seeds | CI's time. Faults have come as rarely as once in 1,500 seeds |

One more was not on the list. An order may be told `abandoned` and then be confirmed under the same number, if its publisher lost a second disk. It must then be shown again.

## A check of the earlier removals
A model that wrote none of them read the changes for E1, E3, E7 and E8 against the guarantees.

| Id | Verdict |
|---|---|
| E1 | Narrower, as it said. It is now gone |
| E3 | Right, but a disk that was lost after the gap still excused it. Now only an earlier loss does |
| E7 | Right |
| E8 | Right, but an `abandoned` also wiped out any silent jump that had come among the abandoned numbers. That is now a breach |

That model then made the changes to E1, E6, E11, E16 and E17, and the two above. [A second reader](6.4-loosened-tests.md) found one of them weaker in one way.

## What the stricter judge found
- Judging every isolation broke CutOff in 2 to 4 of each 24 simulated seeds. That is [14.1](14.1-starting-node-says-cut-off-late.md), which has since been fixed.
- A first form of E6 asked for a `fork` between the order and its withdrawal. One seed in 144 had the proof before the order, which the promise allows. Reading why led to [14.2](14.2-proof-comes-before-the-subscriber.md).

## The second checker
tests/record had four checks loosened while it was written.

| Check | Verdict |
|---|---|
| A library may show an abandoned order again | Needed by the fix of 3.2, but too wide. The mark `repeat` was not recorded, and a library could still skip numbers. Both are now judged |
| `late` is not held against `arrived_ns` | Right, since an order is now also late if its reader was slow. Nothing there shows that `late` is not said too often |
| No proof is asked of a node that has lost its own disk in the last minute | Right in kind, since it holds no proof. A minute is generous |
| Orders that `publish` gave up are left out of Recovery | Too wide, since it left out every order that the command failed to confirm. It now covers only a timeout of one second |

## Tests
Three new cases in `testbed/checker/tests/planted.rs` plant what E3, E7 and E8 passed. With the stricter judge, 196 simulated seeds broke no promise: plain, and with rosters, revivals, wrapped logs, restarts in turn, and relays with posts.
That judge was not run in the lab. The stricter tests/record held one run of 30 s on five real daemons, with 2,370 abandoned deliveries, and `plant.py` saw it catch all 25 planted breaches.

Six new or changed cases there plant what E1, E3, E6, E8 and E16 still passed. With those exemptions out, 702 simulated seeds broke no promise: plain, and with rosters, revivals, wrapped logs, restarts in turn, the product's estimator,
and relays with posts. Nor did one run of a minute on ten real daemons in the lab, in which a member was removed and its Rust, Python and WebSocket subscribers moved.

tests/record has a new fault, `stale`, which plays [11.6](11.6-paused-publisher-confirms-on-an-old-roster.md). On 66cc63e both of its runs withdrew confirmed orders, in a signed venue of four and an unsigned one of seven.
With the fix, three runs held every promise, through 14 turns of that fault. One of them had link delays, signers, moves and failing disks. `plant.py` saw the checker catch all 27 planted breaches.
