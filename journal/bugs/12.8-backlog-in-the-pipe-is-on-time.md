# 12.8: `evencast subscribe` prints `on_time` for orders that go behind a long backlog in its pipe

The third clients tester, a model, found it. Its grade is Wrong. It is a way round the partial fix of 8.4.

## The promise

docs/client-api.md lets only "the first 5 ms of orders" that wait in the pipe stay `on_time`. The fix of 8.4 says that an order which goes behind a line that has been unread for 5 ms is `late`.

## How it shows

Orders come 50 times a second, and the program reads a line at a time and is a little slower, so its pipe is never empty. Now and then an order is `on_time` all the same. In a trial of 1,000 orders,
11 that were over 500 ms old were `on_time`, and the oldest was 4.2 s. The Python library calls them all `late`.

## The cause

`Pace` in src/commands/trade/subscribe/output.rs remembers one line. Once the reader has taken that one, `is_behind` forgets it and answers no, however many stale lines follow it. It needs the time of the oldest line that is still unread.

## The fix

It now keeps the time of every line that may be unread. `a_reader_is_behind_until_it_has_taken_every_stale_line`, beside it, shows that.
