# 73.19: The upgrade from 0.3.0 can confirm an order that is in no block (open)

A tester, a model, found it on real daemons at 971e8a31. It is open.

**How it showed.** The last node to stop for the upgrade accepted an order that no peer got. It started once the tape ran. A retry was told `confirmed`, and subscribers got the order, but no block has it.

**Cause.** The clerks inherit every order of a chain that has not begun on the tape, whenever it reaches them.

**Fix.** None is known. We tried inheriting only a chain's first head, so that later orders go into blocks. In virtual time that put this order on the tape. But it also taped an order that two thirds of the peers had taken after the clerks had stopped. Release 0.3.0 confirms such an order, so engines would act on it twice. The clerks cannot tell the two apart, since a log does not say what was confirmed.

**Left to try.** The publisher could answer a retry with `unknown`, if the tape's first head of its chain was before the order. That needs a new mark on its disk.

**Test.** `an_order_that_first_reaches_a_peer_after_the_tape_has_begun_is_on_it` in `crates/proto/tests/venue/upgrades.rs` is expected to fail. The test after it is the one that the attempt broke.
