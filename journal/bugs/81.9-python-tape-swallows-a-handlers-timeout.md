# 81.9: Python's `Tape` swallows a `TimeoutError` from a signal's handler

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** `Tape` says that an exception from a signal's handler loses no block, so a program may use one to end its wait.

**How it shows.** A program limits `for block in tape` with `signal.alarm`, and its handler raises `TimeoutError`. The error never reaches the program, and the loop goes on. A `RuntimeError` ends it.

**Cause.** `TimeoutError` is an `OSError`, and `Tape._wait` in `_tape.py` takes every one for a lost connection. `Subscriber._receive` has a check for this very case.

**Fix.** One function, `is_the_nodes`, now tells a connection's errors from a handler's, for both kinds of reader.

**Test.** `test_a_reader_of_the_tape_passes_on_a_handlers_timeout` in `clients/python/tests/test_interruptions.py`.
