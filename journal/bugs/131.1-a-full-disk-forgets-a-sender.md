# 131.1: A full disk makes a node forget who sent an order

A model found it on real daemons, while [checking the fix](../checking-retries-and-resuming.md) of [125.1](125.1-two-tokens-share-an-order.md).

**How it showed.** A node took an order as its disk filled up, and confirmed it once the disk had room again. After a restart, another token sent the same bytes under that id, and was told `confirmed` through every interface. The tape had one order.

**Cause.** The thread that writes `senders` dropped what the disk refused. It assumed that such orders were lost too, but the log keeps them and tries again.

**Fix.** The thread keeps those runs, tries again five times a second, and logs one warning for each outage.

**The same loss by another road.** A run that grew was appended anew every 10 ms. By arithmetic, one busy token then filled a file in three hours, and pushed the others' runs out of both files in six. A grown run now overwrites its last record.

**Tests.** `a_sender_that_the_disk_refused_is_saved_once_the_disk_is_mended` in `crates/api/tests/server/senders.rs`, and `a_run_that_grows_keeps_one_record_and_so_pushes_out_no_other` in `crates/api/src/senders/file.rs`.
