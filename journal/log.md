# The log: what a commit costs, and how to find a batch

## The problem

Three demands pull apart. An own batch waits for a commit, so a commit must be quick, with 200 nodes on one
disk in the lab. A peer that was away asks for one publisher's batches, out of a log in which 4,000 publishers
are interleaved. And 4,000 idle nodes must fit on one machine, so nothing can be sized for the peak in advance.

## Making a commit cheap

I expected preallocation to matter: an append changes the file's size, so `fdatasync` has to write the inode
too. Before writing the store I timed a 2,000-byte write and `fdatasync` three ways, in a throwaway C program
(ext4 without a journal, virtio disk, shared machine; two runs each).

| File | 1 writer, p50 | 200 writers at 50 commits/s each, p50 | The same, p99 |
|---|---|---|---|
| Plain append | 218, 261 us | 387, 468 us | 1,037, 1,183 us |
| `fallocate` first | 204, 272 us | 387, 349 us | 3,966, 851 us |
| Zeros written first | 162, 199 us | 351, 319 us | 910, 657 us |

The guess was mostly wrong. `fallocate` bought nothing that the noise did not hide. Zeros bought 40 to 150 us at
p50, against a budget of 10 ms of added delay, and would double what a node writes and give every idle node a
large file. So the log appends. A file system with a journal may well favour zeros more; I had none to try.

The writer never writes without syncing. Records that nobody waits for gather in memory, up to 256 KiB or 2 s,
so an urgent commit never has much to carry. The core does not wake the writer for such records, since waking a
thread costs some 20 us and an append costs 0.5.

## Finding a publisher's batches

A full default log holds 2.8 million records. I weighed three indexes on paper and built only the last.

| Index | Memory for 1 GiB | A start | Catch |
|---|---|---|---|
| End and position of every batch, in memory | 45 MB, up to twice that with growth | Reads the whole log | Grows with retention |
| A sorted index file for each segment | About 1 MB | Reads each file's directory | A fork rewinds a chain across sealed files |
| A link back in each frame, and a post every 8 KiB of each chain | 2 MB | Reads a checkpoint and one segment | A lookup reads up to 8 KiB of frames, one call each |

The links make a rewind simple: a frame points at its publisher's last frame whatever the chain says, and a walk
back skips what a later batch dropped. The cost I feared was one system call for each batch of a catch-up. It is
1.1 us a batch from the page cache, so 30 s of peak traffic takes under a second. Opening 924 MiB takes 35 ms.

The checkpoint also solved retention. A quiet publisher's last batch must outlive its segment. Copying it forward
in the log would have put old records among new ones, and every reader would have had to know. The checkpoint
already holds each chain's head, so a segment can go as soon as a checkpoint lies beyond it.

My first plan was to snapshot the live index for the checkpoint. That is wrong: the live index is ahead of the
disk, so after a crash a checkpoint could name a head that was never written, with the segment of the one before
already gone. The keeper instead reads the last checkpoint and the sealed segment, with the code that a start uses.

## Damage

A bad frame in the last segment cuts the log there, even if valid frames follow. Looking for the next valid frame
would save more, but after a power loss later sectors can survive earlier ones, and the node would then believe
in a chain with a hole that it never asks its peers to fill. A cut makes it a node with an old disk, which the
protocol must handle anyway. That now holds only for a frame that may be of the last commit: see [mending-the-log.md](mending-the-log.md).

After a failed `fdatasync` the records go to a new file. The test disk answers a second commit to the same file
with success and writes nothing, so a plain retry would fail the test.

## Not solved

`append` takes a lock that the writer and readers also take, for 128 records at a time and never across a system
call. The worst append in three runs of 4 million was 4.6 ms. I have not separated waiting for that lock from
losing the core on a shared machine.
