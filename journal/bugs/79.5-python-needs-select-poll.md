# 79.5: The Python client needs `select.poll`

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it shows.** Under eventlet, every client raises `AttributeError`. Python on Windows has no `poll` either.

**Cause.** The library called it without a check, and woke its thread through a pipe.

**Fix.** It falls back on `select.select`, and uses a pair of sockets. Nothing was run on Windows.

**Test.** `test_a_python_that_has_no_poll_publishes_and_subscribes` in `clients/python/tests/test_interruptions.py`.
