# 205.1: A running node undoes its pinning

A model found it on real daemons of 9908af50. It came with [the seat](../the-seat.md), whose code says that an operator's placement stands.

**How it shows.** A node with three or more sending threads runs on four cores, and its core thread holds on to one. The operator confines the node to that very core, with `taskset --all-tasks`. Within 4 s, 22 or 23 threads had left it for the three other cores, which the operator meant to keep clear. It showed in 5 of 5 runs. All 3 controls passed, which pin the node to another core. In one more run on busy cores, the core thread itself went back to all four. 8faa7a69 never holds a core, and stayed where it was put. No order was lost or early.

**The cause.** `Room::all_cores` in crates/sys/src/host/seat.rs takes a mask of just the seat's core for its own hold, so it goes on using the mask from before. `Room::clear` then takes each other thread on that one core for a child that has inherited the hold, and moves it to the other old cores. `let_go` gives the core thread the old mask too.

**Siblings, by reading.** To pin only the core thread to the core that it is on lasts until it next lets go. `set_apart` overrides a sending thread's placement when the seat moves to its former core. A node that starts itself afresh goes back to the cores of its first start.

**The fix.** An enrolled thread never inherits the hold, since `spawn` lets go first. So when every enrolled thread has just the seat's core, somebody else has put the process there, and that mask stands. One such thread is not enough, or an operator who pinned one sender there would pin the core thread for good. It adds one system call wherever the seat's cores are looked up while it holds, and nothing to an order's path.

A sending thread is set apart again only if it is still where the node put it. A node that starts itself afresh keeps the cores that its main and core threads have then.

**What is left.** The kernel does not say who set a mask. So to pin only the core thread, to the very core that it holds, still lasts only until it lets go. The manual says to pin the whole process.

**The test** is `a_process_that_is_pinned_to_the_held_core_stays_there`. The two siblings have none.
