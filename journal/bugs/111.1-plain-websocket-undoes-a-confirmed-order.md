# 111.1: A subscriber with no library undoes a writer's confirmed order

A tester, a model, left this as [a lead](102-leads.md), and another confirmed it on real daemons. It is a part of [74.5](74.5-confirmed-writers-order-is-undone.md) that the fix left.

**Promise.** A confirmed order reaches every subscriber and is never withdrawn.

**How it shows.** A WebSocket client follows the manual of 0.4.0. It reads a writer's order at a node that then loses its disk. The order is confirmed through another node, and the client skips that copy as a repeat. When the first node returns, the client is told `abandoned`, and undoes the order. The Python library and a WebSocket client that follows today's manual kept it in the same runs.

**Cause.** Only the libraries turn `abandoned` into `superseded`, because [a node cannot always know](../copies-of-an-order.md#why-the-node-cannot-decide-alone) which order had the lost number.

**Test.** `clients/python/tests/test_plain_copies.py` has the case and its controls. The old client no longer waits there for the second node's orders while the first is down. `crates/api/tests/server/copies.rs` has the node's rule.

**Fix.** The node [withholds a second copy](../withholding-a-copy.md) from such a client until the first is on the tape or abandoned.

## State

It is fixed, at the cost of [a wait](111.3-plain-subscriber-waits-for-a-stopped-node.md).
