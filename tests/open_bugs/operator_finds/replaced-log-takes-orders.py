#!/usr/bin/env python3
"""Bug 9.24: a node whose log is replaced by a copy while it runs accepts orders, and loses them.

A copy of node 4's log is unpacked over it. Its peers stop, it accepts an order, and it is restarted in
good order. CONTROL=1 makes the copy and does not unpack it.
"""

import signal
import time

from rig import CONTROL, api, end, found, need, publish, replay, run_all, sh, status, stop, texts, until

found(4, signed=False)
run_all(1, 2, 3, 4)
need(publish(4, "first"), "an order is confirmed")
sh("tar -cf copy.tar -C n4/data log")
if not CONTROL:
    sh("tar -xf copy.tar -C n4/data")
time.sleep(3)
is_disk_ok = status(4)["health"]["disk_ok"]
for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
outcome = sh(f"$E publish --api {api(4)} --wait accepted --fail-fast second", check=False)
need(outcome.returncode == 0 or not is_disk_ok, f"the order is accepted: {outcome.stdout}")
stop(4)
run_all(1, 2, 3, 4)
need(publish(4, "third"), "a later order is confirmed")
is_right = outcome.returncode != 0 or until(lambda: "second" in texts(replay(4)), 5)
end(is_right, f"disk_ok was {is_disk_ok}; publish said {outcome.stdout!r}; node 4 shows {texts(replay(4))}")
