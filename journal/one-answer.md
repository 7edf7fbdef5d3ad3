# One answer to what stands

Witnesses decided what stands by six kinds of poll, none of which left a proof. The tape then ran beside them, and the two could differ. Now the tape alone decides.

## The design

**A node's log is the tape's chain for each publisher, and after that a tail that is not yet final.**

1. **The ledger appends a batch only if it builds exactly on its publisher's head.** That holds for openings too. So each publisher's final batches are one chain of hashes, and its head in the cut proves all of them.
2. **Every start is a fence.** The node sends what its log had held back, signs an *empty* opening on its chain, and takes no order until that opening is final. If something else becomes final there, it follows the tape and signs another.
   A final opening proves that the node has its whole chain, whatever disk it started on. No earlier process can add to the chain after it. Orders from a lost disk lie within `MAX_UNCONFIRMED` of a final batch, and the opening jumps farther, so no number has two meanings.
3. **An opening goes only to the clerks**, as an *offer*, and reaches the logs from the tape. So one that loses is never shown, and need not be stored. An empty batch gives no number a meaning, so it is never evidence of equivocation.
4. **A publisher keeps its batches until they are final.** If the tape moves and its chain does not, it offers the clerks the oldest of them again, under its present key. That one rule covers clerks whose logs have wrapped during a long stop, clerks that hold another branch, and accepted orders under a key that has since been rotated.
5. **The stream takes a signed batch only if it builds on the head.** It never chooses between branches.
6. **The tape tells the engine each final batch** (`Core::handle_final`). A node that lacks the batch takes it, with no look at its signature. A node whose chain does not hold that place drops the batch that covers it and all after, and its subscribers are told `abandoned`.
   At a start or a checkpoint the tape tells only heads. The node then fetches as usual, and walks back by hashes from the final head where signatures show nothing or its own chain differs.
7. **A block closes a chain**, when its roster no longer lists the member, or a third of the clerks hold proof that the member equivocated. Nothing more is appended, and every node drops its tail.
   A node that holds such a proof under a listed key takes only final batches from that member meanwhile. That decides nothing, and lapses with the key.
8. **An ended key's orders stop at the next key's first opening**, or where the chain was closed.
9. **Only final orders can be a gap**, since their publisher keeps the others.
10. **Rations get a frame of their own.** The peers that were a publisher's witnesses are now only its *assessors*. They send it a ration while they are overloaded, and nothing otherwise.

## Options that lost

| Option | Why not |
|---|---|
| An opening attaches wherever it builds, as in the trial | Final orders could be passed over, so a retry was on the tape twice, and a head proved nothing before it |
| Openings travel in the stream | One that loses has moved subscribers to a number that the chain may never reach. Three branches among four clerks also leave none with a third |
| A node with no chain opens with its first order, as before | It cannot know that it has no chain. Orders that it had accepted could lose to a stray from a lost disk |
| No log retires a batch that is not final | One cheat's tail would pin every log, and 4,000 publishers' tails fit on no disk |
