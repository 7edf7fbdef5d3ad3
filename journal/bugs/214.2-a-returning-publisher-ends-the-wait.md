# 214.2: A replay is told `gap` as its paused publisher returns (open, no test in CI)

A model found it while it [tested the fix](../testing-the-clients-fixes.md) of [80.7](80.7-gap-while-the-publisher-restarts.md). It breaks Retention, by which a publisher is out of reach only after 90 s.

**How it showed.** Only the publisher still held its first orders, and it was paused for 12 to 21 s. A subscriber resumed at another node, and waited as it should. Within 0.3 s of the publisher's return it was told `gap` over those orders.

It is a race. It showed in 3 of 21 replays, in 2 of 7 venues, on a very busy machine. It did not show in three replays that waited for a publisher that was stopped or killed, nor in three with no pause.

**The likely cause, by reading.** A paused publisher answers all the polls that have queued. In `Backfill::handle_fetched` the first answer makes it a holder, and a fetch begins. The next poll's answer has `sent == after`, and so passes for that fetch's answer, with nothing in it. The hole has been `is_hopeless` since its third second, and `awaits_publisher` ends at any answer. So the hole is given up.

**A fix to try.** Let only an answer that denies holding the range end the wait before its 90 s.

**Test.** tests/open_bugs/b3client_finds/a-returning-publisher-ends-the-wait.py, which showed it in 1 of 6 runs.
