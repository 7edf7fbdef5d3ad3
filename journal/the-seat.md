# Keeping the core thread's core clear

**The problem.** A member handed over in 2.6 to 6 ms at p99, where a bare forwarder took 0.3. The node's own threads were taking the core thread's core.

On a quiet machine of 32 Zen 3 cores, 8faa7a69's core thread moved 78 times a second, was preempted 130 times, and waited for a core for 9% of the time. That kernel packs woken threads onto cores that are already awake. A move was noticed only in a whole turn, at most every 20 ms, and the chores then took a millisecond to move the other threads.

**The design.** Threads enrol with the seat, and leave it as they end. The core thread moves them off its new core in the turn in which it has moved, before it wakes any. An invited helper gives way while the socket is empty.
