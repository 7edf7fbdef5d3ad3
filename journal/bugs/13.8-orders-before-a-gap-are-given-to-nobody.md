# 13.8: After a gap of one lost batch, peers give a new disk none of the confirmed orders before it

The third tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/guarantees.md says that a confirmed order reaches every subscriber even if its publisher loses its disk, and that only orders which are past
retention at all witnesses within reach are reported as a `gap`. docs/running-a-node.md says that a node's confirmed orders survive a new disk.

## How it shows

A publisher accepts orders while its peers are down, and loses both copies of one batch. All nodes start again, and each has a gap for that batch. The
operator replaces the damaged disk. The publisher now lacks every confirmed order from before the gap, and so does any other node that gets a new disk
afterwards. The remaining peers hold those orders, and show them to their own subscribers. It does not show if the peers stay in touch with each
other, and only the publisher is cut off.

## The cause

`Streams::skip_hole` in crates/proto/src/stream/place.rs sets `keeps_past` only if the node has been present since the chain last moved, or for 90 s.
Peers that have just started do not set it, so `Chain::extend` in crates/store/src/index.rs raises their floor to the gap's end. `Shared::visit_chain`
in chain.rs then serves nothing below that floor, and each peer says that the earlier orders are past its retention.

## The fix

It is the same bug as [11.3](11.3-witness-hides-what-precedes-its-gap.md), which has the fix and the tests. A gap no longer hides what precedes it.
