# 9.15: At the upgrade, a node that was away revives a bar that 0.2.0 had lifted

The tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/guarantees.md says that a confirmed order reaches every subscriber, and CHANGELOG.md that logs of earlier releases open whole. In 0.2.0 a new key
lifts a bar, and this release means to honour that.

## How it shows

On 0.2.0 a member is barred, as a thief's victim would be. While one node is down, the signers give the member a new key, and it trades again. All
nodes then start on this release. The node that was away fetches the new roster, yet bars the member for life. Its peers go on confirming that
member's orders, and it never shows one, with no `gap`, while it says `caught_up` and `fair`. If it is handed the newest roster before its first
start, all is well. It showed with the real 0.2.0 binary (OLD=path), and with logs that the script puts in format 1. A second form, seen twice with
0.2.0: if that member has also left before the upgrade, the node that was away never gets the orders that were confirmed under the new key, even with
the newest roster.

## The cause

`Streams::review_forks` in crates/proto/src/stream/forks.rs judges a proof from a log of format 1 by the roster that the node starts with, which may
be old, and `bar` at once writes a lasting `Word`. The roster that lifted the bar then changes nothing. For a member that has left, it takes any proof
of equivocation as holding (`map_or(is_grave, ..)`), whatever key signed it. Bars are not compared between nodes, so nothing shows that they differ.

## The fix

There were two mistakes. One node's judgement on an old roster became a lasting word, and nothing ever compared that word with the venue's.

- A proof in the log that no word bars for now waits until the node has found that the venue holds its roster. Meanwhile the node takes nothing of that chain, and passes the proof to nobody. The proof lapses if its key has ended by then, which covers a member that has left.
- A node whose bar rests on an ended key asks the member's witnesses, at each start and each change of roster. If over two thirds have no bar, so that no third could give it to a new disk, it lifts its own.

The second alone would not do. In a venue of four, one witness is a third, so the node that was away would have passed its bar to all. The second also mends a sibling that the core tester had noted by reading: a thief that equivocates at a node which lacks the revocation got the new holder barred there for life.

The cost is one question to each witness for each such bar. A subscription at a node that has lifted a bar is still told of the proof, which is true.

`crates/proto/tests/venue/bars.rs` shows both. The tester's script passes, also with the real binary of 0.2.0.
