# 55.2: A lone clerk that is cut off never says that the tape has stopped

[The tape's long record](../tape-record.md), by a model, found it at 7db20e07. Its grade is Promise, and it is fixed.

**How it shows.** Every link is cut for 9 s. The only clerk's reader gets no block and no `stopped`, while the other six are told after 3 s.

**Cause.** That clerk goes on making blocks, and [withholds them](49.6-lone-clerks-disk-takes-final-orders.md). The tape's lag went by the last block that was made.

**Fix.** It goes by the last block that was shown, and `status` names the wait. The test of the only clerk in `tests/operate/clerks.rs` shows it.
