"""A limit order book whose trades depend on the set of orders alone, and not on how they arrived."""

import bisect
import hashlib
import heapq
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

import evencast

ORDER = re.compile(rb"(buy|sell) ([1-9]\d{0,8}) at ([1-9]\d{0,8})")

# For each publisher, the first sequence number that is left out. `Subscriber.cursor` is one.
Cut = Mapping[int, int]
Name = tuple[int, int]


@dataclass(frozen=True)
class Trade:
    maker: Name
    taker: Name
    price: int
    size: int


@dataclass(order=True)
class Resting:
    priority: tuple[int, int]
    name: Name = field(compare=False)
    size: int = field(compare=False)


def match(orders: Iterable[evencast.Order]) -> list[Trade]:
    """Price, then time. What is not an order such as `buy 10 at 99` is passed over."""
    sides: dict[int, list[Resting]] = {1: [], -1: []}
    trades = []
    for place, order in enumerate(orders):
        if not (parsed := ORDER.fullmatch(order.data)):
            continue
        sign, size, price = 1 if parsed[1] == b"buy" else -1, int(parsed[2]), int(parsed[3])
        name, facing = (order.publisher, order.sequence), sides[-sign]
        while size and facing and facing[0].priority[0] <= sign * price:
            filled = min(size, facing[0].size)
            trades.append(Trade(facing[0].name, name, abs(facing[0].priority[0]), filled))
            size -= filled
            facing[0].size -= filled
            if not facing[0].size:
                heapq.heappop(facing)
        if size:
            heapq.heappush(sides[sign], Resting((-sign * price, place), name, size))
    return trades


class Replica:
    """Keeps each publisher's stream, and matches any cut of them."""

    def __init__(self) -> None:
        self.streams: defaultdict[int, list[evencast.Order]] = defaultdict(list)
        # The numbers at which each stream went on after a restart.
        self.restarts: defaultdict[int, set[int]] = defaultdict(set)

    def handle(self, event: evencast.Event) -> None:
        match event:
            case evencast.Order():
                self.streams[event.publisher].append(event)
            case evencast.Restart(publisher, first):
                self.restarts[publisher].add(first)
            case evencast.Abandoned(publisher, start):
                self.restarts[publisher] = {it for it in self.restarts[publisher] if it <= start}
                self.streams[publisher] = [it for it in self.streams[publisher] if it.sequence < start]
            case evencast.Gap():
                raise LookupError(f"{event}: this replica must start again from another's snapshot")
            case evencast.Fork(equivocated=True):
                raise LookupError(
                    f"publisher {event.publisher} signed two streams; only a consensus can pick one"
                )

    def has(self, cut: Cut) -> bool:
        """A stream that has merely passed a cut's number may have left out orders that the cut holds."""
        return all(self.has_stood_at(publisher, end) for publisher, end in cut.items())

    def has_stood_at(self, publisher: int, end: int) -> bool:
        stream = self.streams[publisher]
        below = bisect.bisect_left(stream, end, key=lambda it: it.sequence)
        return end in self.restarts[publisher] or end == (stream[below - 1].sequence + 1 if below else 0)

    def trades(self, cut: Cut) -> list[Trade]:
        ranked = []
        for publisher, end in cut.items():
            instant_ns = 0
            for order in self.streams[publisher]:
                if order.sequence < end:
                    # A publisher's clock may step back, and its orders still keep their sequence.
                    instant_ns = max(instant_ns, order.instant_ns)
                    ranked.append(((instant_ns, lot(publisher, instant_ns), order.sequence), order))
        return match(order for _, order in sorted(ranked, key=lambda it: it[0]))


def lot(publisher: int, instant_ns: int) -> bytes:
    """Breaks a tie between publishers, so that a low id is no advantage."""
    return hashlib.blake2b(b"%d %d" % (publisher, instant_ns), digest_size=8).digest()
