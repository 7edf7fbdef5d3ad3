# 190.3: Just after a partition, a live order can have a former firm (open)

A model found it by reading, while it fixed [190.2](190.2-a-stalled-tape-makes-a-node-guess-a-firm.md). It has not been shown on real daemons.

A node whose tape stands still, and that is not cut off, [trusts that it has heard of every roster](../notice-of-a-firm.md). But a node that hears a third of the members is not cut off, even if the clerks are beyond a partition and have changed a firm there. When the partition heals, a live order of that firm can come before the roster and the blocks do. It is shown under the former firm. If the writer also changes nodes in that second or two, its second copy has no `repeat`. Orders that the node had missed are not affected, since they wait.

The node cannot tell that partition from an outage of the clerks. There are two ways to mend it, and neither was built:

- Hold writers' orders while the node reaches no more than a third of the clerks. Subscribers then get none of them while most clerks are down, or while a lone clerk is.
- Have a writer's batch name its publisher's roster, so that a node can see that it lacks one. That takes a new wire.

**Test.** `a_live_order_from_beyond_a_partition_has_no_firm_of_a_roster_that_has_ended` in crates/api/src/writer_facts/tests.rs is expected to fail.
