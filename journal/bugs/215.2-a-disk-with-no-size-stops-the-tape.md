# 215.2: A file system that states no size stops the tape (open, no test in CI)

A model found it by reading [the disk's budget](../one-budget-for-the-disk.md), and showed it on real daemons.

**How it showed.** Two nodes kept their data on a tmpfs with no limit, which states a size of 0. They lowered their retention to 1 MiB, and confirmed 55 of 600 orders of 4 kB within 45 s, in 2 of 2 runs. A build from before the budget confirmed 210. Release 0.5.0 confirmed all, and so did the control, whose file system stated its size.

**The cause,** by reading. `Disk::space` gives that 0 as the disk's size, and both the budget and [the tape's floor](../the-tapes-floor.md) believe it.

**A fix** would treat a size of 0 as unknown.

**The test** is [the script](../../tests/open_bugs/b3operator_finds/a-disk-with-no-size-stops-the-tape.py).
