# 186.4: A member's receipts make the core thread wait for the disk

A model found it by reading, and showed it on unchanged daemons with [one false member](../checking-the-cores-guards.md). It breaks "Colluders cannot make an honest peer late, or stop it".

**How it showed.** A preloaded library added 1 ms to each read of one node's log, which stands in for a cloud's disk and a log that is larger than the memory. A member that is no clerk sent it 300 unsigned receipts a second, for old places in an honest chain of small batches. The node's subscriber then got another honest member's orders 181 to 290 ms late at the median, in four runs of four, and up to 2 s late. With 0.1 ms added to each read, the median was 34 ms, in one run. Four controls sent as many fetches for the same places, and the median stayed at about 1 ms. It was not tried on a real disk.

**Cause.** `handle_receipt` (crates/proto/src/engine/receive.rs) looks up two batches with `Streams::batch_after`, before any signature is checked. That is the log's waiting read, where fetches use `read_promptly`, which leaves a slow disk to other threads. A lookup follows the chain's links from a waypoint, with a read for each batch. The member is charged a fixed 30 us for that.

**Elsewhere, by reading.** `handle_heads` reads a head's receipt in the same way for any pong whose print differs, and a quiet publisher's head is on the disk. `make_way`, `rewind` and `place` read there too when a member forks.

**Fix.** Receipts and `head_receipt` read by `read_promptly`. A receipt for a batch that is not in memory can only be half of a proof, so it costs its sender as much as a proof's check, which allows about 25 a second in a venue of six. While the disk is slow, such a receipt may find no fork. The tape still decides what stands.

`make_way` and `rewind` still wait for the log, since they must be exact. Only the tape sets them off, at most a few times in a block for one chain. A quiet publisher's head was never on the disk, since the index keeps it, unless its chain had gone back. [The options](../charging-for-spares-receipts-and-history.md) has what was turned down.

**Test.** Two tests in crates/proto/tests/venue/charges.rs count the batches that are read. Without the fix, 1,000 receipts read 863 from a slow disk, and now none.
