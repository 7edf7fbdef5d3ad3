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

The reader searches the tape backwards in doubling stretches, with a prefix that the node applies. So its work depends on the time since the last snapshot, and not on the tape's age. It counts a former clerk only for what it attested in office, since its key may be in other hands. If two states at one block each have over a third, honest engines differ, and it takes neither.

Our first draft let any publishing token attest. A clerk's retail gateway would then have had that clerk's vote. Attesting now has its own scope, which cannot trade.

The archive serves a file by its hash, and does not check it. Whoever may write to that folder could have linked the archive's TLS key into it, so links are not followed.

## Which snapshots stay

`keep` left the last eight files, and so [deleted the only one that the clerks attested](bugs/188.2-keep-deletes-the-last-trusted-snapshot.md). It has no node to ask.

| Option | Why not |
|---|---|
| Thin the old ones out | The attested one may be any. |
| `keep` asks the default endpoint | Where that is wrong, it must fail, fill the disk, or guess. |
| The archive copies what is attested | It would have to scan every order, and have the rules on disputes too. |
| An index of the folder | Replicas may share the folder, and would need a lock. |
| **`keep` deletes what `restore` cannot reach, and `prune` asks the tape** | Chosen. An empty file beside each snapshot gives its block, and says whether it was found attested. So no search goes back further than the ninth. |

## How long a start takes

The aim is a minute, on a tape of any age. `examples/book/late_start.py` makes up an archive's blocks at 20,000 orders/s, drops them from the cache, and starts the example book from a snapshot that is 30 s old. These are from the profile `dev`, on a shared machine.

| Tape | Book | Restoring | Replaying 30 s | Live, by calculation |
|---|---|---|---|---|
| 2 minutes, on busy cores | As at 2479c4be | 1.0 and 1.4 s | 49 and 53 s | Never |
| The same | Now | 1.3 and 1.7 s | 9 and 14 s | After 15 and 30 s |
| 90 minutes, 108 million orders, on quieter cores | Now | 0.4 to 0.5 s | 2.4 to 3.1 s | After 3 to 4 s |

Beside two running nodes and an archive, at that rate, a new book was live after 3.8 to 5.1 s in three runs, each begun just before a snapshot was due.

We expected the search or the archive to scan, and neither does: files are found by name, and the archive opened in 0.1 s. It was the book. It kept each id for ten minutes, which is 12 million at that rate, and wrote them all for each second *of the tape*, even while catching up. Those ids guarded against a retry after a lost disk, which the tape now has only once. So they are gone, and the book saves by its host's clock.

What is left is the engine's own speed. If it replays k times as fast as the venue trades, it is live after the snapshot's age over k - 1. One scan remains: to find that *no* snapshot is attested took 40 s on the long tape, and is bounded by 131,072 blocks. Such an engine must replay the whole tape anyway, so an index would not help it.

The made-up orders are short and come in batches of 100, so that 90 minutes fit in 4 GB. The search reads at most about twice the snapshot's age, which with orders of 200 bytes is about 300 MB.
