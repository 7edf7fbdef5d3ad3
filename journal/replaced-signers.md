# Replaced signers, and a node that walks the chain again

## The problem
A node that loses its disk starts from its venue file, which may be years old, and believes the signers that that file names. If those have been replaced
and are now hostile, they can sign another history, and the first peer to answer decided which one the node took. The false history can remove every honest
member, so the node would never hear the true one.

## Options
| Option | Verdict |
|---|---|
| Prefer the longer chain | The old signers can sign any length. |
| Prefer the branch that replaces the signers | They can sign such a branch too. Worse, they could then roll back nodes that had the true chain. |
| Keys that are erased after each use | It needs the old signers to have been honest at the time, which is the thing in doubt. |
| Write each roster back into the venue file | The service cannot write to /etc, and a restored host has the old file anyway. |
| **Ask the members before taking a roster** | The signatures cannot tell the two histories apart, but 85% of the members can. |

Only the last was built. No rule inside the chain can work, since the two histories are alike in all that they hold.

## The poll
A node asks 32 random members for their roster of the offered number. One that has not heard of it yet agrees, as long as its chain is the start of the
offered one. So news need not have spread before it can spread.

I first meant to poll only just after a start. But a node that was cut off for a month is in the same position, and cannot know it. One rule for every
roster is simpler, and costs a round trip at each hop:

| Time for one admission to reach 4,000 simulated nodes, 15% silent | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No poll, as recorded in signed-rosters.md | 468 ms | 588 ms | 440 ms |
| With the poll | 1,037 ms | 1,019 ms | 986 ms |

Colluders make up half of a sample about three times in a million. My first version drew a new sample for each offer, so 600 colluders with 600 different
histories had 600 draws. Polls now share one sample for four seconds.

Counting only those who answer would hand the poll to whoever answers first. Demanding half would stop a small venue from removing members that are down,
so I let a third suffice after four seconds. That was too weak for a large venue: colluders who can drown out the honest answers then need 10 of the 32,
which one draw in 64 gives them. Now a third suffices only where every member is asked. A large venue with most members down takes its rosters by file.

With the poll switched off, the test of this attack fails.

## What is left
Members that were expelled since the node's file was written still count in its poll.
