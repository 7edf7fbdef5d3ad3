# 24.1: `subscribe --cursor >> FILE` deletes a last line that it did not write

The sixth clients tester, a model, found it. Its grade is Wrong. It is a regression, which the fix of 20.9 caused.

## The promise

A command that appends to a file must not destroy what others wrote there. The journal of 3.12 rejects cutting the file back for that reason.

## How it shows

Two runs end cleanly. Between them, the user adds a line with no line end, as `json.dump`, `printf` and some editors do. The second run deletes that line, says nothing, and exits with 0.
It does so for the whole JSON object `{"type":"mark","desk":"A","position":1200}`, for `2027 01 07 desk A took over here`, and for `1799345000`. The last two go even with `--json`, which never writes such lines.

## The cause

`begins_an_event` in src/commands/trade/subscribe/shown.rs takes any line for the command's own if it begins with `{"type":"`, or if its first three words are hex digits. `Shown::in_output` then cuts the file, before the command has even connected.
By reading, it also cuts a line that another running `subscribe` is appending to the same file, with whatever that one has added since the read.

## The fix

A last line is cut off only if it has the exact form of an order that the cursor has not passed, and the file has not grown meanwhile. Any other gets a line end, and stays.
So a full disk that cuts a line within its first few bytes, or cuts another event, leaves that scrap on a line of its own. It cannot pass for an order.

`test_a_last_line_that_is_no_part_of_a_new_order_is_kept` in clients/python/tests shows it. The tester's script passed.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism. Its tests are in clients/python/tests/test_subscribe.py.
