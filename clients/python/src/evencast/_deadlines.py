"""Puts a moment of this host's into the node's time, by what the node says alone."""

# The node's clock is taken to count at least so many nanoseconds in one of this host's seconds.
_NODE_NS_PER_S = 999_000_000
# A smaller doubt is not worth a question.
_MOMENT_NS = 1_000_000


class Deadlines:
    """It errs early, since a heartbeat is read only after it was written."""

    def __init__(self, now: float, time_ns: int) -> None:
        # The node's clock had reached `_reached_ns` when this host's showed `_heard`.
        self._heard, self._reached_ns, self._last_beat_ns = now, time_ns, time_ns
        # The last heartbeat said less than those before it. It may have waited, or the node's clock slowed.
        self._is_in_doubt = False
        # When the open question left.
        self._asked: float | None = None
        # An answer has shown that it was slowed, and every heartbeat since has raised the doubt again.
        self._is_slowed = False

    def handle_heartbeat(self, now: float, time_ns: int) -> None:
        reckoned_ns = self.at_node_ns(now) if self._last_beat_ns <= time_ns else time_ns
        self._heard, self._reached_ns, self._last_beat_ns = now, max(reckoned_ns, time_ns), time_ns
        self._is_in_doubt = reckoned_ns - time_ns > _MOMENT_NS
        self._is_slowed &= self._is_in_doubt

    def ask(self, now: float) -> bool:
        """True if the node is to be asked the time now."""
        if asks := self._is_in_doubt and self._asked is None:
            self._is_in_doubt, self._asked = False, now
        return asks

    def handle_time(self, now: float, time_ns: int) -> None:
        """An answer may have waited too, but it cannot have been written before it was asked for."""
        if self._asked is None:
            return
        reckoned_ns = self.at_node_ns(now)
        self._is_slowed |= reckoned_ns > time_ns + int((now - self._asked) * 1e9)
        self._heard, self._asked = now, None
        self._reached_ns = time_ns if self._is_slowed else max(reckoned_ns, time_ns)

    def at_node_ns(self, moment: float) -> int:
        return self._reached_ns + int((moment - self._heard) * _NODE_NS_PER_S)


def widened(margin_s: float) -> float:
    """The time that an order must have left to be sent again, after one more has reached its node too late.

    The node refuses all that follow such an order. If the next try began with one that is nearly as old, a
    backlog would never get through.
    """
    return min(max(2 * margin_s, 0.02), 2.0)
