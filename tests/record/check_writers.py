#!/usr/bin/env python3
"""check_writers.py OUT: judges a record of `load.py writers=1`. Exits with 1 if a promise is broken."""

import collections
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from check import read


def load(folder):
    names = ("faults", "tape-*", "writer-*")
    return {it.stem: read(it) for name in names for it in sorted(Path(folder).glob(f"{name}.jsonl"))}


def judge(record):
    """Returns, by promise, how many things were checked and the breaches, and then what happened."""
    checked, broken = collections.Counter(), collections.defaultdict(list)

    def check(promise, holds, *what):
        checked[promise] += 1
        holds or broken[promise].append(what)

    def rows(prefix, kind):
        files = [lines for name, lines in record.items() if name.startswith(prefix)]
        return [it[2:] for lines in files for it in lines if it[1] == kind]

    blocks = {}
    for number, *said in rows("tape", "writers"):
        check("OneTape", blocks.setdefault(number, said) == said, number)
    check("Whole", len(blocks) == max(blocks) + 1 and not rows("writer", "crashed"))

    expiries, counted, holder, last_turn, last_call = dict(rows("writer", "call")), set(), None, 0, {}
    numbers = dict(rows("writer", "opened"))
    tally = collections.Counter(writers=len(numbers), faults=len(rows("faults", "play")))
    for block, (lapsed, orders) in sorted(blocks.items()):
        holder = None if holder in lapsed else holder
        tally["lapses"] += len(lapsed)
        for text, void, time_ns, expires_ns, node, number, turn in orders:
            is_stale = expires_ns is not None and time_ns > expires_ns
            check("Expiry", bool(void) if is_stale else void != "expired", block, text, void)
            tally[void or f"counted from node {node}"] += 1
            if number is None and not void:  # an opening, which has its `standby` in place of a turn
                check("Fence", not (turn and holder is not None), block, "a standby took a held name")
                holder, last_turn = block, 0
            elif number is not None and void in (None, "expired"):
                check("Fence", number == holder, block, text, number, holder)
                check("Turns", turn == (last_turn := last_turn + 1), block, text, turn)
            if text and not void:
                label, call = text.rsplit(" ", 1)
                check("Turns", int(call) > last_call.get(label, 0) and numbers[label] == number, block, text)
                check(
                    "Expiry",
                    text in expiries and (expiries[text] is None) == (expires_ns is None),
                    block,
                    text,
                )
                last_call[label] = int(call)
                counted.add(text)
    for text, outcome in rows("writer", "ended"):
        tally[f"told {outcome}"] += 1
        holds = outcome == "OutcomeUnknown" or (text in counted) == (outcome == "confirmed")
        check("Turns", holds, text, outcome)
    check("Whole", tally["told confirmed"], "no order was confirmed")
    check("GoesOn", not (died := rows("faults", "died")), "nodes ended by themselves", died)
    for kind, n, seconds in rows("faults", "goes-on"):
        check("GoesOn", seconds is not None, kind, n)
    return checked, broken, tally


if __name__ == "__main__":
    checked, broken, tally = judge(load(sys.argv[1]))
    print(dict(tally), "\nchecked:", dict(checked))
    for promise, cases in broken.items():
        print(f"BROKEN {promise}, {len(cases)} times:", *cases[:3], sep="\n   ")
    sys.exit(bool(broken))
