//! The node's clock, as its heartbeats show it here. By it a subscriber tells that an order has gone stale on
//! the way from the node, or while its own program was busy or stopped.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

use crate::{Event, WallTime};

/// A minute's worth. Those of a backlog do not count, since its age would pass for a difference between the clocks.
const HEARTBEATS: u32 = 120;
/// Bytes that lay in the socket for less than this are fresh.
const MOMENT: Duration = Duration::from_millis(1);

/// Whether what a read brings has only just come, or has lain in the socket while the program was away.
#[derive(Default)]
pub(crate) struct Freshness {
    /// Of the last read.
    pub is_fresh: bool,
    /// When a read last began or ended.
    looked: Option<Instant>,
    was_away: bool,
    has_backlog: bool,
}

impl Freshness {
    /// A read that is dropped before it ends has found nothing.
    pub fn begin_read(&mut self, now: Instant) {
        self.was_away = self.looked.replace(now).is_none_or(|at| now - at >= MOMENT);
    }

    pub fn end_read(&mut self, now: Instant, took_all: bool) {
        let had_to_wait = self.looked.replace(now).is_some_and(|began| now - began >= MOMENT);
        self.is_fresh = took_all && (had_to_wait || !(self.was_away || self.has_backlog));
        self.has_backlog = !took_all;
    }
}

#[derive(Default)]
pub(crate) struct NodeClock {
    /// The least by which this host's clock was ahead of a heartbeat, in the last run of them and in this one.
    leads_ns: [Option<i64>; 2],
    heartbeats: u32,
    /// Whether the subscriber was waiting when the next heartbeat came.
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
    fn what_lay_in_the_socket_is_not_fresh() {
        let (mut freshness, mut now) = (Freshness::default(), Instant::now());
        for (away_us, wait_us, took_all, is_fresh) in [
            (0, 500_000, true, true),
            (500_000, 10, true, false),
            (10, 10, true, true),
            (10, 10, false, false),
            (10, 10, true, false),
            (100_000, 400_000, true, true),
        ] {
            now += Duration::from_micros(away_us);
            freshness.begin_read(now);
            now += Duration::from_micros(wait_us);
            freshness.end_read(now, took_all);
            assert_eq!(freshness.is_fresh, is_fresh, "away for {away_us} us, then waited {wait_us} us");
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
