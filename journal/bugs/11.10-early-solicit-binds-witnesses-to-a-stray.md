# 11.10: A roster that comes while an opening waits for the disk binds the witnesses to a stray

Found by the third core tester, a model. Its grade is Stuck, and it is fixed. In one run of seven it also cost an accepted order.

## The promise

Once the faults end, every node takes and confirms orders again (D15). An accepted order reaches every subscriber, unless its publisher loses its disk or leaves (D2). No witness here joins, leaves or loses a disk.

## How it shows

In a venue of five, node 1's last order reaches only node 2, which is then cut off. Node 1 starts on a new disk, which stalls for three seconds as it opens. Meanwhile node 2 returns, its stray spreads, and the venue draws a new
seed. When the disk answers again, every witness objects to the opening, and node 1 refuses orders as `catching_up` until it is restarted. An order that it accepted before it learned of that is withdrawn at that start.
With no change of roster, all is right.

## The cause

This is by reading. `Witnesses::follow_roster` in crates/proto/src/confirm/witnesses.rs calls `handle_released` with the inherited head, which starts the wait for confirmation before the opening has left. `Witnesses::handle_timeout` then
solicits with that head, and not with `current(head)` as the other two solicits do. `Attester::handle_timeout` in attest.rs takes any solicited batch that it holds as a sign that the publisher builds on all of its chain, and so acknowledges the stray beyond it.

## The fix

That solicit now names no head either until the opening has left. It costs nothing.

`a_new_roster_while_an_opening_waits_for_the_disk_binds_no_witness_to_a_stray` in `crates/proto/tests/venue/strays.rs` shows it.
