# 8.4: orders that wait in the pipe of `evencast subscribe` stay `on_time` (a limit)

The clients tester, a model, found it. Its grade is Wrong.

## The promise

docs/client-api.md says that `on_time` means "You have it within 5 ms of its instant", and that "The libraries and `evencast subscribe`
judge again as they give it to you, so an order that waited while your program was busy or stopped is `late`."

## How it shows

A program reads `evencast subscribe --json` through a pipe, and is busy for 3 s. All 20 orders of that time reach it as `on_time`, up to 3 s
old. The same program gets `late` for all of them from the Python library.

The script is `tests/open_bugs/client_finds/pipe-keeps-orders-on-time.py`.

## The cause

`Args::print_events` in src/commands/trade/subscribe.rs judges an order when it takes it from the library, and then writes it to a pipe that
holds 64 KiB, or about 300 orders. It does not look whether the reader has taken what came before.

## The fix

It is mended in part. An order that goes behind a line which has been unread for 5 ms is `late`, which leaves 1 of the script's 20 orders. That one
goes into an empty pipe, and a writer can neither see whether its reader is busy nor change a line that it has written. The script stays, for that
part.

One way to see the reader was tried: write the line's first byte, wait up to 5 ms for it to be taken, and judge the order only then. The script passed, with 0 of 20. But a line was no longer
written in one piece, so with two commands on one pipe, 414 of 2,006 lines came mixed up, against none before. A container's processes share such a pipe, and a garbled order is worse than a
stale flag, so it was dropped. Taking a stale line back out of the pipe would reorder the other writer's lines in the same way.

## Since then

The script is gone, and the bug [is still open](../clients-second-reading.md#three-bugs-that-were-called-limits). In clients/python/tests/test_subscribe.py, `test_only_the_first_order_that_waits_in_the_pipe_stays_on_time` bounds it, and the test after that is expected to fail.

## No fix is left to try

The flag is true when the line is written, and a pipe's writer cannot change it afterwards. To call every piped order `late` would be wrong for every prompt reader. A line has `instant_ns`, by which its reader can judge. The test above bounds it.

## State

Orders behind a stale line are fixed. For the first, a real attempt failed, and no fix is possible: a prompt reader and a busy one both leave an empty pipe, and the line must be written before they differ.
