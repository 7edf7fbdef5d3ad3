#!/usr/bin/env python3
"""Moving a venue to new hosts, as "Changing the clerks" says, must lose no confirmed order.

Four new members on links of 40 Mbit/s join a venue with 56 MB of orders, as its clerks. The signers remove
the old members once `status` no longer calls them clerks. They submit that beside a new member, again and
again until it is accepted. It needs tc, and takes over two minutes.
"""

import subprocess
import time

from rig import BINARY, admit, ec, end, found, need, ready, say, sh, start, status, until

OLD, NEW, ORDERS = range(1, 5), range(5, 9), 14000


def words(n):
    return subprocess.run(
        [BINARY, "status", "--api", f"unix:{n}.sock"], capture_output=True, text=True
    ).stdout


found(4), ec("venue", "found"), start(*OLD), need(ready(*OLD, limit=90), "a cold start")
sh(f"yes {'x' * 4000} | head -n {ORDERS} | {BINARY} publish --api unix:1.sock --rate 200 >/dev/null")
sh("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb default 1")
for n in NEW:
    sh(f"tc class add dev lo parent 1: classid 1:{n} htb rate 40mbit quantum 1500")
    sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.1.{n} flowid 1:{n}")
    sh(f"tc qdisc add dev lo parent 1:{n} pfifo limit 50"), admit(n)
time.sleep(2), start(*NEW), ec("venue", "clerks", *NEW)
need(
    until(lambda: all("  tape " in (it := words(n)) and "is a clerk" not in it for n in OLD), 200),
    "a handover",
)
[ec("venue", "propose", "remove", n) for n in OLD]
ec("venue", "sign", "--key", "venue.toml.key", "--reviewed-at-node")  # so that only `submit` guards it
need(until(lambda: ec("venue", "submit", "--config", "5.toml", unless="would be lost"), 200), "the removal")
sh("tc qdisc del dev lo root"), time.sleep(25), say(words(5))


def orders_at(n):
    line = f"timeout 10 {BINARY} tape --api unix:{n}.sock --from 0 --count {ORDERS} | grep -c xxxx"
    return int(subprocess.run(line, shell=True, capture_output=True).stdout)


say({n: {key: status(n)["tape"][key] for key in ("first", "next", "awaited", "missing")} for n in NEW})
counts = {n: orders_at(n) for n in NEW}
end(max(counts.values()) < ORDERS, f"of {ORDERS} confirmed orders, a reader from block 0 gets {counts}")
