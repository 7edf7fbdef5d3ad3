# 1.1 Orders were told `confirmed` although they were on no disk

**Found by** the storage tester, a model.

**How it showed.** A partition left a publisher with one peer of three, and it accepted orders until its log wrapped. After the partition, 22,092 of 119,999 orders were told
`confirmed` and were in no file of any node.

**Cause.** Retention looked only at size and age. The witnesses then gave up the hole and acknowledged past it, which is [the other half](2.1-stale-acknowledgement.md).

**Fix.** The log keeps a node's own batches until they are confirmed, and the node refuses orders while they take 64 MiB. [keeping-own-orders.md](../keeping-own-orders.md) has the options and the cost.

**Tests.** `own_batches_outlive_retention_and_restarts_until_they_are_confirmed` in `crates/store/src/tests/retention.rs`, and `a_publisher_refuses_orders_that_its_log_could_not_keep` in
`crates/proto/tests/venue/disks.rs`.
