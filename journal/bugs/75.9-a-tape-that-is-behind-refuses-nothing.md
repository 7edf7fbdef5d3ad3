# 75.9: A tape that falls behind refuses no order

A model found it by reading [the runs under overload](../starved-tape.md#what-is-left). It is fixed.

**How it showed.** A tape that was short of bandwidth fell 80 s behind. Nodes went on taking orders, and 92% ended as unknown.

**Cause.** Rations follow how long batches wait at a peer. The only limits that followed the tape were 262,144 orders and 64 MiB for each publisher.

**Fix.** A node refuses orders as `overloaded` once a block has come without an order that it took 5 s before, or once such an order waits while its own clerk hears a quorum. It takes them again when those are confirmed. See [bounds](../bounds.md#the-door).

**Tests.** The last two in crates/proto/tests/venue/confirmations.rs, which fail without it.
