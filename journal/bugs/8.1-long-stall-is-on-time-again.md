# 8.1: after a long stall, stale orders are `on_time` again

The clients tester, a model, found it. Its grade is Wrong.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant", and that "The libraries and `evencast subscribe`
judge again as they give it to you, so an order that waited while your program was busy or stopped is `late`."

## How it shows

A Python subscriber is busy for 130 s in a quiet venue, and so is the reader of `evencast subscribe`. Each then gets the orders of the last
12 s as `on_time`. After a stall of 20 s, all are `late`. By the code, any order that lands more than 60 to 120 s into a stall is affected,
however old it is by then, and so is a program that stays a little behind for two minutes.

## The cause

`NodeClock` in crates/client/src/node_clock.rs and clients/python/src/evencast/_node_clock.py keeps the least lead over the last 120 to 240
heartbeats, and times each heartbeat when the program takes it. Heartbeats that waited in the socket push out the last fresh one, and the
wait then passes for a difference between the clocks.

## The fix

A heartbeat counts towards the window only if the subscriber has emptied its socket since the last one. `a_backlog_stays_late_however_long_it_is`
shows it in both libraries. Bug 8.23 made that rule stricter, and [12.7](12.7-slower-link-is-on-time-again.md) replaced it.
