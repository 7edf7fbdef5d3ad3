# 12.3: a second signal makes `subscribe --cursor` save a cursor that is behind what its reader has read

The third clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 8.21.

## The promise

The promise Once says that no subscriber is shown an order twice. docs/client-api.md allows repeats only after a crash or a power cut.

## How it shows

The command replays into `cat`, which keeps up. It gets two signals within a millisecond, as from a terminal and a wrapper that passes Ctrl-C
on. It exits with 0, and its next run repeats orders in 6 or 7 stops of 40. That was mostly 51 orders, which is one write, and in a trial it was 922. With a file for its
output, one order came twice in 24 stops. With one signal, none did in 80 stops.

## The cause

At the second signal, `keep` in src/commands/trade/subscribe/mod.rs ends at once, with the count of taken bytes that it read at that moment. Two
things then go wrong:

- If the pipe is empty just then, or the output is a file, it does not wait for the printing to end. The printer goes on to flush its buffer, after the count.
- Otherwise it waits, and the reader empties the pipe meanwhile. `Output::empty_pipe` then fails with `WouldBlock`, and `Place::take_back` returns before it has moved the cursor.

## The fix

Every stop now ends the same way. The command tells the printing to give up, waits for it, takes back what is unread, and counts again before it saves. An empty pipe holds no unread
lines. None of the script's 40 stops then repeated an order. `test_two_signals_leave_the_cursor_where_a_quick_reader_ends` in clients/python/tests shows it.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.
