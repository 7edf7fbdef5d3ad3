"""A writer's order has copies at several nodes, and a program must end with it once if any of them stands."""

import itertools
import json
import random
import struct
import sys
import time

import pytest
from stand_in import frame, stand_in
from test_cursor import FIXTURES, order, reopened

from evencast import (
    Abandoned,
    Disconnected,
    Order,
    Rejected,
    Restart,
    Subscriber,
    Superseded,
    Turn,
    _conditions,
)
from evencast._cursor import Cursor
from evencast._pending import MARKED, RENEWAL

STORIES = (FIXTURES / "copies.txt").read_text().split("\n\n")[1:]


def copy(publisher, sequence, number, mark, turn, second, text, firm, *other_firms):
    data = b"" if text in ("renewal", "stale") else text.encode()
    it = order(sequence, RENEWAL if text == "renewal" else turn << 64 | mark << 40 | MARKED, second, data)
    it.publisher, it.writer = publisher, Turn("m", number, turn)
    it.firm, it.other_firms = None if firm == "?" else firm, other_firms
    return it


class Program:
    """It follows the manual, and starts again from a brief cursor after each event."""

    def __init__(self):
        self.cursor, self.is_level, self.book, self.undone = Cursor({}), False, {}, set()

    def admit(self, event):
        self.cursor.copies.is_node_level = self.is_level
        assert self.cursor.admit(event)
        self.cursor = reopened(self.cursor, brief=True)
        if isinstance(event, Order) and event.data and (not event.repeat or event.id in self.undone):
            self.book[event.publisher, event.sequence] = event.id
            self.undone.discard(event.id)
        elif isinstance(event, Abandoned):
            self.undone |= {self.book.pop((event.publisher, at), 0) for at in range(event.start, event.end)}
        return event

    def abandon(self, *numbers):
        parts = [self.admit(it) for it in self.cursor.copies.divide(Abandoned(*numbers))]
        return parts + [self.admit(it) for it in self.cursor.copies.orphans()]

    def play(self, kind, *words):
        match kind:
            case "order":
                shown = self.admit(copy(*words[:6], *words[7:]))
                self.cursor.confirm({shown.publisher: words[6]})
                return "repeat" if shown.repeat else "new"
            case "abandoned":
                told = self.abandon(*words)
                return ", ".join(
                    f"{type(it).__name__} {it.publisher} {it.start} {it.end}" for it in told
                ).lower()
            case "position":
                return str(self.cursor.positions[words[0]])
            case "writers":
                return str(len(self.cursor.save()["writers"]["1"]))
            case "saved":
                return json.dumps(self.cursor.save()[words[0]], sort_keys=True, separators=",:")
            case "told":
                self.admit({"abandoned": Abandoned, "superseded": Superseded}[words[0]](*words[1:]))
            case "restart":
                self.admit(Restart(*words))
            case "load":
                self.cursor = Cursor(json.loads(words[0]))
            case "level":
                self.is_level = True
        return ""


@pytest.mark.parametrize("story", STORIES, ids=lambda it: it[2:50])
def test_every_story_ends_as_written(story):
    def value(word, round):
        first, _, step = word.partition("+")
        return int(first) + round * int(step or 0) if first.isdigit() else word

    program = Program()
    for line in (it for it in story.splitlines() if not it.startswith("#")):
        step, _, expected = line.partition(" => ")
        rounds, _, step = step.rpartition("x ")
        for round in range(int(rounds or 1)):
            assert program.play(*(value(it, round) for it in step.split())) == expected, line


@pytest.mark.parametrize("seed", range(100))
def test_a_program_holds_just_the_orders_that_have_a_standing_copy_once_each(seed):
    draw, program = random.Random(seed), Program()
    chains, ends, finals = [{}, {}, {}], [0, 0, 0], [0, 0, 0]
    for step in range(150):
        node, chance = draw.randrange(3), draw.random()
        if chance < 0.7:
            mark, first = draw.choice([7, 8]), step // 4 + draw.randrange(1, 4)
            for turn in range(first, first + draw.randrange(1, 4)):
                text = draw.choice(["buy", "buy", "stale"]) if turn % 5 else "renewal"
                it = program.admit(copy(node, ends[node], mark, mark, turn, 0, text, 1))
                program.cursor.confirm({node: finals[node]})
                chains[node][it.sequence], ends[node] = it.id if it.data else None, it.sequence + 1
        elif chance < 0.8:
            finals[node] = draw.randint(finals[node], ends[node])
        elif (start := draw.randint(finals[node], ends[node])) < ends[node]:
            program.abandon(node, start, ends[node])
            chains[node] = {at: id for at, id in chains[node].items() if at < start}
            assert program.cursor.positions[node] == start
            finals[node] = ends[node] = program.admit(Restart(node, ends[node] + 1000)).next
        assert sorted(program.book.values()) == sorted({id for it in chains for id in it.values() if id})


