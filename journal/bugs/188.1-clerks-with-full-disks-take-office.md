# 188.1: Clerks whose disks are full take office, and stop a sound tape

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0.

The manual says that the old clerks carry on until a quorum of the new ones is ready. Among eight members, the disks of two that were no clerks filled, and the signers then named them among four new clerks. The old clerks handed over, and the tape stopped. Naming the old clerks again did not help, since only the clerks in office can hand over. The tape went on once the disks had room.

It showed in 3 of 3 runs. All 3 controls passed, in which those two nodes were stopped instead. Disks that hung caused no handover, in one run.

**The cause.** `Clerk::wish`, in crates/clerk/src/clerk/office.rs, counts a new clerk as ready if its hello names a block near the end. A node with a full disk still says hello, and on an idle tape it stays near enough for some time. The first joiners of a small venue become clerks by the same rule.

**The fix.** A clerk that has no seat yet writes and syncs its file before each hello, and says none while that fails. The old clerks then take it for stopped. A hello that understated its blocks would have done too, but founders go by that number to tell whether a tape exists, and silence is always safe.

**What is left.** A hello counts for 2.5 s, and a disk can fill just after the handover. A disk with room for the clerk's small records and none for blocks passes until its node is 40 blocks behind.

**The test** is `nor_do_they_while_their_disks_fail`, in `testbed/clerks/tests/clerks/changes.rs`.
