#!/usr/bin/env python3
"""removal_beside_a_cut_off_node.py path/to/evencast: such a node does not vouch for the history (215.3).

Node 3 is level with the tape, and is then cut off. The venue trades for a minute, and moves to new hosts on
slow links. The signers submit the old members' removal beside node 3, with no `--gone`, and the partition
heals. With CONTROL=1 it heals before they submit.

It takes two minutes, and needs tc.
"""

import subprocess
import time

from rig import (
    BINARY,
    CONTROL,
    admit,
    apart,
    block,
    ec,
    end,
    found,
    need,
    ready,
    say,
    sh,
    start,
    status,
    until,
)

OLD, NEW, ORDERS, ORDER = (1, 2), (4, 5), 3000, "x" * 4000


def output(*words):
    return subprocess.run(["timeout", "15", BINARY, *map(str, words)], capture_output=True, text=True).stdout


def has_left(n):
    return "  tape " in (it := output("status", "--api", f"unix:{n}.sock")) and "is a clerk" not in it


found(2), ec("venue", "clerks", *OLD), admit(3), ec("venue", "found")
start(1, 2, 3), need(ready(1, 2, 3, limit=90), "a cold start"), time.sleep(6)
block(apart([3], OLD + NEW))
sh(f"yes {ORDER} | head -n {ORDERS} | {BINARY} publish --api unix:1.sock --rate 45 >/dev/null")
sh("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb default 1")
for n in NEW:
    sh(f"tc class add dev lo parent 1: classid 1:{n} htb rate 6mbit quantum 1500")
    sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.1.{n} flowid 1:{n}")
    sh(f"tc qdisc add dev lo parent 1:{n} pfifo limit 50"), admit(n)
time.sleep(2), start(*NEW), ec("venue", "clerks", *NEW)
need(until(lambda: all(map(has_left, OLD)), 200), "a handover")
[ec("venue", "propose", "remove", n) for n in OLD]
ec("venue", "sign", "--key", "venue.toml.key", "--reviewed-at-node")
if CONTROL:
    block(), need(until(lambda: status(3)["health"]["confirming"] and ready(3), 90), "the return")
seen = status(3)
say("node 3 has", seen["tape"]["next"], "of", status(1)["tape"]["next"], "blocks:", seen["health"])
if not until(
    lambda: ec("venue", "submit", "--config", "3.toml", unless="would be lost"), 60 if CONTROL else 5
):
    end(False, "the removal is refused")
say("the removal is accepted"), time.sleep(2), block(), sh("tc qdisc del dev lo root"), time.sleep(20)
asked = ("tape", "--from", 0, "--count", ORDERS, "--api")
counts = {n: output(*asked, f"unix:{n}.sock").count(ORDER) for n in (3, *NEW)}
end(max(counts.values()) < ORDERS, f"of {ORDERS} confirmed orders, a reader from block 0 gets {counts}")
