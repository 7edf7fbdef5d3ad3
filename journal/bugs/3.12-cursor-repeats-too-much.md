# 3.12: after a crash, `subscribe --cursor` repeated far more than it said

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A command that was killed in a backlog repeated all 24,000 orders of its 12 s. A power cut took back a cursor that had been saved at a clean stop.

## The cause

It saved at heartbeats, which queue behind a backlog, and it never synced the file.

## The fix

A second thread saves four times a second, whatever the printing does. It syncs the file and its folder, and first syncs standard output if that is a
file.

## What is left

A crash still repeats the orders since the last save. No command can avoid that. A line that lies in the pipe when the command is killed may be read
afterwards or never, and the file is the same in both cases. Saving before each write would turn the repeats into losses, and saving after each would leave one
write's worth, at the price of a sync for every order. A program that needs each order once after a crash must store the cursor with its own state, as the libraries allow.

## Tests

`test_a_backlog_is_saved_as_it_is_read` in clients/python/tests. The power cut was checked with the tester's script, which needs a loop device.
`tests/open_bugs/client_finds/crash-repeats-orders.py` shows what is left.
