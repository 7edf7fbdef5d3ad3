//! The towns that a trace passes through.
//!
//! A host with address blocks routed to it can play any chain of routers, so nothing behind its last
//! router can be told from the real thing. What it cannot change is the way there. That way leaves the
//! long links and goes down through a *town*: routers in a row, close together. The third of them is the
//! town's *gate*, which is too far up to be any host's last router.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::evidence::{Known, all};
use super::{Inquiry, MAX_TTL, OWN_HOPS, TOWN_US};
use crate::prober::{FULL_TTL, Heard, Query};

/// Two links in a row lie in one town if they add no more than this to the round trip.
const SHORT_US: i32 = 2000;
/// This many silent hops in a row could hide a whole town, and any colluder can silence a router.
const SILENT_TOWN: usize = 4;
/// A trace that stays near its source for fewer hops than this has not left by the town's own exit.
const SHORTEST_EXIT: u8 = 3;
/// In each of a way's two lists. It bounds the note, and what is cut off could only earn more credit.
pub(crate) const MOST_HOPS: usize = 24;

/// A router at or past the gate of a town.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TownHop {
    pub depth: u8,
    pub address: Ipv4Addr,
    /// Its town's gate passed the same-path check.
    pub backed: bool,
}

/// The routers on one surveyor's trace that could be a host's last one, or lie just before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Way {
    /// Those in the surveyor's own town. They lead either to the target or out of the town.
    pub home: SmallVec<[Ipv4Addr; 4]>,
    /// Those in other towns, nearest first.
    pub away: SmallVec<[TownHop; 2]>,
}

impl Way {
    pub(crate) fn reaches(&self, address: Ipv4Addr) -> Option<usize> {
        self.away.iter().position(|hop| hop.address == address)
    }

    /// The router one hop past `address`.
    pub(crate) fn after(&self, address: Ipv4Addr) -> Option<Ipv4Addr> {
        let [hop, next] = self.away.array_windows().find(|[hop, _]| hop.address == address)?;
        (next.depth.checked_sub(1) == Some(hop.depth)).then_some(next.address)
    }
}

/// Who reported the orders' own flow as expired at each depth. Depth zero is the surveyor.
pub(super) struct Trace(Vec<Option<Heard>>);

impl Trace {
    /// The depth of the last hop in the surveyor's own town. Its first link may be a long one.
    fn home_depth(&self) -> u8 {
        let mut heard = (0..).zip(&self.0).skip(2).filter_map(|(depth, hop)| Some((depth, (*hop)?.rtt_us)));
        let Some((first, first_us)) = heard.next() else { return 1 };
        heard.take_while(|&(_, rtt_us)| rtt_us - first_us <= SHORT_US).last().map_or(first, |hop| hop.0)
    }

    /// Whether the hop at `depth` is the third in a town, or silence leaves that in doubt.
    fn is_gate(&self, depth: usize) -> bool {
        let [first, second, third] = [2, 1, 0].map(|back| self.0[depth - back]);
        let is_short = |from: Heard, to: Heard| to.rtt_us - from.rtt_us <= SHORT_US;
        match (first, second, third) {
            // Hops in an MPLS tunnel all show the delay of its end, and all reply from there.
            (Some(first), _, Some(third)) => is_short(first, third) && third.hops_back > first.hops_back,
            (Some(from), Some(to), None) | (None, Some(from), Some(to)) => is_short(from, to),
            _ => true,
        }
    }

