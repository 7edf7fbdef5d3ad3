# 99.2: A Python writer still lapses in a long call that follows a refused or stale order

A tester, a model, found it at 23bceb8e on real daemons. It is a part of [79.7](79.7-python-lease-lapses-in-one-long-call.md) that the fix left.

**Promise.** The library renews the lease even if the program's code hangs, and a writer waits out refusals.

**How it shows.** There is no fault. A writer with a lease of 3 s submits 250 orders, where the venue allows 100 a second. The program then holds the interpreter's lock for 6 s, and the lease lapses. That happened in three runs of three, and not with a sleep in place of the call. One order with `timeout_s=0` did the same in nine trials of ten, and one with an expiry of 1 ms in one of eight.

**Cause.** The understudy sends only turns after `_LAST_ORDER`, and those cannot count while an earlier turn is missing.

- Only the writer's own thread can send a refused order again.
- `Turns.take_frames` claims a turn by `leaves_to_an_order` before `_take_unsent` finds that the order is stale. Nothing is sent in that turn until the writer's next beat.

**Fix.** The writer puts each turn in the shared memory as it numbers it. [The understudy](../understudy.md) goes on from there by the writer's own rules, so it waits out refusals and changes nodes. A stale order now claims no turn.

**Tests.** `test_a_lease_outlasts_a_long_call_after_refused_and_stale_orders` in `clients/python/tests/test_failover_corners.py` failed before, and passed 20 runs of 20. `test_turns.py` has each part with no clock. The tester's script passed twice for each cause.

## State

It is fixed.
