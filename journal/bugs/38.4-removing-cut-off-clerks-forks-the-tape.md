# 38.4: Removing clerks that are only cut off forks the tape

The tape's first tester, a model, found it. Its grade is Loss, and it is fixed.

## The promise

Every node has the same blocks under the same numbers (OneTape), and agreement never rests on time.

## How it shows

A venue has four clerks and a fifth member. Clerk 1 is cut off from the rest. The signers beside it take the other three clerks for dead, and remove them. Ten seconds later clerk 1 goes on alone,
while the three still make blocks for member 5. Twenty final blocks differed between two members, and nobody was dishonest. After the cut had healed, member 5 was stopped, and blamed a lack of clerks.

## The cause

When the removed clerks were a quorum by themselves, the rest [waited 10 s and went on](../tape-clerk-recovery.md).

## The fix

The rest now ask every remaining member where its tape ends (6a38a4c6). The trial then shows no difference, and the tape goes on about 10 s after the cut has healed.
The price is that one dead member which has not been removed keeps such a tape stopped, as [the manual says](../../crates/clerk/README.md#handing-over).

A first fix, 9c38c9e7, counted the members that had a session, and forked just as before on real daemons, because a session outlives a partition.
tests/record/removed_clerks.py fails on that commit, and passes after the second. CI does not run it.
