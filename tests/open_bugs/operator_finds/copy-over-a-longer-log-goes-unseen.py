#!/usr/bin/env python3
"""Bug 13.5: a copy that is unpacked over a running log goes unseen, unless it has the last segment's name.

Node 4 has started on a new disk, and its log has several segments. A copy of its former log is unpacked
over it. It then accepts an order while its peers are away, and restarts. It is right if the order is
refused, or kept. CONTROL=1 unpacks nothing.

Not in CI: its set-up has not had 20 runs.
"""

import signal
import time

from rig import (
    CONTROL,
    api,
    end,
    found,
    need,
    publish,
    replay,
    run_all,
    sh,
    start,
    status,
    stop,
    texts,
    until,
)


def trade():
    sh(f"seq -f {'x' * 500}%g 400 | $E publish --api {api(1)} --rate 500")


found(4, signed=False)
sh("sed -i 's/^retention_mib.*/retention_mib = 1/' n4/node.toml")
run_all(1, 2, 3, 4)
need(publish(4, "first"), "an order is confirmed")
trade()
stop(4)
sh("tar -C n4/data -cf copy.tar log && rm -r n4/data")
run_all(4)
trade()
need(publish(4, "second"), "an order is confirmed")
if not CONTROL:
    sh("tar -C n4/data -xf copy.tar")
time.sleep(3)
health = status(4)["health"]

for n in (1, 2, 3):
    stop(n, signal.SIGKILL)
is_accepted = sh(f"$E publish --api {api(4)} --wait accepted --fail-fast third", check=False).returncode == 0
need(is_accepted or not health["disk_ok"], "the order is offered before node 4 misses its peers")
time.sleep(1)
stop(4)
for n in (1, 2, 3, 4):
    start(n)
need(until(lambda: publish(4, "later"), 60), "node 4 takes orders again")
until(lambda: "later" in texts(replay(1)), 10)
shown = [it for it in texts(replay(1)) if not it.startswith("x")]
end(
    not is_accepted or "third" in shown,
    f"disk_ok was {health['disk_ok']}; the third order was accepted: {is_accepted}; node 1 shows {shown}",
)
