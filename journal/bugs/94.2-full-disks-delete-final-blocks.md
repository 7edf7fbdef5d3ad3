# 94.2: Nearly full disks delete the same final blocks at every node

A tester, a model, found this on real daemons.

- **Promise.** A node with a full disk "refuses orders until there is room, and then goes on". Its tape takes a quarter of `retention_mib`, and a confirmed order is on the tape.
- **How it shows.** Three nodes confirm about 660 orders, which take two thirds of each tape's limit. Meanwhile another file leaves only 1 MiB free on each disk for 17 s, as one file would if the nodes shared a disk. Afterwards the first order's block is on no tape. Every node says that it is "past its retention", though it is about 20 s old. So no engine or archive that was behind can read it.
- **Cause.** `allowed_bytes` in crates/replica/src/archive/retention.rs allows half of the tape's size plus the free room, once that has lasted for 10 s. The next segment then retires the oldest files, however young they are, and whether or not any peer keeps them. The fix of [80.1](80.1-moment-of-a-full-disk-retires-blocks.md) only put that off, and [an earlier tester](80-leads.md) saw such a loss once.

We first blamed `make_room`, which runs after a failed write. But disks that were kept wholly full for 15 s lost nothing in 20 runs. Disks that were filled once lost blocks in 17 of 20. In two runs that we watched, the first file went within 11 s, and the tape never reported a failed write.

## The fix

A full disk no longer deletes a block. The tape's share of a small disk is still half of its own size plus the free room, but it never shrinks, and a file notes it for the next start.

| Other options | Why not |
|---|---|
| Wait longer before deleting | That was tried twice. The nodes still give up the same blocks. |
| Go by the disk's size alone | A node with the default limits, on a large disk with little free, would fill it for good. |

**Cost.** If other files take the room for good, the tape no longer yields to them. The node refuses orders until its operator frees some, or lowers `retention_mib`. A quota below the tape's limit has the same effect.

`disks_that_are_all_full_cost_no_block_even_across_a_start` in `crates/replica` replaces the tester's script, and the test of 80.1, whose window of 10 s is gone.

## State

It is fixed.
