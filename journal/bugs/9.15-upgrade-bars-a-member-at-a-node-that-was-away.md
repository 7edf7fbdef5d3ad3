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

`tests/open_bugs/operator_finds/upgrade-bars-a-member-at-a-node-that-was-away.py` shows it.

## The cause

`Streams::review_forks` in crates/proto/src/stream/forks.rs judges a proof from a log of format 1 by the roster that the node starts with, which may
be old, and `bar` at once writes a lasting `Word`. The roster that lifted the bar then changes nothing. For a member that has left, it takes any proof
of equivocation as holding (`map_or(is_grave, ..)`), whatever key signed it. Bars are not compared between nodes, so nothing shows that they differ.
