# 8.25: on Python 3.12, the library cannot reconnect in `atexit`, or once the main thread has returned

The second clients tester, a model, found it. Its grade is Stuck.

## The promise

docs/client-api.md says that the libraries reconnect, resume and retry by themselves. The package supports Python 3.11 and later.

## How it shows

On Python 3.12.1, a program cancels its quotes in an `atexit` handler, or trades in a thread that outlives the main one. At the first lost
connection the publisher's thread dies, and the next order ends as `NotSent('the publisher is closed')`. A subscriber raises `RuntimeError:
can't create new thread at interpreter shutdown`. The library of 0.2.0 reconnects there, and so does today's on 3.11.7 and 3.13.0. Later
releases of 3.12 were not tried.

## The cause

Since the fix of 3.14, `Attempt.__init__` in clients/python/src/evencast/_connection.py starts a thread for each try at a connection, and
nothing handles a failure to start one. By the code, a process that is at its limit of threads for a moment loses its publisher in the same
way.

## The fix

If no thread can be started, the try runs in the calling thread, as it did in 0.2.0. In that state alone, a node that hangs can hold a call
past its timeout, by the silence limit for each step of the try. clients/python/tests/test_no_threads.py shows it.
