//! The way to a member, as one surveyor sees it.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::evidence::{Known, all};
use super::same_path::STRIDE;
use super::towns::{SHORTEST_EXIT, Trace};
use super::{Exit, Inquiry, MAX_TTL, OWN_HOPS};
use crate::prober::{FULL_TTL, Heard, Query};

const RESAMPLED_HOPS: u8 = 4;
const SAMPLES: u8 = 4;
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
    /// The router just before the first of those.
    pub above: Option<Ipv4Addr>,
    /// Silence kept the surveyor from seeing the rest.
    pub is_cut: bool,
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

impl Inquiry {
    /// Every hop, at least as far as the first town after this node's own.
    pub(super) fn trace(&mut self) -> Known<Trace> {
        // The reply's TTL says how far to look. A lie can only end the trace early, and so lose credit.
        let greeting = self.evidence.get(Query::echo(*self.plan.target.ip(), FULL_TTL))?;
        let guess = greeting.filter(Heard::arrived).map_or(0, |heard| heard.hops_back.min(MAX_TTL));
        let trace = self.trace_to(guess)?;
        match trace.towns().last() {
            // The reply may have come by a shorter branch than the trace takes.
            Some(town) if town[..] == [guess] => return self.trace_to(guess + 1),
            None if !trace.is_cut => {}
            _ => return Ok(trace),
        }
        let deepest = self.whole_trace()?;
        let trace = self.trace_to(deepest)?;
        if !trace.towns().is_empty() || trace.is_cut || deepest <= trace.home + 2 {
            return Ok(trace);
        }
        // A reply that came back by a slow ECMP branch makes a town's link look long.
        self.sampled_trace(deepest, deepest.saturating_sub(RESAMPLED_HOPS).max(trace.home))
    }

    fn trace_to(&mut self, deepest: u8) -> Known<Trace> {
        self.sampled_trace(deepest, deepest)
    }

    /// The hops past `once_up_to` get the quickest of several replies.
    fn sampled_trace(&mut self, deepest: u8, once_up_to: u8) -> Known<Trace> {
        let hop = |depth| {
            let query = Query::udp(self.plan.target, depth);
            let samples = match depth {
                ..2 => 0,
                _ if depth > once_up_to && self.evidence.peek(query).is_some() => SAMPLES,
                _ => 1,
            };
            let replies = all((0..samples).map(|repeat| self.evidence.get(query.repeated(repeat))))?;
            Ok(replies.into_iter().flatten().filter(Heard::expired).min_by_key(|heard| heard.rtt_us))
        };
        Ok(Trace::new(all((0..=deepest).map(hop))?))
    }

    /// What this node tells the rest of the target's panel.
    pub(super) fn way(&mut self) -> Known<Way> {
        if let Some(traced) = self.way_of_neighbour()? {
            return Ok(traced);
        }
        let trace = self.trace()?;
        // In its own town the surveyor goes down from its fourth hop on, if it goes up at all.
        let is_in_town = !trace.is_cut && trace.deepest() <= trace.home + 1 && trace.home >= OWN_HOPS;
        let (home, towns) = match trace.home {
            _ if is_in_town => (SHORTEST_EXIT, vec![(OWN_HOPS..=trace.deepest()).collect()]),
            home @ SHORTEST_EXIT.. => (home, trace.towns()),
            home => (home, Vec::new()),
        };
        let above = towns.first().and_then(|town| trace.address(town[0] - 1));
        let backed = all(towns.iter().map(|town| self.is_backed(town[0])))?;
        let away = towns.iter().zip(backed).flat_map(|(town, backed)| {
            let trace = &trace;
            town.iter()
                .filter_map(move |&depth| Some(TownHop { depth, address: trace.address(depth)?, backed }))
        });
        let way = Way {
            home: (SHORTEST_EXIT..=home).filter_map(|depth| trace.address(depth)).take(MOST_HOPS).collect(),
            away: away.take(MOST_HOPS).collect(),
            above,
            is_cut: trace.is_cut,
        };
        self.traced = Some((self.plan.target, way.clone()));
        Ok(way)
    }

    /// The way to an address in the same /24, if this one's flow meets its last router and every few hops
    /// before. A host elsewhere has its own town on its way, which is longer than the stride.
    fn way_of_neighbour(&mut self) -> Known<Option<Way>> {
        let Some((neighbour, traced)) = self.traced.clone() else { return Ok(None) };
        let last = match traced.away.iter().take(2).next_back() {
            Some(hop) => hop.depth,
            None if traced.is_cut => return Ok(None),
            // It backs no gate, so it can do no more than leave this voter out.
            None => return Ok(Some(traced)),
        };
        // In a small venue many voters share a gate with the host, whose last router is then their third hop.
        let third = self.plan.is_small_venue.then_some(SHORTEST_EXIT);
        let agrees = (OWN_HOPS..=last).rev().step_by(STRIDE.into()).chain(third).map(|depth| {
            let theirs = self.evidence.peek(Query::udp(neighbour, depth)).filter(Heard::expired);
            // Silence matches nothing, since any colluder can bring it about.
            Ok(self.hop(depth)?.is_some_and(|own| theirs.is_some_and(|hop| hop.from == own)))
        });
        Ok((!all(agrees)?.contains(&false)).then_some(traced))
    }

    /// Whether the trace leaves this node's town by a router that leads on to more members than collude.
    /// Otherwise that router may be the target's last, and the world beyond it forged. `None` if silence
    /// hides the answer.
    pub(super) fn leaves_by_an_exit(&mut self, trace: &Trace) -> Known<Option<bool>> {
        let depth = trace.home.max(SHORTEST_EXIT);
        let leaves = trace.address(depth).is_some() && (trace.is_cut || trace.deepest() >= depth + 2);
        if !leaves {
            return Ok((!trace.is_cut).then_some(false));
        }
        // A host behind this node's own gate can forge the exit, but not the hop before it.
        let [Some(third), Some(last)] = [SHORTEST_EXIT, depth].map(|depth| trace.address(depth)) else {
            return Ok(None);
        };
        let (exit, mut has_silence) = (Exit { third, last, depth }, false);
        let (mut scouts, mut wanted) = (&self.plan.scouts.members.clone()[..], self.plan.scouts.enough);
        while self.exit != Some(exit) && wanted > 0 {
            let Some(asked) = scouts.split_off(..wanted) else { return Ok((!has_silence).then_some(false)) };
            let passes = asked.iter().map(|&to| {
                let hops =
                    all([SHORTEST_EXIT, depth, depth + 2].map(|depth| self.expiry(Query::udp(to, depth))))?;
                has_silence |= hops[0].is_none() && hops[2].is_some();
                Ok(hops[..2] == [Some(third), Some(last)] && hops[2].is_some())
            });
            wanted = all(passes)?.iter().filter(|passes| !**passes).count();
        }
        self.exit = Some(exit);
        Ok(Some(true))
    }
}
