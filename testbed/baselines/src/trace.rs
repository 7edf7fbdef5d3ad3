//! One naive measurement of one peer, by echo requests of chosen TTL.

use std::net::Ipv4Addr;
use std::time::Duration;

/// What Linux starts a packet with, and more than any path needs.
const FULL_TTL: u8 = 64;
/// As many as traceroute sends to a hop. The quickest counts.
const SAMPLES: u8 = 3;
/// Enough to outwait a router that answers once a second and has several peers behind it.
const MISSES_FOR_SILENCE: u8 = 5;
/// A target that never lets the search settle is given up on.
const MAX_PROBES: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    DirectPing,
    LastHop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timing {
    pub round_trip: Duration,
    pub from: Ipv4Addr,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum TraceReply {
    /// `ttl_left` is the reply's own, which hints at the length of the path.
    Target {
        timing: Timing,
        ttl_left: u8,
    },
    Router(Timing),
    Silence,
}

#[derive(Clone, Debug)]
pub(crate) struct Trace {
    method: Method,
    ttl: u8,
    /// The least TTL known to reach the target.
    reach: u8,
    /// Whether every hop between `ttl` and `reach` has been tried.
    timing_last_hop: bool,
    best: Option<Timing>,
    samples: u8,
    misses: u8,
    probes: u8,
}

impl Trace {
    pub fn new(method: Method) -> Self {
        Self {
            method,
            ttl: FULL_TTL,
            reach: FULL_TTL,
            timing_last_hop: false,
            best: None,
            samples: 0,
            misses: 0,
            probes: 0,
        }
    }

    /// The TTL of the next probe, or none when the measurement is over.
    pub fn next_ttl(&self) -> Option<u8> {
        let unanswered = self.ttl == FULL_TTL && self.misses >= MISSES_FOR_SILENCE;
        let over = self.samples >= SAMPLES || self.ttl == 0 || self.probes >= MAX_PROBES || unanswered;
        (!over).then_some(self.ttl)
    }

    pub fn best(&self) -> Option<Timing> {
        self.best
    }

    pub fn handle_answer(&mut self, answer: TraceReply) {
        self.probes += 1;
        match answer {
            TraceReply::Target { timing, .. } if self.method == Method::DirectPing => self.sample(timing),
            // Starting near the end spares the first routers, which every trace would share.
            TraceReply::Target { ttl_left, .. } if self.ttl == FULL_TTL => {
                let routers = FULL_TTL.saturating_sub(ttl_left);
                self.move_to((routers + 1).min(FULL_TTL - 1));
            }
            TraceReply::Target { .. } => {
                self.reach = self.ttl;
                self.timing_last_hop = true;
                self.move_to(self.ttl - 1);
            }
            _ if self.ttl == FULL_TTL => self.misses += 1,
            TraceReply::Router(timing) if self.timing_last_hop => self.sample(timing),
            TraceReply::Router(_) | TraceReply::Silence if !self.timing_last_hop => {
                self.timing_last_hop = self.ttl + 1 == self.reach;
                if !self.timing_last_hop {
                    self.move_to(self.ttl + 1);
                }
            }
            _ => self.miss_last_hop(),
        }
    }

    fn miss_last_hop(&mut self) {
        self.misses += 1;
        match self.best {
            _ if self.misses < MISSES_FOR_SILENCE => {}
            Some(_) => self.samples = SAMPLES,
            None => self.move_to(self.ttl - 1),
        }
    }

    fn sample(&mut self, timing: Timing) {
        self.best = Some(self.best.map_or(timing, |best| best.min(timing)));
        self.samples += 1;
    }

    fn move_to(&mut self, ttl: u8) {
        (self.ttl, self.best, self.samples, self.misses) = (ttl, None, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hop `n` is `n` ms away. The way back has `routers_back` routers.
    fn measure(method: Method, routers: u8, routers_back: u8, silent: &[u8]) -> Option<u128> {
        let timing = |hop: u8| Timing {
            round_trip: Duration::from_millis(hop.into()),
            from: Ipv4Addr::new(192, 0, 2, hop),
        };
        let mut trace = Trace::new(method);
        while let Some(ttl) = trace.next_ttl() {
            let hop = ttl.min(routers + 1);
            trace.handle_answer(match hop {
                _ if silent.contains(&hop) => TraceReply::Silence,
                _ if hop <= routers => TraceReply::Router(timing(hop)),
                _ => TraceReply::Target { timing: timing(hop), ttl_left: FULL_TTL - routers_back },
            });
        }
        trace.best().map(|best| best.round_trip.as_millis())
    }

    #[test]
    fn direct_ping_times_the_target() {
        assert_eq!(measure(Method::DirectPing, 7, 7, &[]), Some(8));
    }

    #[test]
    fn last_hop_is_found_whatever_the_way_back() {
        for routers_back in [0, 4, 7, 12] {
            assert_eq!(measure(Method::LastHop, 7, routers_back, &[]), Some(7));
        }
    }

    #[test]
    fn silent_hops_are_passed_over() {
        assert_eq!(measure(Method::LastHop, 7, 4, &[6, 7]), Some(5));
        assert_eq!(measure(Method::LastHop, 2, 2, &[1, 2]), None);
    }

    #[test]
    fn a_silent_target_is_given_up_on() {
        assert_eq!(measure(Method::LastHop, 7, 7, &[8]), None);
        assert_eq!(measure(Method::DirectPing, 7, 7, &[8]), None);
    }
}
