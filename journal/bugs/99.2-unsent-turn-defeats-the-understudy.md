# 99.2: A Python writer still lapses in a long call that follows a refused or stale order (open, no test in CI)

A tester, a model, found it at 23bceb8e on real daemons. It is a part of [79.7](79.7-python-lease-lapses-in-one-long-call.md) that the fix left.

**Promise.** The library renews the lease even if the program's code hangs, and a writer waits out refusals.

**How it shows.** There is no fault. A writer with a lease of 3 s submits 250 orders, where the venue allows 100 a second. The program then holds the interpreter's lock for 6 s, and the lease lapses. That happened in three runs of three, and not with a sleep in place of the call. One order with `timeout_s=0` did the same in nine trials of ten, and one with an expiry of 1 ms in one of eight.

**Cause.** The understudy sends only turns after `_LAST_ORDER`, and those cannot count while an earlier turn is missing.

- Only the writer's own thread can send a refused order again.
- `Turns.take_frames` claims a turn by `leaves_to_an_order` before `_take_unsent` finds that the order is stale. Nothing is sent in that turn until the writer's next beat. Sending a renewal there at once should mend this part.

**Script.** `tests/open_bugs/core_finds/unsent-turn-defeats-the-understudy.py`. `STALE=1` shows the second cause.

## State

It is open.
