# 7.7: An opening whose predecessor is lost for good keeps the true chain from a node

Found by the core tester, a model. Its grade is Loss, and it is fixed.

## The promise

A confirmed order reaches every subscriber, even if its publisher loses its disk, and once faults end every node catches up (D1, D15).

## How it shows

In a venue of seven, node 1 loses three disks in a row, and no witness loses any. The first leaves an order at node 2. The second leaves an opening at
node 3, which passes over that order. The third builds on the order, and its opening alone reaches node 4. The fourth builds on node 3's opening and
confirms orders, and node 2 gives up the first order. With all faults over, node 4 gets none of node 1's confirmed orders, old or new, and says
`caught_up: false`. If the third opening is lost on its way, all is right. An earlier tester had this as a lead.

## The cause

The third opening waits at node 4 for a batch that no node has any more. `Waiting::supersedes` in crates/proto/src/stream/waiting.rs then has
`Streams::place` in stream/place.rs drop the second opening each time that it is fetched, because a later one builds on a batch that it passes over.
It does not look whether a still later batch builds on the dropped one, and nothing retires the waiting opening. By reading, only a restart of node 4
mends it.

## The fix

A waiting opening keeps an earlier one out for only 3 s. That rule only ever spared subscribers a branch that was about to be withdrawn. If the later opening is the true one after all, the node changes over to it when the witnesses consent.

Looking for a still later opening among the waiting batches was rejected, since a node that is stuck at its first hole fetches nothing beyond it. The cost is up to 3 s of delay in this case.

`an_opening_whose_predecessor_is_lost_for_good_does_not_keep_the_true_chain_out` in `crates/proto/tests/venue/strays.rs` shows it.
