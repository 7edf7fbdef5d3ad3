# A position names its batch

## The problem

A position was a number for each publisher. A node could not tell a subscriber that was far ahead of it from one whose numbers were of another venue, so it guessed: if a batch seemed to have been published after the
subscription began, and the position was over 262,144 past it, the position was taken for foreign. A node that is catching up logs a timed copy that waited behind the hole with the time of its hand-over. That looked like news.
A subscriber that moved to such a node was told `gap` from 0, and was shown 320,000 confirmed orders again, with default settings.

A number also cannot say which of an equivocator's two versions it has read (bugs [2.9](bugs/2.9-dishonest-publisher.md) and [23.6](bugs/23.6-a-crash-forgets-the-version-that-was-shown.md)).

## The choice

The guess is deleted. Each order carries the first 16 bytes of its batch's hash. A client sends its venue and each publisher's last order, and the node compares them with its log: before the replay if it has the batch, and otherwise as the batch comes.

| Change | What it gains by itself |
|---|---|
| No guess from times | The moved subscriber gets 320,001 orders, none twice, at a node that needed 92 s more to catch up. That is on real daemons. Its script never has two versions, so the hash plays no part |
| The hash, with the branch that the log already knows to be refused | 2.9: the subscriber on the false version is told `abandoned`, and the one on the true version is not |
| The hash alone | 23.6: no node has the false version, so the subscriber is refused |
| `ahead` | A position from another venue no longer waits in silence |

## Options

| Question | Option | Verdict |
|---|---|---|
| What is hashed | The client's own mark of an order, its id and CRC | It needs no new frame, but two versions can end in the same order. A batch's hash covers the chain |
| How long | 8 bytes | An equivocator picks both versions, so it needs only a birthday collision, or 2^32 hashes. 16 bytes make that 2^64 |
| What a position holds | The hash at `next` | `restart` and `gap` would need hashes too. The last *order* is enough, since only orders can be false |
| How it travels | A frame before each batch | Most batches hold one order, so Python would decode twice as many frames. A second type of `order` costs 16 bytes, and goes only to clients that have sent `history` |
| | Version 2 of the protocol | A new library would refuse an old node. An old node answers `history` with `invalid`, and goes on |
| On a mismatch | Hold back that publisher alone | A program that reads only orders would miss that publisher for good, and never know |
| | Tell `fork`, and go on | There is no proof to show, and the book would keep false orders |
| | Refuse | Chosen |
| A position that is ahead | Hold `live` back | A lost, unconfirmed tail can keep a position ahead while its publisher is down, and `--until-live` would hang |

## What it costs, and what is left

A node hashes each batch once more for each encoding in use, and once for each subscriber in a replay. A line of JSON grows by 43 bytes. A resumption looks up one batch for each publisher, four in a turn.

An equivocator can end a subscriber that read its false version and then resumed at a node which never saw that. [Bug 3.1](bugs/3.1-subscribers-miss-orders.md) once rejected closing for this reason, but there a mere number could trigger it. Now it takes two signed versions.

I first expected hashes to end bugs 3.1 and 8.24 too. They cannot: those clients keep bare positions and send none. The rules by which a feed follows lost epochs and refused branches still reason from numbers.
