#!/usr/bin/env python3
"""Bug 98.4: the manual's repair of a split must work if the rosters that stand are the fewer.

Four clerks take rosters 2 and 3, which only admit members. Another roster 2 stands, and each node is
mended as governing.md says. In the control the nodes take no roster 3.

Not in CI: it has not had its 20 runs.
"""

import os
import shutil
import time

from rig import CONTROL, confirm, ec, end, found, need, ready, sh, start, status, stop

ALL = [1, 2, 3, 4]


def admit(n):
    ec("venue", "propose", "add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    ec("venue", "sign", "--key", "venue.toml.key", "--provider-asked", "--accept-late"), ec("venue", "submit")


found(4), ec("venue", "found")
sh("mkdir other && cp -p venue.toml* other")
os.chdir("other"), admit(5), os.chdir("..")
start(*ALL), need(ready(*ALL), "a start")
[admit(n) for n in ([6] if CONTROL else [6, 7])]
time.sleep(4), need(confirm(1), "a confirmation under the rosters that do not stand")
stop(*ALL), sh("rm data?/rosters.toml"), shutil.copy("other/venue.toml", "venue.toml"), start(*ALL)
trades = ready(*ALL, limit=20) and confirm(1)
end(not trades, f"node 1 says {status(1)['health']}, and its clerk {status(1)['tape']['clerk']}")
