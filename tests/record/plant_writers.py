#!/usr/bin/env python3
"""plant_writers.py OUT: plants one breach at a time in a record of `load.py writers=1`, and exits with 1 if
one goes unseen."""

import collections
import sys

sys.dont_write_bytecode = True
from check_writers import judge, load

Order = collections.namedtuple("Order", "text void time_ns expires_ns node number turn firm sequence is_late")
clean = load(sys.argv[1])
checked, before, _ = judge(clean)
TAPE = "tape-replay-1"
counted = [
    (row[2], order)
    for row in clean[TAPE]
    if row[1] == "writers"
    for order in map(Order._make, row[4])
    if order.text and order.expires_ns and not order.void and not order.is_late
]
# The breaches concern the last confirmed order that has an expiry, and its block.
confirmed = {it[2] for lines in clean.values() for it in lines if it[1:4:2] == ["ended", "confirmed"]}
BLOCK, ORDER = [it for it in counted if it[1].text in confirmed][-1]


def in_block(change, prefix="tape"):
    """Replaces the block's row with the rows that `change` gives."""
    return {
        name: [new for it in lines for new in (change(it) if it[1:3] == ["writers", BLOCK] else [it])]
        for name, lines in clean.items()
        if name.startswith(prefix)
    }


def becomes(*orders, prefix="tape"):
    def change(row):
        return [[*row[:4], [list(new) for it in row[4] for new in (orders if it == list(ORDER) else [it])]]]

    return in_block(change, prefix)


def opening(is_standby):
    return Order("", None, ORDER.time_ns, None, 1, None, is_standby, ORDER.firm, 0, False)


def shown(firm, is_repeat):
    return add("watcher-1", "shown", ORDER.text, ORDER.node, ORDER.sequence, firm, is_repeat, "late")


def add(name, *row):
    return {name: [*clean[name], [1e9, *row]]}


PLANTS = [
    ("OneTape", "one node voids an order", becomes(ORDER._replace(void="fenced"), prefix="tape-replay-2")),
    ("Whole", "no reader got a block", in_block(lambda _: [])),
    ("Whole", "a writer crashes", add("writer-first", "crashed", "")),
    ("Expiry", "a stale order counts", becomes(ORDER._replace(time_ns=ORDER.expires_ns + 1))),
    ("Expiry", "a fresh order is expired", becomes(ORDER._replace(void="expired"))),
    ("Expiry", "an expiry is dropped", becomes(ORDER._replace(expires_ns=None))),
    ("Turns", "an order counts twice", becomes(ORDER, ORDER)),
    ("Turns", "a turn is skipped", becomes(ORDER._replace(turn=ORDER.turn + 1))),
    (
        "Turns",
        "an earlier call counts later",
        becomes(ORDER._replace(text=ORDER.text.rsplit(" ", 1)[0] + " 0")),
    ),
    ("Turns", "a confirmed order is not there", becomes(ORDER._replace(text=""))),
    (
        "Turns",
        "an order counts though it ended as fenced",
        add("writer-first", "ended", ORDER.text, "Fenced"),
    ),
    (
        "Fence",
        "an order counts after a lapse",
        in_block(lambda it: [[*it[:3], [[ORDER.firm, ORDER.number]], it[4]]]),
    ),
    ("Fence", "an order counts after a new opening", becomes(opening(False), ORDER)),
    ("Fence", "a standby takes a held name", in_block(lambda it: [[*it[:4], [*it[4], opening(True)]]])),
    ("Firm", "a copy is shown under another firm", shown(ORDER.firm + 1, True)),
    ("Firm", "the newest order has no firm", shown(None, True)),
    ("Once", "an order is shown twice", shown(ORDER.firm, False)),
    (
        "Once",
        "an order is never shown",
        {"watcher-1": [it for it in clean["watcher-1"] if ORDER.text not in it]},
    ),
    (
        "Once",
        "an order is never shown, and a watcher with a longer name has a gap",
        {
            "watcher-1": [it for it in clean["watcher-1"] if ORDER.text not in it],
            "watcher-10": [[1e9, "gap"]],
        },
    ),
    ("GoesOn", "a node gets no new blocks", add("faults", "goes-on", "kill", 1, None)),
    ("GoesOn", "a node ends by itself", add("faults", "died", 1, 1)),
]
missed = 0
for promise, what, plant in PLANTS:
    is_caught = len(judge(clean | plant)[1][promise]) > len(before.get(promise, ()))
    missed += not is_caught
    print("caught" if is_caught else "MISSED", promise, what, flush=True)
unplanted = checked.keys() - {it[0] for it in PLANTS}
unplanted and print("NOT PLANTED", unplanted)
sys.exit(bool(missed or unplanted))
