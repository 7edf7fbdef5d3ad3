#!/usr/bin/env python3
"""check_writers.py OUT: judges a record of `load.py writers=1`. Exits with 1 if a promise is broken."""

import collections
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from check import read

checked, broken = collections.Counter(), collections.defaultdict(list)


def check(promise, holds, *what):
    checked[promise] += 1
    holds or broken[promise].append(what)


def rows(files, kind):
    return [it[2:] for path in Path(sys.argv[1]).glob(files) for it in read(path) if it[1] == kind]


blocks = {}
for number, *said in rows("tape-*.jsonl", "writers"):
    check("OneTape", blocks.setdefault(number, said) == said, number)
check("Whole", len(blocks) == max(blocks) + 1 and not rows("writer-*.jsonl", "crashed"))

expiries, counted, holder, last_turn, last_call = dict(rows("writer-*.jsonl", "call")), set(), None, 0, {}
numbers, tally = dict(rows("writer-*.jsonl", "opened")), collections.Counter()
for block, (lapsed, orders) in sorted(blocks.items()):
    holder = None if holder in lapsed else holder
    tally["lapses"] += len(lapsed)
    for text, void, time_ns, expires_ns, node, number, turn in orders:
        is_stale = expires_ns is not None and time_ns > expires_ns
        check("Expiry", bool(void) if is_stale else void != "expired", block, text, void)
        tally[void or f"counted from node {node}"] += 1
        if number is None and not void:  # an opening, which has its `standby` in place of a turn
            check("Fence", not (turn and holder is not None), block, "a standby took a name that was held")
            holder, last_turn = block, 0
        elif number is not None and void in (None, "expired"):
            check("Fence", number == holder, block, text, number, holder)
            check("Turns", turn == (last_turn := last_turn + 1), block, text, turn)
        if text and not void:
            label, call = text.rsplit(" ", 1)
            check("Turns", int(call) > last_call.get(label, 0) and numbers[label] == number, block, text)
            check("Expiry", (expiries[text] is None) == (expires_ns is None), block, text)
            last_call[label] = int(call)
            counted.add(text)
for text, outcome in rows("writer-*.jsonl", "ended"):
    tally[f"told {outcome}"] += 1
    check(
        "Turns", outcome == "OutcomeUnknown" or (text in counted) == (outcome == "confirmed"), text, outcome
    )
check("Whole", tally["told confirmed"], "no order was confirmed")

print(len(numbers), "writers:", dict(tally), "\nchecked:", dict(checked))
for promise, cases in broken.items():
    print(f"BROKEN {promise}, {len(cases)} times:", *cases[:3], sep="\n   ")
sys.exit(bool(broken))
