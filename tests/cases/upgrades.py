"""A venue of the last release is upgraded node by node under load. `OLD` is the path of that release."""

import collections
import contextlib
import json
import os
import threading
import time

import rig
from rig import Link, apart, block, ec, kill, need, new_id, ready, say, start, status, stop, until
from stage import open_venue

NEW, NODES = rig.BINARY, range(1, 8)


class Trader(threading.Thread):
    """Offers node n 300 orders a second, and retries each until it is confirmed. An order is its own id."""

    def __init__(self, n):
        super().__init__(daemon=True)
        self.n, self.waiting, self.confirmed, self.is_offering = n, {}, {}, True
        self.start()

    def run(self):
        while True:
            with contextlib.suppress(OSError):
                self.trade(Link(self.n).greeted(), list(self.waiting))
            time.sleep(0.1)

    def trade(self, link, unsent):
        while True:
            for id_ in unsent:
                link.retry(id_, id_.encode(), time.time() - self.waiting[id_])
            for id_ in [new_id() for _ in range(6) if self.is_offering and len(self.waiting) < 2000]:
                self.waiting[id_] = time.time()
                link.send(id_, id_.encode())
            time.sleep(0.02)
            answers = link.read(0.001)
            for id_ in (it[1] for it in answers if it[0] == "confirmed"):
                self.waiting.pop(id_, None), self.confirmed.setdefault(id_, time.time())
            unsent = [it[1] for it in answers if it[0] == "refused" and it[1] in self.waiting]


def run_as(program, n):
    stop(n)
    rig.BINARY = program
    start(n)
    rig.BINARY = NEW
    assert ready(n) and until(lambda: status(n)["tape"]["clerk"]["voting"], 60), status(n)
    time.sleep(6)


def tape(n, end):
    printed = ec("tape", "--json", "--api", f"unix:{n}.sock", "--from", 0, "--to", end - 1)
    return [
        (it["hash"], [order["id"] for order in it["orders"]]) for it in map(json.loads, printed.splitlines())
    ]


def case_rolling_upgrade_under_load():
    """One node goes back on the way, one of each release is cut off, and at last all are killed at once."""
    need(old := os.environ.get("OLD"), "OLD")
    rig.BINARY = old
    open_venue(len(NODES))
    traders = [Trader(n) for n in NODES]
    for program, n in [(NEW, 1), (NEW, 2), (old, 1), (NEW, 3), (NEW, 4)]:
        run_as(program, n)
    block(apart([2, 7], [1, 3, 4, 5, 6])), time.sleep(6), block(), time.sleep(8)
    for n in (5, 6, 7, 1, 2):
        run_as(NEW, n)
    times = sorted(it for trader in traders for it in list(trader.confirmed.values()))
    longest = max(later - sooner for sooner, later in zip(times, times[1:], strict=False))
    say(f"{len(times)} orders were confirmed, with pauses of up to {longest:.1f} s")
    assert longest < 5

    kill(*NODES), start(*NODES), time.sleep(10)
    for trader in traders:
        trader.is_offering = False
    assert until(lambda: not any(it.waiting for it in traders), 40), [len(it.waiting) for it in traders]
    end = max(status(n)["tape"]["next"] for n in NODES)
    tapes = [tape(n, end) for n in NODES]
    assert all(it == tapes[0] for it in tapes)
    taped = collections.Counter(id_ for _, ids in tapes[0] for id_ in ids)
    assert taped == collections.Counter(id_ for trader in traders for id_ in trader.confirmed)
