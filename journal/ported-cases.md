# Porting the cases of 0.2.0 and 0.3.0

Twenty-five scripts that had shown bugs no longer ran with 0.4.0. They had been ported once for a final check, and the copies were lost, since nobody committed them. They are now in `tests/cases`.

| Option | Verdict |
|---|---|
| Copy each script with its rig, and change only its commands | That is seven rigs, and six more inside the scripts, which all start daemons in slightly different ways |
| **Write each case again as a function, on one rig** | Chosen. The steps, sizes and time limits are the old ones, but for what follows |

## What had to change

- **The clerks are named.** Most cases start a node on an empty disk while another is away. If both are clerks of a small venue, the tape waits for the absent one ([68.1](bugs/68.1-a-running-quorum-is-not-enough.md)), and the case never reaches its bug. So the node that loses its disk is no clerk, except in the case of the stale acknowledgement, where that is the point.
- The case of 61 nodes spares a quorum of the clerks, where it had to spare none of the witnesses.
- The book has no cuts any more. Its two cases play the same faults, and compare the trades of two replicas.
- A node that is given no new venue file now gets the roster from its peers, so that case accepts either that or an alarm.
- Three cases of abandoned orders judge the book of a subscriber that obeys `abandoned`, which is stricter than looking for the event.
- The controls are gone. Their purpose was to show that a trigger caused a failure, and none of these fails now.

## What they showed

I expected a few failures, after the redesigns of the log and the tip. Twenty-two passed at the first try, on a busy machine. Of the rest, one had a slip of mine, and two could not set up under that load.
None was run against the release that had its bug, since those lack the commands that they now use.
