# 65.1: One missed view can stop a busy tape, and nothing is refused

`bench/overload.py` found it at 891fc32b. Its grade is Stall, and it is fixed.

**How it showed.** Among 28 daemons at twice their capacity, the tape made no block for 17 s while every order was taken.

**Cause.** Each new leader got more reports, and made a larger proposal, than the one that had just timed out. Rations did not look at the tape.

**Fix.** A leader's first work is small, and a starved tape begins a ration. [The journal](../starved-tape.md) has the figures. `testbed/clerks/tests/clerks/overload.rs` holds the first, and `a_starved_tape_begins_a_ration_only_where_batches_wait_and_the_flow_has_risen` the second.
