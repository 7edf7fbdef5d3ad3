"""A matching engine that any number of firms can run from the tape, each with the same trades."""

import argparse
import heapq
import json
import os
import re
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Self

import evencast

ORDER = re.compile(rb"(buy|sell) ([1-9]\d{0,8}) at ([1-9]\d{0,8})")
# A publisher that has lost its disk can send a retried order twice. Its id shows that for this long.
ID_MEMORY_NS = 600 * 10**9
SNAPSHOT_EVERY_NS = 10**9
NODE_START_S = 60


@dataclass(frozen=True)
class Trade:
    """An order is named by its publisher and its sequence number, as in `3:17`."""

    block: int
    maker: str
    taker: str
    price: int
    size: int


@dataclass(order=True)
class Resting:
    # The best price is the lowest, so a bid's is negative.
    price: int
    place: int
    name: str
    size: int
    # Its writer's firm and name, if it has a writer.
    owner: str | None = None


@dataclass
class Book:
    """It depends on the blocks alone, and has no clock of its own."""

    next_block: int = 0
    last_hash: str | None = None
    places: int = 0
    bids: list[Resting] = field(default_factory=list)
    asks: list[Resting] = field(default_factory=list)
    # When each recent id was first seen, the oldest first.
    ids: dict[str, int] = field(default_factory=dict)

    def apply(self, block: evencast.Block) -> list[Trade]:
        """Price, then time. It knows orders such as `buy 10 at 99`, and a writer's `cancel all`."""
        while self.ids and self.ids[oldest := next(iter(self.ids))] < block.end_ns - ID_MEMORY_NS:
            del self.ids[oldest]
        trades: list[Trade] = []
        for lapse in block.lapsed:
            self.cancel(f"{lapse.firm}/{lapse.name}")
        for order in block.orders:
            if order.void:
                continue
            owner = f"{order.firm}/{order.writer.name}" if order.writer else None
            id = f"{order.publisher}:{order.id:x}"
            if owner and order.data == b"cancel all":
                self.cancel(owner)
            elif id not in self.ids and (parsed := ORDER.fullmatch(order.data)):
                self.ids[id] = block.end_ns
                name, is_buy = f"{order.publisher}:{order.sequence}", parsed[1] == b"buy"
                trades += self.match(block.number, name, owner, is_buy, int(parsed[2]), int(parsed[3]))
        self.next_block, self.last_hash = block.number + 1, block.hash
        return trades

    def cancel(self, owner: str) -> None:
        for side in self.bids, self.asks:
            side[:] = sorted(resting for resting in side if resting.owner != owner)

    def match(
        self, block: int, name: str, owner: str | None, is_buy: bool, size: int, price: int
    ) -> Iterator[Trade]:
        own, facing, limit = (self.bids, self.asks, price) if is_buy else (self.asks, self.bids, -price)
        while size and facing and facing[0].price <= limit:
            filled = min(size, facing[0].size)
            yield Trade(block, facing[0].name, name, abs(facing[0].price), filled)
            size -= filled
            facing[0].size -= filled
            if not facing[0].size:
                heapq.heappop(facing)
        if size:
            heapq.heappush(own, Resting(-limit, self.places, name, size, owner))
            self.places += 1

    def save(self, path: Path) -> None:
        """A crash leaves the old snapshot or the new one."""
        draft = path.with_name(path.name + ".new")
        with draft.open("w") as file:
            json.dump(asdict(self), file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)

    @classmethod
    def load(cls, path: Path) -> Self:
        if not path.exists():
            return cls()
        saved = json.loads(path.read_text())
        return cls(**saved | {side: [Resting(**it) for it in saved[side]] for side in ("bids", "asks")})


def open_tape(api: str | None, book: Book) -> evencast.Tape:
    """An engine may start while its node is restarting."""
    deadline = time.monotonic() + NODE_START_S
    while True:
        try:
            return evencast.Tape(api, start=book.next_block, parent=book.last_hash)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("snapshot", type=Path, help="it goes on from this file, which may be another's")
    parser.add_argument("--api", help="the node's client API")
    options = parser.parse_args()
    book, saved_ns = Book.load(options.snapshot), 0
    try:
        with open_tape(options.api, book) as tape:
            for block in tape:
                trades = [asdict(trade) for trade in book.apply(block)]
                # After a crash the blocks since the snapshot are printed again, with the same trades.
                print(json.dumps({"block": block.number, "hash": block.hash, "trades": trades}), flush=True)
                if block.end_ns >= saved_ns + SNAPSHOT_EVERY_NS:
                    book.save(options.snapshot)
                    saved_ns = block.end_ns
    except evencast.TooOld as error:
        parser.exit(3, f"{error}: copy a newer snapshot from another replica to {options.snapshot}\n")


if __name__ == "__main__":
    main()
