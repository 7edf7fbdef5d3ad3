# 190.3: Just after a partition, a live order can have a former firm

A model found it by reading, while it fixed [190.2](190.2-a-stalled-tape-makes-a-node-guess-a-firm.md).

A node whose tape stands still, and that is not cut off, [trusts that it has heard of every roster](../notice-of-a-firm.md). But a node that hears a third of the members is not cut off, even if the clerks are beyond a partition and have changed a firm there. When the partition heals, a live order of that firm can come before the roster and the blocks do. It is shown under the former firm. If the writer also changes nodes in that second or two, its second copy has no `repeat`. Orders that the node had missed are not affected, since they wait.

**The fix.** A node is in touch only while it gets blocks, or answers from a third of the clerks, since every quorum has one of those. Otherwise a writer's order waits. [The decision](../notice-of-a-firm.md#when-the-tape-is-out-of-sight) has the options and the cost.

The fault was wider than its title. A writer on the node's own side of the partition had the former firm for as long as that lasted.

**Tests.** `a_live_order_from_beyond_a_partition_has_no_firm_of_a_roster_that_has_ended` was expected to fail, and now passes. `a_member_keeps_word_of_a_stopped_tape_while_a_third_of_the_clerks_answer_and_no_longer` runs the real keeper. `firm_changes_beyond_a_partition`, in tests/cases/firms.py, failed on real daemons before the fix and passed after it, in one run each.
