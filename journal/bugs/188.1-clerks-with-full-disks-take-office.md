# 188.1: Clerks whose disks are full take office, and stop a sound tape (open, no test in CI)

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0. [A script](../../tests/open_bugs/operator_finds/clerks-with-full-disks-take-office.py) shows it.

The manual says that the old clerks carry on until a quorum of the new ones is ready. Among eight members, the disks of two that were no clerks filled, and the signers then named them among four new clerks. The old clerks handed over, and the tape stopped. Naming the old clerks again did not help, since only the clerks in office can hand over. The tape went on once the disks had room.

It showed in 3 of 3 runs. All 3 controls passed, in which those two nodes were stopped instead. Disks that hung caused no handover, in one run.

**The cause.** `Clerk::wish`, in crates/clerk/src/clerk/office.rs, counts a new clerk as ready if its hello names a block near the end. A node with a full disk still says hello, and on an idle tape it stays near enough for some time. The first joiners of a small venue become clerks by the same rule.

**A proposed fix.** A clerk should call itself ready only after it has written and synced its own file, and while its tape takes blocks.
