# 102.4: A writer that failed to open fences the running one later (open, no test in CI)

A tester, a model, found it at 311b138f on real daemons, from [an earlier lead](81-leads.md).

**Promise.** No written promise covers it exactly. The error says that the tape did not give the writer the name in time, and nothing warns that the opening may still count.

**How it shows.** A Python `Writer` opens a running writer's name with `timeout_s=1`, at a node that has just been cut off. It raises `TimeoutError`, and the running writer goes on trading. The node returns 3 s later, and the running writer is fenced, so the name has no live writer. That happened in three runs of three, and not without the second opening. A writer that opened after the error was not fenced.

**Cause.** `Turns.take_frames` gives every opening an expiry of 10 s, whatever is left of its timeout. The Rust library was not tried.

**Script.** `tests/open_bugs/operator_finds/failed-opening-fences-a-writer.py`.

## State

It is open.
