//! The node's clock, as its heartbeats show it here. By it a subscriber tells that an order has gone stale on
//! the way from the node, or while its own program was busy or stopped.
//!
//! A heartbeat that seems old may have waited, or a clock may have moved. Only a question tells which, since its answer
//! cannot have been written before it was asked.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::{Event, WallTime};

/// A smaller doubt is not worth a question.
const MOMENT_NS: i64 = 1_000_000;

#[derive(Default)]
pub(crate) struct NodeClock {
    /// How far this host's clock is ahead of a heartbeat that has not waited.
    lead_ns: Option<i64>,
    /// To the node and back.
    pub round_trip: Duration,
    /// The round trip was timed on another connection.
    pub has_reconnected: bool,
}

pub(crate) fn wall_clock() -> WallTime {
    WallTime::ZERO + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

impl NodeClock {
    /// Call it as the trader gets `event`, which is `now` by this host's clock. True if the node should be asked the time.
    pub fn handle_event(&mut self, now: WallTime, event: &mut Event) -> bool {
        match (event, self.lead_ns) {
            (Event::Heartbeat { time }, known_ns) => {
                let seen_ns = now.nanos_after(*time);
                let lead_ns = *self.lead_ns.insert(seen_ns.min(known_ns.unwrap_or(i64::MAX)));
                return seen_ns.saturating_sub(lead_ns).max(self.way_ns()) > MOMENT_NS;
            }
            (Event::Order(order), Some(lead_ns)) => {
                let at_node = now.as_nanos().saturating_sub_signed(lead_ns.saturating_sub(self.way_ns()));
                order.arrival =
                    order.arrival.when_had(WallTime::from_nanos(at_node), order.instant, order.arrived);
            }
            _ => {}
        }
        false
    }

    /// The node's clock showed `time` between `asked` and `now`.
    pub fn handle_time(&mut self, now: WallTime, asked: WallTime, time: WallTime) {
        let least_ns = asked.nanos_after(time).max(self.lead_ns.unwrap_or(i64::MIN));
        self.lead_ns = Some(least_ns.min(now.nanos_after(time)));
        if std::mem::take(&mut self.has_reconnected) || (asked..asked + self.round_trip).contains(&now) {
            self.round_trip = now - asked;
        }
    }

    /// The part of the lead that is the way from the node, and no difference between the clocks.
    fn way_ns(&self) -> i64 {
        (self.round_trip.as_nanos() as i64 / 2).min(self.lead_ns.map_or(0, i64::saturating_abs))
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
    fn a_clock_that_has_stepped_is_followed_after_one_question() {
        let clock = &mut NodeClock::default();
        arrival(clock, 0, 0);
        assert!(!clock.handle_event(at(500), &mut Event::Heartbeat { time: at(500) }));
        assert!(clock.handle_event(at(10_000), &mut Event::Heartbeat { time: at(1000) }));
        clock.handle_time(at(10_400), at(10_000), at(1000));
        assert_eq!(arrival(clock, 1500, 10_500), Arrival::OnTime);
        assert_eq!(arrival(clock, 2000, 11_006), Arrival::Late);
    }

    #[test]
    fn a_link_that_has_slowed_stays_late_whatever_the_clocks_say() {
        for (skew_ms, is_another_node) in [(0, false), (70_000, false), (70_000, true)] {
            let clock = &mut NodeClock::default();
            arrival(clock, 0, skew_ms + if is_another_node { 9000 } else { 0 });
            clock.has_reconnected = is_another_node;
            for node_ms in (1..1000).map(|beat| 500 * beat) {
                clock.handle_time(at(node_ms + skew_ms + 50), at(node_ms + skew_ms - 50), at(node_ms));
                assert_eq!(arrival(clock, node_ms, node_ms + skew_ms + 50), Arrival::Late);
            }
        }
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