def test_an_order_whose_firm_is_in_doubt_has_none_and_its_copy_is_a_repeat():
    def frames(publisher, firms):
        head = struct.pack("<HQ16sQQB", publisher, 0, MARKED.to_bytes(16), 0, 0, 3)
        conditions = b"\0" + _conditions.encode(None, Turn("m", 9, 1))
        return frame(0x3B, conditions + firms) + frame(0x31, head + b"buy")

    with stand_in() as node:
        copies = frames(2, struct.pack("<HIHB", 2, 1, 1, 1)), frames(1, struct.pack("<HIH", 1, 1, 2))
        node.feed = [(1, it) for it in copies]
        with Subscriber(node.endpoint, start="beginning", silence_limit_s=60) as subscriber:
            orders = (it for it in iter(lambda: subscriber.receive(30), None) if isinstance(it, Order))
            first, second = next(orders), next(orders)
    assert (first.firm, first.other_firms, first.repeat) == (None, (2, 1), False)
    assert (second.firm, second.repeat) == (1, True)


def test_a_subscriber_withdraws_a_writers_order_only_with_its_last_copy():
    def frames(publisher):
        head = struct.pack("<HQ16sQQB", publisher, 0, MARKED.to_bytes(16), 0, 0, 3)
        return frame(0x3B, b"\0" + _conditions.encode(None, Turn("m", 9, 1)) + b"\1\0") + frame(
            0x31, head + b"buy"
        )

    with stand_in() as node:
        losses = [frame(0x35, struct.pack("<HQQ", publisher, 0, 1)) for publisher in (1, 2)]
        node.feed = [(1, it) for it in (frames(1), frames(2), *losses)]
        with Subscriber(node.endpoint, start="beginning", silence_limit_s=60) as subscriber:
            events = iter(lambda: subscriber.receive(30), None)
            told = (it for it in events if isinstance(it, Abandoned | Superseded))
            assert [next(told) for _ in range(3)] == [
                Superseded(1, 0, 1),
                Abandoned(2, 0, 1),
                Abandoned(1, 0, 1),
            ]


@pytest.mark.parametrize(("confirmed", "told"), [(1, Abandoned(7, 1, 3)), (3, None)])
def test_a_subscriber_that_has_another_version_goes_back_to_what_is_on_the_tape(confirmed, told):
    cursor = Cursor({})
    assert all(cursor.admit(order(it, it)) for it in range(3))
    cursor.confirm({7: confirmed})
    with stand_in() as node:
        node.feed = [(99, frame(0x17, b"\7\0"))]
        with Subscriber(node.endpoint, start=cursor.save(brief=True), silence_limit_s=60) as subscriber:
            events = (it for it in subscriber if isinstance(it, Abandoned | Disconnected))
            assert "diverged" in next(events).detail
            assert next(events) == told if told else "diverged" in next(events).detail
            assert subscriber.cursor == {7: confirmed}


def test_a_subscriber_rests_and_then_gives_up_on_a_fit_node_that_keeps_another_version(monkeypatch):
    monkeypatch.setattr("evencast._endpoints._MOST_RESTS", 1)
    cursor = Cursor({})
    cursor.admit(order(0, 0)), cursor.confirm({7: 1})
    with stand_in() as node:
        node.feed, began = [(99, frame(0x17, b"\7\0"))], time.monotonic()
        with Subscriber(node.endpoint, start=cursor.save(), silence_limit_s=60) as subscriber:
            losses = (it for it in subscriber if isinstance(it, Disconnected))
            next(losses)
            with pytest.raises(Rejected, match="diverged"):
                next(losses)
        assert time.monotonic() - began >= 1


def test_a_firm_past_its_budget_loses_only_its_own_holes_and_writers():
    """The Rust library's tests tell the same story."""
    cursor = Cursor({})

    def is_repeat(publisher, firm, sequence, number, turn, second=0):
        assert cursor.admit(it := copy(publisher, sequence, number, 7, turn, second, "buy", firm))
        return it.repeat

    for at in range(300):
        is_repeat(2, 2, at, 9, 2 * at + 2)
    for at in range(20_000):
        is_repeat(1, 1, 2 * at, at % 8, 1_000_000 - 2 * at, at)
        is_repeat(1, 1, 2 * at + 1, 10 + at // 10, 1, at)
        cursor.confirm({1: 2 * at})
    writers = cursor.save(brief=True)["writers"]["1"]
    assert (len(writers), sum(len(it["turns"]) for it in writers)) == (517, 1026)
    assert [is_repeat(3, 2, at, 9, at + 1) for at in range(600)] == [False, True] * 300
    assert is_repeat(4, 1, 0, 2009, 1)


def test_an_abandonment_in_many_parts_looks_at_each_order_a_few_times():
    cursor, count, calls = Cursor({}), 2000, itertools.count()
    cursor.admit(copy(2, 0, 9, 7, 1, 0, "buy", 1))
    for at in range(count):
        cursor.admit(copy(1, at, 9, 7, 1 + at % 2, 0, "buy", 1))
    sys.setprofile(lambda *_: next(calls))
    try:
        parts = [it for it in cursor.copies.divide(Abandoned(1, 0, count)) if cursor.admit(it)]
    finally:
        sys.setprofile(None)
    assert [type(it) for it in parts] == [Abandoned, Superseded] * (count // 2)
    assert next(calls) < 300 * count


@pytest.mark.parametrize("name", ["bookmark.txt", "command.json", "python.json", "python-brief.json"])
def test_what_release_0_5_0_saved_opens_whole(name):
    path = FIXTURES.parents[2] / "tests/fixtures/release-0.5.0/cursors" / name
    saved = json.loads(path.read_text().splitlines()[0])
    saved.pop("output", None)
    assert Cursor(saved).save() == saved
