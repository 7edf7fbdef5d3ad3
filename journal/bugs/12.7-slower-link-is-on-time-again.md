# 12.7: two minutes after a trader's link has slowed, its stale orders are `on_time` again

The third clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 8.5.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant", and that an order is `late` if the network was slow.

## How it shows

A subscriber connects through a quick link. That breaks, and it reconnects through one that takes 50 ms each way, as a spare tunnel might. For two minutes it is told `late`. From
then on, every order is `on_time`, and over 40 ms old. The Python library and `evencast subscribe` both did so, in two runs of two. If the link is slow from the start, all are `late`.
The script is `tests/open_bugs/client_finds/slower-link-is-on-time-again.py`.

## The cause

`NodeClock` in crates/client/src/node_clock.rs and clients/python/src/evencast/_node_clock.py forgets a lead after 240 heartbeats, and then takes the longer way for a difference between the
clocks. Only the round trip could tell them apart, and `Subscriber::connect` and `Subscriber.__init__` time that once, at the first connection. By the code, a link that slows without breaking does the same.

Timing the trip at each connection would mend the first case. For the second, the lead could be let rise no faster than clocks drift.
