# 8.5: a trader far from its node is told `on_time`

The clients tester, a model, found it. Its grade is Wrong.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant", and that an order is `late` if the network was slow.
It allows a trader to reach its node through a tunnel or proxy.

## How it shows

A Python subscriber's link to its node takes 100 ms each way, and both have the same clock. It is told `on_time` for orders that it gets 101
ms after their instant. If the link turns slow only after it has connected, it is told `late`. The Rust library has the same code.

## The cause

`NodeClock` in crates/client/src/node_clock.rs and clients/python/src/evencast/_node_clock.py takes the least lead over heartbeats for the
difference between the clocks, so the link's delay is taken off every order's age. The round trip from `hello` to the first heartbeat would
bound that delay, but it is not used.

## The fix

The libraries time two round trips as they connect, and add half of the shorter to each order's age. They add no more than the clocks seem to differ,
so that a slow greeting on one host costs nothing. Since [12.7](12.7-slower-link-is-on-time-again.md), they time it again after a reconnection. The tests named `the_way_from_the_node_counts`
show it in both libraries.
