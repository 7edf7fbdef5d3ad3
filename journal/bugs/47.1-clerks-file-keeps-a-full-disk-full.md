# 47.1: A clerk whose disk a burst has filled can refuse orders for twice as long

A model found it, with an earlier tester's script. Its grade is Stuck, and it is fixed.

**How it shows.** A clerk keeps 4 MiB on a disk of 16 MiB, and a burst of 20 MB fills that. It usually takes orders again after 95 s. In one run of five that took 180 s.

**The cause.** In that run the clerk's file held 9 MB when the disk filled, and still did at 105 s. Our reading is that catching up took the room that retention had freed, and that those records then had to age 90 s too. The file had shrunk by the end.

**The fix.** Ten runs with a trace of each file's size showed three things that each kept the file large.

1. The tape could not take a checkpoint on a full disk, so it never passed the batches that the clerk held. It now keeps a spare file of that size.
2. A clerk that started from such a checkpoint kept those batches until its node stored a further block. It now drops them at its start.
3. The file shrinks by being written afresh, which needs room. The next draft now keeps 1 MiB.

**Measured.** Before the fix, one run of eight failed, and in three of ten others the file held about 7 MB when the disk filled. After it, 17 of 20 runs passed, on cores that those runs and a build had starved.
Two of the rest timed out with room on the disk. In the third the burst had taken a minute, the clerk's file held 0.2 MB, and the log alone filled the disk a second time.
What a node fetched had to age 90 s too, so one that had missed more than its disk holds waited twice. No test shows those three fixes.

**The second wait.** A log that is at twice its limit now counts the age that orders had when it fetched them, and keeps them only for the rest of the 90 s. So the wait ends 90 s after the burst does.
`fetched_orders_wait_only_for_the_rest_of_the_least_age` in `crates/store/src/tests/history.rs` failed without that.

## State

It is fixed. A disk that cannot hold 90 s of orders still refuses them for up to that long, since every log must keep so much.
