#!/usr/bin/env python3
"""check_tape.py OUT: judges the tape in a record of load.py. Exits with 1 if a promise is broken.

It also judges a record that is still running, as far as that goes. README.md lists the promises.
"""

import bisect
import collections
import gc
import itertools
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from check import read

# The record's times are rounded, and its wall clock is read once.
CLOCK_SLACK_S = 0.002
Block = collections.namedtuple("Block", "hash parent end_ns roster orders")
Place = collections.namedtuple("Place", "sequence block instant_ns")


def load(folder):
    """Of the subscribers, it takes those that saw the whole run at a founder or roaming, and one replay."""
    gc.disable()
    folder = Path(folder)
    founders = int(next(it for it in read(folder / "faults.jsonl") if it[1] == "options")[2]["nodes"])
    names = [
        "faults",
        "archive",
        "tape*",
        "trader*",
        "reader-roaming*",
        "reader-wire*",
        "reader-library-c*",
        "reader-replay-1",
    ]
    names += [f"reader-library-{n}" for n in range(1, founders + 1)]
    return {it.stem: read(it) for name in names for it in sorted(folder.glob(f"{name}.jsonl"))}


class Verdict:
    """By promise: the number of checks, and the breaches."""

    def __init__(self, record):
        self.record, self.checked = record, collections.Counter()
        self.broken = collections.defaultdict(list)
        options = self.rows("options")[0][2]
        self.wraps = int(options["mib"]) < 1024
        self.auction_ns = int(options.get("auction", 0)) * 10**6
        self.members = [n for it in self.rows("members") for n in it[2]]  # none while the record runs
        self.has_true_clocks = not any(it[3] for it in self.rows("clock"))
        self.read_traders(), self.judge_readers(), self.judge_blocks(), self.judge_waits()
        self.judge_partitions(), self.judge_answers(), self.judge_streams(), self.judge_wires()
        self.judge_calls(), self.judge_archive()

    def rows(self, kind):
        return [it for it in self.record["faults"] if it[1] == kind]

    def files(self, prefix):
        return [it for it in self.record.items() if it[0].startswith(prefix)]

    def check(self, promise, holds, *what):
        self.checked[promise] += 1
        if not holds:
            self.broken[promise].append(what)

    def read_traders(self):
        self.sent, self.confirmed, self.refused = {}, {}, set()
        for _, lines in self.files("trader"):
            for t, kind, *row in lines:
                key = tuple(row[:2])
                if kind == "send" and row[3] not in ("reuse", "large"):
                    self.sent.setdefault(key, (t, row[2]))
                elif kind == "confirmed":
                    self.confirmed.setdefault((key, row[2]), t)
                elif kind == "outcome" and row[2] == "refused":
                    self.refused.add(key)

    def judge_readers(self):
        orders = {it[2]: it[3] for _, lines in self.files("tape") for it in lines if it[1] == "orders"}
        spoiled = {it[2] for it in self.rows("spoiled") if any(name == "tape" for name, _ in it[3])}
        ailing = list(zip(self.rows("ailing"), self.rows("mended"), strict=False))

        def may_be_unreadable(n, t):
            """The reader may hear of it a little later."""
            return n in spoiled or any(
                a[3] == "unreadable" and n in a[2] and a[0] < t < b[0] + 5 for a, b in ailing
            )

        def may_be_down(n, t):
            """A node gets 10 s to open its socket."""
            turns = [it for it in self.rows("down") + self.rows("up") if n in it[2] and it[0] < t]
            return max(turns)[1] == "down" or t < max(turns)[0] + 10

        self.tape = {}
        for name, lines in self.files("tape"):
            due, n, has_read = 0, None, False
            for t, kind, *row in lines:
                if kind == "block" and (self.members or row[5] in orders):
                    block = Block(*row[1:5], orders[row[5]])
                    self.check("InTurn", row[0] == due, name, t, due, row[0])
                    self.check("OneTape", self.tape.setdefault(row[0], block) == block, name, t, n, row[0])
                    due, has_read = row[0] + 1, True
                elif (
                    kind == "block"
                ):  # the record runs, and its orders were written after their file was read
                    due = row[0] + 1
                elif kind == "at":
                    n, has_read = row[0], False
                elif kind == "too_old":
                    self.check("TooOld", self.wraps and row[1] > row[0], name, t, n, row)
                    due = row[1]
                elif kind == "skipped":
                    due = row[0]
                elif kind in ("crashed", "rejected", "unreadable", "ended", "exit"):
                    is_unreadable = kind == "unreadable" or "cannot read" in str(row)
                    is_too_old = kind == "exit" and row[0] == 3 and self.wraps
                    # The command does not retry its first connection.
                    is_first = kind == "exit" and "cannot use the node" in row[1] and not has_read
                    is_down = is_first and may_be_down(n, t)
                    holds = is_too_old or is_down or (is_unreadable and may_be_unreadable(n, t))
                    self.check("Readers", holds, name, t, n, kind, row)
            if n in self.members or (n == "archive" and self.members):
                self.check("ToTheEnd", due >= self.rows("end")[0][2], name, due)
        self.is_whole = bool(self.members) and len(self.tape) == max(self.tape, default=0) + 1
        if self.members:
            self.check("Whole", self.is_whole, "no reader got some blocks")
            _, _, _, roster = self.rows("end")[0]
            self.check("Rosters", self.tape[max(self.tape)].roster == roster, roster)

    def judge_blocks(self):
        first_read = {}
        for _, lines in self.files("reader"):
            for it in lines:
                if it[1] == "order" and it[0] < first_read.get(key := (it[2], it[3]), 1e18):
                    first_read[key] = it[0]
        self.taped, last, latest_ns, newest = collections.defaultdict(list), {}, 0, 0
        for number, block in sorted(self.tape.items()):
            if before := self.tape.get(number - 1):
                holds = block.parent == before.hash and block.end_ns > before.end_ns
                self.check("Chain", holds and block.roster >= before.roster, number)
            for publisher, sequence, id_, mark, instant_ns, time_ns, late in block.orders:
                where, key = (number, publisher, sequence), (publisher, id_)
                self.check("TimesNeverFall", latest_ns <= time_ns <= block.end_ns, *where)
                self.check("Late", late == (time_ns != instant_ns), *where)
                if self.auction_ns:
                    self.check("Grid", instant_ns % self.auction_ns == 0, *where)
                self.check("InSequence", sequence > last.get(publisher, -1), *where)
                self.check("NeverRefused", key not in self.refused, *where)
                made, sent_mark = self.sent.get(key, (0, None))
                if self.members:
                    self.check("OnlyPublished", mark == sent_mark, *where)
                if not late and self.has_true_clocks and (read_at := first_read.get((publisher, sequence))):
                    self.check("Priority", newest <= read_at, *where, newest - read_at)
                latest_ns, last[publisher], newest = time_ns, sequence, max(newest, made)
                self.taped[key].append(Place(sequence, number, instant_ns))
                self.checked["(late orders)"] += late
        self.taped = dict(self.taped)
        for key, places in self.taped.items():
            self.check("Once", len(places) == 1, key, places)

    def judge_waits(self):
        for t, _, kind, n, seconds in self.rows("goes-on"):
            self.check("GoesOn", seconds is not None, t, kind, n)
        since = 0
        for t, _, number in self.rows("restart-tape"):
            changes = {it[2][0] for it in self.rows("roster") if since < it[0] < t}
            self.check("NoOperator", changes & {"remove", "revoke"}, since := t, number)
        for t, _, advised, longest in self.rows("false-advice"):
            self.check("NoOperator", False, t, f"status advises a restart at {advised} of {longest} blocks")
        for t, _, n, number, code, said in self.rows("proof"):
            is_shown = number not in self.tape or self.tape[number].hash in said
            self.check("Proof", code in (0, 3) and is_shown, t, n, number, code, said)

    def judge_wires(self):
        for t, _, n, wanted, wire in self.rows("on-wire"):
            self.check("Switches", wire == wanted, t, n, wanted, wire)
        for t, _, n, code, is_told in self.rows("outdated"):
            self.check("Outdated", code == 1 and is_told, t, n, code, is_told)

    def judge_calls(self):
        """An order that the program itself sent again has no one place among its calls."""
        for name, lines in self.files("trader-library") + self.files("trader-command"):
            calls = collections.Counter(tuple(it[2:4]) for it in lines if it[1] == "send")
            taped = [key for key, count in calls.items() if count == 1 and key in self.taped]
            for a, b in itertools.pairwise(taped):
                self.check("CallOrder", self.taped[a][0].sequence < self.taped[b][0].sequence, name, a, b)

    def judge_archive(self):
        for t, kind, *row in self.record.get("archive", ()):
            self.check("Archive", kind == "killed", t, kind, row)
        if "archive" in self.record and self.members:
            self.check("Archive", any(it[1] == "block" for it in self.record["tape-archive"]), "no block")

    def judge_partitions(self):
        """While no two nodes hear each other, only a lone clerk can go on, and the rest must say so."""
        for (since, _, nodes), (until, _) in zip(self.rows("apart"), self.rows("together"), strict=False):
            if not self.members:
                break
            going_on = set()
            for n in nodes:
                told = [it for it in self.record.get(f"tape-library-{n}", ()) if since < it[0] < until]
                if any(it[1] == "block" and it[0] > until - 2 for it in told):
                    # A reader that is behind gets old blocks, so it is the block's own time that counts.
                    end_s = max(it[5] for it in told if it[1] == "block") / 1e9 - self.rows("wall")[0][2]
                    end_s > since + 1 and self.has_true_clocks and going_on.add(n)
                elif f"tape-library-{n}" in self.record:
                    self.check("SaysStopped", any(it[1] == "stopped" for it in told), since, n)
            going_on |= {
                key[0] for (key, _), t in self.confirmed.items() if since < self.sent[key][0] and t < until
            }
            self.check("NeedsQuorum", len(going_on) <= 1, since, going_on)

    def judge_answers(self):
        wall = self.rows("wall")[0][2]
        for (key, sequence), t in self.confirmed.items() if self.is_whole else ():
            place = next((it for it in self.taped.get(key, ()) if it.sequence == sequence), None)
            self.check("Taped", place, t, key, sequence)
            if place and self.has_true_clocks:
                early_s = self.tape[place.block].end_ns / 1e9 - wall - t
                self.check("FinalFirst", early_s < CLOCK_SLACK_S, t, key, place, early_s)
        if not self.is_whole:
            return
        # A node owes the answer on a connection that it has said `accepted` on, and that lasts to the end.
        for name, lines in self.files("trader-wire"):
            last = max((at for at, it in enumerate(lines) if it[1] == "connected"), default=0)
            for t, _, n, id_, sequence in (it for it in lines[last:] if it[1] == "accepted"):
                if n in self.members and any(it.sequence == sequence for it in self.taped.get((n, id_), ())):
                    self.check("ToldConfirmed", ((n, id_), sequence) in self.confirmed, name, t, id_)

    def judge_streams(self):
        on_tape = {(key[0], it.sequence): (key, it) for key, places in self.taped.items() for it in places}
        numbers = collections.defaultdict(list)
        [numbers[n].append(sequence) for n, sequence in sorted(on_tape)]

        def taped_in(n, first, end):
            return numbers[n][bisect.bisect_left(numbers[n], first) : bisect.bisect_left(numbers[n], end)]

        for name, lines in self.files("reader"):
            shown, in_gaps = collections.defaultdict(list), set()
            for t, kind, *row in lines:
                if kind == "order":
                    shown[row[0]].append((row[1], row[2]))
                    if found := on_tape.get((row[0], row[1])):
                        holds = found[0][1] == row[2] and found[1].instant_ns == row[4]
                        self.check("SameOrder", holds, name, t, row)
                elif kind == "abandoned":
                    final = taped_in(*row)
                    self.check("Abandoned", not final, name, t, row)
                    while shown[row[0]] and shown[row[0]][-1][0] >= row[1]:
                        shown[row[0]].pop()
                elif kind == "gap":
                    in_gaps |= {on_tape[row[0], it][0] for it in taped_in(*row)}
            home = [it[2] for it in lines if it[1] == "at"][-1:]
            if not self.is_whole or "wire" in name or not ("roaming" in name or {*home} & {*self.members}):
                continue
            stands = {(n, id_) for n, orders in shown.items() for _, id_ in orders}
            self.checked["StreamAgrees"] += len(stands & self.taped.keys())
            for key in (stands ^ self.taped.keys()) - in_gaps:
                made = self.sent.get(key, [1e18])[0]
                where = "only in the stream" if key in stands else "only on the tape"
                self.check("StreamAgrees", False, name, made, key, where)

    def tell(self):
        faults = collections.Counter(it[2] for it in self.rows("play"))
        print(f"{faults.total()} faults:", dict(faults))
        print(len(self.tape), "blocks,", len(self.taped), "orders,", len(self.confirmed), "confirmed")
        print("the tape:", dict(self.checked))
        for promise, cases in self.broken.items():
            print(f"BROKEN {promise}, {len(cases)} times:", *cases[:3], *cases[3:][-1:], sep="\n   ")


if __name__ == "__main__":
    verdict = Verdict(load(sys.argv[1]))
    verdict.tell()
    sys.exit(bool(verdict.broken))
