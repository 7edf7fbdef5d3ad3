"""Listed venues with posts, in two regions that are 50 ms apart. Node 1 publishes.

Only owners, posts and borrowers have a bound on their clocks, since the manual asks nothing of receivers.
"""

import contextlib
import json
import os
import select
import socket
import statistics
import struct
import subprocess
import threading
import time
from pathlib import Path

from rig import BINARY, need
from routers import ask, box, carry, link, sh

SITES, RUNNING, READS, CLAIMS, CLOCKED = {}, {}, {}, [], {1}


def regions(detour_ms=50):
    for name in ("west", "east", "detour"):
        box(name)
    link("west", "east", "21.0.0", 50)
    link("west", "detour", "21.0.1", detour_ms)
    link("detour", "east", "21.0.2")
    sh("ip route add default via 21.0.0.2", "west")
    sh("ip route add default via 21.0.0.1", "east")
    sh("ip route add default via 21.0.2.2", "detour")


def detour(*sites):
    """Node 1's datagrams to these eastern sites take the detour. All others go as before."""
    sh("ip rule add from 20.1.0.0/24 table 7", "west")
    for n in sites:
        sh(f"ip route add 20.{n}.0.0/16 via 21.0.1.2 table 7", "west")


def site(n, region, ms=None):
    """region ~ms~ aN (the anchor) - gN (the gateway) - hN, which is at 20.N.0.2."""
    hops = [(region, f"a{n}", 2, ms), (f"a{n}", f"g{n}", 1, None), (f"g{n}", f"h{n}", 0, None)]
    for up, down, net, delay_ms in hops:
        box(down)
        link(up, down, f"20.{n}.{net}", delay_ms)
        sh(f"ip route add default via 20.{n}.{net}.1", down)
    sh(f"ip route add 20.{n}.0.0/16 via 20.{n}.2.2", region)
    sh(f"ip route add 20.{n}.0.0/24 via 20.{n}.1.2", f"a{n}")
    SITES[n] = f"20.{n}.0.0/24 --gateway 20.{n}.0.1 --last-link-us 0 --anchor 20.{n}.2.2=0"


def found(members, clerks="n1 n2 n3 n4"):
    carry()
    sh(f"cc -shared -fPIC -o shim.so {Path(__file__).parents[2] / 'record/shim.c'}; $E venue new trial")
    for n in members:
        sh(
            f"mkdir n{n} && $E venue add n{n} 20.{n}.0.2:7400 $($E keygen n{n}/node.key) &&"
            f"$E config n{n}/node.toml --key-file $PWD/n{n}/node.key --data-dir $PWD/n{n}/data"
            f" --venue-file $PWD/venue.toml --listen unix:/run/w/{n}.sock"
        )
    for facts in SITES.values():
        sh(f"$E venue vouch {facts}")
    sh(f"$E venue clerks {clerks} && $E venue found")


def start(*hosts, binary=BINARY):
    for n in hosts:
        kind = "post" if os.path.exists(f"n{n}/post.toml") else "node"
        shim = ["env", "LD_PRELOAD=/run/w/shim.so", f"FAULT_FILE=/run/w/clock{n}"] * (n in CLOCKED)
        words = ["ip", "netns", "exec", f"h{n}", *shim, binary, kind, "--config", f"n{n}/{kind}.toml"]
        with open(f"n{n}/log", "a") as log:
            RUNNING[n] = subprocess.Popen(words, stderr=log)


def stop(n, signal=15):
    RUNNING[n].send_signal(signal)
    RUNNING[n].wait()


def posts(owner, command):
    CLOCKED.add(owner)
    sh(f"$E posts {command} --config n{owner}/node.toml")


def add_post(n, owner):
    address = f"20.{n}.0.2:7400"
    sh(
        f"mkdir n{n} && $E post init {address} --owner n{owner} --config n{n}/post.toml"
        " --venue-file $PWD/venue.toml"
    )
    CLOCKED.add(n)
    posts(owner, f"add p{n} {address} $($E pubkey n{n}/post.key)")


