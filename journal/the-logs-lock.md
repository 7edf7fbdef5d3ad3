# The log's lock

**The problem.** The log must take 200,000 orders a second. One lock serves the appends, the writer, retention and every reader, and the writer and each reader copied up to 128 records while they held it. `crates/store/examples/speed.rs` now appends 200,000 one-order batches a second, which is 66 MB/s, while three threads follow the log. An append took 1 us at p50, and 30 to 92 us at p99.

**The roofline.** An append that waits for nobody takes that microsecond, or a fifth of a core at this rate.

| Option | Verdict |
|---|---|
| Spin for the lock, as a study tried | It would burn the wait, and not shorten it. The study saw no clear gain |
| A lock for the index and another for the records | Every append needs both |
| **Recent records lie in pages that only grow.** A reader takes a page under the lock, and reads it outside | Built. The writer encodes straight from a page, and frees whole pages |
| The writer keeps a second index, so that no segment is read back for a checkpoint | Not built. It doubles the index, and that reading also finds damage early |

Retention also read each segment a second time, to tally its chains. The writer now does that as it writes.

These ran in turn on six cores of a very busy machine, whose disk others used too. The new build also has another change, by which a batch's clones share its hashes.

| Each of three runs | Before | After |
|---|---|---|
| An append at p99, us | 61, 30, 92 | **5.9, 6.8, 15** |
| At p99.9 | 351, 604, 557 | 262, 425, 512 |
| Seconds for the 20 s of records | 20.0, 24.7, 32.2 | 20.0, 21.1, 22.6 |
| Of those, with no room because the disk was behind | 0, 0.5, 11.1 | 0, 0, 5.3 |
| Cores of the log's own threads | 0.75, 0.69, 0.50 | 0.73, 0.78, 0.66 |
| Replaying the 4 million records, s | 1, 1, 2 | 3, 3, 3 |

So the log takes that rate when its disk does. I expected the saved reading to show in the cores, and it does not. The slower replay of one-order batches was not traced, and may be the shared hashes' allocation. A real node's replays, whose batches are larger, were no slower.

My first run reached only 133,000 a second. That was the rig: it made the node its own busiest publisher and confirmed nothing, so each checkpoint held 64 MB of unconfirmed batches.

## Each order is still stored twice

A receiver writes a batch to its log, and again to its tape, which makes 11 MB for 4 MB of orders. Nothing here changes that. An entry of the tape could name positions in the log instead. But a block could then be shown only once the log had been synced, the log could retire nothing that the tape keeps, and neither could [mend the other](mending-from-the-tape.md). The study put the gain at 0.01 cores, and 11 MB/s is a small part of any disk, so I left it.
