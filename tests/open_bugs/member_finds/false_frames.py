"""One member that runs a build with false-frames.patch, and sends whatever frames a script gives it."""

import os
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import rig

rig.need(os.environ.get("FALSE"), "the variable FALSE, which names a build with false-frames.patch")
FALSE = os.path.join(rig.CALLED_FROM, os.environ["FALSE"])
SOCKET = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
NEVER = float("inf")


def venue():
    """Nodes 1 to 4 are the clerks, node 5 is an honest member, and node 6 is the false one."""
    rig.found(6), rig.ec("venue", "clerks", "n1", "n2", "n3", "n4"), rig.start(1, 2, 3, 4, 5)
    with open("6.log", "a") as log:
        rig.nodes[6] = subprocess.Popen([FALSE, "node", "--config", "6.toml"], stderr=log)
    rig.need(rig.ready(1, 2, 3, 4, 5, 6, limit=90) and rig.confirm(5), "a first order")


def send(*records):
    """Each is a peer, a number of datagrams, and the frames of each."""
    parts = [struct.pack("<HHH", to, count, len(frames)) + frames for to, count, frames in records]
    SOCKET.sendto(b"".join(parts), "false.sock")


def sized(data):
    return struct.pack("<H", len(data)) + data


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def meanwhile(work):
    threading.Thread(target=work, daemon=True).start()


def thread_s(n, name):
    """The processor time of node n's threads with that name."""
    tasks = Path(f"/proc/{rig.nodes[n].pid}/task").glob("*")
    named = [it for it in tasks if (it / "comm").read_text() == name + "\n"]
    return sum(int((it / "schedstat").read_text().split()[0]) for it in named) / 1e9


def confirmations(n, seconds, patience=20):
    """Sends node n ten orders a second. Gives the seconds that each took, or NEVER if it failed."""
    link, sent, took, began = rig.Link(n), {}, {}, time.time()
    while (now := time.time()) < began + seconds + (patience if len(took) < len(sent) else 0):
        if now < began + seconds and len(sent) < (now - began) * 10:
            sent[id_ := rig.new_id()] = now
            link.send(id_, b"order")
        for it in link.read(0.005):
            if it[0] in ("confirmed", "refused"):
                took[it[1]] = time.time() - sent[it[1]] if it[0] == "confirmed" else NEVER
    return sorted(took.get(it, NEVER) for it in sent)


def summary(times):
    longest = max((it for it in times if it != NEVER), default=0)
    lost = f"{times.count(NEVER)} of {len(times)} refused or unconfirmed"
    return f"median {times[len(times) // 2]:.3f} s, longest {longest:.3f} s, {lost}"


def core_s(n):
    """The processor time of node n's busiest thread."""
    tasks = Path(f"/proc/{rig.nodes[n].pid}/task").glob("*")
    return max(int((it / "schedstat").read_text().split()[0]) for it in tasks) / 1e9
