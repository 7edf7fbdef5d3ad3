"""An engine's state after one block, and the orders in which firms attest it."""

import hashlib
import heapq
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Self

from . import _wire
from ._blocks import Block, Lacking, Piece, TapeOrder
from ._connection import Connection, Endpoints, Target
from ._endpoints import most_telling
from ._errors import Rejected, TooOld
from ._evidence import fetch_roster
from ._tape import Tape
from ._tls import CaFile

_PREFIX = b"\0evencast snapshot "
_ENGINE = r"[A-Za-z0-9._-]{1,24}"
_ATTESTATION = re.compile(
    _PREFIX + rb"(%b) (0|[1-9]\d{0,18}) ([0-9a-f]{64}) ([0-9a-f]{64})" % _ENGINE.encode()
)
_KEPT = 8
# A draft of this age was left by a crash.
_DEAD_DRAFT_S = 3600
# The search reads this many of the last blocks, and then twice as many, up to about two busy hours.
_FIRST_SEARCHED = 128
_MOST_SEARCHED = 1 << 17
# The search keeps so many of each clerk's attestations, by the highest blocks, and nobody else's.
_KEPT_OF_A_CLERK = 1024
_SILENCE_LIMIT_S = 10.0

# The block's number and hash, and the SHA-256 of the state.
_Claim = tuple[int, str, str]


@dataclass(frozen=True)
class Snapshot:
    """`data` is the engine's state after the block with that number and hash. Replicas must make the same."""

    engine: str
    block: int
    hash: str
    data: bytes = field(repr=False)

    def __post_init__(self) -> None:
        _check_name(self.engine)
        if not _ATTESTATION.fullmatch(self.attestation):
            raise ValueError("a snapshot takes its block's `number` and `hash`")

    @cached_property
    def sha256(self) -> str:
        return hashlib.sha256(self.data).hexdigest()

    @property
    def attestation(self) -> bytes:
        """Publish this as an order, with a token that has the scope `attest`."""
        return _PREFIX + f"{self.engine} {self.block} {self.hash} {self.sha256}".encode()

    def disputed_in(self, block: Block) -> set[int]:
        """The members that attest, in this later block, another state after this snapshot's block."""
        own = self.block, self.hash, self.sha256
        return {by for by, it in _claims(self.engine, block.orders) if it[:2] == own[:2] and it != own}

    def keep(self, folder: str | os.PathLike[str]) -> None:
        """Writes it where an archive serves it from, and deletes the engine's older ones.

        Replicas may share the folder.
        """
        draft = Path(folder, f"{self.engine}.{os.urandom(8).hex()}.draft")
        try:
            with draft.open("wb") as file:
                file.write(self.data)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(Path(folder, f"{self.sha256}.{self.engine}"))
        finally:
            draft.unlink(missing_ok=True)
        own = []
        for it in Path(folder).iterdir():
            with suppress(FileNotFoundError):
                if it.name[64:] == f".{self.engine}":
                    own.append((it.stat().st_mtime_ns, it))
                elif it.match(f"{self.engine}.*.draft") and it.stat().st_mtime < time.time() - _DEAD_DRAFT_S:
                    it.unlink()
        for _, old in sorted(own)[:-_KEPT]:
            old.unlink(missing_ok=True)

    @classmethod
    def restore(
        cls, engine: str, endpoint: Endpoints = None, *, credential: str | None = None, ca_file: CaFile = None
    ) -> Self | None:
        """The newest that over a third of the clerks attest, or `None` if they have attested none lately."""
        _check_name(engine)
        target, tried = Target(endpoint, credential, _SILENCE_LIMIT_S, ca_file), set[_Claim]()
        clerks = set(fetch_roster(None, endpoint, credential=credential, ca_file=ca_file).clerks)
        for found in _search(engine, target, clerks):
            backed = [claim for claim, members in found.items() if 3 * len(members) > len(clerks)]
            # Two for one block show that honest engines differ, and neither is trusted then.
            counts = Counter(block for block, _, _ in backed)
            for claim in sorted({it for it in backed if counts[it[0]] == 1} - tried, reverse=True):
                tried.add(claim)
                if (data := _fetch(engine, claim[2], target)) is not None:
                    return cls(engine, claim[0], claim[1], data)
        if tried:
            raise Rejected(
                f"the clerks attest a snapshot at block {max(tried)[0]}, but no node that was asked has it; "
                "an engine must keep its snapshots in the folder `snapshots` of the archive's data directory"
            )
        return None


