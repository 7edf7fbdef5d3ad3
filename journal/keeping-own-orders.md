# Keeping own orders until they are confirmed

A publisher may be the only node that holds its unconfirmed orders, so retention must not take them.

| Option | Verdict |
|---|---|
| Keep every segment that holds an unconfirmed order | Rejected on paper. Segments hold everyone's orders, so an even partition could fill every disk. No witness could then take a batch, and nothing would ever be confirmed or freed. |
| Copy the orders to a file of their own as a segment goes | Rejected on paper. A full disk has no room for the copy, so it could not free itself. |
| Refuse orders as soon as confirmation stalls | Not enough. The orders already accepted stay exposed. |
| **Keep them in the index, and so in the checkpoint** | Kept. A segment that the checkpoint covers can go with nothing written, and a peer's fetch of such orders reads no disk. |

**The cap.** A node refuses orders while its unconfirmed batches take 64 MiB, which is about the 262,144 orders that it could already have out, at 200 bytes each.
The log does the counting, so a restart does not reset it. Twice that size counts towards `retention_mib`, for the checkpoint and its successor.

**Small disks.** The cap is also at most a quarter of the room that the log has. I first left that out. Four nodes on disks of 16 MiB then filled them all in a partition of 300 s,
with segments that no checkpoint had room to cover, and had confirmed nothing 420 s after it healed. With the smaller cap they confirmed every accepted order within 6 s.

**What was confirmed is not a record.** That would add up to 40 records a second, for something that only saves memory. The core tells the log, and the log notes it in
the `ages` file. If that is stale or lost, the log keeps its last 68 MiB of own batches, which must include all the unconfirmed ones, until the next opening is confirmed.

**Lingering.** A quorum is not everyone. If a batch went the moment that it was confirmed, a third witness in the middle of its fetch would be told that it is past retention.
So a batch that waited over 10 s stays in memory for 90 s more. Doing that for every batch would hold 90 s of orders in memory all the time.

**Cost.** In a long partition a node holds up to 68 MiB more in memory, and twice that just after it heals. It writes up to 68 MiB again with each checkpoint.
