# The whole tape under seeded faults

## The problem

The clerks' tests had a model of the node, and the replica's had a model of the clerks. Most bugs of the tape lay between the two, and only real daemons showed them.

## Options

| Option | Verdict |
|---|---|
| Real daemons under random faults | A failure does not repeat, and each wait takes real time. |
| A closer model of the keeper | It would test the model. |
| **The real keeper, with its clock, dice and threads behind a trait** | Kept. It runs the real replica, clerk, log and chain of rosters, on real files. The core and the network are models. |

Each seed of `crates/node/src/tape/tests` plays four rounds of faults. Every block that any node shows is held against all others. After each round the venue must trade, and no node may lack a block that another has.

## What it finds

| With this taken out | First seed | How it fails |
|---|---|---|
| The refusal of a former committee's checkpoint (73.1) | 0 | The venue does not trade |
| The waits of a founder with a new disk (73.2) | 0 | A second block 0 |
| The rewrite after a failed sync | 1 | The venue does not trade |
| The fetching of lacking blocks | 1 | A node lacks blocks |
| The share that never shrinks (94.2) | 1 | Final blocks are lost |
| Quorums that share a third (73.7) | 1, before the last change to the faults | A second block 129 |

It found no new bug. An earlier form ran about 200 seeds, of which two failed because the test left a lone clerk with no member to ask.

**A wrong guess.** I first drew every fault by itself, and took 80 clean seeds for a good sign. But with any of seven fixes taken out, seven seeds or more still passed. A fork needs several faults that fit each other, so each round now begins with such a plot.

**Not tried.** It has no archives, wrong clocks, mixed releases or real core.
