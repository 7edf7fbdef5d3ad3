#!/usr/bin/env python3
"""Bug 17.2: a node cannot replace a file that it owns, if the file has another group and the mode 640.

Root restores node 1's folder with `cp -r` under a umask of 027, and gives it to the node's user with
`chown -R USER`. The signers then enact a roster. CONTROL=1 gives the folder to the node's group too.

Not in CI: it needs root, to run processes as other users.
"""

import os
import subprocess
import sys

if os.getpid() != 1:
    if os.geteuid() != 0:
        print("SET-UP FAILED: it needs root")
        sys.exit(2)
    os.execvp(
        "unshare", ["unshare", "-nmpf", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv]
    )

from rig import (
    CONTROL,
    await_roster,
    enact,
    end,
    found,
    home,
    is_ready,
    need,
    run_all,
    sh,
    status,
    stop,
    until,
)

NODE = "setpriv --reuid 990 --regid 990 --clear-groups --inh-caps +net_raw --ambient-caps +net_raw"

found(4)
run_all(1, 2, 3, 4)
enact(f"add n5 127.0.0.1:7405 {home(5)}", at=2)
await_roster(2, 1, 2, 3)
stop(1)
sh("cp $E evencast && chmod 755 . evencast && mv n1 backup && umask 027 && cp -r backup n1")
sh("chown -R 990:990 n1" if CONTROL else "chown -R 990 n1")
with open("n1/out", "w") as log:
    subprocess.Popen(f"{NODE} ./evencast node --config n1/node.toml".split(), stderr=log)
need(until(lambda: is_ready(1), 20), "the restored node starts: " + sh("tail n1/out").stdout)

enact("remove n5", at=2)
await_roster(3, 2)
until(lambda: status(1)["roster_number"] == 3, 15)
is_kept = until(lambda: sh("cmp n1/data/rosters.toml n2/data/rosters.toml", check=False).returncode == 0, 5)
now = status(1)
end(is_kept, f"node 1 runs roster {now['roster_number']}, has kept it: {is_kept}; {now['roster_alarm']}")
