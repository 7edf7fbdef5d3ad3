#!/usr/bin/env python3
"""Bug 81.9: Python's `Tape` swallows a `TimeoutError` that a signal's handler raises.

A program that limits its wait with `signal.alarm` so reads on for ever. `Subscriber` passes that error on.
CONTROL=1 raises a `RuntimeError` instead.
"""

import signal
import time

import evencast
from traders import api, rig, venue

ERROR = RuntimeError if rig.CONTROL else TimeoutError


def give_up(*_):
    raise ERROR("the program's own time limit")


venue()
signal.signal(signal.SIGALRM, give_up)
tape, began = evencast.Tape(api(1)), time.time()
signal.alarm(1)
try:
    for _ in tape:
        if time.time() > began + 3:
            rig.end(True, "the loop still runs 2 s after the handler raised")
except ERROR:
    rig.end(False, "the handler's error ended the loop")
