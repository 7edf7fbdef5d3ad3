# When a clerk may vote, and how clerks change

## The problem

Simplex is safe only if a clerk remembers its votes. A disk can be empty, damaged or an old copy, and the last cannot be seen from the disk itself. The trial's rule was that such a clerk waits for the next epoch.
That never ends if the epoch needs its vote, as it does in every venue of one to three, and after a power cut that takes all clerks.

## Options

| Option | Verdict |
|---|---|
| Trust a disk that passes its checks | An old copy passes. |
| Ask a quorum for the highest view, and abstain up to it | Sound, but the views do not advance if the quorum needs this clerk. |
| Have all clerks stop, and agree on where the epoch ended | That is a consensus of our own. |
| **Distrust every start, and fall back by degrees** | Kept. |

1. **A new epoch.** At each start a clerk draws a random number, and the others end the epoch with a proposal that lists it. The next epoch is then younger than this start, so the clerk has never voted in it.
   This needs nothing from its disk, and holds against false clerks.
2. **A quorum's word.** If the tape does not move, the clerk asks each other for the latest vote that it had from it, signed. Each keeps those on disk. If a quorum with sound disks shows none that its own log lacks,
   it goes on from that log. A clerk that has never run passes too, so a venue can start with some founders absent.
3. **Everyone.** A clerk that has lost votes waits for all the others, and for the longest tape among them. With up to three clerks a quorum is all of them, so one clerk with a memory prevents any conflict.
   With more, the clerk counts as one of the faults for the views that it forgot. If the others are a quorum without it, it gives them 10 s first.

[An exhaustive test](quorums-that-share-a-third.md) has since tightened step 3, and removed those 10 s.

What is left: a false third together with a lost disk, in step 3; more lost disks than that, if a final block survives only on a node that is away; and a machine that is restored with its memory, random number and all.

**A slip.** The 10 s first ran from when the tape stopped. When the missing clerk came back after a longer stall, the forgetful one voted at once, and contradicted a vote. The test network checks every vote of every honest
clerk against its earlier ones, and caught that. The tapes had agreed.

**Another.** Each clerk first had its own doubling wait for new epochs. A false one could withdraw its request just before each handover, and never be charged. There is now one budget for all, since one epoch serves all who wait.

## Changing the clerks

Each epoch has its own engine. A third of the reports in a block wish for a committee, and that block's ballot names it. Later proposals in the old epoch must be empty, so it does not matter which of them is certified.
Marshal's own epochs end at heights that are known ahead, which would have made a restarted clerk wait for one.

Reports are not bound to an epoch. So the slots in flight keep theirs, and a change to wholly new clerks made no order late. An honest clerk wishes for the new committee only when a quorum of it has caught up.
Waiting for all would let one absent firm keep a bad clerk in office.

## Clerks that are gone

This rule forked a tape, and [another](tape-clerks-that-leave.md) has replaced it.

The trial's rule has the old clerks sign the handover. But the usual reason to remove a member is that it is dead, and in a venue of three the tape would then stop for good. The same goes for a lost key.

- A seat accepts any key that its member has had since the committee was named. The signers can name the clerks anyway, so this trusts nobody new.
- Once the roster has removed clerks, a quorum of the rest is enough. The engine's quorum is fixed, so removed seats echo each clerk's own votes, to that clerk only, and certificates leave them out.

An old quorum and a new one share a clerk unless the removed are a quorum by themselves. Refusing to go on then would leave a venue that lost five of seven clerks with no way back.

**A wrong guess.** I first had the rest wait 10 s, and took the signers' word that the removed were dead. A tester cut one clerk of four off, removed the other three beside it, and got two final tapes with nobody false:
a member had stayed with the three. The rest now wait until every member has said for 10 s that it has no further block. My first mend counted sessions, passed in virtual time, and forked on real daemons, whose sessions outlive a partition.
Time still decides that each member has had the roster, but no partition can pass for death.
A clerk with no blocks at all waits only the 10 s, since an old venue's founders may have left before there was a tape. Replacing the keys of a quorum that still runs remains a way to fork.

That rule first let the last founder in a venue sign a proof for all the founders. A proof or a checkpoint now counts as gone only those whom the very next committee's roster removed.
A node that follows from block 0 must still take the weaker certificate, so it believes whoever is left of the first clerks.

## What the tests are worth

`testbed/clerks` runs the real clerks through each case, and through 30 random faults for each seed. CI has 8 seeds, and 160 others passed. I took each defence out in turn, to see a test fail:

| Without | Tests that failed |
|---|---|
| The sync before a vote | 14 |
| Distrust at the start | 4 |
| Batches on the disk before a vote; stand-ins for removed seats; waiting for new clerks to catch up; the budget of epochs; stretched timeouts; late rows on a slow tape; pruning | 1 each |
| The log's checksums; the others' evidence; the clerk's own signature in the last certificate | None, since each covered for the others |
| Moving marshal on after a long absence | None, since the node's feed covered for it |
| Deposing a leader that dawdles | None here, and only the rule's own test holds it |
| A leader's own retry when a batch is lost | None. A change of leader does the same, so I deleted it |

The fourth and fifth rows now have a test for each defence alone. I did not repeat the removals against those.
