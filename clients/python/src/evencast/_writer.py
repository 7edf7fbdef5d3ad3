"""A publisher with a name, which may use any of its firm's nodes, and which a standby can take over."""

import math
import os
import re
import time
from contextlib import closing

from . import _wire
from ._attempt import Attempt
from ._conditions import Opening
from ._connection import Connection, Endpoints, Target
from ._endpoints import ANSWER_TIME_S, Nodes, most_telling
from ._errors import OpeningUnknown, Rejected
from ._pending import MARKED
from ._publisher import READY_POLL_S, Publisher
from ._tls import CaFile
from ._turns import OTHER_FIRM, TOO_MANY, Turns
from ._understudy import Understudy

_OPENING_TIMEOUT_S = 30.0


class Writer(Publisher):
    """The tape counts each of its orders once, in the order of the calls, through whichever node they went.

    Making one waits until the tape has given it the name, which fences the firm's last writer of that name. A
    `standby` fences nobody, and waits until the name is free. After `timeout_s` it raises `TimeoutError`. By
    default that is 30 s, or never for a standby. It has then fenced nobody, unless the error is an
    `OpeningUnknown`.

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
        nodes = Nodes(Target(endpoint, credential, silence_limit_s, ca_file))
        self.firm = _firm_of(nodes.target, name, deadline).firm
        opening = Opening(name, 0, round(lease_s * 1000), standby)
        self._ids_end = (int.from_bytes(os.urandom(3)) or 1) << 40 | MARKED
        connection, node = nodes.connect(lambda it: it.welcome.node)
        self._understudy = Understudy(nodes, self.firm, opening)
        self._board = board = self._understudy.board
        self._turns = Turns(self.firm, opening, board, has_other_nodes=nodes.has_others, new_id=self._new_id)
        self._turns.opens_by = deadline
        self._turns.follow(node)
        self._number: int | None = None
        self._start(nodes, connection, self._turns, self._turns.tick_s)
        try:
            while self._number is None:
                if cause := self.ended:
                    # Only the tape can say that an opening which has been sent does not count.
                    if self._turns.may_fence and cause != TOO_MANY:
                        raise OpeningUnknown(f"the opening may still fence the last {name!r}, though {cause}")
                    raise Rejected(cause)
                if time.monotonic() >= deadline:
                    if self._turns.may_fence:
                        raise OpeningUnknown(f"the opening timed out, but may still fence the last {name!r}")
                    raise TimeoutError(f"the tape did not give this writer the name {name!r} in time")
                time.sleep(READY_POLL_S)
        except BaseException:
            self.close()
            raise
        self.number: int = self._number
        """The number of the block in which it opened."""

    @property
    def ended(self) -> str | None:
        """Why it takes no more orders. To go on, make another."""
        return self._turns.ended or ("the writer is closed" if self._is_closing else None)

    def _take_turn(self) -> None:
        super()._take_turn()
        self._board.note_endpoint(self._nodes.place())
        self._board.note_awake(*self._turns.progress())
        self._understudy.keep()
        # Only now, since the program's very next call may be a long one.
        self._number = self._turns.number
        if self._turns.ended:
            self._understudy.report_silence()
            self._handle_end()

    def _handle_end(self) -> None:
        self._understudy.close()

    def _id_for(self, chosen: int | None, wall: float) -> int:
        if chosen is not None:
            # Nothing could tell whether an earlier writer had used it.
            raise ValueError("a writer chooses its orders' ids itself")
        return self._random() << 64 | self._ids_end

    def _new_id(self) -> int:
        return int.from_bytes(os.urandom(8)) << 64 | self._ids_end


def _firm_of(target: Target, name: str, deadline: float) -> _wire.Firm:
    """Asks every node, so that a stranger among them shows now, and not when it is needed."""
    firms: list[_wire.Firm] = []

    def ask(node: Target) -> Connection:
        with closing(Connection(node)) as connection:
            # The time is asked second, so it comes first only from a node that knows no writers.
            connection.send(_wire.writer(name) + _wire.ask_time(0))
            while not isinstance(message := connection.receive(), _wire.Firm):
                # A node does not tell a firm that is changing, and a change waits for the tape.
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"the node did not tell the writer {name!r} its firm in time")
                if isinstance(message, _wire.Time):
                    raise Rejected("the node is of a release that has no writers")
            firms.append(message)
            return connection

    attempts, due = [Attempt(it, lambda: None, ask) for it in target.each()], time.monotonic() + ANSWER_TIME_S
    while not (all(outcomes := [it.outcome() for it in attempts]) or (firms and time.monotonic() > due)):
        time.sleep(READY_POLL_S)
    if not firms:
        raise most_telling([it for it in outcomes if isinstance(it, Exception)])
    if len({it.firm for it in firms}) > 1:
        raise Rejected(OTHER_FIRM)
    return firms[0]
