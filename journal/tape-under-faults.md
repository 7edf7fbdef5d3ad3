# The tape's first record under faults

A model that wrote none of the tape listed its promises from the manual, and [recorded real daemons](../tests/record/README.md) against them. These were debug builds on a crowded machine, so no figure here is one of speed.

## What was checked

| Promise | How |
|---|---|
| The same blocks at every node, each once and in turn | Readers from block 0 in Python at every node, one that roams, one on the WebSocket, and `evencast tape --json` |
| Each block names the one before. Times never fall, and each publisher's orders are in sequence | Every block and order |
| `late` exactly if the time is not the instant | Every order |
| Only published orders, and each confirmed one once | Against the traders' records. A retry after a lost disk may come twice, as the manual says |
| The tape goes on after each fault | Every node must get new blocks within 60 s |
| A proof shows the block that readers got | `tape --proof` and `verify` after each fault |
| `too_old` only from tapes that wrap | Every such answer |

The checker sees nine planted breaches of nine. At first it missed a repeated order, since it excused any publisher that had ever lost a disk.
It also demanded that a late order's time be the later one, as the manual then said. The guarantee says only that the two differ, and both now follow that.

## The records

Each had 100 to 400 orders a second. Kills, pauses, partitions, loss, blackouts, power cuts, empty, old and failing disks, wrong clocks, joiners, leavers, new keys and new clerks were spread among them.

| Founders | Faults | Confirmed orders on the tape | Result |
|---|---|---|---|
| 4 | 14 | 7,214 | Held |
| 7 | 31 | 32,327 | Held |
| 5, with logs of 1 MiB | 6 | 52,573 | A new disk and a joiner never got the tape, since each checkpoint was retired before they asked for it. 7cbe2836 mended that |
| The same, after the mend | 7 | 7,245 | Held |
| 5, with logs of 16 MiB | 14 | 45,314 | The tape stopped with one clerk away and one on a new disk. That is by design, and the manual now says so |
| The same, with no disk lost while a clerk is away | 41 | 77,743 | Held, with `too_old` and a start from a checkpoint |
| 2 | 22 | 4,532 | A clock that was 200 s fast was not corrected, and its late orders had times before their instants. The manual was corrected |
| 1 | 14 | 647 | Held |
| 7, up to 60 ms apart | 17 | 29,982 | Held. Nine orders in ten were late, since this rig delays no probes and the hold stayed at 12 ms |
| 3, with every kind of client | 30 | 74,124 | Held |
| 4 | 62 | 53,567 | Held |
| 7, after the last mends | 46 | 43,167 | **One block differed**, which is [38.5](bugs/38.5-removed-clerks-last-blocks-are-made-again.md) |

In three records that ran together beside the lab, the tape took 8 to 53 s to go on after some faults. Starved cores are the likely cause, but that was not shown.
Later, a lost quorum of five clerks under load was live again in 1.6 to 2.7 s, in 16 restarts of 16.

## Single trials

They found [38.1](bugs/38.1-tape-stays-ahead-of-corrected-clocks.md), [38.2](bugs/38.2-far-node-never-catches-up-with-the-tape.md), [38.3](bugs/38.3-orders-retire-before-they-are-taped.md)
and [38.4](bugs/38.4-removing-cut-off-clerks-forks-the-tape.md). A venue of one that loses its disk begins another tape, and one with a damaged tape stops until `clerk.log` is deleted. The manual now has both. These held, once each:

- The three-node quick start as written, and examples/book/converge.py.
- An upgrade from 8dbe794 with its data, also after a founder had left, and then a new disk, signers and a joiner.
- A dead clerk removed from three, two from four, and three from seven. A revoked clerk. Wholly new clerks. A named clerk that never ran.
- A lone clerk on an empty or old disk, all clerks without their tapes, and all disks full, torn or unsynced at once.
- Orders that were confirmed while the clerk was down, whose publisher then died, restarted, lost its disk, was revoked or was removed. A block of 8,200 orders and 32 MB.
- Bad arguments, and proofs that were cut, wrapped or changed in every second byte. No change altered what `verify` printed and still passed, though it ignores one stretch of 64 bytes.

Priority, hostile clerks, the targets for latency and a record of 30 minutes were not tried.
