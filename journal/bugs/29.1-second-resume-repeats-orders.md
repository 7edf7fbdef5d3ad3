# 29.1: after a crash, `subscribe --cursor >> FILE` repeats orders if the next run stops early

The eighth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.12, and no regression.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a crash, and that a cursor is valid on any node.

## How it shows

The command is killed with two publishers' orders in its file past the saved cursor. It is run again with `--count 1` at a node that has restarted, and then a third time. Both exit with 0, and the file has one order twice.
The tester's script showed it in 6 runs of 6. Without the run in the middle, none of 6 did.

By reading, any end of the second run does the same if it comes before the node has replayed all that the file has: a signal, a second crash, or `--until-live` at a node that is catching up.

## The cause

`Shown::in_output` in src/commands/trade/subscribe/shown.rs reads the file back only as far as the first order that the cursor has passed. That is enough while the cursor follows the file's own sequence.
A node that has caught up holds the publishers' orders in another sequence, so the second run passes or prints one publisher's order while another's is still in `Shown::orders`. That set is not saved,
and the third run stops reading before it reaches those lines.

## The fix

While the cursor has yet to pass an order that a start found in the file, it is saved with `read_back_to`, the offset of the first such line. The next run reads back at least that far. Other readers of a cursor ignore the field.

To save no cursor until all those orders had come again would have needed no field, but one that never comes would have stopped the cursor for good. That was not built.

`test_a_run_that_stops_early_at_another_node_forgets_no_order_of_the_file` in clients/python/tests fails without the fix. The tester's script passed.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.
