# 20.2: a far trader whose clock is behind, or is set back, is told `on_time` for stale orders

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fixes of 8.5 and 12.7.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant". It converts clocks by the least lead "less half a round trip", so the two clocks need not agree.

## How it shows

A trader's link takes 10 ms each way, and its clock is 10 ms behind the node's. The Python library and `evencast subscribe` call 38 and 39 of 40 orders `on_time`, though the freshest is 11 ms old.

In a second case the link slows to 50 ms without breaking, and the trader's clock is then set back by a second. Both call 36 of 40 orders `on_time`, at over 50 ms old. With the right clock, every order is `late` in both cases.

## The cause

`NodeClock::way_ns` in crates/client/src/node_clock.rs and `_way_ns` in clients/python/src/evencast/_node_clock.py cap half the round trip by the size of the lead. A clock that is behind cancels the way in the lead, so the cap is zero.
In the second case, `handle_event` takes a lower lead from a heartbeat that came by the slow link, while `handle_time` lets the round trip only fall until a reconnection. By the code, a clock that drifts back does the same, more slowly.

## The fix

Half the round trip now always counts. The cap was there for a slow greeting on one host, which looks exactly like this bug until the node is asked again, so the libraries ask again.
They also time the round trip afresh whenever the lead has fallen by over 1 ms since it was last timed.

After a slow answer, orders can be called `late` until a quicker one comes, which takes up to half a second.

The tests of both libraries that said that a slow greeting does not count asserted the cause of this bug, and now ask for a quicker answer first.
`a_link_that_has_slowed_stays_late_after_the_clock_is_set_back` shows the second case. The tester's script passed in both forms.

The sixth clients tester then saw a Python subscriber that polls every 4 ms call fresh orders `late` after a reconnection, since its own pause counted as the way. The library now stamps a question as it leaves, and even a poll waits
up to 1 ms for the answer. On real nodes, 119 of 485 fresh orders were `late` before that, and none of 474 after it. It has no test of its own.

A trader's clock that was set back still made stale orders `on_time` until the next heartbeat. Subscribers now read a clock that follows the wall clock forwards, so that a suspended host's orders are late, and goes on by the monotonic one after a step back.
`test_a_stale_order_is_late_though_the_traders_clock_has_just_been_set_back` in Python, and `this_hosts_clock_follows_a_sleep_and_no_step_back` in Rust, show it.

A step forward of the node's clock is still seen only by its next heartbeat. The node's own orders of that half second can be `on_time` though they have waited, as `tests/open_bugs/client_finds/step-forward-makes-a-stale-order-on-time.py` shows. No fix was tried for that.

## Since then

It is closed, by a [steady clock](../steady-clocks.md). `test_an_order_that_waited_is_late_though_the_nodes_clock_has_just_been_set_forward` in clients/python/tests/test_node_clock.py replaces the script.
