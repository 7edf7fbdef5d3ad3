# Testing the fixes for operators

A model read the fixes to the disk's budget, removals, `--found`, the link's rate, snapshots, totals and rival statements, and tried most of them on real daemons.

It found [215.1](bugs/215.1-prune-deletes-the-new-snapshot.md), [215.2](bugs/215.2-a-disk-with-no-size-stops-the-tape.md) and [215.3](bugs/215.3-a-cut-off-node-lets-a-removal-through.md).

## What held

- Five nodes were upgraded from 0.5.0 one by one, at 200 orders a second, and one was then killed and removed. The other four had the same tape, with each of 9,273 confirmed orders once.
- A second start with `EVENCAST_FOUND=1` was refused, and one with `EVENCAST_FOUND=0` ran.
- Four clerks had slow disks, hung writes and hung syncs for 20 to 30 s at a time, and one was killed. All voted again, and had the same tape, with each of 11,751 confirmed orders once.
- Four disks of 96 MiB took 1 MB of orders a second, and did not fill for good. The tape waited for about 70 s once it held 27 MiB, which is well under the half of the disk that the changelog names.

## Leads

- On ZFS a file system's size falls as others fill the pool, so a start at such a time may retire history.
- The tape's retention goes by the log's disk, even if the tape has a larger one of its own.
- The link's rate is read once, so a node that starts before its interface is up goes by 10 Gbit/s.
- The link's rate, the totals that lag and rival statements were only read.
