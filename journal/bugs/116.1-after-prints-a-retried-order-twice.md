# 116.1: `subscribe --after` prints a retried order twice

A tester, a model, found it at 5e0ff512 on real daemons. [74.8](74.8-after-prints-a-writers-order-twice.md) was the same fault for a writer's orders.

**Promise.** Once says that an order that comes back after `abandoned` is marked as a repeat, however often the subscriber resumes.

**How it shows.** A program appends every plain line to its file. A publisher loses its disk, and its trader's library sends an unconfirmed order again. The command rightly leaves that repeat out. If the command is then stopped and started before that publisher's next order, it prints the order a second time. It first says `abandoned` again, on standard error.

**Cause.** A plain line only moves the cursor's position, so the cursor has no mark by which to know the retry. `Handled` remembers the ids of writers' orders alone. Unlike the bare position of [3.1](3.1-subscribers-miss-orders.md), the file has the id and the text that are needed.

**Script.** The tester's showed the bug in three runs of three, and in neither of two controls.

**Fix.** `Handled` remembers each publisher's latest lines, and knows an abandoned one when it comes again. `FILE.repeats` keeps abandonments and those repeats for later runs. The script then passed in two runs of two, and was deleted.

**Test.** The first in `src/commands/trade/subscribe/repeats.rs`.

## State

It is fixed.