    /// The depths of the hops in each town after the surveyor's own, from its gate on.
    pub fn towns(&self) -> Vec<Vec<u8>> {
        let home = usize::from(self.home_depth());
        let (mut towns, mut gate_us) = (Vec::<Vec<u8>>::new(), None);
        let (mut last_heard, mut last_listed) = (home, home);
        for depth in home + 1..self.0.len() {
            let is_gate = depth >= home + 3 && self.is_gate(depth);
            last_heard = if self.0[depth].is_some() { depth } else { last_heard };
            // A silent gate hands its part to the hop before.
            if let Some(hop) = self.0[last_heard].filter(|_| last_heard > last_listed) {
                if gate_us.is_none_or(|gate_us| hop.rtt_us - gate_us >= TOWN_US) {
                    gate_us = is_gate.then_some(hop.rtt_us);
                    towns.extend(gate_us.map(|_| Vec::new()));
                }
                if let Some(town) = towns.last_mut().filter(|_| gate_us.is_some()) {
                    town.push(last_heard as u8);
                    last_listed = last_heard;
                }
            }
            if depth - last_heard >= SILENT_TOWN {
                break;
            }
        }
        towns
    }

    pub fn address(&self, depth: u8) -> Option<Ipv4Addr> {
        self.0.get(usize::from(depth)).copied().flatten().map(|hop| hop.from)
    }
}

impl Inquiry {
    /// Every hop, at least as far as the first town after this node's own.
    pub(super) fn trace(&mut self) -> Known<Trace> {
        // The reply's TTL says how far to look. A lie can only end the trace early, and so lose credit.
        let greeting = self.evidence.get(Query::echo(*self.plan.target.ip(), FULL_TTL))?;
        let guess = greeting.filter(Heard::arrived).map_or(0, |heard| heard.hops_back.min(MAX_TTL));
        let trace = self.trace_to(guess)?;
        if !trace.towns().is_empty() {
            return Ok(trace);
        }
        let deepest = self.whole_trace()?;
        self.trace_to(deepest)
    }

    fn trace_to(&mut self, deepest: u8) -> Known<Trace> {
        let hop = |depth| match depth {
            ..2 => Ok(None),
            _ => Ok(self.evidence.get(Query::udp(self.plan.target, depth))?.filter(Heard::expired)),
        };
        let mut hops = all((0..=deepest).map(hop))?;
        hops.truncate(hops.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
        Ok(Trace(hops))
    }

    /// What this node tells the rest of the target's panel.
    pub(super) fn way(&mut self) -> Known<Way> {
        if let Some(way) = self.way_of_neighbour()? {
            return Ok(way);
        }
        let trace = self.trace()?;
        let home = (SHORTEST_EXIT..=trace.home_depth()).filter_map(|depth| trace.address(depth));
        let mut way = Way { home: home.take(MOST_HOPS).collect(), away: SmallVec::new() };
        if trace.home_depth() >= SHORTEST_EXIT {
            let towns = trace.towns();
            let backed = all(towns.iter().map(|town| self.is_backed(town[0])))?;
            let hops = towns.iter().zip(backed).flat_map(|(town, backed)| {
                let trace = &trace;
                town.iter()
                    .filter_map(move |&depth| Some(TownHop { depth, address: trace.address(depth)?, backed }))
            });
            way.away.extend(hops.take(MOST_HOPS));
        }
        self.traced = Some((self.plan.target, way.clone()));
        Ok(way)
    }

    /// The way to an address in the same /24, if this one's flow meets its last router and one drawn at
    /// random. A host nearer than that would have to forge nearly every hop for nearly every voter.
    fn way_of_neighbour(&mut self) -> Known<Option<Way>> {
        let Some((neighbour, way)) = self.traced.clone() else { return Ok(None) };
        let Some(last) = way.away.iter().take(2).next_back().map(|hop| hop.depth) else { return Ok(None) };
        let spot = OWN_HOPS + (self.plan.dice >> 16) as u8 % last.saturating_sub(OWN_HOPS).max(1);
        let agrees = [last, spot].map(|depth| {
            let theirs = self.evidence.peek(Query::udp(neighbour, depth)).filter(Heard::expired);
            Ok(self.hop(depth)? == theirs.map(|hop| hop.from))
        });
        Ok((!all(agrees)?.contains(&false)).then_some(way))
    }
}
