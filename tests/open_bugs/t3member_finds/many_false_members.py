"""Many false members at once, which ATTACKS names. Clerk 4 and members 6 to 9 are false.

It takes four cores, of which the honest nodes get two. FALSE names a build with false-member.patch.
"""

import os
import random
import socket
import struct
import time
from pathlib import Path

from false_members import CLERKS, COPY, OFFER, confirmations, summary, venue
from rig import confirm, ec, end, nodes, replay, say

HONEST, REPAIR = (1, 2, 3, 5), b"\x0a"
KNOWN = "pieces brief entry drip asks receipts spares history standing openings letters stuffer lost notices"
TIMES, SECONDS = int(os.environ.get("TIMES", 10)), int(os.environ.get("FOR", 20))


def sized(data):
    return struct.pack("<H", len(data)) + data


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def tell(n, name, *numbers):
    Path(f"false{n}/false-{name}").write_text(" ".join(map(str, numbers)) + "\n")


def every(seconds):
    due = time.time()
    while True:
        yield
        due = max(due + seconds, time.time() - 0.05)
        time.sleep(max(0, due - time.time()))


def to_clerks(message, count=1):
    link = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    for to in (1, 2, 3):
        link.sendto(bytes([to, count]) + message, "false4/clerk.sock")


def pieces():
    tell(4, "pieces", 2000, 4 * TIMES, 116)


def brief():
    tell(6, "brief", 15, 1, first + 1, 3_000_000)


def entry():
    tell(7, "entry", 5, 32 * min(TIMES, 2))


def drip():
    tell(8, "drip"), tell(8, "slow", 2), tell(8, "spoil")


def asks():
    for _ in every(0.01):
        m6.send(HONEST, bytes([62]) + sized(b"\0\5\0\1\0"), times=3 * TIMES)


def receipts():
    for _ in every(0.01):
        m6.send((5,), struct.pack("<BHQ32sQHQ96s", 14, 1, first, b"", first, 1, 0, b""), times=3 * TIMES)


def spares():
    for body, _ in enumerate(every(5 / TIMES)):
        shard = struct.pack("<HQB", 7, body, 0)
        for _ in range(50):
            m7.send((1, 2), b"\3" + shard + sized(bytes(1180)), times=100), time.sleep(0.003)
        spare = bytes([30, 0]) + struct.pack("<HBQ", 46_000, 1, 1) + b"\1\0\0" + shard + sized(b"")
        m7.send((1, 2), spare, times=2000)


def history():
    place, instant, all_ = m6.head, time.time_ns() - 3600 * 10**9, []
    for _ in range(70_000):
        piece, place = m6.sign(place, count=1, instant_ns=instant)
        all_.append(REPAIR + piece)
    m6.send((5,), COPY + piece)
    for nth, _ in enumerate(every(350 / 30_000 / TIMES)):
        m6.send((5,), *(b"".join(all_[(at := (nth * 350 + 7 * it) % 70_000) : at + 7]) for it in range(50)))


def standing():
    def offer(previous, first):
        piece, place = m8.sign(previous, first=first, instant_ns=time.time_ns() + 4_500_000_000)
        return OFFER + piece, place

    head = m8.head
    place = (head[0] + (1 << 40), bytes(32))
    for _ in range(2500):
        piece, place = offer(place, place[0] + 1)
        m8.send(CLERKS, piece), time.sleep(0.001)
    for _ in every(0.0065 / TIMES):
        frames = b""
        for _ in range(3):
            piece, head = m8.sign(head, count=1)
            frames += COPY + piece + offer(head, head[0] + (1 << 30))[0]
        m8.send((*CLERKS, 5), frames)


def openings():
    place = m7.head
    for _ in every(0.15 / TIMES):
        (lost, _), (won, place) = (m7.sign(place, first=place[0] + it) for it in (1 << 19, 1 << 20))
        m7.send((5,), COPY + lost), m7.send(CLERKS, COPY + won)


def letters():
    stranger = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    for _ in every(0.005):
        [stranger.sendto(b"\4\x43" + os.urandom(126), ("127.0.1.5", 7400)) for _ in range(10 * TIMES)]


def stuffer():
    head = m9.head
    for _ in every(5 / 900):
        frames = b""
        for _ in range(5):
            piece, head = m9.sign(head, count=1, instant_ns=time.time_ns() + 25_000_000)
            frames += COPY + piece
        m9.send(tuple(map(int, os.environ.get("TO", "1"))), frames)


