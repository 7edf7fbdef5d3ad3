# 80.1: A disk that is full for a moment still costs a node its old blocks

A tester of the core, a model, found it. It is fixed.

## The promise

A node with a full disk "refuses orders until there is room, and then goes on", and its tape takes a quarter of `retention_mib`. The fix of [55.5](55.5-a-moment-of-a-full-disk-retires-blocks.md) says that no block goes until the disk has been full for 10 s.

## How it shows

Another program fills one node's disk for 3 s, while its tape is well within its limit. In two runs the node lost its first 19 blocks of 71, and its first 223 of 353. Its peers still had them, and it did not fetch them again.

## The cause

`Archive::allowed_bytes` in crates/replica/src/archive.rs allows half of the tape's size plus the free room. On a full disk that is half of the tape. The limit of a segment shrinks with it, so the next block begins a new one, and `begin_segment` at once retires down to seven eighths of that half. `FULL_PATIENCE` guards only `make_room`.

The record's full disk fails writes but leaves `statvfs` alone, so the test of 55.5 could not see this.

## The fix

The tape's share of its disk became the largest that it has had in the last 10 s. Blocks that a longer shortage retires [come back](../holding-the-tape.md) once there is room, if peers still have them.

Since [94.2](94.2-full-disks-delete-final-blocks.md) the share never shrinks, and the test of that bug covers this one. It fails if the share follows the free room.
