"""Puts the rig's nodes behind Linux routers, each in a namespace of its own.

Addresses are public ones by default, since a sender treats a hop with a private address differently.
All nodes share one clock, so their `arrived_ns` can be compared.
"""

import contextlib
import fcntl
import heapq
import itertools
import json
import mmap
import os
import select
import statistics
import struct
import subprocess
import time

from rig import BINARY, end, need, status, until

os.mkdir("/run/netns")
WIRES, SLOTS, TAGS = {}, {}, itertools.count()
DELAYS = memoryview(mmap.mmap(-1, 8 * 512)).cast("d")


def sh(line, ns=None, check=True, **more):
    """What a shell prints in the namespace `ns`. `$E` is the binary."""
    done = subprocess.run(
        (["ip", "netns", "exec", ns] if ns else []) + ["bash", "-c", line],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env={**os.environ, "E": BINARY},
        **more,
    )
    need(not (check and done.returncode), f"`{line}`: {done.stdout.strip()}")
    return done.stdout


def box(name):
    sh(f"ip netns add {name}")
    sh(
        "ip link set lo up; cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 >icmp_ratelimit;"
        "echo 1 >icmp_errors_use_inbound_ifaddr; echo 0 >conf/all/rp_filter; echo 0 >conf/default/rp_filter",
        name,
    )


def link(a, b, net, ms=None):
    """a is net.1 and b is net.2. ms is the delay each way."""
    if ms is None:
        sh(f"ip link add to-{b} netns {a} type veth peer name to-{a} netns {b}")
    else:
        fds = [os.open("/dev/net/tun", os.O_RDWR) for _ in "ab"]
        for fd, here, there in ((fds[0], a, b), (fds[1], b, a)):
            fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", b"new", 0x1001))
            sh(f"ip link set new netns {here} name to-{there}")
        slot = SLOTS[a, b] = len(SLOTS)
        WIRES.update({fds[0]: (fds[1], slot), fds[1]: (fds[0], slot)})
        delay(a, b, ms)
    for here, there, last in ((a, b, 1), (b, a, 2)):
        sh(f"ip addr add {net}.{last}/24 dev to-{there}; ip link set to-{there} up", here)


def delay(a, b, ms):
    DELAYS[SLOTS[a, b]] = ms / 1e3


def carry():
    """Call it once every link has been made."""
    if os.fork():
        return
    due = []
    while True:
        wait = max(0, due[0][0] - time.monotonic()) if due else 0.05
        for fd in select.select(list(WIRES), [], [], wait)[0]:
            packet, (out, slot) = os.read(fd, 2048), WIRES[fd]
            if DELAYS[slot] >= 0:
                heapq.heappush(due, (time.monotonic() + DELAYS[slot], out, packet))
        while due and due[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                os.write(*heapq.heappop(due)[1:])


def site(n, ms, block=20):
    """core ~ms~ rNa - rNb - rNc - rNd - hN, which is at BLOCK.(8n).0.2."""
    chain = ["core"] + [f"r{n}{x}" for x in "abcd"] + [f"h{n}"]
    for hop, (up, down) in enumerate(itertools.pairwise(chain)):
        net = f"{block}.{8 * n}.0" if hop == 4 else f"{block}.{8 * n + 4}.{4 * hop}"
        box(down)
        link(up, down, net, ms if hop == 0 else None)
        if hop < 4:
            sh(f"ip route add {block}.{8 * n}.0.0/13 via {net}.2", up)
        sh(f"ip route add default via {net}.1", down)


def world(*delays_ms, block=20):
    box("core")
    for n, ms in enumerate(delays_ms, 1):
        site(n, ms, block)


def venue(*addresses):
    sh("$E venue new trial")
    for n, address in enumerate(addresses, 1):
        sh(
            f"$E venue add n{n} {address} $($E keygen {n}.key) &&"
            f"$E config {n}.toml --key-file {n}.key --data-dir d{n} --listen unix:/run/w/{n}.sock"
        )


def start(n, host=None):
    words = ["ip", "netns", "exec", host or f"h{n}", BINARY, "node", "--config", f"{n}.toml"]
    with open(f"{n}.log", "a") as log:
        subprocess.Popen(words, stderr=log)


def ask(n, command, **more):
    return sh(f"$E {command} --api unix:/run/w/{n}.sock", check=False, **more)


def is_fair():
    health = status(1)["health"]
    return health.get("fairness") == "fair" and not health["refusal"]


def run_venue(size, listed=True, anchors=False, has_gateways=True):
    """Every fact is true. An anchor is rNb. It ends once nodes 2 and 3 read together."""
    venue(*(f"20.{8 * n}.0.2:7400" for n in range(1, size + 1)))
    for n in range(1, size + 1):
        anchor = f"--anchor 20.{8 * n + 4}.4.2=0" if anchors else ""
        gateway = f"--gateway 20.{8 * n}.0.1" if has_gateways else ""
        if listed:
            sh(f"$E venue vouch 20.{8 * n}.0.0/24 {gateway} --last-link-us 0 {anchor}")
    for n in range(1, size + 1):
        start(n)
    stop = time.time() + 150
    while not (is_fair() and (ms := lead()) is not None and abs(ms) < 5):
        need(time.time() < stop, "the venue did not become fair")
        time.sleep(0.5)


def lead(other=3):
    """How many ms before node 2 the other reads the median of 20 new orders of node 1's."""
    tag, read = f"tag{next(TAGS)}x", {}
    ask(1, "publish --rate 20 --timeout 2", input="".join(f"{tag}{i}\n" for i in range(20)))
    time.sleep(0.4)
    for n in (2, other):
        lines = ask(n, "subscribe --from beginning --until-live --json", timeout=40).splitlines()
        read[n] = {it["text"]: it["arrived_ns"] for it in (json.loads(it) for it in lines if tag in it)}
    leads = [(read[2][text] - at) / 1e6 for text, at in read[other].items() if text in read[2]]
    return round(statistics.median(leads), 1) if leads else None


def wait_for_orders(nodes):
    """Until every node takes orders."""
    need(until(lambda: all(status(n)["health"]["refusal"] is None for n in nodes), 150), "a start")
    time.sleep(3)


def publish(n, tag, count, size=0):
    ask(
        n,
        "publish --rate 20 --timeout 3",
        input="".join(f"{tag}{i}".ljust(size, ".") + "\n" for i in range(count)),
    )
    time.sleep(0.4)


def arrivals(n, tag):
    """When node n read each order, in ms on the machine's true clock."""
    lines = ask(n, "subscribe --from beginning --until-live --json", timeout=10).splitlines()
    events = [json.loads(line) for line in lines if line.startswith("{")]
    return {
        e["sequence"]: e["arrived_ns"] / 1e6
        for e in events
        if e["type"] == "order" and e.get("text", "").startswith(tag)
    }


def leads(a, b, tag):
    """For each order: how many ms before node b node a read it."""
    at_a, at_b = arrivals(a, tag), arrivals(b, tag)
    both = sorted(at_a.keys() & at_b.keys())
    need(len(both) >= 20, f"only {len(both)} orders came")
    return [at_b[order] - at_a[order] for order in both]


def judge(a, b, most_ms):
    apart = statistics.median(map(abs, leads(a, b, "order")))
    end(int(apart > most_ms), f"nodes {a} and {b} read {apart:.1f} ms apart")
