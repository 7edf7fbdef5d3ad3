# 212.1: A real-time neighbour can starve a core thread that holds its core

A model found it by reading [the seat](../the-seat.md). It has never been seen, because the test machine refuses real-time priorities.

**The cause.** Only the core thread could let go of its core, and it must run to do so. A real-time process that spins there leaves it a twentieth of each second, or nothing, and the kernel may not move it.

**The fix.** A hold now lapses. The chores, which keep off that core, end any hold that has had no review for 300 ms. They look twice a second, so a starved thread is free within 0.8 s. A thread that had only slept takes hold again at its next review.

**What is left.** A sending thread that keeps to a core of its own does not leave it for such a neighbour. The manual says to keep real-time processes off the node's cores.

**The test** is `a_thread_that_no_longer_gets_to_run_is_freed_of_its_hold`. It shows the lapse, and runs no spinner.
