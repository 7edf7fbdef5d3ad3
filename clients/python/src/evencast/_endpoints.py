"""Which of a target's endpoints a client uses. Each is judged by its own answers.

The Rust library's `endpoints.rs` has the same rules, and `journal/choosing-an-endpoint.md` gives the reasons.
"""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

from . import _wire
from ._attempt import Attempt
from ._connection import Connection, Fitness, Target, is_the_nodes
from ._errors import Rejected, TooOld

# How long one endpoint is dialled alone. After that the next is dialled too.
_HEAD_START_S = 0.4
# Five round trips across the world. An endpoint that is silent for longer holds up no other.
ANSWER_TIME_S = 1.5
_FIRST_PAUSE_S = 0.01
_LONGEST_PAUSE_S = 0.25
# Before an endpoint is asked again that will most likely say the same.
_REST_S = 1.0
# A node that is fit, and has not caught up after so many rests, never will.
_MOST_RESTS = 90
_TAPE_ONLY = _wire.Closed("tape_only")
_OTHER_NODE = (
    "another node now answers at this address, and an unknown order that the first has taken could count "
    "after any that went there"
)

_Told = TypeVar("_Told")


class Useless(ConnectionError):
    """The node answers, but does not give this client what it came for."""


@dataclass(slots=True, eq=False)
class _Slot:
    target: Target
    # In the present search: whether it has answered, and how fit it was unless it failed.
    is_heard: bool = False
    fitness: Fitness | None = None
    # It stands until the endpoint is used again, or any serves.
    last_word: Exception | None = None
    # Zero, or its place among the endpoints that were left as useless since one served.
    let_down: int = 0
    # How often it was left to catch up while it was fit, since one served.
    rests: int = 0
    attempt: Attempt | None = None
    # When the attempt began, or the next will.
    due: float = 0.0
    pause_s: float = 0.0


