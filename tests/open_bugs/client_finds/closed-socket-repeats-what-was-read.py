#!/usr/bin/env python3
"""Bug 20.4: if the reader of a socket closes it, `subscribe --cursor` repeats lines that were read.

A program reads all 50 lines, closes its end, waits for the command, and runs it again. No order may come
twice. Node.js gives a child a socket. In the control the output is a pipe.
"""

import os
import socket
import subprocess

import rig

ORDERS = 50
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
outcomes = []
for turn in range(5):
    words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", f"place{turn}.json")
    ours, theirs = os.pipe() if rig.CONTROL else (it.detach() for it in socket.socketpair())
    command = rig.spawn(*words, stdout=theirs, stderr=subprocess.DEVNULL)
    os.close(theirs)
    with open(ours) as output:
        rig.need(all(output.readline() for _ in range(ORDERS)), "not every order was shown")
    outcomes.append((command.wait(60), len(rig.ec(*words, "--until-live").splitlines())))
is_faulty = any(twice for _, twice in outcomes)
rig.end(is_faulty, f"each exit status, and how many of {ORDERS} orders came twice: {outcomes}")
