# 68.3: Fifty daemons on one core fall ever further behind at 102 orders a second

[The final check](../final-check-with-the-tape.md), by a model, found it at 891fc32b. Its grade is Stall, as a form of [2.16](2.16-overload-feeds-itself.md).

Two old scripts put 50 daemons on one core, where [they once carried about 200 orders a second](../capacity.md). Now 31 of the daemons are clerks too.

| Script | What it saw |
|---|---|
| Goodput from half to twice the capacity | One venue was still not ready after 275 s, and filled the core with no order offered. The script timed out |
| Recovery from a spike | At 102 orders a second, the median order was 3.7 s old before the spike. It was 25 s old, and rising, 40 s after it. The script passed only because no order had ever been timely |

**The cause is the venue's idle work.** With no order offered, 50 daemons of 971e8a31 used 2.05 cores over 10 s. The core threads took 0.95, the clerks 0.72 and the tape's threads 0.35. Sixteen daemons used 0.97. Those are single runs of a release build on six shared cores of a busy machine, where each wake-up costs more than on one quiet core.

So one core is past its capacity before the first order, and no refusal can mend that. It would take a cheaper idle tape, which was not tried. The idle work comes to about 4% of a core for each of the fifty.

## State

The stall is fixed, by [the door](../bounds.md#the-door) and the refusals of a node that is out of touch. [Run again](../the-old-workload.md#more-daemons), fifty daemons on one core refused all 3,060 orders. On two cores they confirmed 701, refused the rest, and left none unknown.

They still do not fit one core, which is a matter of speed. A profile of the two cores was flat, with 9% in its largest entry, the arithmetic of signatures. With a leader that rests between proposals, the tape was still 4.6 to 8.4 s behind.

## Traced

A later run saw the orders' age rise from 2.4 to 17 s. The script gives each core thread the idle scheduling class, and its author meant that to favour the senders. Since the tape, it also puts every core thread behind 31 clerks. These runs offered 102 orders a second for 32 s on a quiet machine, three times each at 9908af50 and 6f520563. The two builds did not differ.

| Cores, and the core threads' class | Cores for clerks, and for core threads | The median order's age, in each 8 s | Refused after the first 8 s |
|---|---|---|---|
| Two, ordinary | 0.5, 0.9 | 4 to 16 ms | 64 to 97% |
| Two, idle | 0.9 to 1.0, 0.4 | 0.08 to 3.2 s | 56 to 81% |
| One, idle. One run of six started within 90 s | 0.39, 0.15 | 1.4 to 3.9 s | 85% to all |
| One, ordinary | No run started within 90 s | | |

So the door refuses what the venue cannot carry, and with the priorities that a node gives itself, the orders that it takes are timely. The age is the wait of a thread that gets only what the clerks leave. In no run did it go on rising. In one more run of the script itself, with its spike, the few orders that were still taken on one core were up to 12 s old, and 97% were refused.

Fifty daemons still do not fit one core, and often do not start on it. `no_recovery.py` shows nothing there, since no order is timely before its spike. Nothing was changed. A clerk that stood back for its own node's core thread would need a measure of that thread's wait, and would slow the tape for everyone.
