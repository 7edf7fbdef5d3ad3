# Mending the log

A read of the log ends in one of three ways: found, gone or unreadable. Only retention, here or at every peer, makes a batch gone.

## Getting a damaged batch back

| Option | Verdict |
|---|---|
| Skip to the next sound frame, and tell a `gap` | Not enough. Peers hold the orders, and a read error may pass. |
| Cut the log at the damage, and catch up as with an old disk | Rejected on paper. One flipped bit would throw away gigabytes of sound orders, some of which no peer may hold, and a running node would have to restart. |
| Write the batch back in its place | Rejected on paper. Its link back is lost, the frames around it are unknown, and the sector may be bad. |
| Refuse a folder that has a hole | It suits a bad copy, but not a bit that flips under a running node. |
| **Append it as a mend, and index it by its end** | Kept. One mechanism serves flipped bits, bad sectors, missing segments and copies of a running log. |

The batch after a hole names the hash of the one before it. So the core fetches backwards, with the `FetchBack` that ended keys already use, and needs no signature and no quorum.
The batches between the hole and the waypoint before it have lost their link, so up to 8 KiB of sound batches are fetched too.

## Subscribers

A subscriber scans the log, and cannot know whose batches a damaged stretch held. So it remembers each publisher's last end. When a batch does not follow that end, it asks the chain
for what lies between, and then gets those batches, waits, or learns that they are gone. That makes it safe to skip anything in a scan. It costs one look-up in a hash table
for each batch and subscriber.

## Errors that pass

A hole that comes from a read error is tried again at each tick, and peers are asked only once that has failed while `identity` can be read. Otherwise a disk that fails
every read for two seconds would have its whole log fetched again. A start tries again for 3 s before it calls an error damage.

## The checkpoint

It is made from the disk, so damage would make it forget a word or a quiet publisher's last batch. When that path meets damage, the log copies its index from memory instead, and writes
that once everything in it is durable. Such a checkpoint lies in the middle of a segment.

## Power cuts

The storage tester's campaign of power cuts on ext4 ran four times after this work, with 1,112,942 confirmed orders, and lost none. In one run a single batch of three accepted orders was
missing from its publisher's disk after a cut. The campaign cuts power by shutting the file system down under a running process. A script with no Evencast in it, which only wrote and
synced, lost a write that `fdatasync` had reported as durable in 550 of 6,753 such shutdowns. That is the likely cause, though no trace of that one commit exists.

It failed again later, in 1 run of 4 on d957075 and in 2 of 5 on 8dbe794, by two or three orders each time. Twice, accepted orders were not on their publisher's disk, and in one of those runs two subscribers saw them twice.
Once, confirmed orders were on two witnesses' disks, not three. No subscriber lacked a confirmed order. On that machine the script with no Evencast lost a synced append in 35 of 2,821 shutdowns.

A real power cut leaves no process to hear that a sync has ended. So a copy of the campaign sends the nodes SIGKILL just before it shuts their file systems down, and changes nothing else. These runs of 8dbe794 took 240 s each, on another machine with Linux 7.3.

| Run | Result |
|---|---|
| The script with no Evencast, written again, with the shutdown first | No synced append was lost in 12,208 shutdowns |
| The same, with the kill first | None in 12,161 |
| The campaign as written, on seeds 1 to 4 | No breach in 816,072 confirmed orders |
| The campaign with the kill first, on seeds 1 to 8 | No breach in 1,667,303 confirmed orders |
| The same, with syncs that do nothing | No node could start after a cut, so that cut does lose what is not synced |

So the campaign has failed only where its own shutdown was seen to lose synced writes, and it passes where that shutdown loses none. I had expected the kill to make the difference, but the second machine showed no loss in either order, and why the machines differ is not known.
The rig remains the likely cause, which is not a proof.

## What is left

- Words and forks that are damaged before a start has read them cannot be fetched. The node is then as one with an old disk.
- A batch that no peer can give is a gap. That the node gave up is not stored, so it asks again after a restart.
- Damage in the last commit cannot be told from a torn write. The log was cut there, until [72.1](bugs/72.1-bad-byte-cuts-off-accepted-orders.md).
