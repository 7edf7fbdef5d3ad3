#!/usr/bin/env python3
"""Bug 86.1: after the clerks' clocks are set back by under a second, answers pass another member's orders.

The clerks' clocks are 0.9 s fast, and are set right. Node 1's is right all along.
A trader at node 2 answers each of node 1's orders. CONTROL=1 leaves the clocks fast.

Not in CI: it has not had its 20 runs, and a step just before node 1's next question does no harm.
"""

import json
import subprocess
import threading
import time

from clocks import CLERKS, run_venue, set_clocks
from rig import BIN, CONTROL, ask, end, sh

set_clocks([1], 0)
set_clocks(CLERKS, 900)
run_venue()
subprocess.Popen(
    f"{BIN} subscribe --json --api unix:2.sock | sed -un 's/.*\"bid\\([0-9]*\\)\".*/answer\\1/p' |"
    f"{BIN} publish --api unix:2.sock >/dev/null 2>&1",
    shell=True,
)
threading.Timer(2, set_clocks, (CLERKS, 900 if CONTROL else 0)).start()
ask(1, "publish --rate 20", input="".join(f"bid{n}\n" for n in range(140)))
time.sleep(2)
lines = sh("timeout 3 $E tape --from 0 --json --api unix:3.sock", check=False).splitlines()
orders = [order for it in lines if '"text"' in it for order in json.loads(it)["orders"]]
tape = {it["text"]: (at, it) for at, it in enumerate(orders)}
pairs = [(tape[f"bid{n}"], tape[f"answer{n}"]) for n in range(140) if {f"bid{n}", f"answer{n}"} <= set(tape)]
if len(pairs) < 100:
    end(2, f"only {len(pairs)} orders were answered: {lines[-2:]}")
passed = [order[1] for order, answer in pairs if answer[0] < order[0]]
late = sum(it.get("late", False) for it in passed)
end(
    int(len(passed) > 5), f"answers passed {len(passed)} of {len(pairs)} orders, and {late} of those say late"
)
