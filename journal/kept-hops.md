# A kept hop must be met again

"Rehearsed" means the real routers' shapes in virtual time.

## The problem
A listed sender kept a hop that had only fallen silent, so that a flood would take nothing away. It dropped one only if the hop itself [bore witness](silence.md), which a dead or filtered router never does.
And a site that had once been timed counted as timed for ever. Bugs [10.1](bugs/10.1-deaf-listed-sender-says-fair.md) to [10.5](bugs/10.5-routing-loop-leaves-a-peer-late.md) follow from those two.

## The rule
The one proof that a hop is on the way is that a probe for the gateway expires there. A flood lets about one such probe in a hundred through, and a way that has left the hop lets none. So the sender sends a thousand, which is a **siege**.
If none is answered, a hop that answers no ping is dropped. One that does is dropped if the ways to it and to the gateway are seen to part. Otherwise the sender cannot tell, and says so.
[The docs](../crates/distance/README.md#when-a-way-is-cut) have the steps, and the code is in `listed/kept.rs`.

A site that moves to a hop at another distance waits again. One whose way ends sooner than before, and not at its gateway, keeps that lower credit and counts as late, since it may only be cut.

## Options
| Option | |
|---|---|
| Drop a hop as soon as its echoes stop | It would take 6 s and not 20. But some routers limit echoes along with errors, so a flood could make their sites late. Not built |
| Drop every hop that a siege does not meet | A heavier flood than the threat model's would then make honest sites late, anchors or not. Not built |
| Compare the ways without a siege | ECMP by address parts two honest ways, and a flood hides the rest. Not built |
| Withhold the credit as soon as it is in doubt | One siege in 150 gets that far under a flood, and the victim would be late each time. Not built |
| **A siege, and then the comparison** | Chosen |

## What went wrong on the way
The rehearsal and 250 seeds of each new test found these before they landed.

- **Sieges failed under an ordinary flood.** Three sites behind one router took each other's errors, and so did the search for rivals. Now one router has one siege at a time, and each error that it makes for another probe adds a hundred tries.
- **A doubt after 200 tries made flooded venues flicker,** and five more of 400 took over 30 s to be fair. It now takes 500, and no siege is laid while both the gateway and the timed router answer.
- **Echoes and datagrams meet one router by different cables,** so a mute gateway's site waited again every few seconds. A difference of a fifth between two flows is now no change.
- **A loop that ended during a trace left its router as the hop,** which only the real routers showed, since the test's loop had no length. The trace after a loop is now void too, and any new hop short of the gateway must bear its distance out.
- **A queue in the sender's uplink made a nearer hop seem as far as the anchor that its site had left,** so the anchor could be taken up again. Only a timed hop now counts for that.
- **An anchor that had also been a traced hop was timed by probes that expired elsewhere,** after a long cut, and its site was credited 1 ms of 60. That fault was older, but a cut had never moved the hop before.

## What it costs
A flooded hop before a mute gateway gets about a hundred more probes from each sender every 30 s, or every 400 s among 4,000. That adds to [5.12](bugs/5.12-probes-under-attack.md).
A site that is cut for over 20 s now makes its senders `degraded` if it holds over 5% of their peers. It is late for a few seconds after the cut, and for half a minute if its hop is also flooded.

These are rehearsed listed venues of 8 and 20 members, on seeds that begin at 9001. Each figure counts the venues with that fault.

| | Venues | A liar gains, before and after | An honest member is early | Or late | Not fair in 30 s |
|---|---|---|---|---|---|
| No cut, half with unequal branches | 400 | 12, 13 | 15, 15 | 25, 23 | 15, 16 |
| Cut from 3 to 9 s | 80 | 0, 0 | 0, 0 | 3, 3 | 3, 3 |
| Cut from 10 to 40 s | 80 | 0, 0 | 0, 0 | 3, 2 | 0, 3 |

The one new gain, of 1.5 ms, and the one new early read are luck with unequal branches. Given eight other sets of dice, the same two venues failed in five and two on the old build, and in six and two on the new.
