# A mirror of the node's own orders

## The problem

Until an order is confirmed, its publisher's disk may have the only copies. The log wrote two, as it signed the batch and as it handed it over, but they lay side by side in one file. Three bugs came of that.

| Bug | What happened |
|---|---|
| [32.1](bugs/32.1-copy-past-a-bad-sector-loses-all-later-orders.md) | One sector took both copies. Each later batch names the lost one's hash, so the tape could take none of those either. |
| [1.14](bugs/1.14-start-passes-over-unread-orders.md) | A start could not know what an unreadable sector held, so it had to refuse. |
| [1.4](bugs/1.4-flipped-bit.md) | Once the segments had gone, the checkpoint and its spare had the only copies. |

## The options

| Option | Verdict |
|---|---|
| Sign the later batches again, on the last sound one | A peer may hold the first version, and the two would prove an equivocation. |
| Two copies in the segment, a sector apart | It needs no second sync. But each commit would take 4 KiB of the retention, and a start could still not tell what a bad last sector held. |
| A second file that is synced later | After a power cut it lacks the newest orders, so the start would have to refuse again. That is just when a sector is likeliest to be bad. |
| A second file, synced after the segment | It took 1.01 ms, and 6.5 ms at p99. |
| **A second file, synced beside the segment by another thread** | Kept. It took 0.66 ms, and 4.1 ms at p99. |

One sync alone took 0.37 ms, and 3.5 ms at p99. The times are medians of 1,000 appends by a small C program, on one virtual disk of a machine at a load of about 125. We did not time the daemon.

## How it works

The file `unconfirmed` has the same frames as the log, each after its position. So a start needs only one rule: where the segments have no sound frame, it takes the mirror's, and counts that place as damage. The rule also covers a torn end, a missing file and a copy that was taken from a running node.
Each append fills whole sectors, so that a torn write cannot spoil an order that was accepted earlier.

A start writes the file afresh. Otherwise it could keep a frame whose position the log had since given to another record.

We first meant to append the frames from beyond the log's end again, as new records. That would have counted them among the records that the core waits for, and reported a later order as durable too soon.

## What it costs

- An order waits for the slower of two syncs, and the disk takes a second write of at least 4 KiB.
- The file has each unconfirmed batch twice, and up to a segment's worth of confirmed ones, between 256 KiB and 16 MiB. So unconfirmed orders may now take an eighth of a small disk's room, where it was a quarter.
- A power cut between the two syncs makes the next start report damage, which it has already mended.

Release 0.4.0 ignores the file, and the log's format is still 3.

## Tests

`crates/store/src/tests/mirror.rs` has them. The older tests of damage to own batches now delete the mirror first, so that they still play the loss that they were written for. `a_lost_sector_costs_only_its_own_records` runs both ways.
