//! Finds the deepest router that answers on one flow's route to a gateway.
//!
//! No host sees a probe to a gateway, so every hop at which one expires is real, and is not the last router.

use std::net::Ipv4Addr;

pub(super) use evencast_types::is_local;
use smallvec::SmallVec;

use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

/// How many silent hops past the deepest that answers are tried, if the gateway is silent too.
pub(super) const SILENT_HOPS: u8 = 2;
/// A route can pass one address twice, through a firewall or where private ones are used again. This often it is a loop.
const LAPS: usize = 3;

/// The deepest hop that is known on the way to a gateway.
#[derive(Clone, Copy, Debug)]
pub(super) struct Way {
    pub hop: Ipv4Addr,
    pub depth: Ttl,
    /// The flow that met it.
    pub query: Query,
    /// By the probe that expired there.
    pub rtt: Option<Micros>,
    /// The gateway is the very next.
    pub is_last: bool,
}

pub(super) struct Walk {
    /// One flow throughout, so that every probe takes the same branches.
    pub query: Query,
    pub start: Ttl,
    /// A gateway that answers is looked for this far, however many hops before it are silent.
    pub reach: Ttl,
    /// A bit for each depth, and for each whose probe is still awaited.
    tried: u64,
    away: u64,
    pub deepest: Option<Way>,
    /// The routers that it has met.
    met: SmallVec<[Ipv4Addr; 4]>,
    pub arrives: Option<Ttl>,
    /// It has ended at a router that had no route, as one has for a missing gateway and also during a cut.
    pub is_refused: bool,
}

impl Walk {
    pub fn new(query: Query, start: Ttl, reach: Ttl) -> Self {
        let start = start.clamp(Ttl::FIRST, Ttl::DEEPEST);
        let met = SmallVec::new();
        Self { query, start, reach, tried: 0, away: 0, deepest: None, met, arrives: None, is_refused: false }
    }

    /// The next depth to try. A `known` hop that has only fallen silent is kept, so nothing before it is tried.
    pub fn next(&self, known: Option<Way>) -> Option<Ttl> {
        let is_new = |ttl: &Ttl| self.tried & 1 << ttl.0 == 0;
        let upwards = |from: Ttl| {
            let last = self.arrives.map_or((from + SILENT_HOPS).max(self.reach), |arrives| arrives - 1);
            (from + 1).to(last.min(Ttl::DEEPEST)).find(is_new)
        };
        let first = self.keeps(known).map_or(Ttl::FIRST, |way| way.depth);
        let downwards = || first.to(self.arrives.map_or(self.start, |arrives| arrives - 1)).rfind(is_new);
        match self.deepest {
            _ if self.tried == 0 => Some(self.start),
            Some(way) if self.start > way.depth && is_new(&self.start) => Some(self.start),
            Some(way) => upwards(way.depth),
            None if self.reach > Ttl::ZERO => upwards(self.start).or_else(downwards),
            None => downwards(),
        }
    }

    fn keeps(&self, known: Option<Way>) -> Option<Way> {
        known.filter(|way| self.arrives.is_none_or(|arrives| arrives > way.depth))
    }

    /// The next probe, for a caller that may send it before the last has ended.
    pub fn take_turn(&mut self) -> Option<Query> {
        let ttl = self.next(None)?;
        (self.tried, self.away) = (self.tried | 1 << ttl.0, self.away | 1 << ttl.0);
        Some(self.query.at(ttl))
    }

    pub fn is_over(&self) -> bool {
        self.away == 0 && self.next(None).is_none()
    }

    /// Whether the gateway has been reached, and nothing has answered from `first` up to it.
    pub fn is_silent_from(&self, first: Ttl) -> bool {
        let has_ended = |ttl: Ttl| self.tried & !self.away & 1 << ttl.0 != 0;
        self.deepest.is_none() && self.arrives.is_some_and(|it| first.min(it - 1).to(it - 1).all(has_ended))
    }

    pub fn handle(&mut self, ttl: Ttl, heard: Option<Heard>) {
        (self.tried, self.away) = (self.tried | 1 << ttl.0, self.away & !(1 << ttl.0));
        self.is_refused |= heard.is_some_and(|heard| heard.has_no_route());
        match heard {
            Some(heard) if heard.expired() && self.deepest.is_some_and(|way| way.depth > ttl) => {}
            Some(heard) if heard.expired() => {
                self.met.extend(self.deepest.is_none_or(|way| way.depth != ttl).then_some(heard.from));
                self.deepest = Some(Way {
                    hop: heard.from,
                    depth: ttl,
                    query: self.query,
                    rtt: Some(heard.rtt),
                    is_last: false,
                });
            }
            Some(heard) => self.arrives = [self.arrives, heard.depth, Some(ttl)].into_iter().flatten().min(),
            None => {}
        }
    }

    pub fn is_in_a_loop(&self) -> bool {
        self.met.iter().filter(|&it| Some(it) == self.met.last()).count() >= LAPS
    }

    pub fn conclude(&self, known: Option<Way>) -> Option<Way> {
        let found = self.deepest.map(|way| Way { is_last: self.arrives == Some(way.depth + 1), ..way });
        found.or(self.keeps(known))
    }
}

pub(super) fn probe_of(gateway: Ipv4Addr, is_echo: bool, flow: u8) -> Query {
    match is_echo {
        true => Query::echo(gateway).repeated(flow),
        false => Query::closed_port(gateway, flow).repeated(flow % 16),
    }
}
