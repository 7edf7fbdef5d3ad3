# Announcing a new holder

## The problem
The independent check of 0.3.0 found two faults in `key_replaced`. A subscriber that read 328,000 orders from the beginning kept the API thread busy for
five minutes, and another was told 68 times of 2 replacements.

Both came from one design. Each subscription began by knowing nothing, and tried every batch against the keys of every holder that it had yet to announce.
A replay of 6,000 batches by 12 holders reproduced it: 2.86 s, or 476 us a batch, for 33,000 signature checks (computed). One read of the log from disk can hold over
1,000 such batches, and other clients wait for the whole of it.

## Finding where a holder begins
| Option | Verdict |
|---|---|
| Check only openings | Orders that the old holder held back are signed again and sent before the opening. A dishonest holder need not open at all. |
| Try the last announced holder first | It is still one check for each batch and subscriber, and all keys while the first holder signs. |
| Note the holder in the log | The core does not know it for batches that it proves by hash, and old logs lack it. |
| Bisect the whole chain, and cache the result | It reads the disk at each step, and the cache goes stale when a chain is rewound. |
| **Check the last batch of each linked run in a read, and bisect the run only if that is new** | Holders follow each other along a chain, so this finds the same batch. It keeps no state and reads nothing more. |

Only the last was built. The same replay takes 20 ms and 298 checks, in a debug build on a busy machine. A turn now costs at most one pass over the keys for each
publisher in the read, and a bisection for each replacement. `api_signatures_checked` counts the checks, and the test bounds that count and not the time.

On real daemons, one node replayed 39,000 single orders across 12 replacements, twice with each build in turn, on a very busy machine:

| | Before (088c332) | After (78b3f4a) |
|---|---|---|
| The replay | 46 and 54 s | 0.26 and 0.12 s |
| The slowest `/status` meanwhile | 9.4 s, and no answer in 10 s | 24 and 11 ms |

## Telling once
Memory in the libraries is exact, but does nothing for a WebSocket client, which has only positions. A new field in `subscribe` would need that client to keep the same
memory, and then it could as well drop the repeat itself. So the node works out from the position what the subscriber has passed, and the libraries remember too, for when the node cannot tell.

My first thought was to take the holder of the batch just before the position. That can lose the warning for good. A stray can be at one node under the old signature, and at another
under the new one. A subscriber that stopped after it and resumed at the second would never be told. So the node looks back to the opening of that epoch, or 256 batches, and takes that batch's holder.

A subscription that starts now is told at its start. If it were told at the first order, as before, a reconnection in between would lose the event.

## Found on the way
The API took clients before it was given the roster, so a replay in a node's first moments could announce nobody. The roster is now one of its settings.

## What is left
A tester showed that a held-back opening fools the look back ([bug 8.10](bugs/8.10-new-holder-is-never-told.md)). The node now tells again if a holder's
first epoch is short. Over 256 held-back batches would still fool it. That was reasoned, and never seen.
