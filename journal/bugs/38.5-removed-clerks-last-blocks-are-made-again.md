# 38.5: A block that a member has shown is made again differently, once its clerks are removed

The tape's first tester, a model, found it in the last drawn record, at 8e5718ad. Its grade is Loss, and it is open.

## The promise

Every node has the same blocks under the same numbers (OneTape).

## How it shows

In a venue of seven, node 5 was the only clerk. Two rosters in quick succession named others and removed it, and it went on making blocks for 2.5 s. A partition then left its block 353 with member 1 alone,
whose readers were shown it, and which lost its disk a second later. The new clerks asked every member, found no such block, and made another.

The Python reader at node 1 refused the next block, for its `parent`. A plain reader of the WebSocket went on from one tape to the other.

tests/open_bugs/core_finds/removed-clerks-last-blocks-are-made-again.py shows it on real daemons.

## The cause

When the removed clerks are a quorum by themselves, the rest [go on from what the members hold](38.4-removing-cut-off-clerks-forks-the-tape.md). A final block is then only as safe as the members' copies of it, and there may be one.
[The manual](../../docs/clerks.md#changing-the-clerks) says so of blocks that only removed nodes hold, and advises waiting for the handover. `venue remove` does not hold an operator to that. No fix was tried.
