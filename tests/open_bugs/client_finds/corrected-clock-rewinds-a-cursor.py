#!/usr/bin/env python3
"""Bug 12.6: once a publisher's clock is put right, a move to a slow node again shows confirmed orders twice.

What reaches node 4 is 2.5 s late. Node 1 publishes with a clock that is 10 s ahead, and restarts with the
right time. A subscriber follows that at node 2, and then resumes from its whole cursor at node 4. It must get
no gap and no order twice. In the control the clock stays ahead. It needs `cc`.

Not in CI: its set-up has not had 20 runs.
"""

import collections
import os
import queue
import socket
import subprocess
import time
from pathlib import Path

import evencast
import rig


def delay_to(address, delay_s):
    """Drops each datagram on its way in, and sends it again later, marked by its IP id."""
    tap, held = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800)), queue.Queue()
    raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    rule = f"ip daddr {address} ip protocol udp ip id != 0xeeee drop"
    rules = f"table ip t {{ chain c {{ type filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def hold():
        while it := tap.recv(65536):
            if it[9] == 17 and it[16:20] == socket.inet_aton(address) and it[4:6] != b"\xee\xee":
                # Loopback leaves the UDP checksum unfinished, and zero means that there is none.
                held.put((time.time() + delay_s, it[:4] + b"\xee\xee" + it[6:26] + b"\0\0" + it[28:]))

    def release():
        while True:
            due, packet = held.get()
            time.sleep(max(0, due - time.time()))
            raw.sendto(packet, (address, 0))

    rig.thread(hold)
    rig.thread(release)


def restart_node_1(ahead_s):
    rig.stop(1)
    Path("fault").write_bytes((ahead_s * 10**9).to_bytes(16, "little"))
    with open("1.log", "a") as log:
        env = os.environ | {"LD_PRELOAD": os.path.abspath("shim.so"), "FAULT_FILE": "fault"}
        rig.nodes[1] = rig.spawn("node", "--config", "1.toml", stderr=log, env=env)
    rig.ready(1)


shim = Path(rig.__file__).parents[2] / "record/shim.c"
subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", shim], check=True)
rig.venue(4)
restart_node_1(10)
publisher, subscriber = evencast.Publisher(rig.api(1)), evencast.Subscriber(rig.api(2), start="beginning")
publisher.publish(b"first")
delay_to("127.0.1.4", 2.5)
for n in range(20):
    publisher.publish(b"before %d" % n)
    time.sleep(0.01)
began = time.time()
restart_node_1(10 if rig.CONTROL else 0)
publisher.publish(b"after")
seen = []
for order in subscriber.orders():
    seen.append(order.data)
    if order.data == b"after":
        break
subscriber = evencast.Subscriber(rig.api(4), start=subscriber.save())
rig.need(time.time() - began < 2.3, "the restart took too long")
gaps, stop_at = [], time.time() + 6
while time.time() < stop_at:
    event = subscriber.receive(0.1)
    if isinstance(event, evencast.Gap):
        gaps.append(event)
    elif isinstance(event, evencast.Order) and not event.repeat:
        seen.append(event.data)
twice = sum(it > 1 for it in collections.Counter(seen).values())
rig.end(gaps or twice, f"{twice} confirmed orders came twice, and the gaps are {gaps}")
