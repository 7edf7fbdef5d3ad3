# Overload: rations

The law and the thresholds here were later replaced, for reasons that [only real daemons showed](overload-on-one-core.md).

## The problem
A venue that fell behind stayed behind. Fifty daemons on one core, at 85% of their capacity, were still 3.7 s late forty seconds after a spike, and refused almost nothing.

The simulator had hidden this, because it timed reads at the interface. Commit 01245b2 has the old rules with the new measures (dd20284). There, 50 nodes with cores 40 times slower
(`--slow-nodes 100 --slowdown 40`) take 500 orders/s. At 375, with 4 s at five times that:

| Simulated | Timely before | 5-8 s after | Median age then | Median head start then |
|---|---|---|---|---|
| Old rules | 100% | 0% | 7.2 s | 0.1 ms |
| Rations | 100% | 100% | 5 ms | 0.1 ms |

The last column is why nobody saw it. At 1,000 orders/s the old rules refused a tenth, all as `cut_off`, and the age grew by 0.9 s each second.

## Who decides

| Option | Verdict |
|---|---|
| A publisher refuses while its own socket is behind | The quickest signal. But a publisher on a quick host never sees it, and a flood at one node stops that node. Not built. It only makes a node batch more. |
| A window of unconfirmed batches | It needs each witness's usual round trip and sync time, and in a venue of thousands a window of one each is already too much. Not built. |
| Each witness raises and lowers a limit of its own | Those a little quicker than the deciding one would drift to no limit and the rest to the floor, so a publisher's luck in witnesses would set its share. Not built. |
| **Each witness works a ration out afresh from the flow that it sees, and a third of them set it** | Every node reads the same flow, so their answers agree. |

A third is where confirmations slow down anyway, and it is out of reach of 15%.

## How hard to cut
Real: 50 daemons on one core, offered 520 orders/s, on three shared virtual machines whose own speed wandered by up to a half. Ages count from the signed instant, once the flow had settled.

| Law | Shown a second | Age at p99 |
|---|---|---|
| None (0.2.0), one machine | 220 | Over 4 s, and rising |
| Cut in proportion to the wait, to clear it in 1 s | 187, 330, 237 | 544, 1,286, 650 ms |
| **Cut by 15% for each doubling of the wait** | 221, 302, 210 | 374, 518, 501 ms |
| Cut by 10%, towards 30 ms | 160, 207, 180 | 363, 289, 270 ms |
| The chosen law, with turns of 256 datagrams while behind | 260, 293, 216 | 636, 342, 362 ms |

The proportional law is too gentle near its target. The level is read from noisy counts, so a cut of 5% only trims lucky publishers, and the wait settled at twice the target.

The flow swings, since each ration follows the flow that the last one allowed. I tried anchoring it to the flow at the last overload. In the simulator that took 520 orders/s against 470,
but the slowest nodes then fell behind without end: 1.6 s at p99 after 20 s, against 0.3 s. The troughs are when they catch up. So the swing stayed.

## Wrong guesses
- **That shorter turns would help a starved node**, by letting rations through sooner. Turns of 12 datagrams halved the throughput, because each turn ends by waking other threads. Longer turns halved the overshoot.
- **That more relief is always better.** When a node that was 100 ms behind already had all the relief (fewer digests and acknowledgements, larger batches), the deciding third used it up, and the slowest had none left.
  The age at p99 went from 550 to 926 ms. Relief now grows until 400 ms, and that figure is 343 ms.
- **That a node's past should count against its first ration.** With half a second of memory, a modest publisher was now and then refused when others began to stuff. It is an eighth now.

## The loops
Each of these made a slow node slower. The first three were known.

| Loop | Mend | Effect |
|---|---|---|
| Solicits every 200 ms | They back off | |
| Nothing refused | Rations | |
| A slow node took itself for cut off | Roll calls pass the backlog, wait longer in a slow venue, and count fresh confirmations | Real, at twice the capacity: 248 refusals as `cut_off` became 9, before the last of those |
| After a partition, seven peers each sent the whole hole | A hedge asks for one batch, and an answer that lies unread is not timed out | Simulated: 231,000 repeated batches became 37,000 |
| Each answer moved the head, which looked like a new hole and began the round again | A round is left to finish | 44,000 became 21,000, and the venue was timely again in 5 s |
| The timer for `fairness` questions counted from a copy's arrival, which in a backlog is long past, so it fired at every turn | It keeps its pace, and slows while the node is behind | |
| A dropped feeder went on sending for 3.5 s, and a slow node drops many | `Unfollow` | |
| A feeder that keeps up sent more digests than one that lags, so its followers lagged | A follower says how often it wants them | |

[The intake](intake.md) had loops of its own.

## On a quiet machine
Real: 50 daemons on one core, at 4749ca4, four runs of each. Ages count from the signed instant.

| | Measured | Target |
|---|---|---|
| Timely 5-8 s after a spike, against before | 92, 97, 103 and 77% | 95% |
| After a pause of all; after a partition | 100-105%; 97-129% | 95% |
| At twice the capacity: shown; age at p99 | 107-185%; 398, 292, 364 and 569 ms | 90%; 500 ms |
| Capacity, mean of 16 searches in steps of 15% | 177 orders/s, against 187 for 0.2.0 | No less |

The searches ranged from 120 to 241, so the last row shows neither a loss nor the absence of one. At a fixed load each thread took the same share of the core as in 0.2.0.

The project's own benchmark counts age from submission, which is stricter. On busier machines, at 56d1be2, only two of its nine recoveries reached 95% in 5-9 s (they ranged from 37 to 99%), and the age at twice the capacity
was 480, 670 and 800 ms at p99. In two of three runs with stuffers, one honest order was refused. I could not tell how much of that is the machines.

## What is left
- Patience had no bound at first, and the checker saw a node take 1.5 s to say that it was cut off. Silence from every peer now settles that, however slow the venue was.
- With 120 daemons on five cores and an uneven flow, the venue recovered, but the age at p99 was 5 to 9 s while the overload lasted. I did not trace it.
- Rations take a round trip to act, so a fivefold spike leaves up to a second of backlog first.
- Lost copies are repaired through that backlog. While 300 simulated nodes burst to 150,000 orders/s, nobody read over 1 ms before the median, but the late side was 560 ms at p99. From a second later the head start was 0.8 ms.
- The slowest third decides. With relays, the members of a large city do more work than the rest, and in one simulated run they stayed 3 s behind while the others were timely.
- Daemons that share a core are a poor ruler for the timely share. At a steady load it wandered between 40% and 95% with the machine's speed.
