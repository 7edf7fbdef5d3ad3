"""A subscriber's place in every publisher's stream."""

import struct
from base64 import b64decode, b64encode
from collections import defaultdict, deque
from collections.abc import Mapping
from typing import Any

from ._copies import Change, Copies
from ._events import Abandoned, Event, Gap, Health, KeyReplaced, Order, Restart, Superseded
from ._recent import MARK_BYTES, MAX_UNCONFIRMED, Recent, Stretch, mark, split

_VERSION = 1
_MAX_JUMPS = 16
_NO_ORDER = (0, None)
# Seconds of the busiest publisher's batches. A gap covers those before, if nothing else links them.
_MOST_BATCHES = 4096
_BATCH = struct.Struct(">Q16s")

_LastOrder = tuple[int, bytes | None]


class Cursor:
    """Signals' handlers run only at calls and loops. Each event's changes come last, with neither among
    them, so an interrupted `admit` has changed nothing."""

    def __init__(self, saved: Mapping[Any, Any]) -> None:
        """From what `save` returned. An empty one is at the beginning."""
        self._recent: defaultdict[int, Recent] = defaultdict(Recent)
        # Orders that were shown and then abandoned. A retry would bring them again.
        self._abandoned: defaultdict[int, dict[bytes, None]] = defaultdict(dict)
        # The numbers that each publisher's latest restarts passed over.
        self._jumps: defaultdict[int, deque[range]] = defaultdict(lambda: deque(maxlen=_MAX_JUMPS))
        # The number and batch of each publisher's last order, by which a node tells whether it has the same.
        self.last: dict[int, _LastOrder] = {}
        # The same for each unconfirmed batch before the last, oldest first.
        self._earlier: defaultdict[int, deque[_LastOrder]] = defaultdict(lambda: deque(maxlen=_MOST_BATCHES))
        # What the node of this subscription was told. It has the same chain once it has shown a later order.
        self._told: dict[int, _LastOrder] = {}
        # Each publisher's orders below this number are on the tape.
        self.confirmed: dict[int, int] = {}
        # The roster that installed each publisher's last holder that was announced.
        self._holders: dict[int, int] = {}
        # A publisher that loses two disks in a row can build on orders that its first restart passed over.
        # A subscriber that followed that restart has yet to see them, and only it knows so.
        self.must_resubscribe = False
        # Each publisher's orders below this number may have been shown, and there is no record of them.
        self._unrecorded: dict[int, int] = {}
        saved = saved or {"version": _VERSION, "cursor": {}}
        if "version" not in saved:
            raise ValueError(
                "positions alone cannot mark repeats, so resume from what `Subscriber.save` returned; to go"
                " on from positions that an earlier release left, pass {'version': 1, 'cursor': positions}"
            )
        if saved["version"] != _VERSION:
            raise ValueError(f"the saved cursor's version is not {_VERSION}")
        # Unknown in what 0.2.0 saved.
        self.venue: str | None = saved.get("venue")
        try:
            # Saved as JSON, the publishers come back as text.
            self.positions: dict[int, int] = {int(key): next for key, next in saved["cursor"].items()}
            for key, memory in saved.get("memory", {}).items():
                self._jumps[int(key)].extend(range(start, end) for start, end in memory["jumps"])
                self._abandoned[int(key)] = dict.fromkeys(split(_decode(memory["abandoned"])))
                self._recent[int(key)] = Recent(
                    Stretch(it["first"], it["second"], _decode(it["orders"])) for it in memory["recent"]
                )
                if "holder" in memory:
                    self._holders[int(key)] = int(memory["holder"])
                if "confirmed" in memory:
                    self.confirmed[int(key)] = int(memory["confirmed"])
                if "unrecorded" in memory:
                    self._unrecorded[int(key)] = int(memory["unrecorded"])
                if last := memory.get("last"):
                    self.last[int(key)] = int(last["sequence"]), _decode_batch(last["batch"])
                if "earlier" in memory:
                    self._earlier[int(key)].extend(
                        _BATCH.iter_unpack(b64decode(memory["earlier"], validate=True))
                    )
            self.copies = Copies(saved)
            if _lacks_records(saved):
                self._unrecorded = dict(self.positions)
        except (AttributeError, KeyError, TypeError, struct.error) as error:
            raise ValueError(f"the saved cursor is damaged: {error!r}") from error

    def save(self, brief: bool = False) -> dict[str, Any]:
        def memory(publisher: int) -> dict[str, Any]:
            sequence, batch = self.last.get(publisher, _NO_ORDER)
            confirmed = self.confirmed.get(publisher)
            earlier = b"".join(_BATCH.pack(*it) for it in self._earlier.get(publisher, ()))
            return {
                "jumps": [[jump.start, jump.stop] for jump in self._jumps[publisher]],
                "abandoned": b64encode(b"".join(sorted(self._abandoned[publisher]))).decode(),
                "recent": [
                    {"first": it.first, "second": it.second, "orders": b64encode(it.marks).decode()}
                    for it in self._recent[publisher].since(confirmed if brief and confirmed else 0)
                ],
                **({"holder": self._holders[publisher]} if publisher in self._holders else {}),
                **({"last": {"sequence": sequence, "batch": batch.hex()}} if batch else {}),
                **({"earlier": b64encode(earlier).decode()} if earlier else {}),
                **({} if confirmed is None else {"confirmed": confirmed}),
                **({} if self.can_undo(publisher, 0) else {"unrecorded": self._unrecorded[publisher]}),
            }

        return {
            "version": _VERSION,
            **({} if self.venue is None else {"venue": self.venue}),
            "cursor": {str(publisher): next for publisher, next in self.positions.items()},
            "memory": {str(publisher): memory(publisher) for publisher in self.positions},
            **self.copies.save(),
        }

    def unknown(self) -> dict[int, int]:
        """The positions before which it cannot tell what it was shown, where that may yet be abandoned."""
        ends = {key: min(end, self.positions.get(key, 0)) for key, end in self._unrecorded.items()}
        return {key: end for key, end in ends.items() if end > self.confirmed.get(key, 0)}

    def can_undo(self, publisher: int, start: int) -> bool:
        """Whether it has a record of every order of the publisher that was shown, from that number on."""
        return self._unrecorded.get(publisher, 0) <= max(start, self.confirmed.get(publisher, 0))

    def begin_subscription(self) -> dict[int, _LastOrder]:
        """The last orders, which the node has yet to compare with its own."""
        self._told = dict(self.last)
        return self._told

    def widen(self, lost: Abandoned) -> tuple[Abandoned, Gap | None] | None:
        """None, unless the node cannot have compared the orders before these. A new subscription must
        then have it do so. The gap, which is told second, is over those that no kept hash covers."""
        publisher, start, last = lost.publisher, lost.start, self.last.get(lost.publisher)
        if last is not self._told.get(publisher) or start >= self.positions.get(publisher, 0):
            return None
        if not self._has_unconfirmed(publisher, 0, start):
            return None
        kept = [
            it + 1 for it, batch in (*self._earlier[publisher], last or _NO_ORDER) if batch and it < start
        ]
        if not kept:
            return lost, self.widen_gap(Gap(publisher, start, start))
        # The next batch lies across the abandonment's start, so it is not of the chain.
        linked = max(*kept, self.confirmed[publisher])
        is_lost = self._has_unconfirmed(publisher, linked, start) and self.can_undo(publisher, linked)
        return Abandoned(publisher, linked, lost.end) if is_lost else lost, None

    def widen_gap(self, gap: Gap) -> Gap:
        """Nothing will link the unconfirmed orders just before a gap to the chain, so it covers them too.
        They are not abandoned, since the tape may well have them."""
        if self._has_unconfirmed(gap.publisher, 0, gap.start):
            return Gap(gap.publisher, self.confirmed[gap.publisher], gap.end)
        return gap

    def _has_unconfirmed(self, publisher: int, start: int, end: int) -> bool:
        """Whether an order from `start` up to `end` has been shown, and is not known to be on the tape."""
        if (confirmed := self.confirmed.get(publisher)) is None:
            return False
        return any(it.first < end for it in self._recent[publisher].since(max(start, confirmed)))

    def confirm(self, ends: Mapping[int, int]) -> None:
        """Takes in how far orders are on the tape. If it is interrupted, it can be begun again."""

        def change(it: Copies) -> None:
            for publisher, end in ends.items():
                it.confirm(publisher, end)

        self.copies.make_change()
        self.copies.change = change
        self.confirmed |= {key: max(end, self.confirmed.get(key, 0)) for key, end in ends.items()}
        for publisher, end in ends.items():
            earlier = self._earlier.get(publisher)
            while earlier and earlier[0][0] < end:
                earlier.popleft()

    def admit(self, event: Event) -> bool:
        """Moves past `event`, and marks it if it is an order that stands again. False if it was past it."""
        match event:
            case Order():
                return self.admit_order(event)
            case Gap(publisher, _, end):
                self._earlier.pop(publisher, None)
                self.positions[publisher], self.last[publisher] = end, _NO_ORDER
                self.confirmed[publisher] = end
            case Restart(publisher, next):
                self.copies.make_change()
                self._earlier.pop(publisher, None)
                self._jumps[publisher] += (range(self.positions.get(publisher, 0), next),)
                self.positions[publisher], self.copies.change = next, lambda it: it.confirm(publisher, next)
                self.confirmed[publisher] = next
            case Abandoned(publisher, start) | Superseded(publisher, start):
                moves, change = self.copies.withdraw(event, self.positions.get(publisher, 0))
                if moves:
                    self._abandon(publisher, start, change)
                else:
                    self.copies.change = change
            case Health():
                self.copies.is_node_level = event.caught_up and event.confirming
            # A node that cannot see from the position that the subscriber was told tells it again.
            case KeyReplaced(publisher, _, roster):
                if roster <= self._holders.get(publisher, -1):
                    return False
                self.positions.setdefault(publisher, 0)
                self._holders[publisher] = roster
        return True

    def admit_order(self, order: Order) -> bool:
        publisher = order.publisher
        if order.sequence < self.positions.get(publisher, 0):
            return False
        abandoned, its_mark = self._abandoned[publisher], mark(order)
        if (firm := order.firm) is None and order.other_firms:
            firm = order.other_firms[0]
        if firm is not None:
            judged = self.copies.judge(order, firm)
        last = self.last.get(publisher, _NO_ORDER)
        if last[1] and last[1] != order.batch and self.confirmed.get(publisher, last[0] + 1) <= last[0]:
            self._earlier[publisher].append(last)
        # A repeat is remembered too, since it can be abandoned in its turn.
        self._recent[publisher].push(order, its_mark)
        self.positions[publisher] = order.sequence + 1
        self.last[publisher] = order.sequence, order.batch
        if firm is not None:
            order.repeat, self.copies.change = judged
        if its_mark in abandoned:
            del abandoned[its_mark]
            order.repeat = True
        return True

    def _abandon(self, publisher: int, start: int, change: Change) -> None:
        position, jumps = start, self._jumps[publisher].copy()
        while jumps and start < jumps[-1].stop:
            position = min(position, jumps.pop().start)
        tail, abandoned = self._recent[publisher].tail(start), self._abandoned[publisher]
        if len(abandoned) + len(tail) > 2 * MAX_UNCONFIRMED:
            abandoned = {}
        marks = dict.fromkeys(tail)
        last, earlier = self.last.get(publisher, _NO_ORDER), self._earlier[publisher].copy()
        while last[1] and last[0] >= position:
            last = earlier.pop() if earlier else _NO_ORDER
        # The subscriber may have begun after the jump.
        leaves_its_epoch = self.positions.get(publisher, 0) - start > MAX_UNCONFIRMED
        must_resubscribe = leaves_its_epoch or len(jumps) < len(self._jumps[publisher])
        self._recent[publisher].truncate(start, len(tail))
        abandoned |= marks
        self.positions[publisher], self._jumps[publisher] = position, jumps
        self.last[publisher], self._earlier[publisher] = last, earlier
        self.must_resubscribe, self._abandoned[publisher] = must_resubscribe, abandoned
        if publisher in self.confirmed and position < self.confirmed[publisher]:
            self.confirmed[publisher] = position
        if publisher in self._unrecorded and position < self._unrecorded[publisher]:
            self._unrecorded[publisher] = position
        self.copies.change = change


def _lacks_records(saved: Mapping[str, Any]) -> bool:
    """Whether it has passed orders without keeping what an abandonment needs. Up to release 0.4.0, no cursor
    kept the numbers of a writer's orders, and a brief one kept no order at all."""
    memories = saved.get("memory", {}).values()
    if saved.get("unconfirmed") or any("confirmed" in it or "unrecorded" in it for it in memories):
        return False
    has_read = saved.get("venue") is None or any(it.get("last") or it["jumps"] for it in memories)
    return bool(saved.get("writers")) or (has_read and not any(it["recent"] for it in memories))


def _decode(text: str) -> bytearray:
    marks = bytearray(b64decode(text, validate=True))
    if len(marks) % MARK_BYTES:
        raise ValueError("the saved cursor is damaged: a list of orders is cut short")
    return marks


def _decode_batch(text: str) -> bytes:
    if len(batch := bytes.fromhex(text)) != 16:
        raise ValueError("the saved cursor is damaged: a `batch` is 32 hex digits")
    return batch
