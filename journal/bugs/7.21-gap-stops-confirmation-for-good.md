# 7.21: After a long cut, witnesses with a gap keep a publisher from ever confirming again

Found by the second core tester, a model. Its grade is Stuck, and it is open. It came with the witness's half of the fix for 1.1.

## The promise

Once the faults end, every node takes and confirms orders again (D15).

## How it shows

In a venue of four, node 1 is cut off just after its last three orders have left, so their acknowledgements are lost. Any cut of a busy publisher
does that. The others' logs wrap, and two members join, one after the other. Each is rightly told a `gap` in node 1's chain, since node 1 is out of reach.
The cut then heals. Node 1 accepts orders, but confirms none, though every node is up and in touch. If the acknowledgements arrive before the cut,
all is right. By reading, only a restart of node 1 mends it, and witnesses that were away or have new disks do the same as joiners.

`tests/open_bugs/core_finds/gap-stops-confirmation-for-good.py` shows it.

## The cause

`Witnesses::tally` in crates/proto/src/confirm/witnesses.rs counts a witness only once all before its last gap is confirmed. Here over a third of the
witnesses have a gap that ends past the last confirmed order, so the others are too few to confirm what is in it. The publisher still keeps those
orders, but a witness never goes back for a hole that it has given up. Nothing else raises `confirmed` or `inherited` while the node runs.
