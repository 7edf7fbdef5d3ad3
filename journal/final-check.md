# The final check of promises

The final checker, a model that wrote none of the code, recorded clients for 30 minutes in each of three venues of real daemons. The build was a release build of **a44a30d**. Each run was made once.

## What was found

The records hold 1,905,232 confirmed orders and 66,630,598 deliveries. Runs A and C broke no promise. **Run B did not end cleanly, and the cause is not proven.**

B ran its 1,800 s of faults and recovered. `load.py` then replays each node's log over a bare binary stream, which does not reconnect. Node 1 closed that stream after 2 s and 46,065 orders, so `load.py` exited with 2 and replayed no other node.

- The checker therefore reports 92,245 breaches of D1, 12 of D2 and 87,436 of D9. All are orders that this one cut replay lacks. B's other subscribers, among them node 1's own, broke nothing.
- The likeliest cause is a `slow_reader` close at the edge of retention, which [the client API](../docs/trading.md#subscribing) allows. The log kept 1 MiB, and the last order that was recorded was 199 s old. Just before, the replay had waited 1.3 s while the node said that its disk was not sound, as it would at a damaged segment.
- A crash of that node is not ruled out. On that exit, `load.py` neither flushes the replay's last lines nor saves the nodes' logs, so any `closed` frame was lost. The README's known issues name no such close.
- So B says nothing of what its logs held at the end. The run was not repeated.

In C, node 52 stayed `catching_up` for 32 s after the last blackout. That is within the 90 s that a run allows, and its cause was not traced.

## The runs

The three ran at once on 12 cores of an AMD EPYC machine, beside builds and tests that took its load average as high as 243. `ALL` stands for the default list of faults in `run.py`.

```sh
tests/record/load.py evencast A seed=90411 seconds=1800 signed=1 delay=80 rate=80
tests/record/load.py evencast B seed=90412 seconds=1800 mib=1 rate=250 faults=ALL,ALL,ALL,away,away,revive,revive,move,move,long-split
tests/record/load.py evencast C seed=90413 seconds=1800 signed=1 mib=1 rate=250 faults=ALL,away,move,revive
```

To save time, each record was split by publisher into three parts, and `judge` of `check.py` was run unchanged on each. The whole `check.py` that `load.py` starts was stopped.
On a trial of 60 s (`seed=90414 signed=1 delay=80 rate=80`), which broke nothing, both ways gave the same counts, except that the split counts each node's last health three times.
The records were also judged twice while they were still growing. The second look flagged one subscriber in C, whose node had only just joined. It lacked older orders at that moment. The one that was looked up had come soon after, and the last judgement does not ask this of a node that has since left.

| Count | A | B | C |
|---|---|---|---|
| Orders sent | 561,637 | 882,873 | 888,115 |
| Confirmed | 482,025 | 703,324 | 719,883 |
| Refused | 68,173 | 131,458 | 157,222 |
| Deliveries | 26,265,162 | 16,210,153 | 24,155,283 |
| Deliveries by the Rust command | 985,559 | 1,502,572 | 1,462,926 |
| Deliveries by the Python library | 14,186,370 | 10,165,647 | 16,672,775 |
| Deliveries over WebSocket | 2,043,454 | 1,386,818 | 2,222,104 |
| Deliveries on the binary stream | 9,049,779 | 3,155,116 | 3,797,478 |
| Deliveries that were later abandoned | 18,266 | 18,205 | 41,218 |
| `gap` events | 0 | 704 | 1,497 |
| `fork` events | 442 | 218 | 341 |
| `key_replaced` events | 3,843 | 0 | 3,180 |
| Cases of CutOff that were judged | 0 | 3 | 1 |
| Cases of Proof that were judged | 0 | 0 | 6 |
| Starts on an empty disk | 35 | 30 | 57 |
| Starts on an old disk | 13 | 18 | 15 |
| Joins | 40 | 20 | 48 |
| Removals | 38 | 20 | 46 |
| Changes of key | 62 | 54 | 47 |
| Spells of full disks | 2 | 4 | 3 |
| Spells of torn disks | 7 | 4 | 4 |
| Spells of unsynced disks | 4 | 2 | 0 |
| Spells of slow disks | 3 | 4 | 6 |
| Spells of hung disks | 4 | 1 | 4 |
| Daemons that ended by themselves before the closing replay | 0 | 0 | 0 |

These faults were drawn. A draw does nothing if its conditions do not hold, and `damage` needs a log that has old segments.

| Fault | A | B | C |
|---|---|---|---|
| `away` | 0 | 8 | 21 |
| `backup` | 18 | 15 | 12 |
| `blackout` | 15 | 15 | 17 |
| `damage` | 23 | 18 | 16 |
| `disk` | 20 | 15 | 17 |
| `hidden-key` | 22 | 12 | 19 |
| `hot-backup` | 16 | 13 | 15 |
| `isolate` | 30 | 15 | 22 |
| `join` | 31 | 16 | 15 |
| `kill` | 26 | 22 | 16 |
| `leave` | 17 | 15 | 16 |
| `long-split` | 0 | 4 | 0 |
| `loss` | 21 | 11 | 17 |
| `move` | 0 | 5 | 21 |
| `oneway` | 19 | 10 | 15 |
| `pause` | 23 | 18 | 17 |
| `power-cut` | 17 | 14 | 16 |
| `reseed` | 22 | 13 | 17 |
| `restore` | 18 | 18 | 17 |
| `revive` | 0 | 5 | 13 |
| `revoke` | 41 | 24 | 36 |
| `rolling` | 7 | 13 | 16 |
| `rotate` | 21 | 30 | 11 |
| `split` | 22 | 15 | 17 |
| `stale` | 13 | 13 | 25 |
| `starve` | 21 | 14 | 8 |
| `strand` | 17 | 19 | 12 |
| `term` | 13 | 23 | 12 |
| `unreadable` | 17 | 20 | 16 |
| `wipe` | 13 | 14 | 14 |

**CutOff and Proof were hardly tested by the long runs.** The checker judges CutOff only where the last roster's members were all cut off from the node, and Proof only for a publisher that never changed its key.
The short run below judged 6 cases of CutOff and 8 of Proof, and all held.

## The checker can fail

On a record of `nodes=5 seconds=30 rate=60 faults=strand,isolate`, which broke nothing, `plant.py` planted 27 breaches and the checker caught all of them. Five more were planted in the trial's record, for promises that `plant.py` leaves out, and all were caught.
They were a `gap` over a young order, a missing and a false `key_replaced`, a crashed client and a wrong exit code.

## What the checker checks

The ids are those of the list of promises that this work began with, and the names are those of [the guarantees](../docs/guarantees.md#delivery).

| Promise | What `check.py` holds against the record | What it leaves out |
|---|---|---|
| Confirmed (D1, D17) | Each subscriber that read from the beginning has every confirmed order, or a `gap` over it. None is abandoned. | Subscribers that start from now, and those whose node left |
| Accepted (D2) | The same holds for accepted orders. | Any later lost disk of the publisher excuses the order, however much later it comes |
| Refused (D3) | No order that ended as refused or not sent is shown. | |
| Once (D4) | No order comes twice without `abandoned`, and the libraries mark exactly the repeats. | Crashes of a subscriber |
| Unaltered (D5, C12) | Publisher, id, length and CRC-32 are as sent, and the instant is the same everywhere. | |
| InSequence (D6, C9) | Each step of each stream is checked. | |
| Numbers (D7), Retry (D8, C3) | A number has one meaning, a retry gets the same number, and `too_large` and `id_reused` are true. | Retries after 70 s, and whether a reused id is refused at all |
| Agreement (D9) | What stands for one subscriber reaches all. | Publishers that left |
| Proof (D10) | A `fork` is told where orders were abandoned. | The proof's bytes, and publishers that ever changed their key, which in a long run is most of them |
| Retention (D11, S7) | There is no `gap` unless logs wrap, and none covers a confirmed order under 90 s old. | Whether a peer still held an older order. No run had a `keeper` |
| Innocence (D12) | Nobody equivocates, and only a node that has lost a disk forks. | `barred` from a node that ever changed its key |
| CutOff (D13) | An isolated node says `cut_off` within 1.1 s. | All nodes but the three busy ones |
| Recovery (D15) | Every node ends healthy, later orders are confirmed, and no daemon ends by itself. | `degraded` |
| Witnesses (D16) | `accepted` comes before `confirmed`, and a node that hears under two thirds confirms nothing. | Whether each witness had synced, except through simulated power cuts |
| NewHolder (R16) | `key_replaced` is told, only after a revocation, and not twice by a library. | Its place in the stream |
| Clients (C1, C6, C8, C11, C13) | No client crashes, `publish` exits with the right code, cursors resume at other nodes, `on_time` and `replayed` are true, and heartbeats come. | `late` and `repaired` |

## What was not checked

- **Evenness.** Nothing here checks that orders land at one instant (B2, the F and P promises, NeverEarly, Surveying). No run had posts, and none was given a slow link to force relays (D20).
- **Scale.** The venues had about seven to ten members and a few hundred orders a second. So CatchUp (D14), the time that repair takes (D19) and drawn witnesses were not tried.
- **Dishonest members.** Nobody equivocated, lied or stole a key (D17 against a cheat, D18, R6). No clock was set off.
- **Parts of the client API.** These are the causes of refusals (C4), timeouts and deadlines (C5), `--retry` (C7), that one publisher's orders keep the order of its calls, `silent` (C10), `slow_reader` (C14), and brief or bare cursors (C15).
  So are what a replay leaves out (C16), crashes of `subscribe --cursor` (C17), cursors passed between languages (C18), limits and malformed frames (C19 to C21), evidence (C25, C26), the examples (C27, C28), and TCP and credentials (C2).
  The WebSocket and the binary stream (C22 to C24) were checked only by being used.
- **Upgrades** (S12), and real disks. The logs were in memory, and `shim.c` made the disk faults.
- **The [known issues](../docs/known-issues.md).** The faults keep to the conditions of the guarantees, and at most one node is without its disk at a time. Most open bugs need more than that, so these runs say nothing against them.
