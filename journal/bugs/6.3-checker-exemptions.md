# 6.3: the checker excused breaches of the guarantees

**Found by** a reviewer of the project's records, a model, at 44c44f3, who listed twenty exemptions as E1 to E20. A model that wrote none of the fixes then held each against the checker's code. **Partly fixed.**

## The cause
Most were added when a campaign failed and its failure was taken for a limit. They were wider than the limit, so they would have passed bugs 1.1, 2.4, 3.2 and part of 3.11.

## Those that are gone
| Id | What passed | Now |
|---|---|---|
| E2 | An order that was abandoned and then confirmed by its retry counted as delivered | It must be shown again, and marked. That came with the fix of 3.2 |
| E7 | One lost disk excused every later `abandoned` | The disk must have been lost after that order was submitted. A `fork` that bars nobody still needs only some earlier lost disk, since its proof is kept for ever |
| E8 | After `abandoned`, the next order could have any number | It may not be past the first abandoned number |
| E18 | A node could exit on a disk that was new and full | That is a crash again, since [1.12](1.12-bad-sector-or-full-disk.md) |

## Those that are narrower
| Id | Now | What still passes | It stands for |
|---|---|---|---|
| E1 | A subscriber whose node is removed is owed all but the last 45 s, where it was 60 | A loss in those 45 s | No known bug. A removed node does stop, but 45 s is generous |
| E3 | No gap may cover an order under 90 s old, if it was confirmed, or accepted by a publisher that kept its disk. It was 80 s, and confirmed orders only | A gap over an older order that some peer still holds | No open bug. The record does not say what peers hold, so only the core's tests show [2.4](2.4-gap-despite-a-holder.md) |
| E4, E5 | A removal or a lost disk excuses only the 45 s before it, and no accepted order that a later confirmation covers | Unconfirmed orders of those 45 s | The stated exceptions to Accepted and Agreement |
| E15 | An announcement may not come twice, or before an old holder's confirmed order | A false `next`, and orders submitted within 2 s of the replacement | 8.10 |
| E17 | Half of the simulated nodes get each roster late, and a new disk starts on an old one | Every seed still uses `direct-ping` | No open bug. The lab's campaigns use the product's estimator |

## Those that remain
| Id | What passes | It stands for |
|---|---|---|
| E6 | No proof is asked for around a change of key, at the publisher's own node, or after a reconnection. Any one `fork` of that publisher will do | The first is a stated exception. The rest is more than Proof allows, and no bug is known behind it |
| E9 | A node may stay `degraded` for good | 5.10 |
| E10 | CatchUp is judged only by `check absence` | 2.18 |
| E11 | CutOff is judged only for the isolation that each round notes, and not for a subscriber that moves within 1 s | No open bug |
| E12, E13 | NeverEarly forgives 5 ms, and is judged only by `check reroute` | No open bug. The 5 ms are for a busy machine, and the simulator's tests hold it to 250 us |
| E14 | Surveying is judged by the node's own word | [5.5](5.5-false-fair.md): a node stops waiting for distances |
| E16 | Refusals before the calm, `barred` around a change of key, and Recovery of a publisher that is ever removed | The first is not promised. No bug is known behind the others |
| E19 | Campaigns lose only as many disks as the conditions allow | The stated conditions, which leave out [7.3](7.3-joiners-never-get-a-leavers-orders.md) |
| E20 | CI plays 12 plain seeds | CI's time. Faults have come as rarely as once in 1,500 seeds |

One more was not on the list. An order may be told `abandoned` and then be confirmed under the same number, if its publisher lost a second disk. It must then be shown again.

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
It was not run in the lab. The stricter tests/record held one run of 30 s on five real daemons, with 2,370 abandoned deliveries, and `plant.py` saw it catch all 25 planted breaches.
