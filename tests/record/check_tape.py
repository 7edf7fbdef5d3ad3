#!/usr/bin/env python3
"""check_tape.py OUT [plant]: judges the tape in a record of load.py. Exits with 1 if a promise is broken.

With `plant`, it plants one breach at a time in the record, and exits with 1 if one goes unseen.
"""

import collections
import copy
import sys

sys.dont_write_bytecode = True
from check import load

# A confirmed order may be in no block if its publisher loses its disk, its key or its seat this soon after.
JUST_BEFORE_S = 5


def judge(record):
    """Returns, by promise, how many things were checked, and the breaches."""
    checked, broken = collections.Counter(), collections.defaultdict(list)

    def check(promise, holds, *what):
        checked[promise] += 1
        if not holds:
            broken[promise].append(what)

    def rows(kind):
        return [it for it in record["faults"] if it[1] == kind]

    tape, wraps = {}, int(rows("options")[0][2]["mib"]) < 1024
    for name, lines in record.items():
        if not name.startswith("tape"):
            continue
        due = 0
        for _, kind, *row in lines:
            if kind == "block":
                check("InTurn", row[0] == due, name, due, row[0])
                check("OneTape", tape.setdefault(row[0], row) == row, name, row[0])
                due = row[0] + 1
            elif kind == "too_old":
                check("TooOld", wraps and row[1] > row[0], name, row)
                due = row[1]
            elif kind in ("crashed", "rejected"):
                check("Readers", "cannot read" in row[0], name, row)
    for _, _, kind, n, seconds in rows("goes-on"):
        check("GoesOn", seconds is not None, kind, n)
    for _, _, n, number, code, said in rows("proof"):
        is_shown = number not in tape or tape[number][1] in said
        check("Proof", code in (0, 3) and is_shown, n, number, code, said)

    sent, tries, confirmed = collections.defaultdict(set), collections.defaultdict(list), {}
    for name, lines in record.items():
        for t, kind, *row in lines if name.startswith("trader") else ():
            if kind == "send":
                sent[tuple(row[:2])].add(row[2]), tries[tuple(row[:2])].append(t)
            elif kind == "confirmed":
                confirmed.setdefault(tuple(row[:2]), (t, row[2]))
    losses = collections.defaultdict(list)
    for t, _, n, *_ in rows("disk") + rows("key") + rows("leave"):
        losses[n].append(t)

    taped, last, latest = collections.defaultdict(list), {}, 0
    for number, (_, _, parent, end_ns, roster, orders) in sorted(tape.items()):
        if before := tape.get(number - 1):
            check("Chain", parent == before[1] and end_ns > before[3] and roster >= before[4], number)
        for publisher, sequence, id_, mark, instant_ns, time_ns, late in orders:
            where = number, publisher, sequence
            check("TimesNeverFall", latest <= time_ns <= end_ns, *where)
            check("Late", late == (time_ns != instant_ns), *where)
            check("InSequence", sequence > last.get(publisher, -1), *where)
            check("OnlyPublished", mark in sent[publisher, id_], *where)
            latest, last[publisher] = time_ns, sequence
            taped[publisher, id_].append(sequence)
            checked["late orders"] += late
    for (n, id_), sequences in taped.items():
        times = tries[n, id_] or [0]
        may_repeat = sum(min(times) < at < max(times) for at in losses[n])  # a retry after a lost disk
        check("Once", len(sequences) <= 1 + may_repeat, n, id_, sequences)
    is_whole = len(tape) == max(tape, default=0) + 1
    for (n, id_), (t, sequence) in confirmed.items() if is_whole else ():
        if sequence in taped.get((n, id_), ()):
            check("Taped", True)
        elif any(-JUST_BEFORE_S < at - t < JUST_BEFORE_S for at in losses[n]):
            checked["confirmed just before a loss, and in no block"] += 1
        else:
            check("Taped", False, n, sequence, t)
    check("Whole", is_whole or wraps, len(tape))
    return checked, broken


def plant(record):
    """Each breach changes the first block that has two orders, in every reader unless it says otherwise."""

    def swap(row):
        row[7].reverse()

    def set_field(field, value):
        return lambda row: row[7][0].__setitem__(field, value(row[7][0][field]))

    readers = [it for it in record if it.startswith("tape")]
    blocks = (it for it in record[readers[0]] if it[1] == "block")
    number = next(it[2] for it in blocks if len({tuple(o[:2]) for o in it[7] if o[0] == it[7][0][0]}) > 1)
    breaches = {
        "OneTape": (readers[:1], swap),
        "InTurn": (readers[:1], lambda row: row.__setitem__(1, "lost")),
        "InSequence": (readers, swap),
        "Taped": (readers, lambda row: row[7].clear()),
        "Once": (readers, lambda row: row[7].append(row[7][-1])),
        "OnlyPublished": (readers, set_field(3, lambda it: it ^ 1)),
        "Late": (readers, set_field(6, lambda it: not it)),
        "TimesNeverFall": (readers, set_field(5, lambda it: it + 10**10)),
        "Chain": (readers, lambda row: row.__setitem__(4, "0" * 64)),
    }
    before, unseen = judge(record)[1], []
    for promise, (names, change) in breaches.items():
        changed = record | {name: copy.deepcopy(record[name]) for name in names}
        [change(it) for name in names for it in changed[name] if it[1:3] == ["block", number]]
        is_seen = len(judge(changed)[1][promise]) > len(before[promise])
        print(promise, "is seen" if is_seen else "IS NOT SEEN")
        is_seen or unseen.append(promise)
    return unseen


if __name__ == "__main__":
    if sys.argv[2:] == ["plant"]:
        sys.exit(bool(plant(load(sys.argv[1]))))
    checked, broken = judge(load(sys.argv[1]))
    print("the tape:", dict(checked))
    for promise, breaches in broken.items():
        print(f"BROKEN {promise}, {len(breaches)} times:", *breaches[:4], breaches[-1], sep="\n   ")
    sys.exit(bool(broken))
