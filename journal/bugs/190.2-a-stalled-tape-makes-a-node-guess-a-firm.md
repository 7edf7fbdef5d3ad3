# 190.2: After 10 s with no block, a node guessed a writer's firm

A model found it by reading, in an audit of the promises that had been weakened. The guess was the last resort of [121.3](121.3-a-stale-tape-names-the-wrong-firm.md), and the manual had made it a condition of Once.

**How it showed.** With two of four clerks stopped and a change of firm pending, a subscriber was shown a writer's order under a firm that the tape had yet to decide. A node that also lacked the roster could show a second copy with no `repeat`.

**Cause.** One patience of 10 s ended every wait, whatever was lacking, and it ran while the node was cut off. Once it had run out in a partition, the orders that the node had missed were shown at once, though the missed roster comes after them.

**Fix.** A roster that the tape names is awaited without limit. The wait for blocks ends only at a node that has been in touch for 3 s, and an order that the node had missed waits 3 s from its arrival. If the firm is then still in doubt, the order has none. [190.3](190.3-a-live-order-just-after-a-partition.md) is what remains.

**Tests.** The three that name this bug in crates/api/src/writer_facts/tests.rs, a story in crates/client/fixtures/copies.txt, and `stalled_tape_makes_a_node_guess_a_firm` in tests/cases/firms.py.
