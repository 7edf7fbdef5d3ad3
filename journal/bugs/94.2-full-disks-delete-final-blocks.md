# 94.2: Full disks delete the same final blocks at every node (open, no test in CI)

A tester, a model, found this on real daemons and commands.

- **Promise.** A node with a full disk "refuses orders until there is room, and then goes on". Its tape takes a quarter of `retention_mib`, and a confirmed order is on the tape.
- **How it shows.** Three nodes confirm 301 orders, which take under a third of each tape's limit. Another file fills each disk for 15 s, as one file would if the nodes shared a disk. Afterwards the venue trades again, but the first 18 blocks are on no tape. Every node says that they are "past its retention", though they are 20 s old. So no engine or archive that was behind can ever read them.
- **Cause.** `Replica::fail` in crates/replica/src/replica.rs calls `make_room` once the disk has been full for 10 s. That deletes the tape's oldest file, however young it is, and whether or not any peer will keep it. The fixes of [55.5](55.5-a-moment-of-a-full-disk-retires-blocks.md) and [80.1](80.1-moment-of-a-full-disk-retires-blocks.md) only put that off, and [an earlier tester](80-leads.md) saw it once.
- **Script.** tests/open_bugs/operator_finds/full-disks-delete-final-blocks.py shows it. Its control frees the disks after 3 s.

## State

It is open, and no fix has been tried.
