"""Moves a venue to new hosts on slow links, as "Changing the clerks" says. It needs tc."""

import subprocess
import time

from rig import BINARY, admit, ec, found, need, ready, say, sh, start, status, until

OLD, NEW, ORDERS = (1, 2), (3, 4), 3000


def words(n):
    return ec_output("status", "--api", f"unix:{n}.sock")


def ec_output(*words):
    return subprocess.run(["timeout", "10", BINARY, *map(str, words)], capture_output=True, text=True).stdout


def sign_the_removal():
    """The load lasts for a minute, so that the new members leap to the tape's end."""
    found(len(OLD)), ec("venue", "found"), start(*OLD), need(ready(*OLD, limit=90), "a cold start")
    sh(f"yes {'x' * 4000} | head -n {ORDERS} | {BINARY} publish --api unix:1.sock --rate 45 >/dev/null")
    sh("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb default 1")
    for n in NEW:
        sh(f"tc class add dev lo parent 1: classid 1:{n} htb rate 6mbit quantum 1500")
        sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.1.{n} flowid 1:{n}")
        sh(f"tc qdisc add dev lo parent 1:{n} pfifo limit 50"), admit(n)
    time.sleep(2), start(*NEW), ec("venue", "clerks", *NEW)
    has_left = until(lambda: all("  tape " in (it := words(n)) and "is a clerk" not in it for n in OLD), 200)
    need(has_left, "a handover")
    [ec("venue", "propose", "remove", n) for n in OLD]
    ec("venue", "sign", "--key", "venue.toml.key", "--reviewed-at-node")


def submit(*options):
    return ec("venue", "submit", *options, "--config", "3.toml", unless="would be lost")


def await_the_removal():
    say("it was accepted beside a node that has caught up:", status(3)["health"]["caught_up"])
    need(until(lambda: all(status(n).get("roster_number") == 5 for n in NEW), 30), "the new roster")
    sh("tc qdisc del dev lo root")


def orders_on_the_tape():
    asked = ("tape", "--from", 0, "--count", ORDERS, "--api")
    return {n: ec_output(*asked, f"unix:{n}.sock").count("x" * 4000) for n in NEW}