class Nodes:
    """For one thread, though any may close it. A signal's handler may raise in any of its methods."""

    def __init__(self, target: Target, *, takes_archives: bool = False, venue: str | None = None) -> None:
        self.target = target
        # None until the client's first connection is made. Until then no failure is retried.
        self.venue = venue
        # Called on another thread, when `find` has more to do.
        self.on_news: Callable[[], None] = lambda: None
        self._slots = [_Slot(it) for it in target.each()]
        self.has_others = len(self._slots) > 1
        self._takes_archives = takes_archives
        # The one in use, or last used.
        self._current = self._slots[-1]
        self._is_searching = False
        self._news = threading.Lock()

    def connect(self, begin: Callable[[Connection], _Told]) -> tuple[Connection, _Told]:
        """The first connection on which `begin` succeeds. From then on only its venue will do."""
        try:
            while True:
                if connection := self.find(_REST_S):
                    try:
                        told = begin(connection)
                        break
                    except BaseException as error:
                        connection.close()
                        if not is_the_nodes(error):
                            raise
                        self.leave(error)
        finally:
            self.stop_searching()
        self.venue = connection.welcome.venue
        self.handle_service()
        return connection, told

    def handle_service(self) -> None:
        """The client has got something that it wanted, so what the endpoints said before is out of date."""
        for slot in self._slots:
            slot.last_word, slot.let_down, slot.rests = None, 0, 0

    def better_than(self, connection: Connection) -> Fitness | None:
        """What an endpoint must be, for a client to leave this connection for it."""
        may_gain = self.has_others and connection.fitness < Fitness.FIT
        return Fitness(connection.fitness + 1) if may_gain else None

    def has_met(self, least: Fitness) -> bool:
        """Whether the present search has met such an endpoint."""
        return self._is_searching and any(it.fitness and it.fitness >= least for it in self._slots)

    def distrust(self) -> None:
        """Whatever the endpoint in use says of itself, every other now comes before it."""
        self._current.let_down = 1 + max(it.let_down for it in self._slots)

    def place(self) -> int:
        """Of the endpoint in use, among the target's."""
        return [it is self._current for it in self._slots].index(True)

    def leave(self, error: Exception) -> None:
        """The connection in use has ended. It raises only once every endpoint has had its last word."""
        self.stop_searching()
        if _is_final(error) or isinstance(error, Useless):
            self.distrust()
        if not isinstance(error, Useless):
            self._handle_failure(self._current, error)

    def leave_to_catch_up(self, error: Exception, fitness: Fitness) -> None:
        """The same, for an error that is final unless the node has yet to read a block."""
        self._current.rests += fitness is Fitness.FIT
        self.leave(error if self._current.rests > _MOST_RESTS else Useless())
        self._current.pause_s = _REST_S

    def stop_searching(self) -> None:
        if self._is_searching:
            for slot in self._slots:
                attempt, slot.attempt, slot.pause_s = slot.attempt, None, _FIRST_PAUSE_S
                if attempt:
                    attempt.close()
            self._is_searching = False

    def find(
        self,
        timeout_s: float = 0.0,
        least: Fitness = Fitness.UNFIT,
        bound_to: Callable[[], int | None] = lambda: None,
    ) -> Connection | None:
        """The best endpoint that is at least so fit, or `None` if the search goes on. It may return early."""
        if not self._is_searching:
            # When the whole tape stops, its nodes do not all notice at once.
            has_only_stalled = least is Fitness.FIT and not self._current.let_down
            self._begin_search(_REST_S if has_only_stalled else 0.0)
        if wait_s := min(timeout_s, self._dial()):
            self._news.acquire(timeout=wait_s)
        for slot in self._slots:
            if slot.attempt and (outcome := slot.attempt.outcome()):
                slot.attempt = None
                if found := self._judge(slot, outcome, least, bound_to()):
                    return found
        self._dial()
        return None

    def find_instead(
        self, least: Fitness | None, bound_to: Callable[[], int | None] = lambda: None
    ) -> Connection | None:
        """A step of a search beside the connection in use, which outlasts any failure of that search."""
        if least is None:
            self.stop_searching()
            return None
        with suppress(Rejected):
            return self.find(0.0, least, bound_to)
        return None

    def _begin_search(self, delay_s: float) -> None:
        """It begins with the endpoint after the one that was last used."""
        now, after = time.monotonic(), self._slots.index(self._current) + 1
        for slot in self._slots[after:] + self._slots[:after]:
            slot.is_heard, slot.fitness, slot.due = bool(slot.last_word), None, now + _REST_S
            if not slot.last_word:
                slot.due = now + delay_s + slot.pause_s
                delay_s += _HEAD_START_S
        self._is_searching = True

    def _dial(self) -> float:
        """Begins the attempts that are due. Returns the time until the next is."""
        now, wait_s = time.monotonic(), math.inf
        for slot in self._slots:
            if slot.attempt or (self.venue is None and slot.last_word):
                continue
            if slot.due > now:
                wait_s = min(wait_s, slot.due - now)
            else:
                slot.due, slot.attempt = now, Attempt(slot.target, self._ring)
        return wait_s

    def _ring(self) -> None:
        with suppress(RuntimeError):
            self._news.release()
        self.on_news()

    def _judge(
        self, slot: _Slot, outcome: Connection | Exception, least: Fitness, only: int | None
    ) -> Connection | None:
        now = time.monotonic()
        if isinstance(outcome, Connection) and (fault := self._fault(outcome, only)):
            outcome.close()
            outcome = fault
        if isinstance(outcome, Connection):
            fitness = outcome.fitness
            is_best = self._is_best(slot, fitness, now) if only is None else only == outcome.welcome.node
            if fitness >= least and is_best:
                self.stop_searching()
                self._current, slot.last_word = slot, None
                return outcome
            outcome.close()
            will_say_the_same = fitness < least
            slot.is_heard, slot.fitness = True, None if will_say_the_same else fitness
        else:
            if isinstance(outcome, ValueError) and self.venue is not None:
                # The CA file could be read once, so it may only be in the middle of a renewal.
                outcome = ConnectionError(outcome)
            self._handle_failure(slot, outcome)
            will_say_the_same = _is_final(outcome)
        slot.pause_s = min(max(2 * slot.pause_s, _FIRST_PAUSE_S), _LONGEST_PAUSE_S)
        slot.due = now + (_REST_S if will_say_the_same else slot.pause_s)
        if unasked := [it for it in self._slots if not it.is_heard and it.due > now]:
            min(unasked, key=lambda it: it.due).due = now
        return None

    def _fault(self, connection: Connection, only: int | None) -> Exception | None:
        if self.venue not in (None, connection.welcome.venue):
            return Rejected("a node of another venue now answers at this address")
        if self.has_others and not self._takes_archives and connection.is_an_archives:
            return _TAPE_ONLY.error()
        if not self.has_others and only not in (None, connection.welcome.node):
            return Rejected(_OTHER_NODE)
        return None

    def _is_best(self, slot: _Slot, fitness: Fitness, now: float) -> bool:
        """No other endpoint is better, or may yet turn out to be."""
        for other in self._slots:
            at_best = other.fitness if other.is_heard else Fitness.FIT
            is_a_rival = other is not slot and now < other.due + ANSWER_TIME_S
            if is_a_rival and at_best and (-other.let_down, at_best) > (-slot.let_down, fitness):
                return False
        return True

    def _handle_failure(self, failed: _Slot, error: Exception) -> None:
        failed.is_heard, failed.fitness = True, None
        if _is_final(error) or self.venue is None:
            failed.last_word = error
        if len(errors := [it.last_word for it in self._slots if it.last_word]) == len(self._slots):
            self.stop_searching()
            for slot in self._slots:
                slot.last_word, slot.pause_s = None, _LONGEST_PAUSE_S
            raise most_telling(errors)


def most_telling(errors: list[Exception]) -> Exception:
    """Of one error from each endpoint, the one that speaks for all. It is final only if all are."""

    def rank(error: Exception) -> tuple[bool, bool, int]:
        is_an_archives = error.args == _TAPE_ONLY.error().args
        return _is_final(error), is_an_archives, error.first if isinstance(error, TooOld) else 0

    return min(errors, key=rank)


def _is_final(error: Exception) -> bool:
    return not isinstance(error, OSError)
