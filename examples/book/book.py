"""A matching engine that any number of firms can run from the tape, each with the same trades."""

import argparse
import heapq
import json
import os
import re
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

import evencast

ORDER = re.compile(rb"(buy|sell) ([1-9]\d{0,8}) at ([1-9]\d{0,8})")
SAVE_EVERY_S = 1
NODE_START_S = 60
ENGINE = "book"
# The orders of such a member may be a thief's or a cheat's, or it can no longer cancel them.
ENDS_ORDERS = evencast.ChangeKind.REMOVED, evencast.ChangeKind.BARRED, evencast.ChangeKind.REVOKED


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
    # Its firm, and its writer's name if it has a writer.
    owner: str | None = None


@dataclass
class Book:
    """It depends on the blocks alone, and has no clock of its own."""

    next_block: int = 0
    last_hash: str | None = None
    last_end_ns: int = 0
    places: int = 0
    bids: list[Resting] = field(default_factory=list)
    asks: list[Resting] = field(default_factory=list)

    def apply(self, block: evencast.Block) -> list[Trade]:
        """Price, then time. It knows orders such as `buy 10 at 99`, and `cancel all`."""
        if block.changes is None:
            raise RuntimeError("the node does not say who its members are")
        trades: list[Trade] = []
        for lapse in block.lapsed:
            self.cancel(f"{lapse.firm}/{lapse.name}")
        for order in block.orders:
            if order.void:
                continue
            owner = f"{order.firm}/{order.writer.name}" if order.writer else str(order.firm)
            if order.data == b"cancel all":
                self.cancel(owner)
            elif parsed := ORDER.fullmatch(order.data):
                name, is_buy = f"{order.publisher}:{order.sequence}", parsed[1] == b"buy"
                trades += self.match(block.number, name, owner, is_buy, int(parsed[2]), int(parsed[3]))
        for change in block.changes:
            if change.kind in ENDS_ORDERS:
                for side in self.bids, self.asks:
                    side[:] = sorted(it for it in side if not it.name.startswith(f"{change.member}:"))
        self.next_block, self.last_hash, self.last_end_ns = block.number + 1, block.hash, block.end_ns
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

    def to_bytes(self) -> bytes:
        """Every replica makes the same, after the same block."""
        return json.dumps(vars(self), default=vars).encode()

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        saved = json.loads(data)
        # Earlier releases kept the recent ids.
        saved.pop("ids", None)
        return cls(**saved | {side: [Resting(**it) for it in saved[side]] for side in ("bids", "asks")})

    def save(self, path: Path) -> None:
        """A crash leaves the old snapshot or the new one."""
        draft = path.with_name(path.name + ".new")
        with draft.open("wb") as file:
            file.write(self.to_bytes())
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)

    @classmethod
    def load(cls, path: Path) -> Self:
        return cls.from_bytes(path.read_bytes()) if path.exists() else cls()


class Attester:
    """Publishes the hash of the book at each multiple of `every_s`, and says whose books differ."""

    def __init__(self, publisher: evencast.Publisher, every_s: int, keep: Path | None) -> None:
        self.publisher, self.every_ns, self.keep = publisher, every_s * 10**9, keep
        self.last: evencast.Snapshot | None = None

    def follow(self, book: Book, block: evencast.Block, end_before_ns: int) -> None:
        if self.last and (members := self.last.disputed_in(block)):
            print(f"nodes {sorted(members)} have another book after block {self.last.block}", file=sys.stderr)
        # A replica that is catching up attests nothing old.
        is_recent = time.time_ns() - block.end_ns < max(self.every_ns, 10 * 10**9)
        if end_before_ns // self.every_ns < block.end_ns // self.every_ns and is_recent:
            self.last = evencast.Snapshot(ENGINE, block.number, block.hash, book.to_bytes())
            if self.keep:
                self.last.keep(self.keep)
            self.publisher.submit(self.last.attestation)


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
    parser.add_argument("--attest", type=int, metavar="SECONDS", help="publish the book's hash this often")
    parser.add_argument("--keep", type=Path, help="an archive's folder for the snapshots that it attests")
    parser.add_argument("--archive", help="with no snapshot, it starts from the newest attested one there")
    options = parser.parse_args()
    book, save_at = Book.load(options.snapshot), 0.0
    if options.archive and not book.next_block:
        restored = evencast.Snapshot.restore(ENGINE, options.archive)
        book = Book.from_bytes(restored.data) if restored else book
    try:
        with open_tape(options.api, book) as tape, ExitStack() as stack:
            publisher = options.attest and stack.enter_context(evencast.Publisher(options.api))
            attester = publisher and Attester(publisher, options.attest, options.keep)
            for block in tape:
                end_before_ns = book.last_end_ns
                trades = [vars(trade) for trade in book.apply(block)]
                if attester:
                    attester.follow(book, block, end_before_ns)
                # After a crash the blocks since the snapshot are printed again, with the same trades.
                print(json.dumps({"block": block.number, "hash": block.hash, "trades": trades}), flush=True)
                if time.monotonic() >= save_at:
                    book.save(options.snapshot)
                    save_at = time.monotonic() + SAVE_EVERY_S
    except evencast.TooOld as error:
        parser.exit(3, f"{error}: delete {options.snapshot}, and start with --archive\n")


if __name__ == "__main__":
    main()
