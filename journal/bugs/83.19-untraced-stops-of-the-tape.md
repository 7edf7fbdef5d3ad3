# 83.19: Two stops of the tape were never traced

A model that read [an earlier account](../bugs/50.1-empty-disks-begin-a-second-tape.md) found that it had no number.

**How it shows.** In one run of 39, the tape stopped for 33 s after three nodes of four returned on empty disks. In another, the clerks took none of a joiner's orders for 20 s. The causes are not known.

**The first stop** was [48.1](48.1-lost-opening-stops-the-tape.md). `three_nodes_of_four_return_on_empty_disks_while_the_clerks_are_short_of_cores` in `crates/node/src/tape/tests` plays it. With that fix taken out, the tape goes on for a moment and stops, every clerk votes, and the third and fourth nodes never open. That is what the account describes.

**The second** was in a build whose nodes took orders before their chains had begun on the tape. We did not find why its clerks were slow. A node now offers its opening to the clerks, and takes no order until that is final. `the_clerks_take_a_joiners_first_orders_at_once_on_a_tape_that_has_wrapped` passed on 20 seeds, with a model of the core.

## State

The first is fixed. The second does not show today, and its test stays as a guard.
