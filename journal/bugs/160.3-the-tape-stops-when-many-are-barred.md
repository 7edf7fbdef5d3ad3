# 160.3: The tape falls behind when many members are barred at once, or a partition heals (open, no test in CI)

## Evidence

All of these runs had real daemons and the attack `host-only`, which begins with the flow.

| Daemons | Orders a second | What happened |
|---|---|---|
| 1,000, before the fix of [160.2](160.2-clerks-wait-for-a-barred-members-batches.md) | 20,000 | Nearly all orders were refused from second 6 to second 14, with the cause `tape`. |
| 1,000, with that fix and the same seed (7101) | 20,000 | Every node refused orders from second 5 to second 17, with the cause `tape`. 145 of the 150 colluders said `Barred` within the first 2 s. |
| 4,000 | 2,000 | 50% to 81% of the orders were refused from second 6 to second 16. The colluders were barred gradually. |
| 1,000 | 2,000 | There was no such stall. |

The first run also refused most orders for about 4 s after a partition had healed.

## The forks

A simulation of the same venue stalls in the same way if the clerks are short of a core. That is [180.3](180.3-many-forks-stop-starved-clerks.md), which is fixed. **But it was not the whole cause.** [The next real run](../a-thousand-after-the-stalls.md) kept its logs. Its clerks came through the forks, and the venue refused all the same, because the other members could not fill the blocks. That is [202.1](202.1-forks-make-every-member-fetch-whole-blocks.md). The earlier runs kept no logs, so nobody can say how much of their stalls was which.

My first guess was that a leader waits for batches that its first blocks do not need. A leader that proposes the blocks that are ready was built. It did not help, and it made the test of 160.2 fail.

## The partition

`sim tape --scenario cut-off --nodes 1000 --flow capped` shows it with no cheat, if the clerks are charged for their work. A leader then sends 40 to 60 MB/s. Two ways to have the clerks name fewer different late rows were built, and neither changed that. [badly-served-batches](../badly-served-batches.md) has the figures. A charged run does not repeat exactly, so CI has no test of it.

Cheaper clerks and seven more trials did not meet the goal either. [catching-up](../catching-up.md) shows that the late batches' whole rows are what holds it back. It also has a run of 4,000 publishers in which forks still stopped the tape.

**Only a timing shows it**, since simulated clerks are charged the time that their work really takes. The benchmark is:

    evencast sim tape --scenario cut-off --nodes 1000 --flow capped --real-signatures --charge 1.5
