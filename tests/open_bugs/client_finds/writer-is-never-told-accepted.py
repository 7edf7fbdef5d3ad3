#!/usr/bin/env python3
"""Bug 81.15: `publish --writer --wait accepted` waits for the tape, and not for the node's disk.

While the clerks are paused, the order reaches a subscriber, and the command still ends as unknown.
CONTROL=1 leaves out `--writer`.
"""

import subprocess

from traders import api, rig, venue

venue()
words = [rig.BINARY, "publish", "--api", api(1), "--wait=accepted", "--timeout=4"]
writer = [] if rig.CONTROL else ["--writer=desk", "--lease=30"]
process = subprocess.Popen([*words, *writer], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
process.stdin.write(b"before\n")
rig.need(b"accepted" in process.stdout.readline(), "a first order is accepted")
rig.pause(3, 4)
answer = process.communicate(b"buy 10 at 99\n")[0].decode()[33:].strip()
rig.need(rig.until(lambda: rig.shows(2, b"buy 10 at 99"), 10), "the node has published the order")
rig.end(process.returncode, f"the command says: {answer}")
