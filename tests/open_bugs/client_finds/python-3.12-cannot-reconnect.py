#!/usr/bin/env python3
"""Bug 8.25: on Python 3.12, the library cannot reconnect in `atexit`, or once the main thread has returned.

A program cancels its quotes in an `atexit` handler, just as its node restarts. The cancel must be confirmed.
In the control it does so in its main thread.

Not in CI: it needs Python 3.12, as `python3.12` or in the variable PYTHON_3_12.
"""

import os
import subprocess

import rig

PROGRAM = """
import atexit, sys, evencast
publisher = evencast.Publisher("127.0.0.1:7411")
def cancel():
    print("leaving", flush=True)
    input()
    try:
        print("confirmed", publisher.publish(b"cancel", timeout_s=10))
    except evencast.EvencastError as error:
        print(repr(error))
cancel() if sys.argv[1] == "True" else atexit.register(cancel)
"""
rig.venue(3)
words = [os.environ.get("PYTHON_3_12", "python3.12"), "-c", PROGRAM, str(rig.CONTROL)]
program = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
rig.need(program.stdout.readline() == "leaving\n", "the program did not start")
rig.stop(1)
rig.start(1)
rig.ready(1)
outcome = program.communicate("\n", timeout=20)[0].strip()
rig.end(not outcome.startswith("confirmed"), outcome)
