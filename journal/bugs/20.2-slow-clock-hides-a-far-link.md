# 20.2: a far trader whose clock is behind, or is set back, is told `on_time` for stale orders

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fixes of 8.5 and 12.7.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant". It converts clocks by the least lead "less half a round trip", so the two clocks need not agree.

## How it shows

A trader's link takes 10 ms each way, and its clock is 10 ms behind the node's. The Python library and `evencast subscribe` call 38 and 39 of 40 orders `on_time`, though the freshest is 11 ms old.

In a second case the link slows to 50 ms without breaking, and the trader's clock is then set back by a second. Both call 36 of 40 orders `on_time`, at over 50 ms old. With the right clock, every order is `late` in both cases.

`tests/open_bugs/client_finds/slow-clock-hides-a-far-link.py` shows it.

## The cause

`NodeClock::way_ns` in crates/client/src/node_clock.rs and `_way_ns` in clients/python/src/evencast/_node_clock.py cap half the round trip by the size of the lead. A clock that is behind cancels the way in the lead, so the cap is zero.
In the second case, `handle_event` takes a lower lead from a heartbeat that came by the slow link, while `handle_time` lets the round trip only fall until a reconnection. By the code, a clock that drifts back does the same, more slowly.
