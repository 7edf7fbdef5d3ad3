# 2.5 A new disk was slow, or stuck, on orders under retired keys

**Found by** the long runs of release 0.2.0, and then shown in three short cases by a tester, a model.

**How it showed.** A node with a new disk took minutes to fetch orders whose key had ended, and could stay `catching_up` for good.

**Cause.** Each run of batches needed the witnesses' testimony, and fined its honest source as a forger.

**Fix.** It was mended earlier: a node asks once for the key's last batch, and walks back from there by hashes. See [closings](../closings.md). All three cases pass.

Two relatives were found since. They are [7.2](7.2-stray-under-an-old-key-stops-the-start.md) and [7.3](7.3-joiners-never-get-a-leavers-orders.md).

**Tests.** `crates/proto/tests/venue/closings.rs`.
