//! The node's clock, as its heartbeats show it here. By it a subscriber tells that an order has gone stale on
//! the way from the node, or while its own program was busy or stopped.
//!
//! A heartbeat that seems old may have waited, or a clock may have moved. Only a question tells which, since its answer
//! cannot have been written before it was asked.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::{Event, WallTime};

/// A smaller doubt is not worth a question.
const MOMENT_NS: i64 = 1_000_000;

#[derive(Default)]
pub(crate) struct NodeClock {
    /// How far this host's clock is ahead of a heartbeat that has not waited.
    lead_ns: Option<i64>,
    /// To the node and back.
    pub round_trip: Duration,
    /// The round trip was timed on another connection, or before a clock moved. The way may have slowed unseen.
    pub must_time_again: bool,
    /// The lead when the round trip was last timed afresh.
    timed_lead_ns: Option<i64>,
    /// How far the node's wall clock is ahead of its heartbeats.
    pub skew_ns: i64,
}

pub(crate) fn wall_clock() -> WallTime {
    WallTime::ZERO + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// This host's wall clock, less its steps back, which would make stale orders seem fresh. The monotonic clock would not
/// do, since it stops while the host is suspended.
#[derive(Default)]
pub(crate) struct SteadyClock {
    /// The wall clock had reached this time by this moment.
    reached: Option<(WallTime, Instant)>,
}

impl SteadyClock {
    pub fn now(&mut self) -> WallTime {
        self.steadied(wall_clock(), Instant::now())
    }

    /// `wall` must be read before `moment`.
    fn steadied(&mut self, wall: WallTime, moment: Instant) -> WallTime {
        let now = self.reached.map_or(wall, |(time, by)| wall.max(time + (moment - by)));
        self.reached.insert((now, moment)).0
    }
}

impl NodeClock {
    /// A new connection's heartbeats begin at the wall clock's time.
    pub fn handle_reconnection(&mut self) {
        let skew_ns = std::mem::take(&mut self.skew_ns);
        self.lead_ns = self.lead_ns.map(|lead_ns| lead_ns.saturating_sub(skew_ns));
        self.must_time_again = true;
    }

    /// Call it as the trader gets `event`, which is `now` by this host's clock. True if the node should be asked the time.
    pub fn handle_event(&mut self, now: WallTime, event: &mut Event) -> bool {
        match (event, self.lead_ns) {
            (Event::Heartbeat { time }, known_ns) => {
                let seen_ns = now.nanos_after(*time);
                *time = WallTime::from_nanos(time.as_nanos().saturating_add_signed(self.skew_ns));
                let lead_ns = *self.lead_ns.insert(seen_ns.min(known_ns.unwrap_or(i64::MAX)));
                self.must_time_again |=
                    self.timed_lead_ns.get_or_insert(lead_ns).saturating_sub(lead_ns) > MOMENT_NS;
                return self.must_time_again
                    || seen_ns.saturating_sub(lead_ns) > MOMENT_NS
                    || self.seems_far();
            }
            (Event::Order(order), Some(lead_ns)) => {
                // If every heartbeat so far has waited, the order seems to come before it was written.
                let written = now.as_nanos().saturating_sub_signed(lead_ns.saturating_sub(self.skew_ns));
                let written = written.max(order.instant.min(order.arrived).as_nanos());
                let at_node = written.saturating_add_signed(self.way_ns());
                order.arrival =
                    order.arrival.when_had(WallTime::from_nanos(at_node), order.instant, order.arrived);
            }
            _ => {}
        }
        false
    }

    /// The node's clock showed `time` between `asked` and `now`. True if it should be asked once more.
    pub fn handle_time(&mut self, now: WallTime, asked: WallTime, time: WallTime) -> bool {
        let least_ns = asked.nanos_after(time).max(self.lead_ns.unwrap_or(i64::MIN));
        let lead_ns = *self.lead_ns.insert(least_ns.min(now.nanos_after(time)));
        let has_fallen = self.timed_lead_ns.is_some_and(|it| it.saturating_sub(lead_ns) > MOMENT_NS);
        // An answer to a question from before a step back says nothing of the way.
        let is_afresh = asked <= now && (std::mem::take(&mut self.must_time_again) || has_fallen);
        if is_afresh || (asked..asked + self.round_trip).contains(&now) {
            self.round_trip = now - asked;
        }
        self.timed_lead_ns = if is_afresh { Some(lead_ns) } else { self.timed_lead_ns.max(Some(lead_ns)) };
        is_afresh && self.seems_far()
    }

    /// One slow answer may have waited, and only a quicker one shows that.
    pub fn seems_far(&self) -> bool {
        self.way_ns() > MOMENT_NS
    }

    /// The part of the lead that is the way from the node, and no difference between the clocks.
    fn way_ns(&self) -> i64 {
        self.round_trip.as_nanos() as i64 / 2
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
        clock.handle_event(at(local_ms), &mut Event::Heartbeat { time: at(node_ms) });
        judged(clock, node_ms, local_ms)
    }

    fn judged(clock: &mut NodeClock, node_ms: u64, local_ms: u64) -> Arrival {
        let (publisher, id, instant) = (NodeId(1), OrderId(1), at(node_ms));
        let (arrival, bytes) = (Arrival::OnTime, Default::default());
        let mut order = Event::Order(Order {
            publisher,
            sequence: 1,
            id,
            instant,
            arrived: instant,
            arrival,
            batch: None,
            repeat: false,
            expired: false,
            firm: None,
            other_firms: Vec::new(),
            conditions: Default::default(),
            bytes,
        });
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
    fn a_step_of_the_nodes_wall_clock_neither_hides_a_wait_nor_makes_one() {
        for (skew_ms, reconnects) in [(2000, false), (-2000, false), (2000, true), (-2000, true)] {
            let clock = &mut NodeClock::default();
            arrival(clock, 5000, 5000);
            clock.skew_ns = skew_ms * 1_000_000;
            if reconnects {
                clock.handle_reconnection();
            }
            let wall_ms = (5100 + skew_ms) as u64;
            assert_eq!(
                [5104, 6100].map(|local_ms| judged(clock, wall_ms, local_ms)),
                [Arrival::OnTime, Arrival::Late]
            );
        }
    }

    #[test]
    fn a_link_that_has_slowed_stays_late_whatever_the_clocks_say() {
        for (skew_ms, is_another_node) in [(0, false), (70_000, false), (70_000, true)] {
            let clock = &mut NodeClock::default();
            arrival(clock, 0, skew_ms + if is_another_node { 9000 } else { 0 });
            clock.must_time_again = is_another_node;
            for node_ms in (1..1000).map(|beat| 500 * beat) {
                clock.handle_time(at(node_ms + skew_ms + 50), at(node_ms + skew_ms - 50), at(node_ms));
                assert_eq!(arrival(clock, node_ms, node_ms + skew_ms + 50), Arrival::Late);
            }
        }
    }

    #[test]
    fn this_hosts_clock_follows_a_sleep_and_no_step_back() {
        let (mut clock, start) = (SteadyClock::default(), Instant::now());
        let times = [(5000, 0), (4100, 100), (4200, 200), (9000, 300), (8000, 400)]
            .map(|(wall, ms)| clock.steadied(at(wall), start + Duration::from_millis(ms)));
        assert_eq!(times, [5000, 5100, 5200, 9000, 9100].map(at));
    }

    #[test]
    fn a_backlog_stays_late_however_long_it_is() {
        let clock = &mut NodeClock::default();
        arrival(clock, 0, 0);
        assert!((1..1000).all(|beat| arrival(clock, 500 * beat, 500 * beat + 9000) == Arrival::Late));
    }

    #[test]
    fn the_way_from_the_node_counts_whatever_the_clocks_say_until_a_quicker_answer_comes() {
        for lead_ms in [20, 0] {
            let clock = &mut NodeClock { round_trip: Duration::from_millis(40), ..NodeClock::default() };
            assert_eq!(arrival(clock, 1000, 1000 + lead_ms), Arrival::Late);
            assert!(clock.seems_far());
            clock.handle_time(at(1001 + lead_ms), at(1001 + lead_ms), at(1001));
            assert_eq!(arrival(clock, 1002, 1002 + lead_ms), Arrival::OnTime);
        }
    }

    #[test]
    fn a_first_heartbeat_that_has_waited_does_not_hide_the_way() {
        let clock = &mut NodeClock { round_trip: Duration::from_millis(100), ..NodeClock::default() };
        arrival(clock, 1000, 1200);
        assert_eq!(judged(clock, 1200, 1250), Arrival::Late);
    }

    #[test]
    fn a_link_that_has_slowed_stays_late_after_the_clock_is_set_back() {
        let clock = &mut NodeClock::default();
        arrival(clock, 5000, 5000);
        assert!(clock.handle_event(at(5050), &mut Event::Heartbeat { time: at(6000) }));
        clock.handle_time(at(5150), at(5050), at(6100));
        assert_eq!(arrival(clock, 6500, 5550), Arrival::Late);
    }
}
