#!/usr/bin/env python3
"""far_member.py path/to/evencast: a far member that has fallen behind a busy tape catches up (bug 38.2).

Three clerks are in one place, and node 1 publishes 800 orders of 1,000 bytes a second. Member 4 is 75 ms from
them, one way. It follows the tape, is killed, and returns on its own disk after 5 s. Its stream catches up,
and its tape must then come within 3 s of a clerk's. It needs /dev/net/tun.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from rig import delay_links, ec, kill, leave, need, ready, say, start, status, until

# isort: split
import evencast

RATE = 800


def behind():
    return status(2)["tape"]["next"] - status(4).get("tape", {}).get("next", 0)


ec("venue", "new", "case")
for n in (1, 2, 3, 4):
    ec("venue", "add", f"n{n}", f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    ec(
        "config",
        f"{n}.toml",
        "--key-file",
        f"{n}.key",
        "--data-dir",
        f"data{n}",
        "--listen",
        f"unix:/run/w/{n}.sock",
    )
ec("venue", "clerks", "n1", "n2", "n3"), delay_links(lambda a, b: 0.075 if 4 in (a, b) else 0)
[start(n) for n in (1, 2, 3, 4)], need(ready(1, 2, 3, 4, limit=60), "a cold start")
if not os.fork():
    with evencast.Publisher("unix:1.sock") as publisher:
        while True:
            [publisher.submit(bytes(1000)) for _ in range(RATE // 20)], time.sleep(0.05)
time.sleep(10), say("before the kill it is behind by", behind(), "blocks")
kill(4), time.sleep(5), start(4), need(ready(4, limit=60), "its stream catches up")
say("its stream has caught up, and its tape is behind by", behind(), "blocks")
has_caught_up = until(lambda: behind() < 60, 40)
say("ok:" if has_caught_up else "FAULT:", "it is behind by", behind(), "blocks, and says", status(4)["tape"])
leave(int(not has_caught_up))
