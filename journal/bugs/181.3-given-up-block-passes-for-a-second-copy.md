# 181.3: A lone clerk takes a given-up block for a second copy

A tester, a model, found it on real daemons.

**How it showed.** After a restart with one clerk, a member with 100 given-up blocks vouched for the clerk's new ones. The clerk confirmed a quote, lost its disk, and the quote came back as `expired`.

**Cause.** `Note::Synced` had only a count of blocks, of whatever tape.

**Fix.** The note ends with the hash of the last synced block, which 0.5.0 does not read. The clerk counts it only if its own tape has that block. A member of 0.5.0 gives no hash. It counts as before in a venue whose tape was never restarted. In any other it counts only when its answer has grown and is not beyond the clerk's tape, since a node with given-up blocks takes no more.

**What it costs.** A lone clerk that has just started shows nothing until a member has come as far as it had. A member of 0.5.0 that lacks the roster, and is still fetching the old tape, can still vouch wrongly.

**Test.** `a_lone_clerk_takes_no_block_of_another_tape_for_its_second_copy`.
