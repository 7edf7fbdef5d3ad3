#!/usr/bin/env python3
"""check_writers.py OUT: judges a record of `load.py writers=1`. Exits with 1 if a promise is broken."""

import collections
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from check import read


def load(folder):
    names = ("faults", "tape-*", "writer-*", "watcher-*")
    return {it.stem: read(it) for name in names for it in sorted(Path(folder).glob(f"{name}.jsonl"))}


def judge(record):
    """Returns, by promise, how many things were checked and the breaches, and then what happened."""
    checked, broken = collections.Counter(), collections.defaultdict(list)

    def check(promise, holds, *what):
        checked[promise] += 1
        holds or broken[promise].append(what)

    def rows_of(name, kind):
        return [it[2:] for it in record[name] if it[1] == kind]

    def rows(prefix, kind):
        return [it for name in record if name.startswith(prefix) for it in rows_of(name, kind)]

    blocks = {}
    for number, *said in rows("tape", "writers"):
        check("OneTape", blocks.setdefault(number, said) == said, number)
    check("Whole", len(blocks) == max(blocks) + 1 and not rows("w", "crashed"))

    expiries, counted, firms = dict(rows("writer", "call")), set(), {}
    holders, last_turns, last_call = {}, collections.Counter(), {}
    numbers = dict(rows("writer", "opened"))
    tally = collections.Counter(writers=len(numbers), faults=len(rows("faults", "play")))
    for block, (lapsed, orders) in sorted(blocks.items()):
        holders = {firm: number for firm, number in holders.items() if [firm, number] not in lapsed}
        tally["lapses"] += len(lapsed)
        for text, void, time_ns, expires_ns, node, number, turn, firm, sequence, is_late in orders:
            holder = holders.get(firm)
            if not is_late:  # a late order has the firm of its block, and not of its instant
                firms[text, node, sequence] = firm
            is_stale = expires_ns is not None and time_ns > expires_ns
            check("Expiry", bool(void) if is_stale else void != "expired", block, text, void)
            tally[void or f"counted from node {node}"] += 1
            if number is None and not void:  # an opening, which has its `standby` in place of a turn
                check("Fence", not (turn and holder is not None), block, "a standby took a held name")
                holders[firm], last_turns[firm] = block, 0
            elif number is not None and void in (None, "expired"):
                check("Fence", number == holder, block, text, number, holder)
                last_turns[firm] += 1
                check("Turns", turn == last_turns[firm], block, text, turn)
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
    # A node that lacks the blocks around a change of firm names none, until it has caught up.
    changed_at = min((it[0] for it in record["faults"] if it[1] == "firm"), default=float("inf"))
    for name in [it for it in record if it.startswith("watcher")]:
        firsts, has_gap = collections.Counter(), rows_of(name, "gap")
        shown = [it for it in record[name] if it[1] == "shown"]
        for row in shown:
            at, _, text, node, sequence, firm, is_repeat, arrival = row
            is_true = firms.get((text, node, sequence), firm) == firm
            may_lack = at >= changed_at and row is not shown[-1]
            check("Firm", is_true or firm is None and may_lack, name, text, node, firm)
            firsts[text] += not is_repeat
            tally["shown again" if is_repeat else f"shown {arrival}"] += 1
        for text in counted:
            check("Once", firsts[text] == 1 or not firsts[text] and has_gap, name, text, firsts[text])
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
