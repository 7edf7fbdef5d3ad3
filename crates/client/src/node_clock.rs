//! The node's clock, as its heartbeats show it here. By it a subscriber tells that an order has gone stale on
//! the way from the node, or while its own program was busy or stopped.

use std::time::{SystemTime, UNIX_EPOCH};

use crate::{Event, WallTime};

/// A minute's worth. So many that a pause, which makes some heartbeats look old, does not make them all so.
const HEARTBEATS: u32 = 120;

#[derive(Default)]
pub(crate) struct NodeClock {
    /// The least by which this host's clock was ahead of a heartbeat, in the last run of them and in this one.
    leads_ns: [Option<i64>; 2],
    heartbeats: u32,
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
                if self.heartbeats.is_multiple_of(HEARTBEATS) {
                    *before = least.take();
                }
                *least = Some(now.nanos_after(*time).min(least.unwrap_or(i64::MAX)));
                self.heartbeats += 1;
            }
            Event::Order(order) => {
                if let Some(lead_ns) = self.leads_ns.into_iter().flatten().min() {
                    let at_node = WallTime::from_nanos(now.as_nanos().saturating_sub_signed(lead_ns));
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
        let late = (1..300).filter(|beat| arrival(clock, 500 * beat, 500 * beat + 9000) == Arrival::Late);
        assert_eq!(late.max(), Some(239));
    }
}
