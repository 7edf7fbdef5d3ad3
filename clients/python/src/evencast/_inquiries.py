"""Only the node that took an order can say what became of it. So a publisher with several nodes asks all."""

import time
from collections import deque

from ._errors import EvencastError, Expired
from ._ledger import SAFE_RETRY_AGE_S
from ._pending import Pending


class _Question(Pending):
    """A retry at one node, which counts as too old to publish."""

    __slots__ = ("_answered", "order")

    def __init__(self, order: Pending, answered: deque["_Question"]) -> None:
        now = time.monotonic()
        super().__init__(
            order.id,
            order._data,
            is_retry=True,
            now=now,
            wall=time.time(),
            timeout_s=order._deadline - now,
            age_s=SAFE_RETRY_AGE_S,
            node=order._node,
        )
        self.order, self._answered = order, answered

    def _finish(self, error: EvencastError | None) -> None:
        super()._finish(error)
        self._answered.append(self)


class Inquiries:
    """It does work only for an answer, so open inquiries cost the publisher's thread nothing."""

    def __init__(self) -> None:
        # How many nodes have yet to answer.
        self.open: dict[Pending, int] = {}
        self._answered: deque[_Question] = deque()

    def question(self, order: Pending) -> Pending:
        """For one more node."""
        self.open[order] = self.open.get(order, 0) + 1
        return _Question(order, self._answered)

    def take_answers(self) -> None:
        while self._answered:
            answer = self._answered.popleft()
            if not (awaited := self.open.pop(order := answer.order, 0)):
                continue
            if not answer._error or isinstance(answer._error, Expired):
                assert answer.publisher is not None and answer._sequence is not None
                order._accept(answer.publisher, answer._sequence)
                order._finish(answer._error)
            elif awaited == 1:
                order._finish(order._failure())
            else:
                self.open[order] = awaited - 1
