# Quorums that share a third

## The problem

[The rule for clerks that leave](tape-clerks-that-leave.md) made any two quorums share one seat. The promise is safety while under a third collude, which takes a third of the seats ([73.7](bugs/73.7-one-false-clerk-forks-a-removal.md)).

## Options

| Option | Verdict |
|---|---|
| State the condition in the guarantees | That is no fix. |
| Never shrink a quorum, and delete the stand-ins | It is the simplest, and was the plan. But every removal or revocation would stop a venue of two or three until a restart, which can give up blocks. Such a venue gains no safety, since under a third of it is nobody. |
| Let the rest name the last block to the next committee | They would have to agree on that block, which is a consensus of our own. |
| **The rest go on if they share a third with every full quorum** | Kept. With a third of `t` seats, a full quorum lacks `t - 1`, so the rest must be `2t - 1`. |

| Clerks | 2 | 3 | 4 | 5 | 6 | 7 | 10 | 31 |
|---|---|---|---|---|---|---|---|---|
| The fewest that went on before | 1 | 1 | 2 | 2 | 2 | 3 | 4 | 11 |
| Now | 1 | 1 | 3 | 3 | 3 | 5 | 7 | 21 |

A test tries every series of rosters for up to ten clerks, and every pair of their quorums.

## Old certificates

Tapes of release 0.4.0 may have a few shorter certificates, and joiners and archives must pass them. But a false clerk can make one from an honest vote for a block that never became final.

**A wrong guess.** I meant to allow them only for blocks that name the roster of the removal, since no honest clerk now signs such a block. But the first blocks after a stop are made from reports that were signed before that roster.

So a node appends such a block, and does not show it until a later block has a true quorum, or a restart names it. No clerk builds on it, nobody leaps to it, and `verify` doubts it.

## A clerk's start, tried exhaustively

The rule is now one pure function, `Case::verdict`. Its test gives each of up to five clerks a sound, old, empty or damaged disk, and has it here, away or removed. A quorum of them has signed a block that only an absent node holds. That makes 118,404 states, and the first run found [73.12](bugs/73.12-lost-disks-remake-a-members-block.md).

The block can still be made again in 3,078 states. In each, a third of the clerks have lost it, and one of them cannot know: its disk is an old copy, or is empty before the committee's first block. Those states look just like a power cut or a first start, in which the clerks must go on. The test has no false clerks, and takes the engine's own safety as given.
