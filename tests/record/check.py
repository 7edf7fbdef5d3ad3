#!/usr/bin/env python3
"""check.py OUT: judges a record of load.py against the promises. Exits with 1 if one is broken."""

import bisect
import collections
import gc
import json
import sys
from pathlib import Path


def read(path):
    """A last line that is still being written is left out."""
    return json.loads("[" + ",".join(path.read_text().split("\n")[:-1]) + "]")


def load(folder):
    gc.disable()  # a record has millions of lists and no cycles
    return {it.stem: read(it) for it in sorted(Path(folder).glob("*.jsonl"))}


def judge(record):
    """Returns, by promise, how many things were checked, and the breaches."""
    checked, broken = collections.Counter(), collections.defaultdict(list)

    def check(promise, holds, *what):
        checked[promise] += 1
        if not holds:
            broken[promise].append(what)

    faults = record["faults"]

    def rows(kind):
        return [it for it in faults if it[1] == kind]

    members, wraps = rows("members")[0][2], int(rows("options")[0][2]["mib"]) < 1024
    has_keeper = rows("options")[0][2].get("keeper", "0") != "0"
    disks = collections.defaultdict(list)
    for t, _, n, _ in rows("disk"):
        disks[n].append(t)

    def lost_disk(n, since, until=1e18):
        return any(since - 1 <= t <= until for t in disks[n])

    rekeyed = {it[2] for it in rows("key")}
    revoked = collections.Counter(it[2] for it in rows("key") if it[3] == "revoke")
    for name, lines in record.items():
        for it in lines:
            if it[1] == "crashed":
                check("C1", False, name, it[2])

    # ---- Traders ----
    sent, accepted, confirmed, refused = {}, {}, {}, set()
    # A command with a timeout of one second may give up on a busy machine.
    hasty = {
        tuple(it[2:4]) for lines in record.values() for it in lines if it[1] == "outcome" and it[5:] == [1]
    }
    for name, lines in record.items():
        if not name.startswith("trader"):
            continue
        odd = {}  # sent on this connection, and must be refused
        for t, kind, *row in lines:
            key = tuple(row[:2])
            if kind == "connected":
                odd = {}
            elif kind == "send" and row[3] in ("reuse", "large"):
                odd[key] = row[3]
            elif kind == "send":
                sent.setdefault(key, (t, row[2]))
            elif kind == "refused" and key in odd:
                why = odd.pop(key)
                check(
                    "C3",
                    row[2] == "too_large" if why == "large" else row[2] != "too_large",
                    name,
                    key,
                    why,
                    row[2],
                )
            elif kind == "refused":
                check("C3", row[2] not in ("too_large", "id_reused"), name, key, row[2])
            elif kind == "accepted":
                if key in accepted and not lost_disk(key[0], accepted[key][0], t):
                    check("D8", accepted[key][1] == row[2], name, key, accepted[key], row[2])
                check("C3", odd.get(key) != "large", name, key, "too large, and accepted")
                accepted[key] = (t, row[2])
            elif kind == "confirmed":
                if key in confirmed:
                    check("D8", confirmed[key][1] == row[2], name, key, confirmed[key], row[2])
                if "wire" in name:
                    check(
                        "D16",
                        accepted.get(key, (0, 0))[1] == row[2],
                        name,
                        key,
                        "confirmed, and not accepted first",
                    )
                confirmed.setdefault(key, (t, row[2]))
            elif kind == "exit":
                _, code, outcomes, given, told = row
                wanted = (
                    3 if "unknown" in outcomes else 0 if outcomes == ["confirmed"] and told == given else 1
                )
                check("C6", code == wanted, name, t, row)
            elif kind == "outcome" and row[2] == "refused":
                refused.add(key)
    meaning = {}
    for key, (_, number) in [*accepted.items(), *confirmed.items()]:
        check("D7", meaning.setdefault((key[0], number), key) == key, "answers", key, number)

    # ---- Subscribers ----
    instants, views, told_fork, abandoners = {}, {}, {}, collections.defaultdict(list)
    for name, lines in record.items():
        if not name.startswith("reader"):
            continue
        is_library = "library" in name or "roaming" in name
        position, shown, ever, doubted, gaps = (
            {},
            collections.defaultdict(list),
            {},
            set(),
            collections.defaultdict(list),
        )
        marked, jumps, is_live, node, forks = (
            None,
            collections.defaultdict(list),
            False,
            None,
            told_fork.setdefault(name, set()),
        )
        holders = {}
        for t, kind, *row in lines:
            if kind == "order":
                p, number, id_, mark, instant, arrived, arrival = row
                key, at = (p, id_), position.get(p, 0)
                check("D6", number < 2**53 and number == at, name, t, p, at, number)
                check("D5", key in sent and sent[key][1] == mark and sent[key][0] <= t, name, t, key)
                check("D3", key not in refused, name, t, key)
                check("D7", meaning.setdefault((p, number), key) == key, name, t, key, number)
                check("C12", instants.setdefault((p, number), instant) == instant, name, t, key)
                check("D4", key not in ever or key in doubted, name, t, key, ever.get(key), number)
                if is_library:
                    check("D4", (marked == [p, number]) == (key in ever), name, t, key, "marked:", marked)
                marked = None
                if arrival == "on_time":
                    check("C11", arrived - instant <= 5_000_000, name, t, key, arrived - instant)
                if not is_live:
                    check("C11", arrival == "replayed", name, t, key, "before live:", arrival)
                position[p], ever[key] = number + 1, number
                shown[p].append((number, key)), doubted.discard(key)
            elif kind == "repeat":
                marked = row
            elif kind == "at":
                node, is_live = row[0], False
                if not is_library:
                    position, ever, shown = {}, {}, collections.defaultdict(list)
            elif kind == "subscribed":
                position = {int(p): it for p, it in row[0].items()}
            elif kind in ("live", "disconnected"):
                is_live = kind == "live"
            elif kind == "restart":
                check("C9", row[1] > position.get(row[0], 0), name, t, row)
                jumps[row[0]].append((position.get(row[0], 0), row[1]))
                position[row[0]] = row[1]
            elif kind == "gap":
                check("D11", wraps, name, t, row, "no log was small enough to wrap")
                check(
                    "C9", row[1] < row[2] and (is_library or row[1] == position.get(row[0], 0)), name, t, row
                )
                gaps[row[0]].append((row[1], row[2], t))
                if has_keeper and name.rstrip("0123456789") == "reader-library-":
                    check("D11", False, name, t, row, "one peer holds every order")
                position[row[0]] = row[2]
            elif kind == "abandoned":
                p, first, last = row
                has_left = any(it[2] == p and it[0] < t for it in rows("leave"))
                check("D12", has_left or lost_disk(p, 0, t), name, t, row, "abandoned with no lost disk")
                check("C9", first < last and (is_library or last == position.get(p, 0)), name, t, row)
                position[p] = first
                while is_library and jumps[p] and first < jumps[p][-1][1]:
                    position[p] = min(position[p], jumps[p].pop()[0])
                # A node that has itself lost the other history can hold no proof of it.
                if is_live and "roaming" not in name and not has_left and not lost_disk(node, t - 60, t):
                    abandoners[p].append((t, node))
                while shown[p] and shown[p][-1][0] >= first:
                    number, key = shown[p].pop()
                    doubted.add(key)
                    check(
                        "D17",
                        not (key in confirmed and confirmed[key][1] == number and confirmed[key][0] < t),
                        name,
                        t,
                        key,
                        number,
                        "confirmed, then abandoned",
                    )
            elif kind == "key_replaced":
                check("R16", revoked[row[0]] > 0, name, t, row, "no key was revoked")
                if is_library:
                    check("R16", row[2] > holders.get(row[0], 0), name, t, row, "told again")
                holders[row[0]] = row[2]
            elif kind == "fork":
                check("D12", not row[1] and lost_disk(row[0], 0, t), name, t, row)
                forks.add(row[0])
        if "wire" not in name and ("roaming" in name or node in members):
            views[name] = (ever, doubted, gaps)
            for p in revoked:
                last = max(it[0] for it in rows("key") if it[2] == p)
                if any(key[0] == p and sent[key][0] > last + 10 for key in confirmed):
                    check("R16", p in holders, name, p, "never told")

    def in_gap(gaps, p, number):
        return any(first <= number < last for first, last, _ in gaps[p])

    stands = {
        key: number
        for ever, doubted, _ in views.values()
        for key, number in ever.items()
        if key not in doubted and key[0] in members
    }
    for name, (ever, doubted, gaps) in views.items():
        for key, (_, number) in confirmed.items():
            check("D1", key in ever or in_gap(gaps, key[0], number), name, key, number)
            if key in doubted and not in_gap(gaps, key[0], number):
                check(
                    "D1 (stays abandoned)" if "replay" not in name else "D17",
                    False,
                    name,
                    key,
                    number,
                    "confirmed, and last told abandoned",
                )
            if key in ever and in_gap(gaps, key[0], number) is False and "replay" in name:
                check("D8", ever[key] == number, name, key, number, ever[key])
        for key, (_, number) in accepted.items():
            if key not in confirmed and key[0] in members and not lost_disk(key[0], sent[key][0]):
                check("D2", key in ever or in_gap(gaps, key[0], number), name, key, number)
        for key, number in stands.items():
            check("D9", key in ever or in_gap(gaps, key[0], number), name, key, number)
        if wraps:
            for key, (_, number) in confirmed.items():
                for first, last, t in gaps[key[0]]:
                    if first <= number < last:
                        check("S7", t - sent[key][0] > 90, name, t, key, "a gap for a young order")

    def steady(n, since, until):
        """Whether node n ran, unpaused, all that time."""
        is_up = False
        for t, kind, *row in faults:
            if kind in ("up", "down", "pause", "resume") and n in row[0]:
                if t < since:
                    is_up = kind in ("up", "resume")
                elif t <= until:
                    return False
        return is_up

    for p, cases in abandoners.items():
        for t, at in cases if p not in rekeyed else ():
            for name in record:
                if (
                    name.startswith("reader-library")
                    and steady(at, t - 1, t + 8)
                    and steady(n := int(name.rsplit("-")[-1]), t - 8, t + 8)
                    and n in members
                ):
                    check("D10", p in told_fork[name], name, t, p)
    nets = rows("net")

    def members_at(t):
        joined, left = ({it[2] for it in rows(kind) if it[0] < t} for kind in ("join", "leave"))
        return {*range(1, int(rows("options")[0][2]["nodes"]) + 1), *joined} - left

    for name, lines in record.items():
        if not name.startswith("reader-wire"):
            continue
        n, health, beats = (
            int(name.rsplit("-")[-1]),
            [it for it in lines if it[1] == "health"],
            [it[0] for it in lines if it[1] in ("heartbeat", "at")],
        )
        for a, b in zip(beats, beats[1:], strict=False):
            if steady(n, a - 1, b):
                check("C13", b - a < 1.5, name, a, b)
        for (t, _, pairs, _), after in zip(nets, nets[1:], strict=False):
            peers = {b for a, b in pairs if a == n} | {a for a, b in pairs if b == n}
            t = min(it[0] for it in rows("net-done") if it[0] >= t)
            if (
                peers >= {*members_at(t), *(it for pair in pairs for it in pair)} - {n}
                and after[0] > t + 1.2
                and steady(n, t - 3, t + 1.2)
            ):
                said = health[: bisect.bisect(health, [t + 1.1])]
                if said and said[-1][2] != "catching_up":
                    check("D13", said[-1][5], name, t, said[-1])

    for name, lines in record.items():
        for it in lines:
            if it[1] == "refused" and it[-1] == "barred":
                check("D12", it[2] in rekeyed or it[2] not in members, name, it)
    check("D15", rows("recovered")[0][2], "not every node took orders again")
    for _, _, n, it in rows("health"):
        check(
            "D15",
            it["refusal"] is None and it["caught_up"] and it["confirming"] and not it.get("cut_off"),
            n,
            it,
        )
    calm = rows("recovered")[0][0]
    for key, (t, _) in sent.items():
        if t > calm and key not in refused and key not in hasty and key[0] in members:
            check("D15", key in confirmed, key, "sent after recovery, and never confirmed")
    for it in rows("died"):
        check("D15", False, "a node ended by itself", it)
    totals = {
        "sent": len(sent),
        "confirmed": len(confirmed),
        "refused": len(refused),
        "shown": checked["D5"],
        "abandoned": checked["D17"],
        "faults": dict(collections.Counter(it[2] for it in rows("play"))),
        "lost disks": len(rows("disk")),
    }
    return checked, broken, totals


if __name__ == "__main__":
    checked, broken, totals = judge(load(sys.argv[1]))
    print(totals)
    print("held:", ", ".join(f"{it} ({count})" for it, count in sorted(checked.items()) if it not in broken))
    for promise, cases in sorted(broken.items()):
        print(f"BROKEN {promise}: {len(cases)} of {checked[promise]}", *cases[:3], sep="\n    ")
    sys.exit(int(bool(broken)))