def status(n=1):
    with contextlib.suppress(OSError, ValueError, IndexError), socket.socket(socket.AF_UNIX) as api:
        api.settimeout(2)
        api.connect(f"{n}.sock")
        api.sendall(b"GET /status HTTP/1.1\r\nHost: localhost\r\n\r\n")
        return json.loads(api.makefile("rb").read().split(b"\r\n\r\n", 1)[1])
    return {}


def flow(readers, order=lambda: b"buy 10 at 99"):
    """Node 1 publishes ten orders a second. Every read, and what node 1 says of itself, is recorded."""

    def frame(kind, body=b""):
        return struct.pack("<IB", len(body) + 1, kind) + body

    def session(n, work):
        while True:
            with contextlib.suppress(OSError, struct.error), socket.socket(socket.AF_UNIX) as api:
                api.connect(f"{n}.sock")
                api.sendall(b"\xecEVC" + frame(1, b"\1\0"))
                work(n, api)
            time.sleep(0.05)

    def read(n, api):
        api.sendall(frame(3))
        file = api.makefile("rb")
        while body := file.read(struct.unpack("<I", file.read(4))[0]):
            if body[:3] == b"\x31\1\0":
                READS.setdefault(body[11:27], {}).setdefault(n, struct.unpack_from("<Q", body, 35)[0] / 1e9)

    def publish(_, api):
        while True:
            api.sendall(frame(2, os.urandom(16) + order()))
            time.sleep(0.1)
            if select.select([api], [], [], 0)[0]:
                api.recv(1 << 16)

    def listen():
        while True:
            CLAIMS.append((time.time(), status().get("health", {}).get("fairness")))
            time.sleep(0.1)

    jobs = [(session, (n, read)) for n in readers] + [(session, (1, publish)), (listen, ())]
    for job, args in jobs:
        threading.Thread(target=job, args=args, daemon=True).start()


def watch(seconds):
    """For each coming order: each reader's lag in ms, and whether node 1 said only `fair` around it."""
    since, rows = time.time(), []
    time.sleep(seconds + 1)
    for reads in map(dict, list(READS.values())):
        if reads and since <= (first := min(reads.values())) < since + seconds:
            said = {word for at, word in CLAIMS if first - 0.4 < at < first + 0.2}
            rows.append(({n: (at - first) * 1e3 for n, at in reads.items()}, said == {"fair"}))
    return rows


def lags(rows):
    """Each reader's median lag behind an order's first reader, in ms."""
    readers = sorted({n for lag, _ in rows for n in lag})
    return {n: round(statistics.median(lag[n] for lag, _ in rows if n in lag), 1) for n in readers}


def settle(is_ready=lambda: True):
    """Waits until node 1 says `fair` and the readers read together."""
    for _ in range(50):
        rows = watch(1)
        if sum(fair for _, fair in rows) > 5 and max(lags(rows).values()) < 4 and is_ready():
            return
    need(False, f"the venue did not become fair: {lags(rows)}\n{ask(1, 'status')}{ask(1, 'posts')}")


def lend(eastern):
    """Node 1 borrows from nodes 2 to 5, which are beside it. Each has a post in the east."""
    for n in range(1, 6):
        site(n, "west")
    for n in (*eastern, 12, 13, 14, 15):
        site(n, "east")
    found([*range(1, 6), *eastern])
    for n in range(2, 6):
        add_post(n + 10, owner=n)
        posts(n, "lend")
    posts(1, "borrow n2 n3 n4 n5")


def until(holds, what):
    stop_at = time.time() + 60
    while not holds():
        if time.time() > stop_at:
            need(False, f"waited in vain for {what}\n{ask(1, 'status')}{ask(1, 'posts')}")
        time.sleep(0.2)


def is_even():
    return max(lags(watch(1)).values(), default=99) < 5
