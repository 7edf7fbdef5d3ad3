"""Reads one engine's attestations from the tape, from its end backwards.

The Rust library's `snapshot/search.rs` has the same rules.
"""

import heapq
import http.client
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import replace

from ._blocks import Block, TapeOrder
from ._connection import Connection, Target
from ._endpoints import ANSWER_TIME_S, most_telling
from ._errors import NoEvidence, Rejected, TooOld
from ._evidence import fetch_page, fetch_roster
from ._members import ChangeKind
from ._tape import Tape

PREFIX = b"\0evencast snapshot "
ENGINE = r"[A-Za-z0-9._-]{1,24}"
ATTESTATION = re.compile(PREFIX + rb"(%b) (0|[1-9]\d{0,18}) ([0-9a-f]{64}) ([0-9a-f]{64})" % ENGINE.encode())
# The search reads this many of the last blocks, and then twice as many, up to about two busy hours.
_FIRST_SEARCHED = 128
MOST_SEARCHED = 1 << 17
# The search keeps so many of each clerk's attestations, by the highest blocks, and nobody else's.
_KEPT_OF_A_CLERK = 1024

# The block's number and hash, and the SHA-256 of the state.
Claim = tuple[int, str, str]


def claims(engine: str, orders: list[TapeOrder]) -> Iterator[tuple[int, Claim]]:
    for order in orders:
        it = order.data[:1] == b"\0" and not order.void and ATTESTATION.fullmatch(order.data)
        if it and it[1].decode() == engine:
            yield order.publisher, (int(it[2]), it[3].decode(), it[4].decode())


class Found:
    def __init__(self, named: set[int]) -> None:
        # The clerks that the newest roster names count whenever they attest, and each committee, by the
        # roster that named it, while it was in office.
        self.benches: dict[int | None, tuple[set[int], range]] = {None: (named, range(2**63))}
        # The last block that has revoked each member's key.
        self.revoked: dict[int, int] = {}
        # With the block in which the clerk attested it.
        self._by_clerk = defaultdict[int, dict[Claim, int]](dict)

    def add(self, member: int, claim: Claim, block: int) -> None:
        if any(member in clerks for clerks, _ in self.benches.values()):
            own = self._by_clerk[member]
            own[claim] = min(block, own.get(claim, block))
            if len(own) > 2 * _KEPT_OF_A_CLERK:
                self._by_clerk[member] = dict(heapq.nlargest(_KEPT_OF_A_CLERK, own.items()))

    def drop_given_up(self, hashes: Mapping[int, str]) -> None:
        for own in self._by_clerk.values():
            for claim in [it for it in own if hashes.get(it[0], it[1]) != it[1]]:
                del own[claim]

    def by_claim(self) -> dict[Claim, dict[int, int]]:
        """A key that was later revoked does not count."""
        found = defaultdict[Claim, dict[int, int]](dict)
        for clerk, own in self._by_clerk.items():
            for claim, block in heapq.nlargest(_KEPT_OF_A_CLERK, own.items()):
                if block > self.revoked.get(clerk, -1):
                    found[claim][clerk] = block
        return found

    def trusted(self, first_block: int) -> list[Claim]:
        """The newest first. Two for one block show that honest engines differ, and neither is trusted."""

        def is_backed(attested_in: dict[int, int]) -> bool:
            return any(
                3 * sum(it in clerks and block in blocks for it, block in attested_in.items()) > len(clerks)
                for clerks, blocks in self.benches.values()
            )

        backed = [it for it, by in self.by_claim().items() if it[0] >= first_block and is_backed(by)]
        counts = Counter(block for block, _, _ in backed)
        return sorted((it for it in backed if counts[it[0]] == 1), reverse=True)


class Search:
    def __init__(self, engine: str, target: Target) -> None:
        # The endpoints that answer, and the error of one that has been left out.
        self.target = target
        self.silence: Exception | None = None
        self._engine, self._stride = engine, _FIRST_SEARCHED
        self._found = Found(self._clerks(None))
        with self._tape(None) as tape:
            self.unread = range(max(tape.cursor - MOST_SEARCHED, 0), tape.cursor)

    def trusted(self) -> list[Claim]:
        """None is until the search has come back to its block, so that every rival is known."""
        return self._found.trusted(self.unread.stop)

    def read_earlier(self) -> bool:
        """False if nothing was left to read."""
        while unread := self.unread:
            blocks = unread[-self._stride :]
            try:
                if self._read(blocks):
                    self.unread, self._stride = range(unread.start, blocks.start), 2 * self._stride
                    return True
            except TooOld as error:
                if error.first <= blocks.start:
                    raise
                self.unread = range(error.first, unread.stop)
        return False

    def _tape(self, start: int | None) -> Tape:
        it, prefixes = self.target, [PREFIX + self._engine.encode() + b" "]
        return Tape(it.endpoint, start=start, prefixes=prefixes, credential=it.credential, ca_file=it.ca_file)

    def _clerks(self, roster: int | None) -> set[int]:
        it = self.target
        return set(fetch_roster(roster, it.endpoint, credential=it.credential, ca_file=it.ca_file).clerks)

    def _read(self, blocks: range) -> bool:
        """False if it must begin again, without an endpoint that is down."""
        self._learn_terms(blocks)
        hashes: dict[int, str] = {}
        with self._tape(blocks.start) as tape:
            while tape.cursor < blocks.stop:
                if isinstance(block := tape.receive(ANSWER_TIME_S), Block):
                    hashes[block.number] = block.hash
                    self._take(block)
                elif self._leave_out_silent():
                    return False
        # The signers may have given the attested block up, and the tape then has another of that number.
        self._found.drop_given_up(hashes)
        return True

    def _take(self, block: Block) -> None:
        for member, claim in claims(self._engine, block.orders):
            if claim[0] < block.number:
                self._found.add(member, claim, block.number)
        for it in block.changes or []:
            if it.kind is ChangeKind.REVOKED:
                self._found.revoked[it.member] = max(block.number, self._found.revoked.get(it.member, 0))

    def _leave_out_silent(self) -> bool:
        """A reader waits for an endpoint that is down, if the others lack its block."""
        answering: list[str] = []
        errors: list[Exception] = []
        for node in self.target.each():
            try:
                Connection(node).close()
                answering += node.endpoints()
            except (OSError, Rejected) as error:
                errors.append(error)
        if not answering:
            raise most_telling(errors)
        if errors:
            self.target, self.silence = replace(self.target, endpoint=answering), most_telling(errors)
        return bool(errors)

    def _committee(self, block: int) -> int | None:
        """A node of release 0.5.0 names none."""
        try:
            return int(fetch_page(f"/v1/committee/{block}", self.target))
        except (NoEvidence, OSError, Rejected, ValueError, http.client.HTTPException):
            return None

    def _learn_terms(self, blocks: range) -> None:
        start, benches = blocks.start, self._found.benches
        while start < blocks.stop and (committee := self._committee(start)) is not None:
            # Most often it is still in office at the end.
            last, end, tried = start, blocks.stop, blocks.stop - 1
            while last + 1 < end:
                last, end = (tried, end) if self._committee(tried) == committee else (last, tried)
                tried = (last + end) // 2
            clerks, term = benches.get(committee) or (self._clerks(committee), range(end))
            benches[committee] = clerks, range(start, term.stop)
            start = end
