# 83.9: Old orders can be taped after an upgrade

A model that read [an earlier account](../tape-at-members.md) found that it had no number.

**How it shows.** After an upgrade from before the tape, old orders can be put on the tape if a member has not run since, and a third of the clerks have empty disks.

**Cause.** A clerk with an empty disk does not know where that member's old orders ended.

The mechanism has changed since that account, but the hole was still there. Such a member offers the clerks all of its chain that the tape has not inherited, and a clerk refused that only if its own log had the orders.

**Fix.** While a third of the other clerks say that they have chains to pass on, a clerk takes no offer of orders in a chain that has not begun. Those clerks then name its head, and the publisher offers only what follows.

**Test.** `a_clerk_with_an_empty_log_names_no_old_order_while_a_third_of_the_others_have_chains_to_pass_on` in `crates/clerk`.

## State

It is fixed.
