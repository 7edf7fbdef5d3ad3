# 142.1: A node that stops on a full disk forgets who sent an order

A model found it on real daemons, while [checking the fix](../checking-the-last-fixes.md) of [131.1](131.1-a-full-disk-forgets-a-sender.md).

**How it showed.** A disk had one page free. An order took that page and was accepted, so the file `senders` stayed empty. The operator made room and restarted the node at once. Another token then sent the same bytes under that id, and was told `confirmed` with the first order's number.

**Cause.** The fix of 131.1 keeps a refused record in memory and tries again, which helps only a node that goes on running.

**Fix.** The file reserves 256 KiB beyond its end, from the node's start on. That is room for 8,192 changes of sender, and a node refuses orders from its log's first failed commit.

**What is left.** A file system that cannot reserve room has only the earlier fix. A crash within 10 ms of the order, or a power cut within 0.2 s, can still lose the record, as the guarantees say.

**Test.** `the_disk_has_room_for_a_record_before_its_order_comes` in `crates/api/src/senders/file.rs`.
