# One durable file

## The problem

The log, the clerk and the tape each had their own code for making bytes durable. Two of them knew that Linux marks the pages of a failed sync as clean. The tape, which was the newest, did not, and one failed sync lost 160 of 168 confirmed orders in a venue of one.
Each also had its own rule for telling a torn write from damage, and two of those rules cut off sound records. No test could see any of this, because our faulty disks only returned an error, and kept the bytes.

## What they share

| Option | Verdict |
|---|---|
| One format of records for all | Rejected on paper. The log's frames are salted and found by position, the tape's by block, and the clerk's are chained. Every stored log would need converting, and none of the bugs was in a format. |
| Stop the process at a failed sync, as PostgreSQL does | Rejected. Its start replays a journal, but ours reads the same page cache again. A full disk would also end a node that can still serve. |
| **One type for the file, under each owner's own records** | Kept. |

`DurableFile` is the only code that appends and syncs. It keeps the unsynced bytes in memory. A failed sync poisons it, so that no later one succeeds. Two threads' syncs take turns, since Linux reports a failure to only one of them.
A start takes a file over by writing its doubtful part again, because the last process may have died just after a failed sync.

| After a failed sync | Goes on with |
|---|---|
| The log | A new segment, from the last durable position |
| The clerk | A new file, from its memory |
| The tape and the archive | A copy of the last segment, whose unsynced part comes from memory |

To write the dropped pages again in place would spare the tape a copy of up to 16 MiB. We chose a new file, because the old one's place on the disk has just failed.

## Torn or damaged

Both look like a bad record. We first meant each file to know how far it had been synced, and to cut only beyond that.

| Option | Verdict |
|---|---|
| A note of the synced length, with a sync of its own | It doubles the syncs on every order's path. |
| The same note, carried by the next sync | After a power cut it is one commit behind, and that commit holds the newest accepted orders. The log's file `ages` was such a note, 2 s behind. |
| A mark on the first frame of each commit | The same blind spot, and a new format. |
| **Never cut off a sound record** | Kept for the log and the tape. It needs no note, and has no blind spot. |

A sound record that was never synced does no harm: it was signed or certified, and a start makes it durable. The price is that a torn commit with a sound end is mended like damage.
The clerk differs, since its records are changes that mean nothing without those before them. It keeps its note, in [two heads](bugs/72.2-clerks-head-shares-a-sector-with-its-votes.md).

## The test disk

`testbed/disk` lies under real files, which stand for the page cache. It remembers what each sector held before a write. A failed sync marks those sectors clean, a reboot puts the old bytes back, and a power cut keeps, loses or tears each unsynced sector.
It does not lose names, so the syncs of folders are checked only by reading.
