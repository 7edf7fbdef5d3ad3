"""The node's clock, as its heartbeats show it here.

By it a subscriber tells that an order has gone stale on the way from the node, or while its own program was
busy or stopped.
"""

from ._events import Arrival, Heartbeat, Order

LATE_AFTER_NS = 5_000_000
# A minute's worth. Those of a backlog do not count, since its age would pass for a difference of the clocks.
HEARTBEATS = 120


class NodeClock:
    def __init__(self) -> None:
        # The least by which this host's clock led a heartbeat, in the last run of them and in this one.
        self._leads_ns: list[int] = []
        self._lead_ns: int | None = None
        self._heartbeats = 0
        # Whether the subscriber was waiting when the next heartbeat came.
        self.has_waited = False
        # To the node and back.
        self.round_trip_ns = 0

    def handle_heartbeat(self, now_ns: int, heartbeat: Heartbeat) -> None:
        lead_ns = now_ns - heartbeat.time_ns
        counts, self.has_waited = self.has_waited, False
        self._heartbeats += counts
        if not self._leads_ns or (counts and self._heartbeats % HEARTBEATS == 0):
            self._leads_ns = [*self._leads_ns[-1:], lead_ns]
        self._leads_ns[-1] = min(self._leads_ns[-1], lead_ns)
        self._lead_ns = min(self._leads_ns)

    def judge(self, now_ns: int, order: Order) -> None:
        """Call it as the trader gets `order`."""
        if order.arrival is Arrival.ON_TIME and self._lead_ns is not None:
            # Part of the lead is the way from the node, and no difference between the clocks.
            way_ns = min(self.round_trip_ns // 2, abs(self._lead_ns))
            if now_ns - self._lead_ns + way_ns - min(order.instant_ns, order.arrived_ns) > LATE_AFTER_NS:
                order.arrival = Arrival.LATE
