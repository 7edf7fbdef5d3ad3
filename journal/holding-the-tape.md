# Holding the tape

## The problem

Testers lost confirmed orders from the tape in six ways, with no fault in consensus. One bad bit on each of four nodes took 900 of 1,500 orders off every tape, though each block had three sound copies.

The store assumed that its blocks were one unbroken run, and it deleted to keep them so. A start cut the newest file at its first bad record. A node that took a checkpoint deleted all that it had. What was lacking lay in three notes, `awaited`, `damaged` and `missing`, and three fetchers filled them. Each fetcher wrote a whole segment again from its base, so it needed every block of that segment, in order.

## The design

- **One record of what is held.** Each file has the set of blocks that it was last seen to hold, and what is lacking is the rest. A scrubber reads every file, at 32 MiB/s after a start and at 1 MiB/s from then on.
- **Only retention deletes.** A damaged file stays as it is, and its sound records are served. Fetched blocks go in a patch beside it.
- **One fetcher**, `Mender`, gets from one source all that is lacking. A node takes it round its peers, and an archive round its sources. A source that lacks a block says where its tape goes on. No answer is final, since the next round asks again.

## Options

| Question | Option | Verdict |
|---|---|---|
| How to mend | Write the segment again, as before | One block that nobody has blocks all the others in it, and a flipped bit costs a copy of 16 MiB. |
| | Write the record back in its place | Peers cut the tape into other stretches, so the sizes differ. The sector may be bad too. |
| | **A patch beside it** | Kept. It needs no ledger, so it can begin at any block. |
| Where the ledger resumes after damage in the newest file | At the last sound record | Its cut cannot be known without the damaged block. |
| | **Just before the damage** | Kept. The later records stay held, and are appended again from the node's own disk once the damaged one has come. |
| What a start knows | Read every file | An archive of 1 TB would take hours. |
| | Trust a note | That was the old design, and the note knew only of leaps. |
| | **Trust the names, read the files that a note or a patch puts in doubt, and scrub the rest** | Kept. |

## What proves a block

A record's checksum has no salt, so an order can hold bytes that look like a record. A scan that has lost its place would take them. So a record after damage counts only if the clerks have signed it, or hashes lead from it to one that they have signed. A salted format would not have helped the files that exist.

The old fetcher filled a hole forwards on the word of whichever clerks were in office then. Their keys may have leaked since. A fetched block is now held only if hashes lead from it to a held block, or to a certificate that a third of the present clerks have signed.
We first meant to use the hashes alone. But that fetches newest first, while the sources retire oldest first, and it never gets a piece from the middle of a hole.

## What it costs

- The scrubber reads up to 1 MiB/s for as long as the daemon runs. A read may come from the page cache, so damage under a cached page is found only once that has gone.
- A start writes its newest segment again, which is up to 16 MiB.
- Patches have no checkpoints and no briefs. A peer that follows through one gets whole entries.
- A piece of a hole that earlier clerks signed, and that touches no held block at its end, is not fetched.
- A node's tape can have holes. It answers `too_old` in one that every peer has retired, with the block at which it goes on. `status` lists them.
- While a clerk is silent, a reader waits up to 90 s for leapt blocks before it is told `too_old`.

## Wrong guesses

- That a node could give a peer a record unchecked, since the peer checks the certificate. The peer then got the same bad bytes for ever. The node now checks a record as it gives its first piece.
- That a hole should always be `unreadable`. Clients take that for a broken disk, where the blocks were merely past every peer's retention.
- That an archive should always fetch what lies before its first block. Its operator drops old history by removing the first files, and a second archive would have put them back. It now seeks only from its first file on. A new one keeps the empty file of block 0.
