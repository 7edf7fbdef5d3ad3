//! The towns that a trace passes through.
//!
//! A host with address blocks routed to it can play any chain of routers, so nothing behind its last
//! router can be told from the real thing. What it cannot change is the way there. That way leaves the
//! long links and goes down through a *town*: routers in a row, close together. The third of them is the
//! town's *gate*, which is too far up to be any host's last router.

use std::net::Ipv4Addr;

use super::TOWN_US;
use crate::prober::Heard;

/// A trace that stays near its source for fewer hops than this has not left by the town's own exit.
pub(super) const SHORTEST_EXIT: u8 = 3;
/// Links within one town add no more than this to the round trip.
const SHORT_US: i32 = 2000;

/// Who reported the orders' own flow as expired at each depth. Depth zero is the surveyor.
pub(super) struct Trace {
    hops: Vec<Option<Heard>>,
    /// The depth of the last hop in the surveyor's own town. Its first link may be a long one.
    pub home: u8,
    /// It went on past a silence that could hide a town. Any colluder can silence a router, so the rest
    /// has been dropped.
    pub is_cut: bool,
}

impl Trace {
    pub fn new(hops: Vec<Option<Heard>>) -> Self {
        let trace = Self::with_home_from(hops.clone(), 0);
        if trace.home >= SHORTEST_EXIT {
            return trace;
        }
        // Two routers are a remote site and no town, so the first town on the way out is the surveyor's own.
        let longer = Self::with_home_from(hops, trace.home + 1);
        if longer.towns().is_empty() { trace } else { longer }
    }

    fn with_home_from(mut hops: Vec<Option<Heard>>, from: u8) -> Self {
        let end = |hops: &[Option<Heard>]| hops.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        hops.truncate(end(&hops));
        let mut heard =
            (0..).zip(&hops).skip(from.into()).filter_map(|(depth, hop)| Some((depth, (*hop)?.rtt_us)));
        let home = heard.next().map_or(1, |(first, mut last_us)| {
            let is_next_door =
                |&(_, rtt_us): &(u8, i32)| rtt_us - std::mem::replace(&mut last_us, rtt_us) <= SHORT_US;
            heard.take_while(is_next_door).last().map_or(first, |hop| hop.0)
        });
        let mut trace = Self { hops, home, is_cut: false };
        // A silent hop at home may be the target's last router, and the way out of town forged behind it.
        let at_home = (SHORTEST_EXIT..home).map(usize::from).find(|&depth| trace.hops[depth].is_none());
        let away = || (usize::from(home) + 1..trace.hops.len()).find(|&depth| trace.may_hide_a_town(depth));
        if let Some(cut) = at_home.or_else(away) {
            trace.hops.truncate(end(&trace.hops[..cut]));
            trace.home = home.min(trace.deepest());
            trace.is_cut = true;
        }
        trace
    }

    pub fn deepest(&self) -> u8 {
        self.hops.len().saturating_sub(1) as u8
    }

    pub fn address(&self, depth: u8) -> Option<Ipv4Addr> {
        self.hops.get(usize::from(depth)).copied().flatten().map(|hop| hop.from)
    }

    fn span_us(&self, from: usize, to: usize) -> Option<i32> {
        Some((*self.hops.get(to)?)?.rtt_us - self.hops[from]?.rtt_us)
    }

    /// One silent hop just after a long link hides nothing: at most it is the second of a town.
    fn may_hide_a_town(&self, depth: usize) -> bool {
        let follows_a_long_link = || self.span_us(depth - 2, depth - 1).is_some_and(|us| us > SHORT_US);
        let is_alone = || self.span_us(depth - 1, depth + 1).is_some();
        self.hops[depth].is_none() && !(is_alone() && follows_a_long_link())
    }

    fn is_short(&self, from: usize, to: usize) -> bool {
        // Hops in an MPLS tunnel all show the delay of its end, and all reply from there.
        let back = |depth: usize| self.hops[depth].map(|hop| hop.hops_back);
        self.span_us(from, to).is_some_and(|us| us <= SHORT_US) && back(to) > back(from)
    }

    /// The first gate, for a surveyor that has no panel to outvote its mistakes. Unequal branches can make a
    /// town's second link look long, so one short link is enough if the next may be another.
    pub fn surest_gate(&self) -> Option<u8> {
        let may_begin_a_town = |&depth: &usize| {
            self.is_short(depth - 1, depth) && self.span_us(depth, depth + 1).is_some_and(|us| us < TOWN_US)
        };
        let second = (usize::from(self.home) + 2..self.hops.len()).find(may_begin_a_town);
        let doubted = second.map(|depth| (depth + usize::from(self.is_gate(depth + 1))) as u8);
        self.towns().first().map(|town| town[0]).into_iter().chain(doubted).min()
    }

    /// Whether the hop at `depth` is the third in a town, or may be.
    fn is_gate(&self, depth: usize) -> bool {
        let is_short = |from, to| self.is_short(from, to);
        let is_past_a_slow_branch = || {
            depth >= usize::from(self.home) + 4
                && self.span_us(depth - 3, depth).is_some_and(|us| us < TOWN_US)
                && is_short(depth - 3, depth - 2)
                && is_short(depth - 1, depth)
        };
        // Replies that come back by different branches may make either silent link look long.
        let is_beside_silence = || match self.hops[depth - 2..depth] {
            [None, _] => self.span_us(depth - 1, depth).is_some_and(|us| us <= SHORT_US),
            [_, None] => self.span_us(depth - 2, depth).is_some_and(|us| us < TOWN_US),
            _ => false,
        };
        is_short(depth - 2, depth) || is_beside_silence() || is_past_a_slow_branch()
    }

    /// The depths of the hops in each town after the surveyor's own, from its gate on.
    pub fn towns(&self) -> Vec<Vec<u8>> {
        let mut towns = Vec::<Vec<u8>>::new();
        for depth in (usize::from(self.home) + 3..self.hops.len()).filter(|&depth| self.hops[depth].is_some())
        {
            match towns.last_mut().filter(|town| self.span_us(town[0].into(), depth) < Some(TOWN_US)) {
                Some(town) => town.push(depth as u8),
                None if self.is_gate(depth) => towns.push(vec![depth as u8]),
                None => {}
            }
        }
        towns
    }
}
