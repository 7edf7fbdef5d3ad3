"""A matching engine that any number of firms can run from the tape, each with the same trades."""

import argparse
import fcntl
import heapq
import json
import os
import re
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from typing import Self, TypeVar

import evencast

ORDER = re.compile(rb"(buy|sell) ([1-9]\d{0,8}) at ([1-9]\d{0,8})")
SAVE_EVERY_S = 1
NODE_START_S = 60
ENGINE = "book"
# The orders of such a member may be a thief's or a cheat's, or it can no longer cancel them.
ENDS_ORDERS = evencast.ChangeKind.REMOVED, evencast.ChangeKind.BARRED, evencast.ChangeKind.REVOKED

Client = TypeVar("Client")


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
    # Orders of one time on the tape have one place.
    place: int
    name: str
    size: int
    # Its firm, and its writer's name if it has a writer.
    owner: str | None = None


def take_level(side: list[Resting]) -> list[Resting]:
    """The orders that have the best price and the earliest place, sorted by name."""
    level = [heapq.heappop(side)]
    while side and (side[0].price, side[0].place) == (level[0].price, level[0].place):
        level.append(heapq.heappop(side))
    return level


def share(size: int, level: list[Resting]) -> list[tuple[str, int]]:
    """Fills the orders in proportion to their sizes, each to within one unit. Returns the fills."""
    total, asked, given, fills = sum(it.size for it in level), 0, 0, []
    for order in level:
        asked += order.size
        if fill := size * asked // total - given:
            fills.append((order.name, fill))
            order.size, given = order.size - fill, given + fill
    return fills


def paired(makers: list[tuple[str, int]], takers: list[tuple[str, int]]) -> Iterator[tuple[str, str, int]]:
    """Both lists of fills have the same sum."""
    others, maker, left = iter(makers), "", 0
    for taker, wanted in takers:
        while wanted:
            if not left:
                maker, left = next(others)
            yield maker, taker, (size := min(left, wanted))
            left, wanted = left - size, wanted - size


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
        # Colluders can influence the sequence of a tie, so all of it enters the book before any of it trades.
        for _, tie in groupby((it for it in block.orders if not it.void), attrgetter("time_ns")):
            for order in tie:
                self.enter(order)
            self.places += 1
            trades += self.clear(block.number)
        for change in block.changes:
            self.follow(change)
        self.next_block, self.last_hash, self.last_end_ns = block.number + 1, block.hash, block.end_ns
        return trades

    def enter(self, order: evencast.TapeOrder) -> None:
        owner = f"{order.firm}/{order.writer.name}" if order.writer else str(order.firm)
        if order.data == b"cancel all":
            self.cancel(owner)
        elif parsed := ORDER.fullmatch(order.data):
            side, price = (self.bids, -int(parsed[3])) if parsed[1] == b"buy" else (self.asks, int(parsed[3]))
            name = f"{order.publisher}:{order.sequence}"
            heapq.heappush(side, Resting(price, self.places, name, int(parsed[2]), owner))

    def cancel(self, owner: str) -> None:
        for side in self.bids, self.asks:
            side[:] = sorted(resting for resting in side if resting.owner != owner)

    def clear(self, block: int) -> Iterator[Trade]:
        """The earlier side makes the price. Two that came together meet in the middle, rounded down."""
        while self.bids and self.asks and self.asks[0].price <= -self.bids[0].price:
            bids, asks = take_level(self.bids), take_level(self.asks)
            makers, takers = (bids, asks) if bids[0].place < asks[0].place else (asks, bids)
            is_a_tie = bids[0].place == asks[0].place
            price = (asks[0].price - bids[0].price) // 2 if is_a_tie else abs(makers[0].price)
            size = min(sum(it.size for it in bids), sum(it.size for it in asks))
            for maker, taker, part in paired(share(size, makers), share(size, takers)):
                yield Trade(block, maker, taker, price, part)
            for side, level in (self.bids, bids), (self.asks, asks):
                for order in level:
                    if order.size:
                        heapq.heappush(side, order)

    def follow(self, change: evencast.MemberChange) -> None:
        member = f"{change.member}:"
        if change.kind in ENDS_ORDERS:
            for side in self.bids, self.asks:
                side[:] = sorted(it for it in side if not it.name.startswith(member))
        elif change.kind == evencast.ChangeKind.REGROUPED:
            # Its `cancel all` now comes under the new firm. A writer's lease stays with the old one.
            for it in *self.bids, *self.asks:
                if it.name.startswith(member) and "/" not in (it.owner or ""):
                    it.owner = str(change.firm)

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
        """A crash leaves the old snapshot or the new one. It gives way to a replica that saves there."""
        with open(f"{path}.lock", "w") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return
            with open(draft := f"{path}.new", "wb") as file:
                file.write(self.to_bytes())
                file.flush()
                os.fsync(file.fileno())
            os.replace(draft, path)

    @classmethod
    def load(cls, path: Path) -> Self:
        return cls.from_bytes(path.read_bytes()) if path.exists() else cls()


