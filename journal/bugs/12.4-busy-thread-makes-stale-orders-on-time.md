# 12.4: a polling Python subscriber with a busy thread is told `on_time` for stale orders after minutes

The third clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 8.23.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant", and that an order that waited while the program was busy is `late`.

## How it shows

A program takes all that has come twice a second, with `receive(0.002)`, while other threads of it compute. For about five minutes it is told the truth. From then on,
orders that are over 200 ms old are `on_time`. With no other threads, none is. A subscriber that waited in `receive` beside a busy thread was told the truth for the 160 s that it ran.

## The cause

`Connection.read` in clients/python/src/evencast/_connection.py takes a read that lasted 1 ms for one that had to wait for its bytes. But `poll` and `recv` each give up the
interpreter's lock, and a busy thread then keeps it for 5 ms. So a heartbeat that had lain in the socket counts as fresh, and after 240 of those `NodeClock` takes their wait for a
difference between the clocks.

## The fix

The libraries no longer ask whether a heartbeat has waited. They ask the node for its time instead, as [12.7](12.7-slower-link-is-on-time-again.md) tells, and its tests show it.
