# 46.1: A full disk keeps a node's tape at one block, and its clerk's file keeps the disk full

A model found it with an old case, after [the tape began to decide](../one-answer.md). Its grade is Stuck, and it is fixed.

**How it showed.** A clerk keeps 4 MiB on a disk of 16 MiB, and a burst of 20 MB fills it. It should take orders again 105 s later. It refused them in 2 runs of 7, and in 3 more its tape had stood still for 90 s.

**Cause.** The next entry did not fit. The replica took no checkpoint while its disk was in trouble, and the clerk's file, of up to 6.6 MB, could not shrink until the tape had passed its batches.

**Fix.** A replica whose disk refuses an entry asks its peers how far back they reach, and takes a checkpoint once none that answers has that entry. The case then passed 6 runs of 6, each with a live tape. No test in the repository shows it.
