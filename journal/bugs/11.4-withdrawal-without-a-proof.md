# 11.4: A running node that was cut off past retention withdraws an order with no proof

Found by the third core tester, a model. Its grade is Promise, and it is open. It came with the fix for 3.9.

## The promise

If a running node withdraws an order, its connected subscribers get a `fork` event, which proves that the publisher signed two histories. The only exception is a change of key (D10).

## How it shows

In a venue of five with logs of 1 MiB, node 1's last order reaches only node 2, which is then cut off. Node 1 gets a new disk, and trades until the logs wrap. When the cut heals, a subscriber that was
connected to node 2 all along is told `abandoned` and `gap`, but no `fork`. If the cut heals before the logs wrap, it gets `fork` first.

`tests/open_bugs/core_finds/withdrawal-without-a-proof.py` shows it.

## The cause

`Streams::skip_hole` in crates/proto/src/stream/place.rs withdraws the order on the word of most of a poll, who name the jump by its two numbers. The signed opening is past retention, and `Jumps` in
crates/proto/src/jumps.rs keeps no receipt of it, so there is nothing to make a proof from.
