# 1.8 One failed read at a start made a retry publish twice

**Found by** the storage tester and the tester of traders, both models.

**How it showed.** After one read error or one flipped bit, a restarted node gave a retry a new number, and subscribers saw the order twice.

**Cause.** The node rebuilt its ids by reading its own chain, and opened without checking that it had reached the end.

**Fix.** It opens only once it has read every recent id. It keeps its place meanwhile, and its own damaged batches are [fetched from peers](../mending-the-log.md) like any others.

**Cost.** A node whose disk cannot be read stays `catching_up`.

**Test.** `a_publisher_opens_only_when_it_has_read_every_young_id` in `crates/proto/tests/venue/disks.rs`.
