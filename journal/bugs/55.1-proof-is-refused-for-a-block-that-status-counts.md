# 55.1: `tape --proof` fails for a block that `status` counts

[The tape's long record](../tape-record.md), by a model, found it at 7db20e07. Its grade is Promise, and it is fixed.

**How it shows.** A joiner leaps to the tape's end, and is asked for the proof of the block before. It answers that it is still fetching that block, and the command exits with 1. The manual says that readers wait.

**Fix.** The node answers 202, and the library asks again. I first mended only the blocks that were leapt over. The next record met the same failure for blocks that [wait for a second copy](49.6-lone-clerks-disk-takes-final-orders.md), so 202 now covers every block that `status` counts.

**Tests.** `a_proof_waits_for_a_block_that_its_node_is_still_fetching` in crates/client, and the test of the only clerk in `tests/operate/clerks.rs`.
