"""A subscriber's place in every publisher's stream."""

from base64 import b64decode, b64encode
from collections import defaultdict, deque
from collections.abc import Mapping
from typing import Any

from ._events import Abandoned, Event, Gap, KeyReplaced, Order, Restart
from ._recent import MARK_BYTES, MAX_UNCONFIRMED, Recent, Stretch, split

_VERSION = 1
_MAX_JUMPS = 16


class Cursor:
    def __init__(self, saved: Mapping[Any, Any]) -> None:
        """From what `save` returned, or from positions alone."""
        self._recent: defaultdict[int, Recent] = defaultdict(Recent)
        # Orders that were shown and then abandoned. A retry would bring them again.
        self._abandoned: defaultdict[int, set[bytes]] = defaultdict(set)
        # The numbers that each publisher's latest restarts passed over.
        self._jumps: defaultdict[int, deque[range]] = defaultdict(lambda: deque(maxlen=_MAX_JUMPS))
        # The roster that installed each publisher's last holder that was announced.
        self._holders: dict[int, int] = {}
        if "version" not in saved:
            saved = {"version": _VERSION, "cursor": saved}
        if saved["version"] != _VERSION:
            raise ValueError(f"the saved cursor's version is not {_VERSION}")
        try:
            # Saved as JSON, the publishers come back as text.
            self.positions: dict[int, int] = {int(key): next for key, next in saved["cursor"].items()}
            for key, memory in saved.get("memory", {}).items():
                self._jumps[int(key)].extend(range(start, end) for start, end in memory["jumps"])
                self._abandoned[int(key)].update(split(_decode(memory["abandoned"])))
                self._recent[int(key)] = Recent(
                    Stretch(it["first"], it["second"], _decode(it["orders"])) for it in memory["recent"]
                )
                if "holder" in memory:
                    self._holders[int(key)] = int(memory["holder"])
        except (AttributeError, KeyError, TypeError) as error:
            raise ValueError(f"the saved cursor is damaged: {error!r}") from error

    def save(self, brief: bool = False) -> dict[str, Any]:
        def memory(publisher: int) -> dict[str, Any]:
            return {
                "jumps": [[jump.start, jump.stop] for jump in self._jumps[publisher]],
                "abandoned": b64encode(b"".join(sorted(self._abandoned[publisher]))).decode(),
                "recent": [
                    {"first": it.first, "second": it.second, "orders": b64encode(it.marks).decode()}
                    for it in (() if brief else self._recent[publisher].stretches)
                ],
                **({"holder": self._holders[publisher]} if publisher in self._holders else {}),
            }

        return {
            "version": _VERSION,
            "cursor": {str(publisher): next for publisher, next in self.positions.items()},
            "memory": {str(publisher): memory(publisher) for publisher in self.positions},
        }

    def admit(self, event: Event) -> bool:
        """Moves past `event`. False if it is an order or a new holder that has been shown before."""
        match event:
            case Order():
                return self.admit_order(event)
            case Gap(publisher, _, end):
                self.positions[publisher] = end
            case Restart(publisher, next):
                self._jumps[publisher].append(range(self.positions.get(publisher, 0), next))
                self.positions[publisher] = next
            case Abandoned(publisher, start):
                self._abandon(publisher, start)
            # A node that cannot see from the position that the subscriber was told tells it again.
            case KeyReplaced(publisher, _, roster):
                if roster <= self._holders.get(publisher, -1):
                    return False
                self._holders[publisher] = roster
                self.positions.setdefault(publisher, 0)
        return True

    def must_resubscribe(self, event: Abandoned) -> bool:
        """A publisher that loses two disks in a row can build on orders that its first restart passed
        over. A subscriber that followed that restart has yet to see them, and only it knows so."""
        return self.positions[event.publisher] < event.start

    def admit_order(self, order: Order) -> bool:
        publisher = order.publisher
        if order.sequence < self.positions.get(publisher, 0):
            return False
        self.positions[publisher] = order.sequence + 1
        # A repeat is remembered too, since it can be abandoned in its turn.
        mark = self._recent[publisher].push(order)
        abandoned = self._abandoned.get(publisher)
        if abandoned and mark in abandoned:
            abandoned.remove(mark)
            return False
        return True

    def _abandon(self, publisher: int, start: int) -> None:
        position, jumps = start, self._jumps[publisher]
        while jumps and start < jumps[-1].stop:
            position = min(position, jumps.pop().start)
        self.positions[publisher] = position
        tail, abandoned = self._recent[publisher].split_off(start), self._abandoned[publisher]
        if len(abandoned) + len(tail) > 2 * MAX_UNCONFIRMED:
            abandoned.clear()
        abandoned |= tail


def _decode(text: str) -> bytearray:
    marks = bytearray(b64decode(text, validate=True))
    if len(marks) % MARK_BYTES:
        raise ValueError("the saved cursor is damaged: a list of orders is cut short")
    return marks
