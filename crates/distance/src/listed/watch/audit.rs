//! Compares one hop of the route to a member with the same hop of the routes to the rest of its subnet.
//!
//! A fact belongs to an address. One that is routed out of a far subnet must not inherit that subnet's distance, and no
//! echo can show that. Routers tell the member's probes from the others only by hashing their addresses and ports. So
//! if it is where it is listed, whatever its probes meet, the others' soon meet too. Silence is such an outcome, so a
//! flood needs pressing through only when it hides both sides.

use std::net::{Ipv4Addr, SocketAddrV4};

use ipnet::Ipv4Net;
use smallvec::SmallVec;

use super::lane::LEAK_AFTER;
use super::word::{Parting, Split};
use crate::Ttl;
use crate::probe::{Heard, Query};

/// Controls lie in a block of this length, if the subnet is as wide.
const AROUND: u8 = 27;
/// With this many controls, it takes two on each side to show ECMP. With fewer than the second, one is all it can ask for.
const WIDE: usize = 12;
const NARROW: usize = 5;
/// Above the last router, one flow in so many goes to the gateway, in case routers hash ports.
const FLOWS_TO_A_GATEWAY: usize = 5;
/// With the gateway's two, so many flows reach each control that a [`Split`] has a bit for.
const FLOWS_TO_A_SPLIT: usize = 10;
/// For each outcome that the subnet's flows have shown, so many must miss the member's. Chance does that once in 400
/// times, or in 32 through a flood. Each router takes three addresses, since many hash nothing else.
const FLOWS: usize = 6;
const MOST_OUTCOMES: usize = 4;
const THROUGH_A_FLOOD: usize = 5;
const ADDRESSES: usize = 3;
/// So many flows of a wide subnet, all alike, need the word of only a third of the watchers.
const PROOF: usize = 22;
/// The member's flow must end the same way this often. It is tried up to three times as often, as its address may go to and fro.
const SIGHTINGS: usize = 3;
/// Any router is short of errors now and then, so silence takes this many, and two for each that the subnet has met.
const SILENCES: usize = 6;
/// A flood leaves at least this many probes unanswered for each answer.
const THIN: u32 = 8;
/// A flood that lets one probe in a hundred through stops this many in a row once in 28 times.
const OUT_OF_EARSHOT: u32 = 330;
const MOST_TRIES: u32 = 3000;

