# 49.4: A lone clerk on a new disk makes blocks again that a sound member holds

[The tape's long record](../tape-record.md), by a model, found it at c97c039a. Its grade is Loss, and it is fixed for the case that was seen.

**How it shows.** Only member 3 has the clerk's last blocks. The clerk starts on a new disk, and asks every member. Member 2 says that it has no more, then gets the blocks from 3, and is cut off.
Member 3 loses its disk, and says that it has none. A script of those steps forked the tape in one run of three.

**Cause.** Member 2's answer counted for 3 s.

**Fix.** Since 0ed71a29, the clerk asks everyone a second time. The script then showed no fork in three runs, which is weak evidence for a race. `blocks_that_pass_to_a_member_which_has_answered_are_not_missed` in `crates/node` now plays those answers.