def _check_name(engine: str) -> None:
    if not re.fullmatch(_ENGINE, engine):
        raise ValueError("an engine's name is 1 to 24 of the characters A-Z, a-z, 0-9, '.', '-' and '_'")


def _claims(engine: str, orders: list[TapeOrder]) -> Iterator[tuple[int, _Claim]]:
    for order in orders:
        it = order.data[:1] == b"\0" and not order.void and _ATTESTATION.fullmatch(order.data)
        if it and it[1].decode() == engine:
            yield order.publisher, (int(it[2]), it[3].decode(), it[4].decode())


class _Found:
    def __init__(self, clerks: set[int]) -> None:
        self._by_clerk = {it: set[_Claim]() for it in clerks}

    def add(self, member: int, claim: _Claim) -> None:
        if (own := self._by_clerk.get(member)) is not None:
            own.add(claim)
            if len(own) > 2 * _KEPT_OF_A_CLERK:
                self._by_clerk[member] = set(heapq.nlargest(_KEPT_OF_A_CLERK, own))

    def drop_given_up(self, hashes: Mapping[int, str]) -> None:
        for own in self._by_clerk.values():
            own -= {it for it in own if hashes.get(it[0], it[1]) != it[1]}

    def by_claim(self) -> dict[_Claim, set[int]]:
        found = defaultdict[_Claim, set[int]](set)
        for clerk, own in self._by_clerk.items():
            for claim in heapq.nlargest(_KEPT_OF_A_CLERK, own):
                found[claim].add(clerk)
        return found


def _search(engine: str, target: Target, clerks: set[int]) -> Iterator[dict[_Claim, set[int]]]:
    """Which clerks have attested what, after each further stretch of the tape, from its end backwards.

    A claim is given once the search has come back to its block, so that every rival is known, and only if the
    tape has that block. The signers may have given it up.
    """

    def read_from(start: int | None) -> Tape:
        prefixes = [_PREFIX + engine.encode() + b" "]
        return Tape(
            target.endpoint,
            start=start,
            prefixes=prefixes,
            credential=target.credential,
            ca_file=target.ca_file,
        )

    with read_from(None) as tape:
        end = tape.cursor
    found, first, stride = _Found(clerks), max(end - _MOST_SEARCHED, 0), _FIRST_SEARCHED
    while first < end:
        start, hashes = max(end - stride, first), dict[int, str]()
        try:
            with read_from(start) as tape:
                for _, block in zip(range(start, end), tape, strict=False):
                    hashes[block.number] = block.hash
                    for member, claim in _claims(engine, block.orders):
                        if claim[0] < block.number:
                            found.add(member, claim)
        except TooOld as error:
            if error.first <= start:
                raise
            first = error.first
            continue
        found.drop_given_up(hashes)
        yield {claim: members for claim, members in found.by_claim().items() if claim[0] >= start}
        end, stride = start, 2 * stride


def _fetch(engine: str, sha256: str, target: Target) -> bytes | None:
    """From the first node that has the right bytes. It fails only if none answers."""
    errors: list[Exception] = []
    for node in (nodes := target.each()):
        try:
            with closing(Connection(node)) as connection:
                connection.send(_wire.snapshot(engine, bytes.fromhex(sha256)))
                pieces = []
                while not isinstance(message := connection.receive(), Lacking | _wire.Invalid):
                    if isinstance(message, Piece):
                        pieces.append(message.data)
                        if not message.has_more:
                            break
            if isinstance(message, Piece) and hashlib.sha256(data := b"".join(pieces)).hexdigest() == sha256:
                return data
        except (OSError, Rejected) as error:
            errors.append(error)
    if len(errors) == len(nodes):
        raise most_telling(errors)
    return None
