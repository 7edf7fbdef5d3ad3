# 187.2: A JavaScript program that reads a backlog loses its writer's lease

A model found it on real daemons of 8faa7a69.

The promise: The library renews the lease unless the event loop is blocked, and here only the library blocks it.

As in the library's README, a program connects a subscriber, opens a writer, and then reads. Its writer is a standby, which takes over after 15 s at 10,000 orders a second. The loop only counts, but no timer ran for 13 to 23 s, so the new lease lapsed at once. It showed in 3 of 3 runs, and all 3 controls passed. In the controls the loop gives way after every 100 orders.

`Link.receive` in clients/javascript/link.js resolves at once while anything is unread, so the whole backlog of up to 64 MiB is read in microtasks. No timer and no socket runs meanwhile. Python gives way for each event. `#unread.shift()` also moves the whole array once that is large, so the time grows with the square of the backlog. `Tape` reads through the same code, and the writer's `#unsent` and `#turns` are shifted too. Any loop that has waited a few seconds for a database meets this as well.

**Fix.** A reader gives way to the event loop every 4 ms, by `setImmediate` in Node and by a `MessageChannel` in a browser. The unread messages and the writer's unsent orders are in a queue of two arrays, whose `shift` moves nothing.

**Elsewhere.** Rust had it too, and the shared case showed that. A writer's task runs on its program's runtime, and tokio makes a reader give way only after 128 reads of the socket. `Subscriber::next` and `Tape::next_event` now give way after 4 ms of work, which costs two readings of the clock for each read and one for each event. Python's writer has a thread of its own.

**Test.** `test_a_lease_lasts_while_its_program_reads_a_backlog`, which failed for JavaScript and for Rust.
