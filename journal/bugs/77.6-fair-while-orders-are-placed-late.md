# 77.6: A node says `fair` while the tape places its orders late

A tester, a model, met it in 77.1 to 77.3. It is fixed.

**Cause.** The verdict looked only at when peers read, and nothing read the tape's marks on the node's own orders.

**Fix.** A node is `degraded` while over a tenth of its batches of the last 5 s, and at least two, were late. That reaches `status`, `/health` and traders with no change to the client protocol. I did not use `confirming`, since those orders are confirmed.

**Test.** `many_late_batches_count_for_a_while_and_a_few_do_not` in `crates/node/src/tape/lateness.rs`. On real daemons, a draft of 77.3's fix that left 31% of the orders late made `status` say so.
