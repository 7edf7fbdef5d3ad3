# The tape's floor of time

**The problem.** The log has kept 90 s of orders whatever its retention, and the tape had no such floor. After an outage, the clerks made a backlog of twice to eight times the tape's size final in 15 s, and every node retired its first blocks at once (181.7).

## The rule

A block is young for 90 s after this node has stored it, and no young block is retired. Young blocks may outgrow the retention up to half of the disk's room, which was already the tape's share. Beyond that, the replica refuses the next segment as it would on a full disk. Nothing new was needed for the rest. The node confirms only what it has stored, so publishers' backlogs fill and they refuse orders. A clerk whose node stores nothing for 20 s stops voting.

| Option | Verdict |
|---|---|
| Keep a block until every connected reader has it | One slow reader, or one token, could stop the venue. An archive that is reconnecting is not connected. |
| Count the age from the block's own time | A backlog's blocks can be minutes old when they become final. |
| Keep young blocks as far as there is room, and then retire them | It only moves the loss to a larger backlog. |
| Let young blocks fill the whole disk | The log needs it more, since it has orders that nobody else has, and a clerk that cannot write cannot hand its blocks over. |
| Have the clerks pace the backlog | They do not know the members' disks, and it would slow every recovery. |
| Wait at half of the disk | Chosen. |

## Details that mattered

- **A start.** Taking every file for young would stop a tape that lives at its share of a small disk for 90 s at each start. Going by the wall clock would count the time in which the node was down, and nobody could read. So a file's age is how long before the newest file it was written. That needs no new file, and works on the folders of 0.5.0. Two starts in quick succession count the earlier downtime.
- **Members that leap.** In the tester's runs, members fell over 1,000 blocks behind, leapt, and fetched the backlog as old blocks. Their readers need those as long, so patches are young too. A long history could then crowd out new blocks, so fetching pauses while young files take half of the tape's room.
- **A new disk** fetches the last 1,800 blocks whatever its retention, since a retry needs them (74.9).
- **Segments** are an eighth of the young bytes, if that is more than the retention. Otherwise the smallest retention would make a file for each 32 KiB.
- **An idle tape** retires once a second, and not only when a segment begins, so it shrinks when a burst has aged.

**What it costs.** A node whose half of the disk is under 90 s of the flow now falls behind, where it used to keep a shorter tape. At 20,000 orders a second of 200 bytes, that is a disk of under about 1 GB, by arithmetic. A reader that is over 90 s behind can still lose blocks.
