#!/usr/bin/env python3
"""Bug 12.2: after brief outages, `publish --rate` publishes a live producer's lines long past their timeout.

A producer writes 180 quotes a second to `publish --rate 200 --timeout 2`. Its node restarts three times, and
is down for 1 s each time. No quote may be published over 2 s after it was written. The control leaves out
`--rate`.

Not in CI: its set-up has not had 20 runs.
"""

import itertools
import subprocess
import threading
import time

import rig

TIMEOUT_S, SLACK_S = 2, 0.5
rig.venue(3)
words = ("--api", rig.api(1), "--timeout", TIMEOUT_S, *(() if rig.CONTROL else ("--rate", 200)))
command = rig.spawn("publish", *words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
is_over = threading.Event()


def produce():
    began = time.time()
    for count in itertools.count():
        if is_over.wait(max(0, began + count / 180 - time.time())):
            return command.stdin.close()
        command.stdin.write(b"%d\n" % time.time_ns())


rig.thread(produce)
for _ in range(3):
    time.sleep(1)
    rig.stop(1)
    time.sleep(1)
    rig.start(1)
    rig.ready(1)
    time.sleep(2)
time.sleep(2)
is_over.set()
command.wait(60)
ages = [(it["instant_ns"] - int(it["text"])) / 1e9 for it in rig.orders(2)]
rig.need(len(ages) > 500, "too few quotes were published")
stale = sum(it > TIMEOUT_S + SLACK_S for it in ages)
rig.end(stale, f"{stale} of {len(ages)} quotes were past their timeout. The oldest was {max(ages):.1f} s old")
