# 1.2 A read error passed for retention

**Found by** the storage tester, a model.

**How it showed.** Two seconds of read errors at a publisher took 5,960 confirmed orders from half of a venue for good. Two failed reads gave a subscriber a `gap` for 76,000 of 100,000 orders.

**Cause.** A read could not fail. An error became "no such record", which peers got as a retention floor and subscribers as a gap.

**Fix.** Reads return `Unreadable`. A fetch is then answered with no floor, so the peer asks again. A subscriber keeps its place, and is tried again twice a second. `batch` gives 503.
The same mistake let a witness consent to an opening, or name a wrong closing, because it could not read the batch that it should have defended. It now stays silent.
It also had a resuming subscriber told `key_replaced` again, if the batches behind its cursor could not be read. That subscriber now waits.
See [mending-the-log.md](../mending-the-log.md).

**A wrong guess.** A replay that could not look up an opening at first closed the connection, and left the client to resume. The load script showed that as a failed replay, and it now waits too.

**Cost.** The node is not healthy until the read succeeds, which is up to half a second after the disk recovers.

**Tests.** `a_passing_read_error_is_no_gap_for_the_core_or_a_subscriber` in `crates/store/src/tests/damage.rs`, and `peers_wait_for_logs_that_cannot_be_read` in `crates/proto/tests/venue/disks.rs`.
`crates/api/tests/server/damage.rs` has a subscriber wait at damage.
