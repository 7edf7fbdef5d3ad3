# 83.18: A publisher with two histories can end a subscriber

A model that read [an earlier account](../positions.md) found that it had no number.

**How it shows.** A publisher that signs two histories can get a subscriber refused as `diverged`.

**Cause.** The subscriber's cursor names one history, and the node at which it resumes holds the other.

**Fix.** The node cannot know where the two versions part. But a cursor [now knows how far its orders are on the tape](../brief-cursors.md), and they can part only after that. At `diverged`, the library tells `abandoned` from there, and subscribes again. The orders that both versions share come back as repeats.

If all that the subscriber has read is on the tape, the node has the false version. The library then tries its other endpoints, and this one again until it has read that block.

A node says nothing of the tape to a position that it has yet to check, or that lies on a branch which it has gone back from.

**Tests.** `one_that_knows_what_is_on_the_tape_goes_back_there_and_reads_on` and the next, in `crates/api/tests/server/subscribing.rs`, and the last test of `clients/python/tests/test_copies.py`.

## State

It is fixed. A cursor that 0.4.0 saved is refused as before, until its first subscription to a new node.
