"""The node's clock, as its heartbeats show it here.

By it a subscriber tells that an order has gone stale on the way from the node, or while its own program was
busy or stopped. A heartbeat that seems old may have waited, or a clock may have moved. Only a question tells
which, since its answer cannot have been written before it was asked.
"""

import time

from ._events import Arrival, Heartbeat, Order

LATE_AFTER_NS = 5_000_000
# A smaller doubt is not worth a question.
_MOMENT_NS = 1_000_000


class SteadyClock:
    """This host's wall clock, less its steps back, which would make stale orders seem fresh.

    The monotonic clock would not do, since it stops while the host is suspended.
    """

    def __init__(self) -> None:
        # The most that the wall clock has been ahead of the monotonic one.
        self._ahead_ns = time.time_ns() - time.monotonic_ns()

    def now_ns(self) -> int:
        wall_ns, moment_ns = time.time_ns(), time.monotonic_ns()
        if wall_ns - moment_ns > self._ahead_ns:
            self._ahead_ns = wall_ns - moment_ns
        return moment_ns + self._ahead_ns


class NodeClock:
    def __init__(self) -> None:
        # How far this host's clock is ahead of a heartbeat that has not waited.
        self._lead_ns: int | None = None
        # To the node and back.
        self.round_trip_ns = 0
        # The round trip was timed on another connection, or before a clock moved. The way may have slowed.
        self.must_time_again = False
        # The lead when the round trip was last timed afresh.
        self._timed_lead_ns: int | None = None
        # How far the node's wall clock is ahead of its heartbeats.
        self.skew_ns = 0

    def handle_reconnection(self) -> None:
        """A new connection's heartbeats begin at the wall clock's time."""
        if self._lead_ns is not None:
            self._lead_ns -= self.skew_ns
        self.skew_ns, self.must_time_again = 0, True

    def handle_heartbeat(self, now_ns: int, heartbeat: Heartbeat) -> bool:
        """True if the node should be asked the time."""
        seen_ns = now_ns - heartbeat.time_ns
        self._lead_ns = seen_ns if self._lead_ns is None else min(self._lead_ns, seen_ns)
        if self._timed_lead_ns is None:
            self._timed_lead_ns = self._lead_ns
        self.must_time_again |= self._timed_lead_ns - self._lead_ns > _MOMENT_NS
        return self.must_time_again or seen_ns - self._lead_ns > _MOMENT_NS or self.seems_far()

    def handle_time(self, now_ns: int, asked_ns: int, time_ns: int) -> bool:
        """The node's clock showed `time_ns` between the other two. True if it should be asked once more."""
        least_ns = asked_ns - time_ns if self._lead_ns is None else max(self._lead_ns, asked_ns - time_ns)
        self._lead_ns = lead_ns = min(least_ns, now_ns - time_ns)
        timed_ns = lead_ns if self._timed_lead_ns is None else self._timed_lead_ns
        # An answer to a question from before a step back says nothing of the way.
        is_afresh = asked_ns <= now_ns and (self.must_time_again or timed_ns - lead_ns > _MOMENT_NS)
        if is_afresh or 0 <= now_ns - asked_ns < self.round_trip_ns:
            self.round_trip_ns, self.must_time_again = now_ns - asked_ns, False
        self._timed_lead_ns = lead_ns if is_afresh else max(timed_ns, lead_ns)
        return is_afresh and self.seems_far()

    def seems_far(self) -> bool:
        """One slow answer may have waited, and only a quicker one shows that."""
        return self.round_trip_ns // 2 > _MOMENT_NS

    def judge(self, now_ns: int, order: Order) -> None:
        """Call it as the trader gets `order`."""
        if order.arrival is Arrival.ON_TIME and self._lead_ns is not None:
            # If every heartbeat so far has waited, the order seems to come before it was written.
            waited_ns = max(
                now_ns - self._lead_ns + self.skew_ns - min(order.instant_ns, order.arrived_ns), 0
            )
            # Half a round trip of the lead is the way from the node, and no difference between the clocks.
            if waited_ns + self.round_trip_ns // 2 > LATE_AFTER_NS:
                order.arrival = Arrival.LATE
