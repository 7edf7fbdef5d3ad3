# 8.23: a subscriber that polls on a timer is told `on_time` for stale orders after two minutes

The second clients tester, a model, found it. Its grade is Wrong.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant", and that an order that waited while the program was
busy is `late`.

## How it shows

Four Python subscribers each take all that has come, twice a second, with `receive(0)`. For 120 s they are told the truth. In the next 20 s,
two runs gave 364 and 455 orders as `on_time` that were over 50 ms old, and up to 378 ms. Subscribers that wait in `receive` got none. The
Rust library has the same rule, but it was not run.

## The cause

The fix of 8.1 counts a heartbeat if the last read emptied the socket: `is_drained` in clients/python/src/evencast/_connection.py and
crates/client/src/connection.rs. That is true of any read that does not fill the buffer, however long the bytes had lain there. A timer that
keeps step with the heartbeats makes each wait about as long, so after 240 of them `NodeClock` takes the wait for a difference between the
clocks.

## The fix

A heartbeat counts only if the read that brought it emptied the socket, and either had to wait for 1 ms or began within 1 ms of finding the
socket empty. Any heartbeat can still lower the reckoned lead.

The cost is that a program which only polls on a timer follows its clock's drift ahead of the node's slowly or not at all. It then errs
towards `late`.

`test_heartbeats_that_waited_for_a_poll_do_not_pass_for_a_difference_of_clocks` in Python and `what_lay_in_the_socket_is_not_fresh` in
crates/client show it.

That rule failed in its turn, and [12.7](12.7-slower-link-is-on-time-again.md) replaced it. The Rust test went with it.
