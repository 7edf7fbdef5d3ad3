# 3.14: Python hung or overran its timeouts, and `subscribe` ignored SIGTERM

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

`close` hung in a signal's handler, and `publish` hung in a forked child. Calls took 3 s longer than their timeouts while the node hung. The command
could not be stopped while its reader stalled.

## The cause

The interrupted code held the publisher's lock, and a child has no publisher's thread. Reconnecting blocked the thread that kept the deadlines. The
command heard signals on the thread that was blocked in a write.

## The fix

Callers hold no lock, as [signals in Python](../signals-in-python.md) explains. A forked child gets an error from its parent's publisher, and a
subscriber makes a new connection. Each try at a connection has a thread of its own. Both commands print on one thread and hear signals on another,
and after a signal they wait at most 5 s for a reader that takes nothing.

## Tests

test_interruptions.py and `test_the_cursor_is_where_the_reader_is`, in clients/python/tests.
