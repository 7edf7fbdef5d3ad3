# 180.4: One false clerk stops or slows the tape, with work that it does not pay for

Two testers, both models, found these at 8faa7a69 on real daemons.

**How it showed.** One clerk of four sent 2,000 notes a second, each with 116 empty pieces. At most one order of 150 was confirmed, and the tape needed over a minute to recover. Another sent two short reports a second, each naming 65,536 batches by a print that fits none. The median confirmation rose from 50 ms to between 2 and 6 s.

**Cause.** The gate charged only for whole messages, and for each row once. But each new piece walked all unfinished messages twice, and each waiting row was looked up again at every turn.

**Fix.** A peer pays for each note and piece before the link reads it, and then for each row, request, batch and byte of a certificate or proposal. A proposal from a clerk that does not lead costs 32 times as much. Work that only saves time, which is looking for a row again and fetching ahead, has budgets of its own. A piece that no honest clerk would send ends its note, and unfinished messages are swept by a timer. [what-a-clerk-pays](../what-a-clerk-pays.md) has the prices and the options.

**Elsewhere.** These were found by reading, and fixed with it.

- Lists in messages and proposals had no limit but their bytes. A change of a writer takes 5 bytes and 165 in memory, so one proposal took 500 MB. Each list that grows by much now has its honest limit while it is decoded.
- A proposal could be padded to 16 MiB under the same digest, and clerks stored the padding. They now keep its own encoding.
- An answer could repeat a batch with a false signature thousands of times, and each was checked. A clerk now stops at the first.
- Notices passed no admission on wire 5, and any member's `Frame::Clerk` took room in the clerk's queue. A publisher now has 10,000 notices a second, notes from other members are dropped at the socket, and each sender has only its part of the queue.

**What is left.** A member's datagrams are still opened before they are dropped, and share the kernel's buffer with the votes. That is a flood, as in [2.17](2.17-members-can-overload.md).

**Tests.** `testbed/clerks/tests/false_notes` bounds a clerk's work and heap under twelve kinds of false note, and shares its code with the fuzz target `clerk`. `floods_leave_room_for_another_clerks_notes` and `a_flood_of_notices_costs_only_its_publisher_and_not_after_the_time_is_set_back` have the rest.

On real daemons, the empty pieces then left the median confirmation at 108 ms, against 104 ms before them, at 6,000 notes a second. The short reports left it at 102 ms, where the same false clerk took the release from 100 to 776 ms. The fuzz target compiles, but has not been run.
