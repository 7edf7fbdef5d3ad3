# 49.6: A venue with one clerk loses final orders with that one disk

[The tape's long record](../tape-record.md), by a model, found it. Its grade is Loss, and it is fixed.

**How it shows.** One of four members is the clerk. It makes four blocks that reach nobody else, and loses its disk. It then makes them again differently. Once the tape alone confirmed orders, that abandoned 20 confirmed ones. Witnesses bore the same fault.

**Cause.** A lone clerk is a quorum, so its block is final while it is on one disk. Its own node now waits for one other member to have the block before it shows or confirms anything.
What is left is the time before any member has caught up with it, since a member that never runs must not stop the tape.

Since e89694fe, joiners fill a committee up to four unless the roster names the clerks. So it now takes a roster that names only one.

**Test.** `the_only_clerk_shows_and_confirms_a_block_only_once_another_member_has_it` in `tests/operate/clerks.rs` holds the mended part. The rest has no test.

## The rest of the fix

Reading the first mend showed three more ways to the same loss. The member's word counted before it had synced the block. That member confirmed its own orders at once. And after a long cut it could leap to the tape's end, and so vouch for blocks that it lacked.

There is now one rule at every node, in `crates/replica/src/second_copy.rs`: a block with one signature is shown only once a second disk has synced it.

| The clerk waits for | Verdict |
|---|---|
| Members that have caught up since its start | The bug |
| Any listed member | A venue of one would stop confirming as soon as it admitted a firm that had not started yet |
| **Any member that has a chain on the tape, or has had a session with it** | Kept. If there is none, the venue is still a venue of one |

It costs each member of such a venue a sync for each block. `crates/replica/tests/replicas/lone_clerk.rs` has the four cases in virtual time.
