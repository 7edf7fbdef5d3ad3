#!/usr/bin/env python3
"""new_disk_at_a_founder.py path/to/evencast: no removal takes the only copies of the history (193.4).

The founders are nodes 1 to 4. Nodes 5 to 7 join on slow links, and node 1 gets a new disk and a slow link.
Those four become the clerks. The signers then remove nodes 2 to 4, beside node 1, again and again until
that is accepted. With CONTROL=1 node 1 keeps its disk. It needs tc, and takes several minutes.
"""

import subprocess
import time

from rig import BINARY, CONTROL, admit, ec, end, found, need, ready, say, sh, start, status, stop, until, wipe

OLD, STAYING, ORDERS = (2, 3, 4), (1, 5, 6, 7), 5000


def is_no_clerk(n):
    words = subprocess.run([BINARY, "status", "--api", f"unix:{n}.sock"], capture_output=True, text=True)
    return "  tape " in words.stdout and "is a clerk" not in words.stdout


def orders_at(n):
    line = f"timeout 10 {BINARY} tape --api unix:{n}.sock --from 0 --count {ORDERS} | grep -c xxxx"
    return int(subprocess.run(line, shell=True, capture_output=True).stdout)


def tapes():
    return {n: {key: status(n)["tape"][key] for key in ("next", "awaited")} for n in STAYING}


found(4), ec("venue", "found"), start(1, *OLD), need(ready(1, *OLD, limit=90), "a cold start")
sh(f"yes {'x' * 4000} | head -n {ORDERS} | {BINARY} publish --api unix:2.sock --rate 80 >/dev/null || true")
need((confirmed := orders_at(2)) > ORDERS / 2, "a history")  # a busy host refuses some
sh("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb default 99")
for n in STAYING:
    sh(f"tc class add dev lo parent 1: classid 1:{n} htb rate 6mbit quantum 1500")
    sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.1.{n} flowid 1:{n}")
    sh(f"tc qdisc add dev lo parent 1:{n} pfifo limit 50")
[admit(n) for n in STAYING[1:]], time.sleep(2)
CONTROL or (stop(1), wipe(1), start(1))
start(*STAYING[1:]), ec("venue", "clerks", *STAYING)
need(until(lambda: all(map(is_no_clerk, OLD)), 200), "a handover")
[ec("venue", "propose", "remove", n) for n in OLD]
ec("venue", "sign", "--key", "venue.toml.key", "--reviewed-at-node")  # so that only `submit` guards it
need(until(lambda: ec("venue", "submit", "--config", "1.toml", unless="would be lost"), 200), "the removal")
say("the removal was accepted at", tapes())
time.sleep(5), sh("tc qdisc del dev lo root"), time.sleep(20), say(tapes())
counts = {n: orders_at(n) for n in STAYING}
end(max(counts.values()) < confirmed, f"of {confirmed} confirmed orders, a reader from block 0 gets {counts}")
