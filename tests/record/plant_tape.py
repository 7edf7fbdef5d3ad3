#!/usr/bin/env python3
"""plant_tape.py OUT: plants one breach at a time in a record, and exits with 1 if one goes unseen.

The record should be short, and have the options that README.md gives.
"""

import sys

sys.dont_write_bytecode = True
from check_tape import Verdict, load

clean = load(sys.argv[1])
before = Verdict(clean)
TAPE, STREAM, TRADER, FAULTS = "tape-library-1", "reader-replay-1", "trader-wire-1", "faults"
# The breaches concern this trader's last confirmed order, and its block.
ID = [it[3] for it in clean[TRADER] if it[1] == "send" and (1, it[3]) in before.taped and it[5] == "new"][-1]
SEQUENCE, NUMBER, _ = before.taped[1, ID][0]


def edit(prefix, kind, change, test=lambda _: True):
    """Replaces each such row with the rows that `change` gives."""
    return lambda record: {
        name: [new for it in lines for new in (change(it) if it[1] == kind and test(it) else [it])]
        for name, lines in record.items()
        if name.startswith(prefix)
    }


def add(name, *row):
    return lambda record: {name: [*record[name], [1e9, *row]]}


def drop(_):
    return []


def field(at, change):
    return lambda row: [[*row[:at], change(row[at]), *row[at + 1 :]]]


def is_the_block(row):
    return row[2] == NUMBER


def has_the_id(row):
    return ID in row


def on_tape(change):
    def orders(some):
        return [new for it in some for new in (change(it) if ID in it else [it])]

    return edit("tape", "orders", field(3, orders))


def go_on_apart(record):
    t = before.rows("together")[0][0] - 0.5
    row = [t, "block", 0, "", "", (t + before.rows("wall")[0][2]) * 1e9, 0, "none"]
    return {it: [*record[it], [t, "orders", "none", []], row] for it in (TAPE, "tape-library-2")}


def react(record):
    """An order that is on time was read before any order was made."""
    order = [it for block in before.tape.values() for it in block.orders if not it[6]][-1]
    return {"reader-wire-0": [[1, "order", *order[:5]]]}


PLANTS = [
    ("OneTape", edit("tape-web", "block", field(3, lambda _: "0" * 64), is_the_block)),
    (
        "OneTape",
        edit("tape-replay-2", "block", lambda it: [[0, "orders", "", []], [*it[:7], ""]], is_the_block),
    ),
    ("InTurn", edit("tape-command", "block", drop, is_the_block)),
    ("InTurn", edit(TAPE, "block", lambda it: [it, it], is_the_block)),
    ("ToTheEnd", edit("tape-replay-2", "block", drop, lambda it: it[2] >= NUMBER)),
    ("Whole", edit("tape", "block", drop, is_the_block)),
    ("TooOld", add(TAPE, "too_old", 5, 9)),
    ("Readers", add(TAPE, "rejected", "the node's block 5 does not follow the one before it", 5)),
    ("Readers", lambda _: {"tape-planted": [[1e9, "at", 1], [1e9, "exit", 1, "cannot use the node"]]}),
    ("Rosters", edit(FAULTS, "end", field(3, lambda it: it + 1))),
    ("Chain", edit("tape", "block", field(4, lambda _: "0" * 64), is_the_block)),
    ("TimesNeverFall", on_tape(field(5, lambda it: it - 10**10))),
    ("Late", on_tape(field(6, lambda it: not it))),
    ("InSequence", on_tape(field(1, lambda _: 1))),
    ("OnlyPublished", on_tape(field(3, lambda it: it ^ 1))),
    ("NeverRefused", add(TRADER, "outcome", 1, ID, "refused")),
    ("Once", on_tape(lambda it: [it, it])),
    ("Taped", on_tape(drop)),
    ("Priority", react),
    ("SameOrder", on_tape(field(4, lambda it: it + 1))),
    ("GoesOn", add(FAULTS, "goes-on", "kill", 1, None)),
    ("NoOperator", lambda it: {FAULTS: [[0, "restart-tape", 5], *it[FAULTS]]}),
    ("Proof", edit(FAULTS, "proof", field(5, lambda _: "0" * 64))),
    ("SaysStopped", edit(TAPE, "stopped", drop)),
    ("NeedsQuorum", go_on_apart),
    (
        "Taped",
        lambda it: (
            on_tape(drop)(it) | edit(FAULTS, "recovered", lambda row: [row, [row[0], "disk", 1, "empty"]])(it)
        ),
    ),
    ("FinalFirst", edit(TRADER, "confirmed", field(0, lambda _: 0), has_the_id)),
    ("ToldConfirmed", edit(TRADER, "confirmed", drop, has_the_id)),
    ("Abandoned", add(STREAM, "abandoned", 1, SEQUENCE, SEQUENCE + 1)),
    ("StreamAgrees", edit(STREAM, "order", drop, has_the_id)),
    ("StreamAgrees", add(STREAM, "order", 1, 2**52, "0" * 32, 0, 0)),
    ("Switches", edit(FAULTS, "on-wire", field(4, lambda it: it - 1))),
    ("Outdated", add(FAULTS, "outdated", 1, None, False)),
    ("Grid", on_tape(field(4, lambda it: it + 1))),
    ("CallOrder", lambda it: {"trader-library-1": it["trader-library-1"][::-1]}),
    ("Archive", add("archive", "ended", 1)),
    ("ToTheEnd", edit("tape-archive", "block", drop, lambda it: it[2] >= NUMBER)),
]
missed = 0
for promise, plant in PLANTS:
    found = Verdict(clean | plant(clean)).broken[promise]
    is_caught = bool({*map(repr, found)} - {*map(repr, before.broken[promise])})
    missed += not is_caught
    print("caught" if is_caught else "MISSED", promise, flush=True)
unplanted = {it for it in before.checked if it[0] != "("} - {it for it, _ in PLANTS}
unplanted and print("NOT PLANTED", unplanted)
sys.exit(bool(missed or unplanted))
