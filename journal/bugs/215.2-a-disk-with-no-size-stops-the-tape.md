# 215.2: A file system that states no size stops the tape

A model found it by reading [the disk's budget](../one-budget-for-the-disk.md), and showed it on real daemons.

**How it showed.** Two nodes kept their data on a tmpfs with no limit, which states a size of 0. They lowered their retention to 1 MiB, and confirmed 55 of 600 orders of 4 kB within 45 s, in 2 of 2 runs. A build from before the budget confirmed 210. Release 0.5.0 confirmed all, and so did the control, whose file system stated its size.

**The cause,** by reading. `Disk::space` gives that 0 as the disk's size, and both the budget and [the tape's floor](../the-tapes-floor.md) believe it.

**The fix.** `Disk::space` gives such a disk no limit. The script of b0194f15 then confirmed all 600 in its one run.

**The test** is `a_file_system_that_states_no_size_is_not_full`.
