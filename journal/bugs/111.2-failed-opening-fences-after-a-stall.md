# 111.2: A writer that failed to open during a stall still fences the running one (open)

A tester, a model, found it on real daemons. It is a part of [102.4](102.4-failed-opening-fences-a-writer.md) that the fix left.

**Promise.** The changelog said that a writer that times out while opening fences nobody later.

**How it shows.** The clerks are paused for 2 s. Meanwhile a second writer opens a running writer's name with a timeout of 1 s, and fails. When the clerks go on, the running writer is fenced, so the name has no live writer. In the first run that happened in both trials with Python, and in one of two with the command. The pause alone fenced nobody.

**Cause.** An expiry is judged by the order's time on the tape, and not by when its block is signed. An opening from before the timeout can therefore count in a block that is signed after it. The error does not say that its outcome is unknown.

**Script.** `tests/open_bugs/operator_finds/failed-opening-fences-after-a-stall.py`. It showed the bug in two runs of five, and in none of three controls.

## State

It is open.
