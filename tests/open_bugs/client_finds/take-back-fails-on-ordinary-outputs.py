#!/usr/bin/env python3
"""Bug 12.1: a stopped `subscribe --cursor` still shows its unread lines twice, on three ordinary outputs.

A program sends the command SIGTERM, waits for it, reads its output to the end, and runs it again. No order
may come twice. The output is a pipe that standard error shares, a pipe of 1 MiB, or a socket, which is what
Node.js gives a child. In the control each is a plain pipe.

Not in CI: its set-up has not had 20 runs.
"""

import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig

ORDERS = 50


def shown_twice(kind):
    words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", f"{kind}.json")
    if kind == "socket" and not rig.CONTROL:
        ours, theirs = socket.socketpair()
        with theirs:
            command, output = rig.spawn(*words, stdout=theirs, stderr=subprocess.DEVNULL), ours.makefile("rb")
    else:
        errors = subprocess.STDOUT if kind == "shared" and not rig.CONTROL else subprocess.DEVNULL
        size = int(Path("/proc/sys/fs/pipe-max-size").read_text())
        size = size if kind == "large" and not rig.CONTROL else -1
        command = rig.spawn(*words, stdout=subprocess.PIPE, stderr=errors, pipesize=size)
        output = command.stdout
    rig.until(Path(f"{kind}.json").exists, 10, "the command did not subscribe")
    time.sleep(1)
    command.terminate()
    rig.need(command.wait(20) == 0, "the command failed")
    lines = output.read().decode().splitlines() + rig.ec(*words, "--until-live").splitlines()
    shown = [it.split()[-1] for it in lines if " replayed " in it]
    rig.need(len(set(shown)) == ORDERS, "not every order was shown")
    return len(shown) - ORDERS


rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
kinds = ("shared", "large", "socket")
twice = dict(zip(kinds, ThreadPoolExecutor().map(shown_twice, kinds), strict=True))
rig.end(any(twice.values()), f"of {ORDERS} orders, these came twice: {twice}")
