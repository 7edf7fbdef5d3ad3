# 27.2: while anything else has a lock on the file, `subscribe --cursor` writes on behind a cut line

The seventh clients tester, a model, found it. Its grade is Wrong. It is a regression, which the fix of 24.6 caused.

## The promise

docs/client-api.md says that a file which the command appends to gets each order once, even after a full disk.

## How it shows

A job runs as `flock FILE evencast subscribe --cursor place.json >> FILE`, so that no two overlap. The disk fills within an order. The next run prints that order behind its cut part, on one line, and exits with 0.
So the order has a wrong text, as in 20.9. `tests/open_bugs/client_finds/lock-leaves-a-cut-line-joined.py` shows it.

## The cause

`Args::run` in src/commands/trade/subscribe/mod.rs takes any holder of a lock for a writer whose line is under way. It then neither mends nor ends the last line, even if the file does not grow.
