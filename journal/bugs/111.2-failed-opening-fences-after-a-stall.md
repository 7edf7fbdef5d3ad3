# 111.2: A writer that failed to open during a stall still fences the running one (open)

A tester, a model, found it on real daemons. It is a part of [102.4](102.4-failed-opening-fences-a-writer.md) that the fix left.

**Promise.** The changelog said that a writer that times out while opening fences nobody later.

**How it shows.** The clerks are paused for 2 s. Meanwhile a second writer opens a running writer's name with a timeout of 1 s, and fails. When the clerks go on, the running writer is fenced, so the name has no live writer. In the first run that happened in both trials with Python, and in one of two with the command. The pause alone fenced nobody.

**Cause.** An expiry is judged by the order's time on the tape, and not by when its block is signed. An opening from before the timeout can therefore count in a block that is signed after it. The error does not say that its outcome is unknown.

**Script.** The tester's showed the bug in two runs of five, and in none of three controls.

**Fix.** A writer that would fence another, and has a timeout, sends no opening until it has seen a new block. That costs one block's wait. If it times out after sending one, it ends with `OpeningUnknown`. The script then passed 12 runs of 12 with Python, and was deleted.

**Tests.** Both libraries have `a_writer_that_may_give_up_sends_no_opening_while_the_tape_stands_still`. `clients/python/tests/test_unknown_opening.py` has the new error, and a test that is expected to fail.

## State

It is fixed for a stall that began before the writer did. No fix is possible for one that begins after the opening was sent. A writer that hears nothing cannot tell a lost opening from one that is already in a final block. It must either outstay its timeout without limit, or say that it does not know, as it now does.
