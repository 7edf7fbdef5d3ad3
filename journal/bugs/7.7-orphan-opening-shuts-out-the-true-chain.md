# 7.7: An opening whose predecessor is lost for good keeps the true chain from a node

Found by the core tester, a model. Its grade is Loss, and it is open.

## The promise

A confirmed order reaches every subscriber, even if its publisher loses its disk, and once faults end every node catches up (D1, D15).

## How it shows

In a venue of seven, node 1 loses three disks in a row, and no witness loses any. The first leaves an order at node 2. The second leaves an opening at
node 3, which passes over that order. The third builds on the order, and its opening alone reaches node 4. The fourth builds on node 3's opening and
confirms orders, and node 2 gives up the first order. With all faults over, node 4 gets none of node 1's confirmed orders, old or new, and says
`caught_up: false`. If the third opening is lost on its way, all is right. An earlier tester had this as a lead.

`tests/open_bugs/core_finds/orphan-opening-shuts-out-the-true-chain.py` shows it.

## The cause

The third opening waits at node 4 for a batch that no node has any more. `Waiting::supersedes` in crates/proto/src/stream/waiting.rs then has
`Streams::place` in stream/place.rs drop the second opening each time that it is fetched, because a later one builds on a batch that it passes over.
It does not look whether a still later batch builds on the dropped one, and nothing retires the waiting opening. By reading, only a restart of node 4
mends it.
