#!/usr/bin/env python3
"""plant.py OUT: plants one breach at a time in a copy of a record, and exits with 1 unless check.py
names each.
The record should be short, and have isolations and abandoned orders: see README.md."""

import sys

sys.dont_write_bytecode = True
from check import judge, load

clean = load(sys.argv[1])
checked, before, _ = judge(clean)
R, W, T, F = "reader-replay-2", "reader-wire-1", "trader-wire-1", "faults"


def places(lines, kind, test=lambda _: True):
    return [at for at, it in enumerate(lines) if it[1] == kind and test(it)]


def middle(lines, kind, test=lambda _: True):
    return (found := places(lines, kind, test))[len(found) // 2]


def last(lines, kind, test=lambda _: True):
    return places(lines, kind, test)[-1]


def alter(lines, at, field, change):
    lines[at] = [change(it) if i == field else it for i, it in enumerate(lines[at])]


def busy(it):
    return it[2] == 1


def final(r):
    return r[R][last(r[R], "order", busy)]


def drop(lines, test):
    lines[:] = [it for it in lines if not test(it)]


def unconfirm(r):
    id_ = final(r)[4]
    for name in r:
        if name.startswith("trader"):
            drop(r[name], lambda it: it[1] == "confirmed" and it[3] == id_)


def drop_final(r):
    r[R].remove(final(r))


def accept(r):
    r[T].append([final(r)[0], "accepted", 1, final(r)[4], final(r)[3]])


def repeat(r):
    r[R].append([*final(r)[:3], final(r)[3] + 1, *final(r)[4:]])


def gap_too_soon(r):
    alter(r[F], last(r[F], "options"), 2, lambda it: it | {"mib": "1"})
    r[R].append([final(r)[0], "gap", 1, 0, final(r)[3] + 1])


def swap(lines, a, b):
    lines[a], lines[b] = lines[b], lines[a]


PLANTS = [
    ("D1", "a confirmed order is not shown", drop_final),
    ("D2", "an accepted order is not shown", lambda r: (unconfirm(r), accept(r), drop_final(r))),
    ("D3", "a refused order is shown", lambda r: r[T].append([0, "outcome", 1, final(r)[4], "refused"])),
    ("D4", "an order is shown again under the next number", repeat),
    (
        "D4",
        "a repeat is not marked",
        lambda r: [drop(it, lambda it: it[1] == "repeat") for it in r.values()],
    ),
    ("D5", "other bytes are shown", lambda r: alter(r[R], middle(r[R], "order"), 5, lambda it: it ^ 1)),
    ("D5", "an order that nobody sent", lambda r: alter(r[R], middle(r[R], "order"), 4, lambda it: "0" * 32)),
    ("D6", "two orders swap", lambda r: swap(r[R], *places(r[R], "order", busy)[-2:])),
    ("D6", "a jump with no restart", lambda r: r[R].pop(places(r[R], "restart", busy)[0])),
    (
        "D7",
        "one number for two orders",
        lambda r: alter(r[T], last(r[T], "accepted"), 4, lambda it: r[R][middle(r[R], "order", busy)][3]),
    ),
    (
        "D8",
        "a retry gets another number",
        lambda r: r[T].append([*(it := r[T][last(r[T], "confirmed")])[:4], it[4] + 10**6]),
    ),
    ("D9", "an unconfirmed order reaches only some", lambda r: (unconfirm(r), drop_final(r))),
    ("D10", "no fork is told", lambda r: [drop(it, lambda it: it[1] == "fork") for it in r.values()]),
    (
        "D11",
        "a gap though no log wrapped",
        lambda r: r[R].append([1e9, "gap", 1, final(r)[3] + 1, final(r)[3] + 9]),
    ),
    ("D12", "an honest node is barred", lambda r: r[R].append([1e9, "fork", 1, True])),
    ("D12", "a fork with no lost disk", lambda r: drop(r[F], lambda it: it[1] == "disk")),
    (
        "D13",
        "cut_off is not told",
        lambda r: [
            drop(it, lambda it: it[1] == "health" and it[5]) for name, it in r.items() if "reader" in name
        ],
    ),
    (
        "D15",
        "a warning stays",
        lambda r: alter(r[F], last(r[F], "health"), 3, lambda it: it | {"confirming": False}),
    ),
    (
        "D16",
        "confirmed before accepted",
        lambda r: drop(
            r[T], lambda it, id_=r[T][middle(r[T], "confirmed")][3]: it[1] == "accepted" and it[3] == id_
        ),
    ),
    ("D12", "an honest node says barred", lambda r: r[T].append([1e9, "refused", 1, "1" * 32, "barred"])),
    (
        "D17",
        "a confirmed order is abandoned",
        lambda r: r[R].append([1e9, "abandoned", 1, final(r)[3], final(r)[3] + 1]),
    ),
    (
        "C3",
        "a fresh id is said to be reused",
        lambda r: r[T].append([1e9, "refused", 1, "1" * 32, "id_reused"]),
    ),
    ("C9", "a restart steps back", lambda r: r[R].append([1e9, "restart", 1, 5])),
    (
        "C11",
        "a late order is on time",
        lambda r: alter(r[W], middle(r[W], "order", lambda it: it[8] == "on_time"), 7, lambda it: it + 10**8),
    ),
    ("C12", "an instant differs", lambda r: alter(r[R], middle(r[R], "order"), 6, lambda it: it + 1)),
    (
        "C13",
        "heartbeats stop",
        lambda r: drop(
            r[W], lambda it, t=r[W][last(r[W], "heartbeat")][0]: it[1] == "heartbeat" and t - 4 < it[0] < t
        ),
    ),
    ("C1", "a client crashes", lambda r: r[T].append([1e9, "crashed", ""])),
    ("C6", "exit 0 for an unknown order", lambda r: r[T].append([1e9, "exit", 1, 0, ["unknown"], 1, 1])),
    ("R16", "a false key_replaced", lambda r: r[R].append([1e9, "key_replaced", 1, 1, 1])),
    ("S7", "a gap for a young order", gap_too_soon),
]
missed = 0
for promise, what, plant in PLANTS:
    record = {name: list(lines) for name, lines in clean.items()}
    plant(record)
    is_caught = len(judge(record)[1].get(promise, ())) > len(before.get(promise, ()))
    missed += not is_caught
    print("caught" if is_caught else "MISSED", promise, what, flush=True)
unplanted = {it.split()[0] for it in checked} - {it[0] for it in PLANTS}
unplanted and print("NOT PLANTED", unplanted)
sys.exit(int(bool(missed or unplanted)))