def lost():
    head = m9.head
    for _ in every(1 / TIMES):
        opening, place = m9.sign(head, first=head[0] + (1 << 30))
        child, _ = m9.sign(place, count=1)
        piece, head = m9.sign(head, count=1)
        m9.send(CLERKS, OFFER + opening + OFFER + child + COPY + piece)


def notices():
    for _ in every(0.01):
        notice = [struct.pack("<BHQ", 61, 9, time.time_ns() + 10**9) + os.urandom(96) for _ in range(10)]
        m9.send(CLERKS, b"".join(notice), times=9 * TIMES)


def forged():
    """Each member's chain has true batches and forged ones, in bursts. A forged order has one byte."""
    members, order = (m6, m7, m8, m9), 2**252 + 27742317777372353535851937790883648493
    for _ in every(0.01):
        for member in members:
            bad = member.sign(member.head, count=1, size=1)[0]
            r, s = bad[75:107], int.from_bytes(bad[107:139], "little")
            forms = [
                (r, s + order),
                (r, s ^ 1),
                (r, 0),
                (bytes(32), s),
                (b"\1" + bytes(31), 0),
                (b"\xff" * 32, s),
            ]
            r, s = random.choice([*forms, (r[:31] + bytes([r[31] ^ 128]), s), (b"\2" + bytes(31), s)])
            datagrams = [COPY + bad[:75] + r + s.to_bytes(32, "little") + bad[139:]] * (random.random() < 0.1)
            for _ in range(4):
                piece, member.head = member.sign(member.head, count=1)
                datagrams.append(COPY + piece)
            member.send((*CLERKS, 5), *datagrams)


def stuffed():
    tell(4, "stuff", 9, int(os.environ.get("ROWS", 4000)), int(os.environ.get("LATE", 0)))


def long():
    tell(4, "long")


def mute():
    tell(4, "mute"), tell(4, "withhold")


def omit():
    tell(4, "omit", 5)


def dawdle():
    tell(4, "dawdle", int(os.environ.get("MS", 300)))


def wants():
    rows = b"".join(varint(1) + varint(first + 1) + os.urandom(32) + b"\0" for _ in range(512))
    for _ in every(0.01):
        to_clerks(b"\3" + varint(512) + rows), to_clerks(b"\2\0", 10)


def large():
    Path("false4/large").write_bytes(b"\4" + varint(3800) + (varint(6000) + bytes(6000)) * 3800)
    for _ in every(1):
        to_clerks(b"@large")


def memory(n):
    lines = dict(it.split(":") for it in Path(f"/proc/{nodes[n].pid}/status").read_text().splitlines())
    return int(lines["RssAnon"].split()[0]) // 1024, int(lines["Threads"])


def idle_s():
    lines = Path("/proc/stat").read_text().splitlines()
    return sum(int(lines[1 + it].split()[4]) for it in cores[:2]) / 100


def pin(pid, cores):
    for thread in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread), cores)


def displaced():
    count = len(replay(5, 5)) - 3
    lines = ec("tape", "--api", "unix:5.sock", "--from", 0, "--prefix", "order", "--count", count)
    return sum("late" in it for it in lines.splitlines()), count


m6, m7, m8, m9 = venue(4, false_clerks=(4,))
cores, first = sorted(os.sched_getaffinity(0)), confirm(1, b"first")
for n, node in nodes.items():
    pin(node.pid, cores[:2] if n in HONEST else cores[2:])
calm, before = confirmations(5, 4), [memory(n) for n in HONEST]
say("calm:", summary(calm), displaced())
for name in os.environ.get("ATTACKS", KNOWN).split():
    if not os.fork():
        os.sched_setaffinity(0, cores[2:]), globals()[name](), os._exit(0)
time.sleep(3)
idle = idle_s()
times = confirmations(5, SECONDS)
say(f"the honest nodes' cores were {(idle_s() - idle) / 2 / SECONDS:.0%} idle")
say("attacked:", summary(times), f"p90 {times[len(times) * 9 // 10]:.3f}")
say("alive:", {n: it.poll() for n, it in nodes.items() if it.poll() is not None} or "all")
say("MiB and threads:", before, [memory(n) for n in HONEST])
say("displaced:", displaced())
if "forged" in os.environ.get("ATTACKS", ""):
    for n in HONEST:
        orders = [it for it in replay(n) if it[0] == "order" and it[1] > 5]
        say(n, len(orders), "orders, forged:", sum(len(it[4]) == 1 for it in orders))
os.system("grep -hE 'WARN|ERROR|panic' 1.log 5.log | cut -c1-260 | tail -n 6")
end(times[len(times) // 2] > 2 * calm[len(calm) // 2], "the median confirmation should at most double")
