# 80: What a tester of the core ran, and its leads

A model tested the release build of 971e8a31 as separate daemons on one busy machine, so no time here is a benchmark. It found bugs 80.1 to 80.8.

## Records of clients

An earlier tester's load and checker recorded traders, writers, subscribers and readers of the tape under random faults.

| Venue | Faults | Orders confirmed at the first attempt | Broken promises |
|---|---|---|---|
| 13 nodes, 7 clerks | 47 | 16,823 | None |
| 6 nodes, 4 clerks, small logs, mostly faults of disks | 35 | 10,495 | 44 orders of writers were shown twice, which the checker puts down to 71.1 |
| 8 nodes, 7 clerks, delays of up to 100 ms | 40 | 17,947 | None |

## Single scenarios

A checker of the tester's own asked that every accepted order be on the tape once and reach the subscribers, and that no refused one do so. Up to five nodes' tapes had to be equal. Each scenario ran once, and held unless this says otherwise.

- **Junk.** Four nodes under load got 952,000 replayed, altered, cut, padded and random datagrams in 60 s, and confirmed all 5,292 orders. Restarts under junk and replayed hellos held too.
- **Larger venues.** Seventy nodes with 7 clerks went through 18 kills, two empty disks, pauses and a split. Two runs of 34 nodes with 31 clerks lost their quorum and were split, and the second had the tape up to 30 s behind. Another cold start of that venue was not ready in 120 s, at a load average of about 120. That was not traced.
- **Full disks.** All four disks were really full for 3 s and for 35 s. Nodes started on full disks, old and empty. Twelve rounds of full disks, kills and changes of clerks lost none of 13,306 orders at the subscribers, but the first 1,146 blocks left every node's tape.
- **Failing disks.** One disk hung for 35 s, and all failed their syncs for 35 s. Calls on files failed at random, with and without kills, among one, three, four and five nodes. A node exits at once if it cannot read `rosters.toml` as it starts.
- **Backlogs.** With no quorum, 41,000 orders waited for up to 200 s, and reached the tape. In another run, 300 MB waited, which is more than a clerk's desk holds. All of it was confirmed within 12 s, and only that was checked.

One run of a venue of one under random errors seemed to lack 179 confirmed orders on its tape. The checker had taken the tape's end just as a stall of 80.4 ended, so it probably read too early. A second run waited 2 s longer, and lacked none.

## Leads

- With 80.6, a power cut and one read error at the next start may lose final blocks, since only the clerks' files have the last half second.
- With 80.4, several clerks that all fail to write the same block should stall in the same way.
- With 80.5, the empty file of 80.2, or a hole that `skip_to` leaves, should keep a joiner out too.
- A peer serves blocks without checking their checksums, and no hash covers a batch's signature. So a bad bit in a signature may spread to every node that fetches that block.
- `Mender::finish` does not keep the tape to its room while it fetches the oldest blocks first.
- Junk letters use up the 256 that a node opens in a round. That may keep a node that was long away from getting its rosters.
- A forged datagram of another version may make `status` blame the release of a peer that is only down.
- No venue of over 128 members ran, and no false clerk.

## Repeats

The scripts of 80.1 to 80.7 showed their bugs in each of at least 20 runs on the release build, and their controls passed as often. That of 80.8 did so in five. None was run on a debug build.
