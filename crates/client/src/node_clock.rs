//! The node's clock, as its heartbeats show it here. By it a subscriber tells that an order has gone stale on
//! the way from the node, or while its own program was busy or stopped.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::{Event, WallTime};

/// A minute's worth. Those of a backlog do not count, since its age would pass for a difference between the clocks.
const HEARTBEATS: u32 = 120;

#[derive(Default)]
pub(crate) struct NodeClock {
    /// The least by which this host's clock was ahead of a heartbeat, in the last run of them and in this one.
    leads_ns: [Option<i64>; 2],
    heartbeats: u32,
    /// Whether the subscriber has had to wait for the node since the last heartbeat.
    pub has_waited: bool,
    /// To the node and back.
    pub round_trip: Duration,
}

pub(crate) fn wall_clock() -> WallTime {
    WallTime::ZERO + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

impl NodeClock {
    /// Call it as the trader gets `event`, which is `now` by this host's clock.
    pub fn handle_event(&mut self, now: WallTime, event: &mut Event) {
        match event {
            Event::Heartbeat { time } => {
                let [before, least] = &mut self.leads_ns;
                let counts = std::mem::take(&mut self.has_waited);
                self.heartbeats += u32::from(counts);
                if counts && self.heartbeats.is_multiple_of(HEARTBEATS) {
                    *before = least.take();
                }
                *least = Some(now.nanos_after(*time).min(least.unwrap_or(i64::MAX)));
            }
            Event::Order(order) => {
                if let Some(lead_ns) = self.leads_ns.into_iter().flatten().min() {
                    // Part of the lead is the way from the node, and no difference between the clocks.
                    let way = (self.round_trip / 2).min(Duration::from_nanos(lead_ns.unsigned_abs()));
                    let at_node = WallTime::from_nanos(now.as_nanos().saturating_sub_signed(lead_ns)) + way;
                    order.arrival = order.arrival.when_had(at_node, order.instant, order.arrived);
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Arrival, NodeId, Order, OrderId};

    fn at(ms: u64) -> WallTime {
        WallTime::from_nanos(ms * 1_000_000)
    }

    /// The node wrote a heartbeat and an order at `node_ms`, and the trader has them at `local_ms`.
    fn arrival(clock: &mut NodeClock, node_ms: u64, local_ms: u64) -> Arrival {
        let (publisher, id, instant) = (NodeId(1), OrderId(1), at(node_ms));
        let (arrival, bytes) = (Arrival::OnTime, Default::default());
        let mut order = Event::Order(Order {
            publisher,
            sequence: 1,
            id,
            instant,
            arrived: instant,
            arrival,
            repeat: false,
            bytes,
        });
        clock.handle_event(at(local_ms), &mut Event::Heartbeat { time: at(node_ms) });
        clock.handle_event(at(local_ms), &mut order);
        let Event::Order(order) = order else { unreachable!() };
        order.arrival
    }

    #[test]
    fn orders_that_waited_for_the_trader_are_late_whatever_its_clock_says() {
        for skew_ms in [0, 70_000] {
            let clock = &mut NodeClock::default();
            assert_eq!(arrival(clock, 1000, 1000 + skew_ms), Arrival::OnTime);
            assert!((3..42).all(|beat| arrival(clock, 500 * beat, 21_000 + skew_ms) == Arrival::Late));
            assert_eq!(arrival(clock, 21_000, 21_004 + skew_ms), Arrival::OnTime);
        }
    }

    #[test]
    fn a_clock_that_has_stepped_is_followed_within_two_minutes() {
        let clock = &mut NodeClock::default();
        arrival(clock, 0, 0);
        let late = (1..300).filter(|beat| {
            clock.has_waited = true;
            arrival(clock, 500 * beat, 500 * beat + 9000) == Arrival::Late
        });
        assert_eq!(late.max(), Some(239));
    }

    #[test]
    fn a_backlog_stays_late_however_long_it_is() {
        let clock = &mut NodeClock::default();
        arrival(clock, 0, 0);
        assert!((1..1000).all(|beat| arrival(clock, 500 * beat, 500 * beat + 9000) == Arrival::Late));
    }

    #[test]
    fn the_way_from_the_node_counts_but_a_slow_greeting_on_one_host_does_not() {
        for (way_ms, expected) in [(20, Arrival::Late), (0, Arrival::OnTime)] {
            let clock = &mut NodeClock { round_trip: Duration::from_millis(40), ..NodeClock::default() };
            assert_eq!(arrival(clock, 1000, 1000 + way_ms), expected);
        }
    }
}
