# Doubting what no hash links to the final chain

**The problem.** A number has one meaning only if its publisher is honest. Three places still took an unconfirmed order to stand because the chain went on from its number: a node's log before a gap ([207.2](bugs/207.2-a-lost-version-stays-before-a-gap.md)), and a resumed subscriber before a gap or an abandonment ([207.3](bugs/207.3-a-resumed-subscriber-keeps-a-lost-version.md)).

**The rule.** An order stands if the tape has named its batch, or if a chain of hashes leads back to it from one that the tape has named. When a gap cuts any other off, the gap covers it too. It is `abandoned` only if the chain is known not to have it.

## At a node

The log already noted where its unproven tail began, but withheld it only if the gap might hide a forgotten opening. It now always does, which deletes that test and what it kept of the cut. A batch that later fills the gap lifts the doubt only by its hash.

## At a subscriber

A node compares the subscriber's last batch with its own chain. If the chain has abandoned that batch, the node has nothing to compare, and the orders before it may be of either version.

| Option | Verdict |
|---|---|
| The node closes with `diverged`, and the library goes back to what is confirmed | It needs no change to libraries. But it is just what a subscriber meets when it fails over from a publisher that has lost its disk. It would undo an honest publisher's confirmed orders, as in [102.1](bugs/102.1-resumed-subscriber-undoes-a-confirmed-order.md). |
| Read the orders again, and compare them with the cursor's marks | A mark has a CRC, which an equivocator can match. |
| Send every unconfirmed batch's hash with `history` | A new message, and more work at every resumption, for a rare case. |
| **Keep those hashes in the cursor, and subscribe again with the one before the abandonment** | Chosen. Nodes of release 0.5.0 compare it too. |

A cursor that has no such hash, as when release 0.5.0 saved it, tells a `gap` over those orders, after the abandonment.

Before a gap, the library widens the gap over its unconfirmed orders. The node does not do that for it, because only the subscriber knows how far another node has told it `final`. The node sends `final` just before a gap wherever it can vouch for the orders.

My first fix told `abandoned` of all such orders. That was wrong, since nearly all of them are on the tape, and programs undid real trades ([214.1](bugs/214.1-a-confirmed-order-is-abandoned-before-a-gap.md)). A new event for them would be passed over by every existing program, while `gap` already sends a program to the tape.

While reading this I found a third way to keep a lost version. The node gave its comparison up at once if its log had a gap after the order. Peers could then fill that gap, and the subscriber went on with no event at all. The comparison now waits for the batch that the subscriber is shown next.

## What it costs

- A gap is wider by the orders that were waiting for a block when the node or the subscriber left, even if they were then confirmed. A subscriber that holds them must look them up on the tape.
- A saved cursor or a bookmark takes 32 more bytes for each unconfirmed batch. For each order a library compares two hashes, and for each batch it adds one to a list.
- A subscription that begins with an abandonment is made once more.

## What is left

- A node that has lost its tape and kept its log does not know where its tail began ([11.3](bugs/11.3-witness-hides-what-precedes-its-gap.md)). A new replay there can show a lost version just before the gap.
- Batches that a node fetches while it is behind are linked once its chain reaches the tape's. If a second gap comes first, they never are. A false peer could then have given the lost version. To withhold them would give up all the history between two gaps.
- A cursor that is saved between an abandonment and the gap that follows it does not tell that gap when it resumes. To keep a lost version so, it must also lack those hashes.
- A client with no library must apply the rule itself, or use bookmarks.
