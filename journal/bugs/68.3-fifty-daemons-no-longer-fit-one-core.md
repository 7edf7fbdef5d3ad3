# 68.3: Fifty daemons on one core fall ever further behind at 102 orders a second

[The final check](../final-check-with-the-tape.md), by a model, found it at 891fc32b. Its grade is Stall, and it is open, as a form of [2.16](2.16-overload-feeds-itself.md).

Two old scripts put 50 daemons on one core, where [they once carried about 200 orders a second](../capacity.md). Now 31 of the daemons are clerks too.

| Script | What it saw |
|---|---|
| Goodput from half to twice the capacity | One venue was still not ready after 275 s, and filled the core with no order offered. The script timed out |
| Recovery from a spike | At 102 orders a second, the median order was 3.7 s old before the spike. It was 25 s old, and rising, 40 s after it. The script passed only because no order had ever been timely |

**The cause is not known.** The clerks' idle work may be enough to fill the core. But the scripts ask for quiet cores, and had only a higher priority, on a machine with a load of over 100. Each ran once, and 0.3.0 was not run beside them.
