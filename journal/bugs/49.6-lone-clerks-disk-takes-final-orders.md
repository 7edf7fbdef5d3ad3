# 49.6: A venue with one clerk loses final orders with that one disk

[The tape's long record](../tape-record.md), by a model, found it. Its grade is Loss, and it is open.

**How it shows.** One of four members is the clerk. It makes four blocks that reach nobody else, and loses its disk. It then makes them again differently. Once the tape alone confirmed orders, that abandoned 20 confirmed ones. Witnesses bore the same fault.

**Cause.** A lone clerk is a quorum, so its block is final while it is on one disk. Its own node now waits for one other member to have the block before it shows or confirms anything.
What is left is the time before any member has caught up with it, since a member that never runs must not stop the tape.

Since e89694fe, joiners fill a committee up to four unless the roster names the clerks. So it now takes a roster that names only one.

**Test.** `the_only_clerk_shows_and_confirms_a_block_only_once_another_member_has_it` in `tests/operate/clerks.rs` holds the mended part. The rest has no test.
