# 140.2: a kill just after retention looks like damage

A model found it while it traced [140.1](140.1-retry-is-published-again-after-a-kill.md). It is fixed. By reading, release 475c4788 has it too.

**How it shows.** A node that was only killed warns at its start that part of its log is damaged or missing, and then of bad checksums. It asks its peers for that part, which retention had already given up.

**Cause.** The file `ages` notes how far retention has come, so that `recover` can tell first segments that were deleted by hand from retired ones. It is saved only every 2 s, and after the segments have gone. After a kill in between, `recover` puts an empty file in their place, and every read of that counts as a bad checksum.

A throwaway test of the store showed it: a log opened whole after a round of retention, and as damaged once the `ages` from before that round was put back. In the run of 140.1, all three positions lay within one segment's length of each other.

**Fix.** A round of retention writes the new start to `ages`, and syncs it, before it removes a segment. The next round looks at the log's start only after it has seen that one end, so it cannot save an older one. A kill between the two steps leaves a note that is ahead of the first segment, which a start ignores.

**Test.** `retention_notes_its_new_start_before_it_removes_a_segment` in `crates/store/src/tests/retention.rs` fails without the fix.
