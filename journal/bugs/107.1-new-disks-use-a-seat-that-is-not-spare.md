# 107.1: New disks fork a tape of five or six clerks

I, a model, found it as the second reader of the fix of [68.1](68.1-a-running-quorum-is-not-enough.md). No release has it. It was shown with the real clerks in virtual time.

**How it showed.** Three clerks of six are cut off, and the signers remove them. The other three make blocks. Two of those lose their disks, come back from an old venue file, and hear only the removed three. Those five made another block 43, with nobody lying. Among five clerks it takes one lost disk and one false clerk.

**Cause.** Two rules each used the committee's spare seats. One let three clerks go on without the rest. The other let a new disk vote without hearing every clerk, as long as no seat was vacant. But a new disk has forgotten the vacancies too.

**Fix.** The second rule is undone. A new disk cannot tell this case from one clerk being down, so only one of the two can stay. Removal is the way out of the stall that comes back, while the way out of the other is a restart of the tape, which can give up blocks.

**Cost.** As in 0.4.0, five or six clerks stop while one is down and another has a new disk.

**Test.** `new_disks_make_no_second_tape_with_clerks_that_never_heard_of_their_removal` in `testbed/clerks` forked before the fix. The exhaustive test of a clerk's start missed it, because all of its clerks know of every removal.

## State

It is fixed.
