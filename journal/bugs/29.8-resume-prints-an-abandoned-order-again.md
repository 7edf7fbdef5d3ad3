# 29.8: `subscribe --json --cursor >> FILE` prints an abandoned order again, behind its confirmed retry

The eighth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.12, and no regression. It takes a publisher's lost disk, and a crash or a full disk of the subscriber's.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a crash or a full disk. An order that comes again is marked `repeat`.

## How it shows

The command replays an order, its `abandoned` event and its confirmed retry. The disk with the file and the cursor then fills, so the cursor stays before all three. The next run appends the first order again, with no mark, and `abandoned` again, but not the retry.
A book that is kept by id so ends without a confirmed order. The tester's script showed it in 3 runs of 3, and its control in none.

## The cause

`Shown::in_output` in src/commands/trade/subscribe/shown.rs leaves out an order that a later line abandons, so that it is printed if it comes to stand again. But a replay from the older cursor also brings its first showing, and the two are not told apart.

## The fix

Such an order is withheld until its publisher's next event, or the end of the replay. If that event abandons it, neither is printed again. Otherwise it stands again, and is printed. The cursor passes it only then.

It is still printed again at a node that has not yet heard of the abandonment, or that holds further abandoned orders which the file lacks.

`test_an_order_that_the_file_abandons_is_printed_again_only_if_it_stands` in clients/python/tests fails without the fix. The tester's script passed.

`tests/open_bugs/client_finds/late-node-prints-an-abandoned-order-again.py` shows the first of those. To withhold the order there would lose one that does stand again.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. The next run now passes the file's lines through its cursor, so it stands exactly where the crashed one did. `test_the_file_remembers_its_orders_and_abandonments_through_any_crash` in clients/python/tests/test_subscribe.py shows that.
