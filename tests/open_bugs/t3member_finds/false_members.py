"""Members that run a build with false-member.patch, and sign what a script tells them."""

import glob
import os
import socket
import struct
import subprocess
import time
from pathlib import Path

import rig
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

rig.need(os.environ.get("FALSE"), "the variable FALSE, which names a build with false-member.patch")
FALSE = os.path.join(rig.CALLED_FROM, os.environ["FALSE"])
COPY, OFFER = b"\1", b"\x10"
CLERKS = (1, 2, 3, 4)
NEVER = float("inf")


def hash_of(head, orders):
    return blake3(head + blake3(orders).digest()).digest()


def venue(count, hold_ms=0, false_clerks=()):
    """Nodes 1 to 4 are the clerks, node 5 is an honest member, and the next `count` are false."""
    ids = range(6, 6 + count)
    rig.found(5 + count), rig.ec("venue", "clerks", *(f"n{n}" for n in CLERKS))
    file = Path("venue.toml")
    text = file.read_text()
    text = text if "[tape]" in text else text.replace("[rules]", "[tape]\n\n[rules]")
    hold_ms and file.write_text(text.replace("[tape]", f"[tape]\nhold_ms = {hold_ms}"))
    rig.start(*(n for n in (*CLERKS, 5) if n not in false_clerks))
    for n in (*false_clerks, *ids):
        os.mkdir(f"false{n}")
        with open(f"{n}.log", "a") as log:
            command = [FALSE, "node", "--config", f"/run/w/{n}.toml"]
            rig.nodes[n] = subprocess.Popen(command, stderr=log, cwd=f"false{n}")
    rig.need(rig.ready(*rig.nodes, limit=90) and rig.confirm(5), "a first order")
    return [Member(n) for n in ids]


class Member:
    """`head` is the end and the hash of its last true batch."""

    def __init__(self, n):
        order = b"the last true order of %d" % n
        rig.need(number := rig.confirm(n, order), f"an order of node {n}"), time.sleep(1.5)
        tape = b"".join(Path(it).read_bytes() for it in glob.glob("data1/tape/*.tape"))
        last = tape[tape.index(order) - 142 :][: 142 + len(order)]
        self.n, self.head = n, (number + 1, hash_of(last[:60], last[124:]))
        self.key = Ed25519PrivateKey.from_private_bytes(
            bytes.fromhex(Path(f"{n}.key").read_text().split()[1])
        )
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)

    def pieces(self, previous, count=0, first=None, instant_ns=None, size=0):
        """A batch of so many orders of that size, as pieces that lack only a tag, and its end and hash."""
        first = first or previous[0]
        head = struct.pack("<HQ32sQHQ", self.n, *previous, first, count, instant_ns or time.time_ns())
        orders = b"".join(struct.pack("<QQH", first + it, 0, size) + bytes(size) for it in range(count))
        hash_ = hash_of(head, orders)
        batch = head + self.key.sign(blake3(b"case", key=hash_).digest()) + orders
        parts = enumerate(batch[at : at + 936] for at in range(0, len(batch), 936))
        pieces = [
            struct.pack("<HQHBH", self.n, first + count, len(batch), at, len(it)) + it for at, it in parts
        ]
        return pieces, (first + count, hash_)

    def sign(self, *words, **named):
        """The same, for a batch of one piece."""
        (piece,), place = self.pieces(*words, **named)
        return piece, place

    def send(self, peers, *datagrams, times=1):
        for to in peers:
            records = [struct.pack("<HHH", to, times, len(it)) + it for it in datagrams]
            self.socket.sendto(b"".join(records), f"false{self.n}/false.sock")


def clerk_s(n):
    """The processor time of the thread of node n's clerk."""
    tasks = Path(f"/proc/{rig.nodes[n].pid}/task").glob("*")
    named = [it for it in tasks if (it / "comm").read_text() == "clerk\n"]
    return sum(int((it / "schedstat").read_text().split()[0]) for it in named) / 1e9


def confirmations(n, seconds, patience=10):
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
