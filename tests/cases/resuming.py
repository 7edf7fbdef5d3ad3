"""The command is started again while the nodes that took a writer's order lose their disks."""

import json
import subprocess
import time
from pathlib import Path

import evencast

from rig import BINARY, admit, block, confirm, ec, kill, need, one_way, ready, start, status, until, wipe

HANDLED, PROXY, ORDER = Path("handled"), Path("proxy.sock"), "buy 10 at 99"


def subscribe():
    words = [BINARY, "subscribe", f"--api=unix:{PROXY}", "--cursor=cursor", "--json", f"--after={HANDLED}"]
    with HANDLED.open("a") as handled:
        return subprocess.Popen(words, stdout=handled)


def await_text(text, times=1):
    need(until(lambda: HANDLED.read_text().count(f'"{text}"') >= times, 25), f"a line with {text!r}")


def case_after_keeps_a_lost_order():
    ec("venue", "new", "case")
    for n in 1, 2, 3, 4:
        admit(n)
    ec("venue", "firm", "n1", "n2"), ec("venue", "clerks", "n3", "n4"), start(1, 2, 3, 4)
    need(ready(1, 2, 3, 4, limit=90), "a cold start")
    need(until(lambda: status(3)["tape"]["clerks"] == 2, 30), "the founders' handover to the two clerks")
    PROXY.symlink_to("2.sock")
    command, writer = subscribe(), evencast.Writer("maker", ["unix:1.sock", "unix:2.sock"], lease_s=5)
    await_text("live"), writer.publish(b"first")
    # Both nodes of the firm reach each other, and no clerk hears them.
    block(one_way([1, 2], [3, 4])), writer.submit(ORDER.encode(), timeout_s=5)
    await_text(ORDER), kill(1), await_text(ORDER, times=2), writer.submit(b"later", timeout_s=3)
    await_text("later"), kill(2), PROXY.unlink(), PROXY.symlink_to("3.sock"), writer.close()
    wipe(1), block(), start(1)
    need(ready(1) and confirm(1, b"middle"), "the first new disk")
    await_text("middle"), await_text("superseded"), command.kill(), command.wait(), subscribe()
    time.sleep(2), wipe(2), start(2)
    need(ready(2) and confirm(2, b"last"), "the second new disk")
    await_text("last")
    with evencast.Tape("unix:3.sock", start=0) as tape:
        texts = (order.data for it in tape for order in it.orders)
        need(ORDER.encode() not in iter(texts.__next__, b"last"), "the loss of both copies")
    events = list(map(json.loads, HANDLED.read_text().splitlines()))
    first = next(it for it in events if it.get("text") == ORDER)
    lost = [it for it in events if it["type"] == "abandoned" and it["publisher"] == first["publisher"]]
    assert any(it["from"] <= first["sequence"] < it["to"] for it in lost)
