# 33.3: a plain file gets an order twice if it lay past the cursor when its publisher lost its disk

The ninth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 29.9, and no regression. It takes a crash of the subscriber just after an unconfirmed order, and its publisher's lost disk before the next run.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once even after a crash, and that the plain output passes over a repeat.

## How it shows

The command prints an unconfirmed order, and is killed before it saves its cursor. The publisher loses its disk, and its trader's library retries the order. After the next run, at the same node or another, the file has that order twice, under two numbers.
The tester's script shows it. After SIGTERM, the file has it once.

## The cause

The replay from the saved cursor has neither the first showing nor an `abandoned` event, but only a `restart` that jumps over its number. `Shown::handle_event` in src/commands/trade/subscribe/shown.rs looks for retries only after `abandoned`.
An order of the file's that a `restart` jumps over could count as abandoned too. By reading, a `--json` file keeps the first order with no `abandoned` line behind it.

## The fix

An order of a plain file that a `restart` jumps over now counts as abandoned, so its retry is passed over. As in [29.9](29.9-crash-forgets-a-repeat-in-a-plain-file.md), that memory lasts for the run.

`test_nor_of_one_that_the_replay_leaves_out` in clients/python/tests fails without the fix. The tester's script passed. No tester has tried the fix.

A `--json` file still gets no `abandoned` line for such an order, as `tests/open_bugs/client_finds/json-file-keeps-a-lost-order.py` shows. The command would have to make that event up from the `restart`, which was not tried.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. The next run now passes the file's lines through its cursor, so it stands exactly where the crashed one did. `test_the_file_remembers_its_orders_and_abandonments_through_any_crash` in clients/python/tests/test_subscribe.py shows that.
