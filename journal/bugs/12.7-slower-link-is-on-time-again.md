# 12.7: two minutes after a trader's link has slowed, its stale orders are `on_time` again

The third clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 8.5.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant", and that an order is `late` if the network was slow.

## How it shows

A subscriber connects through a quick link. That breaks, and it reconnects through one that takes 50 ms each way, as a spare tunnel might. For two minutes it is told `late`. From
then on, every order is `on_time`, and over 40 ms old. The Python library and `evencast subscribe` both did so, in two runs of two. If the link is slow from the start, all are `late`.

## The cause

`NodeClock` in crates/client/src/node_clock.rs and clients/python/src/evencast/_node_clock.py forgets a lead after 240 heartbeats, and then takes the longer way for a difference between the
clocks. Only the round trip could tell them apart, and `Subscriber::connect` and `Subscriber.__init__` time that once, at the first connection. By the code, a link that slows without breaking does the same.

## The fix

This was the fourth bug with one cause, after 8.1, 8.23 and 12.4: the libraries guessed whether heartbeats that seemed old had waited, or a clock had moved. They no longer guess. A
heartbeat can only lower the reckoned lead. If one seems over 1 ms old, the subscriber sends `ask_time`. The answer was written after the question, so it proves a least lead however
long either of them waited, and only that proof raises the lead. The rules about fresh reads are gone. A reconnection also times the round trip again.

Letting the lead rise only as fast as clocks drift would not do. At 100 parts in a million, a link that is 50 ms slower would be `on_time` again after eight minutes.

It costs up to two small frames a second each way, for a subscriber that is slow or far. A step of a clock is now followed after one round trip, where it took two minutes. After such a step,
the libraries err towards `late` by up to a round trip.

`a_link_that_has_slowed_stays_late` and `a_clock_that_has_stepped_is_followed_after_one_question` show it in both libraries.