/// The addresses that controls go to. They lie around the gateway, which is the last part of a subnet that could be
/// routed away, and if there is room not beside the member's. None is another member's, which may have moved too.
pub(in crate::listed) fn control_addresses(
    member: Ipv4Addr,
    others: &[Ipv4Addr],
    prefix: Ipv4Net,
    gateway: Ipv4Addr,
) -> Vec<Ipv4Addr> {
    let beside = if prefix.prefix_len() <= AROUND { 3 } else { 0 };
    let around = Ipv4Net::new_assert(gateway, prefix.prefix_len().max(AROUND)).trunc();
    let is_usable = |it: &Ipv4Addr| {
        *it != gateway && !others.contains(it) && (it.to_bits() ^ member.to_bits()) >> beside != 0
    };
    let usable: Vec<_> = around.hosts().filter(is_usable).collect();
    if usable.is_empty() { vec![gateway] } else { usable }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ruling {
    /// With the router that both sides have met.
    InPlace(Option<Ipv4Addr>),
    /// Only the controls excuse it.
    Split(Option<Ipv4Addr>, Split),
    Astray {
        is_proven: bool,
    },
    /// Neither side draws anything, or the subnet's flows differ too much among themselves.
    Unknown,
}

/// The router at which a flow has expired, if any.
type End = Option<Ipv4Addr>;

pub(super) struct Audit {
    member: SocketAddrV4,
    pub depth: Ttl,
    pub parting: Parting,
    /// The addresses that stand for the subnet, in turn. Above the last router the first is the gateway's, which no
    /// member can have had moved.
    controls: Vec<Ipv4Addr>,
    /// Routers that are known to be the subnet's.
    known: SmallVec<[Ipv4Addr; 2]>,
    pub may_press: bool,
    is_pressing: bool,
    own: Vec<End>,
    others: Vec<(Ipv4Addr, End)>,
    /// The subnet's latest flow has been silent once. It is tried again, or a router that is short of errors would leave
    /// only the other branches in the sample.
    is_retrying: bool,
    /// The probes for the member and for the subnet that have drawn nothing, and those in a row while it presses on.
    misses: [u32; 2],
    pub silences: u32,
    turns: u32,
    is_away: bool,
}

impl Audit {
    pub fn new(
        member: SocketAddrV4,
        (depth, parting): (Ttl, Parting),
        controls: Vec<Ipv4Addr>,
        known: SmallVec<[Ipv4Addr; 2]>,
    ) -> Self {
        Self {
            member,
            depth,
            parting,
            controls,
            known,
            may_press: false,
            is_pressing: false,
            own: Vec::new(),
            others: Vec::new(),
            is_retrying: false,
            misses: [0; 2],
            silences: 0,
            turns: 0,
            is_away: false,
        }
    }

    /// Another member's audit has just found the subnet silent here. One flow is still tried, in case a flood has ended.
    pub fn assume_silence(&mut self) {
        self.others.extend(self.controls.iter().cycle().take(FLOWS + 2).map(|&it| (it, None)));
    }

    /// Whether its own probes have found that.
    pub fn has_shown_silence(&self) -> bool {
        !self.is_pressing
            && self.misses[1] as usize >= 2 * (FLOWS + 2)
            && self.others.iter().all(|it| it.1.is_none())
    }

    /// Whether no router has answered for either side, so that the hop shows nothing.
    pub fn has_met_only_silence(&self) -> bool {
        self.own.iter().all(Option::is_none) && !self.has_heard_a_control()
    }

    pub fn has_heard_a_control(&self) -> bool {
        self.others.iter().any(|it| it.1.is_some())
    }

    pub fn is_pressing(&self) -> bool {
        self.is_pressing
    }

    pub fn is_for_member(&self, query: Query) -> bool {
        query.to == self.member
    }

    pub fn is_ready(&self) -> bool {
        self.is_pressing || !self.is_away
    }

    /// The member's own port passes any filter that its orders do, and takes their branch.
    pub fn take_turn(&mut self, dice: u8) -> Query {
        (self.is_away, self.turns) = (true, self.turns + 1);
        let is_members_turn = match self.is_pressing {
            true if self.answers_alone() => self.turns.is_multiple_of(2),
            true => self.own.is_empty() && (self.turns.is_multiple_of(2) || !self.others.is_empty()),
            // Only the rest of a split is wanted.
            false if !self.own.is_empty() && self.stray().is_none() => false,
            false => {
                !self.is_retrying && (self.own.len() * 3 <= self.others.len() || self.has_enough_flows())
            }
        };
        let nth = if self.is_pressing { self.turns as usize / 2 } else { self.others.len() };
        let to = match self.parting {
            Parting::Above if nth % FLOWS_TO_A_GATEWAY == 0 || self.controls.len() == 1 => self.controls[0],
            Parting::Above => {
                self.controls[1 + (nth - nth / FLOWS_TO_A_GATEWAY - 1) % (self.controls.len() - 1)]
            }
            Parting::AtLastRouter => self.controls[nth % self.controls.len()],
        };
        let query = match nth {
            _ if is_members_turn => Query::udp(self.member),
            0 => Query::udp(SocketAddrV4::new(to, self.member.port())),
            _ => Query::closed_port(to, if self.is_pressing { dice } else { (nth * 37) as u8 }),
        };
        query.at(self.depth)
    }

    /// Whether the member's flow is often answered, while pressing on draws nothing from the subnet. Its address then goes to
    /// and fro, and the router that answers for it may be forged.
    fn answers_alone(&self) -> bool {
        self.is_pressing && self.others.is_empty() && self.misses[0] < THIN * self.own.len() as u32
    }

    /// True if an answer has leaked through a flood.
    pub fn handle(&mut self, query: Query, heard: Option<Heard>) -> bool {
        let (end, is_own) = (heard.filter(Heard::expired).map(|it| it.from), query.to == self.member);
        self.is_away = false;
        self.misses[usize::from(!is_own)] += u32::from(end.is_none());
        if self.is_pressing && end.is_none() {
            self.silences += 1;
            return false;
        }
        if is_own {
            self.own.push(end);
        } else if end.is_some() || heard.is_some() || std::mem::replace(&mut self.is_retrying, true) {
            self.is_retrying = false;
            self.others.push((*query.to.ip(), end));
        }
        let are_silent = self.own.iter().chain(self.others.iter().map(|it| &it.1)).all(Option::is_none);
        if self.may_press && are_silent && !self.others.is_empty() {
            (self.is_pressing, self.own, self.others) = (true, Vec::new(), Vec::new());
        }
        std::mem::take(&mut self.silences) >= LEAK_AFTER
    }

    /// A liar can have controls moved along. So they excuse a router that the gateway's route misses only if they are
    /// split, as ECMP splits them.
    fn is_the_subnets(&self, end: End) -> bool {
        let addresses = |is_alike: bool| {
            let mut all: Vec<_> =
                self.others.iter().filter(|it| (it.1 == end) == is_alike).map(|it| it.0).collect();
            all.sort_unstable();
            all.dedup();
            all
        };
        let (alike, gateway) = (addresses(true), self.controls[0]);
        let each_side = 1 + usize::from(self.controls.len() >= WIDE && self.outcomes_besides(end) == 1);
        let is_split = || {
            alike.len() >= each_side
                && addresses(false).iter().filter(|&&it| it != gateway).count() >= each_side
        };
        end.is_some_and(|router| self.known.contains(&router))
            || (!alike.is_empty() && (self.is_plain() || alike.contains(&gateway) || is_split()))
    }

    /// Whether the gateway's flows have all missed the member's router, in a subnet that is wide enough for a split.
    fn rests_on_controls(&self, own: End) -> bool {
        !self.is_plain()
            && !own.is_some_and(|router| self.known.contains(&router))
            && !self.others.contains(&(self.controls[0], own))
    }

    fn split(&self, own: End) -> Split {
        let controls = self.controls[1..].iter().zip(0..u8::BITS);
        Split(controls.filter(|it| self.others.contains(&(*it.0, own))).fold(0, |bits, it| bits | 1 << it.1))
    }

    /// Whether one control that meets the member's router excuses it.
    fn is_plain(&self) -> bool {
        self.parting == Parting::AtLastRouter || self.is_pressing || self.controls.len() < NARROW
    }

    fn stray(&self) -> Option<End> {
        let has_answered = self.own.iter().any(Option::is_some);
        let strays = self
            .own
            .iter()
            .copied()
            .filter(|&end| end.is_some() == has_answered && !self.is_the_subnets(end));
        strays.max_by_key(|end| self.own.iter().filter(|it| *it == end).count())
    }

    /// In how many ways the subnet's flows have ended, but for the member's own.
    fn outcomes(&self) -> usize {
        self.stray().map_or(1, |stray| self.outcomes_besides(stray))
    }

    fn outcomes_besides(&self, own: End) -> usize {
        let mut ends: Vec<_> = self.others.iter().map(|it| it.1).filter(|&end| end != own).collect();
        ends.sort_unstable();
        ends.dedup();
        ends.len().max(1)
    }

    fn needed(&self) -> usize {
        let has_dissent = self.others.iter().any(|it| Some(it.1) == self.stray());
        match self.is_pressing {
            true => THROUGH_A_FLOOD * self.outcomes(),
            false => FLOWS * self.outcomes() + if has_dissent { 9 } else { 3 },
        }
    }

    fn may_prove(&self) -> bool {
        self.controls.len() >= WIDE
            && !self.is_pressing
            && self.others.iter().all(|it| it.1.is_some() && it.1 == self.others[0].1)
    }

    fn has_enough_flows(&self) -> bool {
        self.others.len() >= self.needed() && self.sightings() < self.sightings_needed()
    }

    fn sightings_needed(&self) -> usize {
        if self.stray() == Some(None) { SILENCES + 2 * self.misses[1] as usize } else { SIGHTINGS }
    }

    fn sightings(&self) -> usize {
        self.stray().map_or(0, |stray| self.own.iter().filter(|&&it| it == stray).count())
    }

    /// Whether the first few flows have all missed the member's router.
    pub fn has_a_lead(&self) -> bool {
        self.stray().is_some() && self.others.len() >= 2 && !self.is_pressing
    }

    /// Whether the flows so far would seldom all miss the member's router by chance.
    pub fn is_grave(&self) -> bool {
        self.may_prove() && self.sightings() >= self.sightings_needed() && self.others.len() >= self.needed()
    }

    /// What it has shown so far, and whether that is the end of it.
    pub fn ruling(&self) -> Option<(Ruling, bool)> {
        if self.answers_alone() && self.own.len() >= SILENCES {
            return Some((Ruling::Astray { is_proven: false }, true));
        }
        let stray = self.stray();
        if stray.is_none() && !self.own.is_empty() {
            let met = self.own.iter().find_map(|&end| end);
            let is_silent = met.is_none() && self.others.iter().all(|it| it.1.is_none());
            if self.rests_on_controls(met) {
                return (self.others.len() >= FLOWS_TO_A_SPLIT)
                    .then(|| (Ruling::Split(met, self.split(met)), true));
            }
            return Some((if is_silent { Ruling::Unknown } else { Ruling::InPlace(met) }, true));
        }
        let outcomes = if self.own.is_empty() { self.outcomes_besides(None) } else { self.outcomes() };
        let is_hopeless = outcomes > MOST_OUTCOMES.min(self.controls.len() / ADDRESSES);
        // Some flows are answered at once, so the silence lies on one branch, and is no flood of the hop.
        let is_thick =
            self.is_pressing && !self.others.is_empty() && self.misses[1] < THIN * self.others.len() as u32;
        let is_worn = self.own.len() > 3 * self.sightings_needed() || self.turns > MOST_TRIES;
        if (is_hopeless && !self.own.is_empty()) || is_thick || is_worn {
            return Some((Ruling::Unknown, true));
        }
        // Above the last router, the member's flow may just take a branch that is silent by nature.
        let is_mute_alone = self.parting == Parting::AtLastRouter
            && self.misses[0] >= OUT_OF_EARSHOT.max(3 * self.misses[1]).min(MOST_TRIES / 2);
        if self.is_pressing && stray.is_none() && !self.others.is_empty() {
            return is_mute_alone.then_some((Ruling::Astray { is_proven: false }, true));
        }
        let is_sighted =
            if self.is_pressing { stray.is_some() } else { self.sightings() >= self.sightings_needed() };
        let is_proven = self.may_prove() && self.others.len() >= PROOF;
        (is_sighted && self.others.len() >= self.needed())
            .then(|| (Ruling::Astray { is_proven }, is_proven || !self.may_prove()))
    }
}

#[cfg(test)]
mod tests;
