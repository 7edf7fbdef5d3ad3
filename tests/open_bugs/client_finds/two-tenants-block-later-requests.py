#!/usr/bin/env python3
"""Bug 24.2: `propose requests *.request` refuses all once two firms of one subnet differ in `answered`.

Two firms in one subnet state the same facts, which their provider gave on different days. Both requests are
proposed, and a third firm's is then put in the same folder. Nobody has corrected anything, so the same
command must take it. In the control both were answered on one day.

Not in CI: its set-up has not had 20 runs.
"""

import os
import subprocess
from pathlib import Path

import rig

HOSTS = [("10.0.1.2", "2026-12-01"), ("10.0.1.3", "2026-12-01" if rig.CONTROL else "2026-12-03")]
HOSTS.append(("10.0.3.2", "2026-12-05"))
subprocess.run("ip link add d0 up type veth peer name d1 && ip link set d1 up", shell=True, check=True)
requests = []
for n, (host, day) in enumerate(HOSTS):
    route = f"ip addr flush d0 && ip addr add {host}/24 dev d0 && ip route replace default via {host[:-1]}1"
    subprocess.run(route, shell=True, check=True)
    os.mkdir(f"n{n}")
    rig.ec("join", "trial", f"n{n}", "--signer", cwd=f"n{n}")
    requests.append(Path(f"n{n}/n{n}.request"))
    requests[n].write_text(requests[n].read_text() + f"last_link_us = 100\nanswered = {day}\n")
rig.ec("venue", "propose", "requests", "--no-probes", *requests[:2])
done = rig.run("venue", "propose", "requests", "--no-probes", *requests)
rig.end(done.returncode, f"the command exits with {done.returncode} {done.stderr.strip()}")
