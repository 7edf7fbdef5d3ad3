# 102.4: A writer that failed to open fences the running one later

A tester, a model, found it at 311b138f on real daemons, from [an earlier lead](81-leads.md).

**Promise.** No written promise covers it exactly. The error says that the tape did not give the writer the name in time, and nothing warns that the opening may still count.

**How it shows.** A Python `Writer` opens a running writer's name with `timeout_s=1`, at a node that has just been cut off. It raises `TimeoutError`, and the running writer goes on trading. The node returns 3 s later, and the running writer is fenced, so the name has no live writer. That happened in three runs of three, and not without the second opening. A writer that opened after the error was not fenced.

**Cause.** `Turns.take_frames` gives every opening an expiry of 10 s, whatever is left of its timeout. The command did the same.

**Fix.** An opening expires with the timeout, so no fence has a later time on the tape than the error. Rust's `Writer::open` has no timeout and reports no such failure. A caller that has one gives it to `Writer::begin_by`, as the command does.

**Test.** `test_an_opening_expires_with_its_timeout_and_none_is_sent_while_the_tape_stands_still`, in `clients/python/tests/test_every_writer.py`, replaces the one that failed before. The tester's script passes.

## State

It is fixed.