class Attester:
    """Publishes the hash of the book at each multiple of `every_s`, and says whose books differ."""

    def __init__(self, publisher: evencast.Publisher, options: argparse.Namespace) -> None:
        self.publisher, self.every_ns, self.options = publisher, options.attest * 10**9, options
        self.last: evencast.Snapshot | None = None
        self.sent: list[evencast.Pending] = []

    def follow(self, book: Book, block: evencast.Block, end_before_ns: int) -> None:
        if self.last and (members := self.last.disputed_in(block)):
            print(f"nodes {sorted(members)} have another book after block {self.last.block}", file=sys.stderr)
        while self.sent and self.sent[0].done():
            try:
                self.sent.pop(0).confirmed()
            except evencast.EvencastError as error:
                print(f"an attestation failed: {error!r}", file=sys.stderr)
        # A replica that is catching up attests nothing old.
        is_recent = time.time_ns() - block.end_ns < max(self.every_ns, 10 * 10**9)
        if end_before_ns // self.every_ns < block.end_ns // self.every_ns and is_recent:
            self.last = evencast.Snapshot(ENGINE, block.number, block.hash, book.to_bytes())
            if self.options.keep:
                self.keep(self.last)
            self.sent.append(self.publisher.submit(self.last.attestation))

    def keep(self, snapshot: evencast.Snapshot) -> None:
        snapshot.keep(self.options.keep)
        try:
            snapshot.prune(self.options.keep, self.options.api, credential=self.options.credential)
        except (evencast.EvencastError, OSError) as error:
            print(f"older snapshots stay for now: {error}", file=sys.stderr)


def patiently(connect: Callable[[], Client]) -> Client:
    """An engine may start while its node is restarting."""
    deadline = time.monotonic() + NODE_START_S
    while True:
        try:
            return connect()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def next_blocks(book: Book, options: argparse.Namespace) -> Iterator[evencast.Block]:
    """From the node, and from the archive for as long as the node has retired them."""

    def read(api: str | None, credential: str | None) -> evencast.Tape:
        start, parent = book.next_block, book.last_hash
        return patiently(lambda: evencast.Tape(api, start=start, parent=parent, credential=credential))

    while True:
        try:
            with read(options.api, options.credential) as tape:
                yield from tape
        except evencast.TooOld as error:
            if not options.archive:
                raise
            with read(options.archive, options.archive_credential) as tape:
                for block in tape:
                    yield block
                    if book.next_block >= error.first:
                        break


def first_book(options: argparse.Namespace) -> Book:
    book = Book.load(options.snapshot)
    if options.archive and not book.next_block:
        credential = options.archive_credential
        if restored := evencast.Snapshot.restore(ENGINE, options.archive, credential=credential):
            return Book.from_bytes(restored.data)
        print("the clerks have attested no snapshot lately, so the book starts at block 0", file=sys.stderr)
    return book


def run(options: argparse.Namespace) -> None:
    book, save_at, attester = first_book(options), 0.0, None
    with ExitStack() as stack:
        if options.attest:
            publisher = patiently(lambda: evencast.Publisher(options.api, credential=options.credential))
            attester = Attester(stack.enter_context(publisher), options)
        for block in next_blocks(book, options):
            end_before_ns = book.last_end_ns
            trades = [vars(trade) for trade in book.apply(block)]
            if attester:
                attester.follow(book, block, end_before_ns)
            # After a crash the blocks since the snapshot are printed again, with the same trades.
            print(json.dumps({"block": block.number, "hash": block.hash, "trades": trades}), flush=True)
            if time.monotonic() >= save_at:
                book.save(options.snapshot)
                save_at = time.monotonic() + SAVE_EVERY_S


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("snapshot", type=Path, help="it goes on from this file, which may be another's")
    parser.add_argument("--api", help="the node's client API")
    parser.add_argument("--credential-file", type=Path, help="a token that may read, and attest for --attest")
    parser.add_argument("--attest", type=int, metavar="SECONDS", help="publish the book's hash this often")
    parser.add_argument("--keep", type=Path, help="an archive's folder for the snapshots that it attests")
    parser.add_argument("--archive", help="it gives the first snapshot, and the blocks that the node lacks")
    parser.add_argument("--archive-credential-file", type=Path, help="if the archive takes another token")
    options = parser.parse_args()
    try:
        files = options.credential_file, options.archive_credential_file or options.credential_file
        options.credential, options.archive_credential = (it and it.read_text().strip() for it in files)
        run(options)
    except evencast.TooOld as error:
        if options.archive:
            parser.exit(
                3, f"the archive's tape begins at block {error.first}, so it takes a later snapshot\n"
            )
        parser.exit(3, f"{error}, so name an archive with --archive\n")
    except (evencast.EvencastError, OSError) as error:
        parser.exit(1, f"{error}\n")


if __name__ == "__main__":
    main()
