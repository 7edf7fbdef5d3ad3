# A clerk's disk

## The problem

In the trial the engine started without complaint after its log of votes was cut, and after a bit was flipped in it. It takes any bad record for a torn write. The release that we pin also lacks a later mend to
its recovery from torn writes. And it syncs its votes, its cache of proposals and two archives separately, in many small files.

## Options

| Option | Verdict |
|---|---|
| The engine's files, and a mark of our own with the last view voted | One more sync for each vote. It would not show a flipped bit in the archives, on which the engine panics. Not built. |
| **The engine's files in memory, with every change in one log of ours** | Kept. |

The engine's syncs do nothing. The clerk holds back all that the engine says after a vote, appends the changes as one record, syncs once, and then lets it out. So what is on the disk is always the whole store at one moment,
and nothing that has left rests on a later one. The engine never meets a torn write, or a file that is newer than its neighbour.

That is two syncs for each proposal, whatever the engine does: 38 a second at the full rate. The batches of a proposal go in the same record as the vote for it, so rule 6 costs no sync of its own.
The leader's proposal leaves before the sync, since it binds nobody.

## Torn or damaged

Both look like a bad last record. The log's head has the length that was last synced. It is written after each sync and carried by the next, so it may lag but never leads. A log that is sound for less than that is damaged.
A test flips a bit in every byte, and cuts at every length.

One case is missed: damage to the very last record, after a power cut that also lost the head's update. Closing it would take a second sync for each vote. That disk is then an old one, which [the other clerks can show](tape-clerk-recovery.md).

A damaged log's sound part is kept, since it is a true earlier state. That it was damaged is saved with the next write, so a second restart does not clear the doubt.

## Bounded

Marshal keeps 16 proposals behind what the node has stored, and a clerk that is further behind follows its node's tape. The log is written afresh when it has grown by seven times the live data, or by 32 MB.
With only the first bound it reached 120 MB while catching up from a 5 s stall at 20,000 orders/s. The manual's figures were taken before the second.

Marshal starts from a final proposal, and wants its body. After every clerk has lost its disk nobody has that, since members keep only blocks and certificates. A ballot's digest does not need the body, so a
stub with no blocks stands in.

**A slip.** I first let any body pass under a ballot that the node had stored. A false clerk could then have given others a made-up parent, and so a wrong cut to vote on. Reading the code again found it, and no test had.

The bound was first fixed when the log was written afresh, so a log that a burst had swollen kept its allowance in a quiet venue. It now follows the most that the files have held in the last few dozen saves.
Their size at the moment would not do, since that dips each time the node syncs its tape.

## The only clerk

Damage to the newest file of a venue of one cut its tape short, and its clerk rightly refused to make those blocks again, for ever. A clerk that signs alone now keeps the ledger that its node has synced.
Once every member has said that it has no more, the node goes on from there, and the lost blocks stay unreadable. Sound records after the damage were lost with it, until [72.3](bugs/72.3-start-cuts-the-tape-at-a-bad-bit.md).

## Epochs

Marshal opens files for every epoch from 0 to its own when it starts on old files. Nobody had noticed at epoch 50. At 2^32, after a restart of the tape, the clerk's thread spun and took 400 MB a second.
About 260 seeds of quick restarts in virtual time showed nothing, since none restarted the tape first. A backtrace from the tester's saved disks showed it at once. The engine now gets the epoch modulo 16.

## The 55 MB/s

`bench venue` showed a clerk writing 55 MB/s at an even 20,000 orders/s, where a member writes 14 and the simulated clerk's file takes 10. My first guess was the rewrites, which add only about a quarter.

Most of it never reached the disk. Linux caches a large write in large folios, and `/proc/PID/io` counts a whole folio each time that one byte of it is dirtied. A rewritten file began with a folio of 2 MB, and every sync changed a head in it. In a script of 100 syncs, that counted as 211 MB, against 1.8 MB with the heads written apart. The device took 3.1 MB either way. The heads are now written apart, which corrects the figure and spares the disk nothing.

What is left is real: the batches that the clerk votes for, at about 6 MB/s, and by my reading three copies of each proposal in the engine's archives. A member's 14 leave only 1 of the target's 15, so both must go. Both changes were [built later](clerks-at-their-floor.md):

| Option | What it needs |
|---|---|
| Save only the batches that the node's log has yet to sync. That log commits every 37 ms at this rate, so nearly none would be left | A replay by chain is not enough, since the log takes a proven cheat's batches back, and the clerk may have voted for one. The clerk must save a position, and the log must be scanned from there and not retire it. This would also close [83.20](bugs/83.20-no-setting-limits-the-clerks-file.md) |
| Log a repeated proposal as a reference to its first copy | A new mark at the file's head, since 475c4788 would stop at the unknown record and still call the file whole |
