# 38.5: A block that a member has shown is made again differently, once its clerks are removed

The tape's first tester, a model, found it in the last drawn record, at 8e5718ad. Its grade is Loss, and it is fixed.

## The promise

Every node has the same blocks under the same numbers (OneTape).

## How it shows

In a venue of seven, node 5 was the only clerk. Two rosters in quick succession named others and removed it, and it went on making blocks for 2.5 s. A partition then left its block 353 with member 1 alone,
whose readers were shown it, and which lost its disk a second later. The new clerks asked every member, found no such block, and made another.

The Python reader at node 1 refused the next block, for its `parent`. A plain reader of the WebSocket went on from one tape to the other.

## The cause

When the removed clerks are a quorum by themselves, the rest [go on from what the members hold](38.4-removing-cut-off-clerks-forks-the-tape.md). A final block is then only as safe as the members' copies of it, and there may be one.
Replacing the keys of a quorum was the same bug, since the new holders took over seats in which the old ones could still vote.

## The fix

The rest go on by themselves only if they are in every quorum. Otherwise the tape stops until the signers name its end. [The decision](../tape-clerks-that-leave.md) has the reasons.
The tests are in `testbed/clerks/tests/clerks/changes.rs` and `tests/operate/clerks.rs`.
