"""An engine's state after one block, and the orders in which firms attest it."""

import hashlib
import os
import re
from contextlib import closing
from dataclasses import dataclass, field
from functools import cached_property
from typing import Self

from . import _wire
from ._blocks import Block, Lacking, Piece
from ._connection import Connection, Endpoints, Target
from ._endpoints import most_telling
from ._errors import Rejected
from ._snapshot_folder import Folder, Label
from ._snapshot_search import ATTESTATION, ENGINE, MOST_SEARCHED, PREFIX, Claim, Search, claims
from ._tls import CaFile

_SILENCE_LIMIT_S = 10.0


@dataclass(frozen=True)
class Snapshot:
    """`data` is the engine's state after the block with that number and hash. Replicas must make the same."""

    engine: str
    block: int
    hash: str
    data: bytes = field(repr=False)

    def __post_init__(self) -> None:
        _check_name(self.engine)
        if not ATTESTATION.fullmatch(self.attestation):
            raise ValueError("a snapshot takes its block's `number` and `hash`")

    @cached_property
    def sha256(self) -> str:
        return hashlib.sha256(self.data).hexdigest()

    @property
    def attestation(self) -> bytes:
        """Publish this as an order, with a token that has the scope `attest`."""
        return PREFIX + f"{self.engine} {self.block} {self.hash} {self.sha256}".encode()

    def disputed_in(self, block: Block) -> set[int]:
        """The members that attest, in this later block, another state after this snapshot's block."""
        own = self.block, self.hash, self.sha256
        return {by for by, it in claims(self.engine, block.orders) if it[:2] == own[:2] and it != own}

    def keep(self, folder: str | os.PathLike[str]) -> None:
        """Writes it where an archive serves it from. Replicas may share the folder.

        It deletes only those of the engine's snapshots that are too old for `restore`, so call `prune` next.
        """
        files = Folder(folder, self.engine, self.block)
        files.add(Label(self.block, self.sha256), self.data)
        files.remove(it for it in files.old(self.block) if it.block < self.block - MOST_SEARCHED)

    def prune(
        self,
        folder: str | os.PathLike[str],
        endpoint: Endpoints = None,
        *,
        credential: str | None = None,
        ca_file: CaFile = None,
    ) -> None:
        """Of the engine's snapshots up to this one, leaves the last eight and the newest attested one."""
        files = Folder(folder, self.engine, self.block)
        if all(it.is_spared for it in files.old(self.block)):
            return
        search = Search(self.engine, Target(endpoint, credential, _SILENCE_LIMIT_S, ca_file))
        # The endpoint's tape may be behind the engine's.
        old = files.old(min(self.block, search.unread.stop))
        unsure = [it for it in old if not it.is_spared]
        while unsure and search.unread.stop > unsure[0].block and search.read_earlier():
            if newest := next((it for it in search.trusted() if files.has(it[2])), None):
                spared = Label(newest[0], newest[2], is_spared=True)
                if any(it.sha256 == spared.sha256 for it in old):
                    files.label(spared)
                files.remove(it for it in old if it != spared)
                return
        files.remove(it for it in unsure if it.block >= search.unread.stop)

    @classmethod
    def restore(
        cls, engine: str, endpoint: Endpoints = None, *, credential: str | None = None, ca_file: CaFile = None
    ) -> Self | None:
        """The newest that over a third of the clerks attest, or `None` if they have attested none lately."""
        _check_name(engine)
        search, tried = Search(engine, Target(endpoint, credential, _SILENCE_LIMIT_S, ca_file)), set[Claim]()
        while search.read_earlier():
            for claim in [it for it in search.trusted() if it not in tried]:
                tried.add(claim)
                if (data := _fetch(engine, claim[2], search.target)) is not None:
                    return cls(engine, claim[0], claim[1], data)
        # An endpoint that is down may have what the others lack.
        if search.silence:
            raise search.silence
        if tried:
            raise Rejected(
                f"the clerks attest a snapshot at block {max(tried)[0]}, but no node that was asked has it; "
                "an engine must keep its snapshots in the folder `snapshots` of the archive's data directory"
            )
        return None


def _check_name(engine: str) -> None:
    if not re.fullmatch(ENGINE, engine):
        raise ValueError("an engine's name is 1 to 24 of the characters A-Z, a-z, 0-9, '.', '-' and '_'")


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
