# 187.2: A JavaScript program that reads a backlog loses its writer's lease (open, no test in CI)

A model found it on real daemons of 8faa7a69. `tests/open_bugs/record_finds/javascript-backlog-ends-a-lease.py` shows it.

The promise: The library renews the lease unless the event loop is blocked, and here only the library blocks it.

As in the library's README, a program connects a subscriber, opens a writer, and then reads. Its writer is a standby, which takes over after 15 s at 10,000 orders a second. The loop only counts, but no timer ran for 13 to 23 s, so the new lease lapsed at once. It showed in 3 of 3 runs, and all 3 controls passed. In the controls the loop gives way after every 100 orders.

`Link.receive` in clients/javascript/link.js resolves at once while anything is unread, so the whole backlog of up to 64 MiB is read in microtasks. No timer and no socket runs meanwhile. Python gives way for each event. `#unread.shift()` also moves the whole array once that is large, so the time grows with the square of the backlog. `Tape` reads through the same code, and the writer's `#unsent` and `#turns` are shifted too. Any loop that has waited a few seconds for a database meets this as well.

`Link.receive` should give way to the event loop every few milliseconds, by a `MessageChannel`, which a hidden tab does not slow. The queues should keep an index in place of `shift`.
