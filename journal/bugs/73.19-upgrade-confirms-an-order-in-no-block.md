# 73.19: The upgrade from 0.3.0 can confirm an order that is in no block

A tester, a model, found it on real daemons at 971e8a31.

**How it showed.** The last node to stop for the upgrade accepted an order that no peer got. It started once the tape ran. A retry was told `confirmed`, and subscribers got the order, but no block has it.

**Cause.** The clerks inherit every order of a chain that has not begun on the tape, whenever it reaches them.

**A failed attempt.** We tried inheriting only a chain's first head, so that later orders go into blocks. In virtual time that put this order on the tape. But it also taped an order that two thirds of the peers had taken after the clerks had stopped. Release 0.3.0 confirms such an order, so engines would act on it twice. The clerks cannot tell the two apart, since a log does not say what was confirmed.

**Fix.** The order stays in no block, and the node no longer says otherwise. A retry of an order from before the tape is `confirmed` only if a block has it, and `unknown` if none does. That needed no new mark on the disk, as we had thought, since only the old releases put orders in an opening.

**Cost.** A retry across that upgrade is also `unknown` for an order that 0.3.0 had confirmed. It still gets its number, and is not published twice.

**Test.** `an_order_from_before_the_tape_that_is_in_no_block_is_not_called_confirmed` in `crates/api` replaces the test that demanded a block for it.

## State

It is fixed.
