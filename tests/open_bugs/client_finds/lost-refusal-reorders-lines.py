#!/usr/bin/env python3
"""Bug 8.2: `evencast publish` publishes refused lines after later ones, if their refusals are lost.

A burst is over the venue's rate, so the node refuses some lines of a round and takes later ones. The
connection breaks before those answers reach the command. Whatever is published must still be in the order
of the input. In the control the connection breaks too, but the answers arrive first.
"""

import subprocess
import time

import rig

rig.venue(3, orders_per_s=1000)
link = rig.Link(1)
for burst in range(8):
    link.fails_at = None if rig.CONTROL else b"line"
    command = rig.spawn("publish", "--api", link.address, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    time.sleep(0.2)
    # While one order waits for its answer, the lines gather into one round.
    rig.pause(1)
    command.stdin.write(b"first\n")
    command.stdin.flush()
    time.sleep(0.1)
    command.stdin.write("".join(f"line {burst} {n} {'x' * 2000}\n" for n in range(450)).encode())
    command.stdin.close()
    time.sleep(0.1)
    rig.resume(1)
    time.sleep(0.7)
    link.cut()
    confirmed = command.stdout.read().count(b" confirmed ")
    texts = (it["text"].split() for it in rig.orders(2))
    shown = [int(it[2]) for it in texts if it[:2] == ["line", str(burst)]]
    overtaken = [(n, max(shown[:at])) for at, n in enumerate(shown) if at and n < max(shown[:at])]
    rig.say(f"exit {command.wait()}, {confirmed} confirmed, {len(overtaken)} lines come after a later one")
    if overtaken:
        rig.end(True, "line {} was published after line {}".format(*overtaken[0]))
rig.end(False, "every line kept its place")
