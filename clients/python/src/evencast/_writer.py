"""A publisher with a name, which may use any of its firm's nodes, and which a standby can take over."""

import math
import os
import re
import time
from contextlib import closing, suppress

from . import _wire
from ._conditions import Opening
from ._connection import HASTE_S, Connection, Endpoints, Target, connect
from ._errors import Rejected
from ._pending import MARKED
from ._publisher import READY_POLL_S, Publisher
from ._tls import CaFile
from ._turns import OTHER_FIRM, Turns

_TICKS_PER_BEAT = 10
_LEAST_AUCTIONS = 3
_OPENING_TIMEOUT_S = 30.0


class Writer(Publisher):
    """The tape counts each of its orders once, in the order of the calls, through whichever node they went.

    Making one waits until the tape has given it the name, which fences the firm's last writer of that name. A
    `standby` fences nobody, and waits until the name is free. After `timeout_s` it raises `TimeoutError`. By
    default that is 30 s, or never for a standby.

    It renews its lease until it is closed, and waits out refusals. A lease lasts three auctions at least.
    """

    def __init__(
        self,
        name: str,
        endpoint: Endpoints = None,
        *,
        lease_s: float = 1.0,
        standby: bool = False,
        timeout_s: float | None = None,
        credential: str | None = None,
        ca_file: CaFile = None,
        silence_limit_s: float = 3.0,
    ) -> None:
        if not re.fullmatch(r"[A-Za-z0-9._-]{1,24}", name):
            raise ValueError("a writer's name is 1 to 24 of the characters A-Z, a-z, 0-9, '.', '-' and '_'")
        if not 0.1 <= lease_s <= 60:
            raise ValueError("a lease is from 0.1 to 60 s")
        if timeout_s is None:
            timeout_s = math.inf if standby else _OPENING_TIMEOUT_S
        deadline = time.monotonic() + timeout_s
        target, told = _firm_of(Target(endpoint, credential, silence_limit_s, ca_file), name)
        self.firm = told.firm
        opening = Opening(name, 0, max(round(lease_s * 1000), _LEAST_AUCTIONS * told.auction_ms), standby)
        self._mark = int.from_bytes(os.urandom(3)) or 1
        self._turns = Turns(
            self.firm, opening, has_other_nodes=len(target.endpoints()) > 1, new_id=self._new_id
        )
        connection = connect(target)
        self._turns.follow(connection.welcome.node)
        self._start(
            connection.target,
            connection.welcome.venue,
            connection,
            self._turns,
            self._turns.beat_s / _TICKS_PER_BEAT,
        )
        try:
            while self._turns.number is None:
                if self.ended:
                    raise Rejected(self.ended)
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"the tape did not give this writer the name {name!r} in time")
                time.sleep(READY_POLL_S)
        except BaseException:
            self.close()
            raise
        self.number = self._turns.number
        """The number of the block in which it opened."""

    @property
    def ended(self) -> str | None:
        """Why it takes no more orders. To go on, make another."""
        return self._turns.ended or ("the writer is closed" if self._is_closing else None)

    def _id_for(self, chosen: int | None) -> int:
        if chosen is not None:
            # Nothing could tell whether an earlier writer had used it.
            raise ValueError("a writer chooses its orders' ids itself")
        return self._new_id()

    def _new_id(self) -> int:
        return int.from_bytes(os.urandom(8)) << 64 | self._mark << 40 | MARKED


def _firm_of(target: Target, name: str) -> tuple[Target, _wire.Firm]:
    """Asks every node, so that a stranger among them shows now, and not when it is needed.

    The target that it returns begins with a node that answers.
    """
    rotations, found = target.rotations(), []
    for rotated in rotations if len(rotations) > 1 else ():
        with suppress(OSError):
            found.append(_ask_firm(Connection(rotated, HASTE_S), name))
    if len({told.firm for _, told in found}) > 1:
        raise Rejected(OTHER_FIRM)
    return found[0] if found else _ask_firm(connect(target), name)


def _ask_firm(connection: Connection, name: str) -> tuple[Target, _wire.Firm]:
    with closing(connection):
        # The time is asked second, so it comes first only from a node that knows no writers.
        connection.send(_wire.writer(name) + _wire.ask_time(0))
        while not isinstance(message := connection.receive(), _wire.Firm):
            if isinstance(message, _wire.Time):
                raise Rejected("the node is of a release that has no writers")
        return connection.target, message
