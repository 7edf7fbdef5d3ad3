# 81.9: Python's `Tape` swallows a `TimeoutError` from a signal's handler

A tester, a model, found it at 971e8a31 on real daemons. It is open.

**The promise.** `Tape` says that an exception from a signal's handler loses no block, so a program may use one to end its wait.

**How it shows.** A program limits `for block in tape` with `signal.alarm`, and its handler raises `TimeoutError`. The error never reaches the program, and the loop goes on. A `RuntimeError` ends it.

**Cause.** `TimeoutError` is an `OSError`, and `Tape._wait` in `_tape.py` takes every one for a lost connection. `Subscriber._receive` has a check for this very case.

**Test.** `tests/open_bugs/client_finds/python-tape-swallows-a-handlers-timeout.py` shows it, and passes with `CONTROL=1`.
