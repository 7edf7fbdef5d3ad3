#!/usr/bin/env python3
"""Bug 12.1: a stopped `subscribe --cursor` shows its unread lines twice, if its output is a socket.

A program sends the command SIGTERM, waits for it, reads its output to the end, and runs it again. No order
may come twice. Node.js gives a child a socket. In the control the output is a pipe.
"""

import os
import socket
import subprocess

import rig

ORDERS = 50
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "place.json")
ours, theirs = os.pipe() if rig.CONTROL else (it.detach() for it in socket.socketpair())
command = rig.spawn(*words, stdout=theirs, stderr=subprocess.PIPE)
os.close(theirs)
rig.need(b"live\n" in command.stderr, "the command did not subscribe")
command.terminate()
command.wait(60)
with open(ours) as output:
    lines = output.read().splitlines() + rig.ec(*words, "--until-live").splitlines()
shown = [it.split()[-1] for it in lines]
rig.need(len(set(shown)) == ORDERS, "not every order was shown")
rig.end(len(shown) > ORDERS, f"of {ORDERS} orders, {len(shown) - ORDERS} came twice")
