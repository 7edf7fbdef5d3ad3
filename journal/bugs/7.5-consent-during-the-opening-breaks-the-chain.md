# 7.5: Consent that comes while a node's own opening waits breaks its chain for good

Found by the core tester, a model. Its grade is Loss, and it is fixed.

## The promise

An accepted order reaches every subscriber unless its publisher then loses its disk, and once faults end every node confirms orders again (D2, D15).

## How it shows

Node 1 accepts an order while it is cut off. It runs briefly on a spare disk, whose opening reaches only node 2, and then goes back to its first disk.
It fetches that opening and asks its witnesses about it. Their first answers are lost, and the next come while its own opening waits for a slow disk.
From then on it accepts new orders, and shows them to its own subscribers, but none reaches a peer or is confirmed. A restart does not mend that. If
the answers come a second after the disk has finished, all is right. In a wide venue the window is also the time for which the opening is held, which
is up to `max_delay_ms`.

## The cause

`Core::try_to_open` in crates/proto/src/engine/mod.rs forgets the node's own wants and waiting batches, but not `Streams::contested` or the contest in
`Contests`. `Core::handle_stance` does not ask `Core::follows`. So `Streams::follow_contested` in stream/place.rs hands over the spare disk's opening,
which drops the first order from the node's own chain, after `Publisher::open` has signed an opening that builds on that order. By reading, the log
then starts the chain afresh at the new opening, and no node can serve the batch before it, so peers wait at that hole.

## The fix

When a node opens its epoch, it drops any contested opening of its own chain along with the batches that wait. Consent then finds nothing to follow. It costs nothing.

`consent_that_comes_while_a_nodes_own_opening_waits_does_not_break_its_chain` in `crates/proto/tests/venue/strays.rs` shows it.
