# 20.9: after a full disk, `subscribe --cursor >> FILE` joins two lines into one

The fifth clients tester, a model, found it. Its grade is Wrong.

## The promise

The promise Unaltered says that every order which is shown was submitted with that id and those bytes, and a subscriber that resumes from its cursor is shown every order once.

## How it shows

The command appends to a file whose disk fills, and fails. Room is made, and the same command is run again, and exits with 0. One line of the file is now the start of an order followed by the whole line of that order, so a reader finds bytes that nobody sent,
or with `--json` no JSON, and misses that order. With room on the disk, the file is right.

`tests/open_bugs/client_finds/full-disk-joins-two-lines.py` shows it.

## The cause

A write to a full disk is cut short, and the command ends with part of a line in the file. `Place::take_back` in src/commands/trade/subscribe/place.rs tries to write the rest, which fails too, and does not cut the file back. The next run does not look whether the file ends in a line end.
