# 209.10: A disk that `doctor` passes fills for good

Two testers, both models, found it in 0.5.0.

**How it showed.** Two of four clerks had the default retention and disks of 1.25 GiB, which `doctor` passed. After about 570 MB of orders both disks were full, nothing was retired, and the tape stayed stopped until the retention was lowered.

**Cause.** The log is assured of 1 GiB and the tape of half of the disk, which do not fit together in under about 2 GiB. `doctor` counted only the log.

**The fix** is [one budget](../one-budget-for-the-disk.md), which the node and `doctor` share. In the tester's script the log then kept to 655 MiB, the tape waited for its young blocks to age, and the venue went on by itself.

**Tests.** Those of crates/node/src/disk_budget.rs.
