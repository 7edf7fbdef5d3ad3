"""The node's clock, as its heartbeats show it here.

By it a subscriber tells that an order has gone stale on the way from the node, or while its own program was
busy or stopped. A heartbeat that seems old may have waited, or a clock may have moved. Only a question tells
which, since its answer cannot have been written before it was asked.
"""

from ._events import Arrival, Heartbeat, Order

LATE_AFTER_NS = 5_000_000
# A smaller doubt is not worth a question.
_MOMENT_NS = 1_000_000


class NodeClock:
    def __init__(self) -> None:
        # How far this host's clock is ahead of a heartbeat that has not waited.
        self._lead_ns: int | None = None
        # To the node and back.
        self.round_trip_ns = 0
        # The round trip was timed on another connection.
        self.has_reconnected = False

    def handle_heartbeat(self, now_ns: int, heartbeat: Heartbeat) -> bool:
        """True if the node should be asked the time."""
        seen_ns = now_ns - heartbeat.time_ns
        self._lead_ns = seen_ns if self._lead_ns is None else min(self._lead_ns, seen_ns)
        return max(seen_ns - self._lead_ns, self._way_ns(self._lead_ns)) > _MOMENT_NS

    def handle_time(self, now_ns: int, asked_ns: int, time_ns: int) -> None:
        """The node's clock showed `time_ns` between `asked_ns` and `now_ns`."""
        least_ns = asked_ns - time_ns if self._lead_ns is None else max(self._lead_ns, asked_ns - time_ns)
        self._lead_ns = min(least_ns, now_ns - time_ns)
        if self.has_reconnected or 0 <= now_ns - asked_ns < self.round_trip_ns:
            self.round_trip_ns, self.has_reconnected = max(now_ns - asked_ns, 0), False

    def judge(self, now_ns: int, order: Order) -> None:
        """Call it as the trader gets `order`."""
        if order.arrival is Arrival.ON_TIME and self._lead_ns is not None:
            at_node_ns = now_ns - self._lead_ns + self._way_ns(self._lead_ns)
            if at_node_ns - min(order.instant_ns, order.arrived_ns) > LATE_AFTER_NS:
                order.arrival = Arrival.LATE

    def _way_ns(self, lead_ns: int) -> int:
        """The part of the lead that is the way from the node, and no difference between the clocks."""
        return min(self.round_trip_ns // 2, abs(lead_ns))
