# 3.12: after a crash, `subscribe --cursor` repeated far more than it said

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A command that was killed in a backlog repeated all 24,000 orders of its 12 s. A power cut took back a cursor that had been saved at a clean stop.

## The cause

It saved at heartbeats, which queue behind a backlog, and it never synced the file.

## The fix

A second thread saves four times a second, whatever the printing does. It syncs the file and its folder, and first syncs standard output if that is a
file.

A run that resumes also reads its output back, if that is a file, as far as the first order that the cursor has passed. It does not print the orders that it finds there again. So a file gets each order once,
after a crash or a power cut. That needs no new format and no further sync. Cutting the file back to a saved length would have been simpler, but would destroy another writer's lines.

## What is left

Into a pipe, a socket or a terminal, a crash still repeats the orders since the last save. No command can avoid both repeats and losses there. Kill it just after it has written a line. In one run the reader then takes the
line, and in another the reader dies first. The dead command records neither, and the pipe goes with its last user, so the next run starts from the same files in both. If it prints the line, the first reader has it twice. If it
does not, the second never has it. A program that needs each order once must have the command write to a file, or store the cursor with its own state, as the libraries allow.

## Tests

`test_a_backlog_is_saved_as_it_is_read` and `test_a_file_gets_each_order_once_after_a_crash` in clients/python/tests. The power cut was checked with the tester's script, which needs a loop device.
`tests/open_bugs/client_finds/crash-repeats-orders.py` shows what is left.

## Since then

[The command's record](../resuming-the-command.md) replaced this mechanism, and the script and tests named above went with it. Nothing is taken back. A reader that needs each order once resumes from its own lines, as `test_a_reader_resumes_from_its_own_last_line` in clients/python/tests/test_subscribe.py shows.
