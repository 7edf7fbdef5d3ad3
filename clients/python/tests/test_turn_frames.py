"""The short paths for a writer's turns give what the general ones do."""

import random
import struct

from evencast import _blocks, _conditions, _wire
from evencast._conditions import Opening, Turn, Void


def test_a_framer_writes_what_publish_does() -> None:
    for name, data, follows in [("w", b"", False), ("a-longer.name", b"buy" * 99, True)]:
        framer = _wire.turns_framer(_conditions.turns_head(name, 7))
        conditions = _conditions.encode(None, Turn(name, 7, 2**40))
        expected = _wire.publish(2**127 + 5, data, 2**64 - 1, follows, False, conditions)
        assert framer(2**127 + 5, data, 2**64 - 1, follows, 2**40) == expected


def test_runs_of_like_turns_are_read_among_any_other_marks() -> None:
    rng = random.Random(1)
    for count in range(200):
        marks, expected = b"", []
        kind, expires = "a", False
        for place in range(count):
            if rng.random() < 0.3:
                kind, expires = rng.choice(["a", "b", "abcdefghi", "opens", "plain"]), rng.random() < 0.5
            others = {"opens": Opening("a", place, 100, False), "plain": None}
            tag = others[kind] if kind in others else Turn(kind, rng.randrange(3), place)
            expires_ns, void, firm = place if expires else None, rng.randrange(3), rng.randrange(9)
            marks += struct.pack("<IBH", place, void, firm) + _conditions.encode(expires_ns, tag)
            expected.append((expires_ns, tag, [None, *Void][void], firm if tag else None))
        head = struct.pack("<QQ32s32sI?I", 1, 2, b"", b"", 0, False, count)
        part = _blocks.decode(0x41, head + bytes(45 * count + 4) + marks)
        assert isinstance(part, _blocks.Part)
        orders = part.columns.block().orders
        assert [(it.expires_ns, it.writer, it.void, it.firm) for it in orders] == expected
