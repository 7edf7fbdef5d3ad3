# An engine that knows its members, and starts late

A block gave only a roster's number, so an engine had to parse the venue file to learn that a member had gone. A new engine had to replay the whole tape, which is about 60 hours for a week at the peak, or trust one firm's snapshot.

## Members

The node works out each block's `changes` from its roster and that of the block before. Nothing is stored, so old tapes have them too. A reader waits while its node lacks the block's roster.

They come in a frame of their own before each part of a block, and nobody asks for them. A request would have made a new library fail at a node of the last release. A client that gets no such frame says `None`, and not an empty list, since an engine that took that for "no changes" would go wrong in silence.

An order with no writer has the firm of its block's roster. A writer's order keeps the former firm during [the notice](notice-of-a-firm.md). Giving every order that firm would need the blocks of the last 3 s, which a node with a hole lacks, and nodes could then differ.

Archives had never passed later rosters to their API, which needed none until now.

## Snapshots

| Option | Why not |
|---|---|
| The clerks agree on a state's hash, as in CometBFT | The tape would depend on an engine, and stop with it |
| Nodes tally attestations, and serve the result | Each node would scan every order for an engine that it may not run |
| Engines upload snapshots to an archive | It needs quotas, and a write on the API's thread |
| **An attestation is an order, and an engine beside the archive keeps the files** | Chosen |

The reader searches the tape backwards in doubling stretches, with a prefix that the node applies. So its work depends on the time since the last snapshot, and not on the tape's age. It counts the clerks of the newest roster, since a former clerk's key may be in other hands. If two states at one block each have over a third, honest engines differ, and it takes neither.

Our first draft let any publishing token attest. A clerk's retail gateway would then have had that clerk's vote. Attesting now has its own scope, which cannot trade.

The archive serves a file by its hash, and does not check it. Whoever may write to that folder could have linked the archive's TLS key into it, so links are not followed.
