#!/usr/bin/env python3
"""Bug 8.24: after one lost disk, the clients of 0.2.0 are told a `gap` over confirmed orders that they have.

Node 1 restarts, its opening reaches only node 2, and it loses its disk. A subscriber at node 2 that has
reconnected since the opening must be told no gap. It uses the Python library of 0.2.0, and in the control
today's.

Not in CI: it takes that library from the repository's history.
"""

import os
import queue
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
import rig  # noqa: E402

if not rig.CONTROL:
    archive = ["git", "-C", ROOT, "archive", "44c44f3:clients/python/src"]
    subprocess.run(["tar", "x"], input=subprocess.check_output(archive), check=True)
    sys.path.insert(0, os.getcwd())
import evencast  # noqa: E402

has_died = threading.Event()


def slow_down_node_1():
    """What it sends to nodes 3 to 5 takes 100 ms, and is lost when it dies. Its IP id marks what was held."""
    tap, held = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800)), queue.Queue()
    raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    rule = "ip saddr 127.0.1.1 ip daddr != 127.0.1.2 ip protocol udp ip id != 0xeeee drop"
    subprocess.run(["nft", f"add rule ip t c {rule}"], check=True)

    def hold():
        while it := tap.recv(65536):
            if it[9] == 17 and it[12:16] == bytes([127, 0, 1, 1]) and it[19] != 2 and it[4:6] != b"\xee\xee":
                held.put((time.time() + 0.1, it[:4] + b"\xee\xee" + it[6:26] + b"\0\0" + it[28:]))

    def release():
        while True:
            due, packet = held.get()
            if has_died.wait(max(0, due - time.time())):
                return
            raw.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))

    rig.thread(hold)
    rig.thread(release)


rig.venue(5)
subscriber = evencast.Subscriber(rig.api(2))
rig.publish(1, "first")
next(subscriber.orders())
rig.stop(1)
rig.part([2], [3, 4, 5])
slow_down_node_1()
rig.start(1)
stop_at = time.time() + 20
while not isinstance(subscriber.receive(0.1), evencast.Restart):
    rig.need(time.time() < stop_at, "no opening came")
has_died.set()
rig.nodes[1].kill()
rig.nodes[1].wait()
subscriber = evencast.Subscriber(rig.api(2), start=subscriber.save())
shutil.rmtree("data1")
rig.part([2], [1, 3, 4, 5])
rig.start(1)
rig.ready(1)
rig.publish(1, "second")
rig.part()
events, stop_at = [None], time.time() + 20
while not isinstance(events[-1], evencast.Order) and time.time() < stop_at:
    events.append(subscriber.receive(0.1))
rig.need(any(isinstance(it, evencast.Abandoned) for it in events), "the opening was not abandoned")
gaps = [it for it in events if isinstance(it, evencast.Gap)]
rig.end(gaps, f"the gaps are {gaps}")
