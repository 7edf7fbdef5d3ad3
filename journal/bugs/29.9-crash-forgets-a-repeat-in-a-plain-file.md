# 29.9: after a crash, a plain file gets an order twice if its publisher then loses its disk

The eighth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.12, and no regression. It takes a crash of the subscriber while an order is unconfirmed, and then its publisher's lost disk.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once even after a crash, and that the plain output passes over a repeat.
Its table does say that a brief cursor can miss a repeat, but neither the sentence on files nor the README makes that exception.

## How it shows

The command prints an unconfirmed order, saves its cursor, and is killed and run again. The publisher loses its disk, and its trader's library retries the order. The file then has that order twice, under two numbers.
The tester's script showed it in 3 runs of 3. After SIGTERM, none of 3 did.

## The cause

A crash leaves the brief cursor, which has no memory of recent orders. The file has their ids and texts, but `Shown::in_output` in src/commands/trade/subscribe/shown.rs reads only those past the cursor.

## The fix

When an `abandoned` event reaches back before the cursor that the run began with, the command looks those orders up in its file, and passes over their retries.

That memory lasts for the run, so a further stop between `abandoned` and the retry still lets the order come twice. `--json` prints a retry anyway, and after a crash it can lack the mark `repeat`, as the manual says of a brief cursor.

`test_a_plain_file_gets_no_retry_of_an_order_from_before_a_crash` in clients/python/tests fails without the fix. The tester's script passed.

`tests/open_bugs/client_finds/stop-forgets-a-repeat-from-before-a-crash.py` shows what is left.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. The next run now passes the file's lines through its cursor, so it stands exactly where the crashed one did. `test_the_file_remembers_its_orders_and_abandonments_through_any_crash` in clients/python/tests/test_subscribe.py shows that.
