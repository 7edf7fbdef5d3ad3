# One budget for the disk

**The problem.** The log and the tape each had a rule for a disk that runs short, and neither knew the other's. The log gave way down to 1 GiB, and the tape kept half of the most room that it had ever seen. On a disk of 1.25 GiB they held 712 and 567 MiB, neither retired anything, and the tape stopped for good ([209.10](bugs/209.10-disks-that-doctor-passes-fill-for-good.md)). `doctor` had a third rule, which counted only the log.

Both floors have a reason. Whatever fills this disk may fill the peers' too, and all would then give up the same history.

## The rule

`DiskBudget` adds up what is assured: the log's part with a ninth to work in, the tape's share, and up to 256 MiB for the clerk's file and the small ones. If that does not fit in seven eighths of the whole disk, the node starts with a lower retention that does, and says so. With the default retention that is a disk of under about 3.1 GiB. `doctor` holds the same sum against the room that is really there, so it also fails a large disk that others have nearly filled.

| Option | Verdict |
|---|---|
| Only mend `doctor` | The default would still fill a small disk for good |
| Divide what is free at each start | A start on a disk that a stranger has filled would retire history, a little more each time, and the node would keep its small retention after the stranger had gone |
| Take the tape's share from what the log's floor leaves | A disk of 1.25 GiB would have almost no tape, and one of 1 GiB would still fill |
| Keep half of the disk for the log everywhere | It would cut the history of nodes whose disks are large enough |
| Lower the retention by the disk's size, and only where the floors do not fit | Chosen. It needs no file, and the log and the tape are unchanged |

**What it costs.** A node on a small disk keeps less history than before, and must be restarted to use a disk that has grown. A node that shares a large disk with others can still fill it, as `doctor` now says.

## The queues

A clerk keeps each final block in memory until its node has stored it, and so do the queues between them. It stopped voting only if the node had stored nothing for 20 s, so a disk that was merely too slow let them grow without bound ([209.11](bugs/209.11-a-slow-disk-lets-a-clerks-queue-grow.md)). It now stops once its oldest unstored block has been final for 20 s. That bounds them all at their source. A bounded channel would have made the clerk's thread wait for the disk, with its links and its peers' fetches.
