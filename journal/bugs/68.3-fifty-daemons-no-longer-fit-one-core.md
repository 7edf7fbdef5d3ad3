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
