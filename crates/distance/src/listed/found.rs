//! What differs for sites that watchers have found, and that no signer vouches for.

use std::net::Ipv4Addr;
use std::sync::Arc;

use evencast_types::{Instant, NodeId, PrefixNote, Roster};

use super::Listed;
use super::credit::Evidence;
use super::exit::Exit;
use super::places::{Key, Place};
use super::scouts::NEWS;
use crate::{Micros, Ttl};

/// So much of the round trip past this host's exit is put down to its access link and to noise.
const SPARED: Micros = Micros(800);
const UNPROVEN_ACCESS: Micros = Micros(80);
const LEFT: [f64; 2] = [0.7, 0.45];
const LEFT_IN_A_SURVEY: f64 = 0.15;

/// How the surveys of unlisted members stand.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Surveys {
    /// Most members need one.
    pub are_many: bool,
    /// Too many sites have yet to be found for this node to start.
    pub are_awaited: bool,
    /// One flooded router can hide all of a tiny venue, which then starts without them.
    pub are_given_up: bool,
    /// This node is making one, which needs the one error a second that Linux will send it.
    pub need_errors: bool,
    /// The least round trip to a router past the one that the uplink's checks ask. It shows if that one is slow.
    pub past_exit: Option<Micros>,
    /// Surveys are pressing on through a flood at these routers, and need most of their budgets.
    pub flooded: Arc<[Ipv4Addr]>,
    /// These members' watchers are down, or on their own link, so this node has surveyed them itself.
    pub unwatched: Arc<[NodeId]>,
    /// For tests of attacks: a last link earns whatever its gateway's answer says.
    #[cfg(feature = "testbed")]
    pub credit_gateways: bool,
}

impl Listed {
    pub fn set_surveys(&mut self, now: Instant, surveys: Surveys) {
        if self.surveys != surveys {
            self.advance(now);
            self.review_readiness();
            self.surveys = surveys;
            self.settle();
        }
    }

    /// The part of a router's budget that is left for timing and watching. The last surveys overlap a cold start.
    pub(super) fn left_by_surveys(&self) -> f64 {
        let is_cold = !self.has_started && !self.pace.has_joined_late();
        if self.surveys.are_many && !self.pace.is_tiny() { LEFT[usize::from(is_cold)] } else { 1.0 }
    }

    /// The same for the router's own watchers.
    pub(super) fn left_to_watch(&self, router: Ipv4Addr) -> f64 {
        let is_wanted = self.surveys.need_errors || self.surveys.flooded.contains(&router);
        if is_wanted { LEFT_IN_A_SURVEY } else { self.pace.left }
    }

    /// No signer has checked the router at the link's end, so only the link's changes are taken for a queue.
    pub(super) fn unvouched_exit(&self, site: &PrefixNote) -> Exit {
        let exit = Exit::of(site, &self.roster, &self.last_routers);
        Exit { length: None, to_hop: None, to_anchor: None, ..exit }
    }

    fn unvouched_link(&self) -> Option<Micros> {
        self.roster.found_site(self.me?).and(self.uplink.least())
    }

    /// The round trip past this host's exit that is taken for no queue.
    fn spared(&self) -> Micros {
        SPARED + Micros::there_and_back(self.site.as_ref().and_then(|it| it.last_link).unwrap_or_default())
    }

    /// The rest may be an outward queue that has always stood. Half of that is in every credit already.
    pub(super) fn unvouched_margin(&self) -> Micros {
        let link = self.unvouched_link().unwrap_or_default();
        Micros::of((self.surveys.past_exit.map_or(link, |past| past.min(link)) - self.spared()).one_way())
    }

    /// Watchers cannot tell an unvouched last link from a loaded gateway, so most of the access link then earns nothing.
    pub(super) fn unvouched_access(&self) -> Micros {
        let is_unvouched = self.unvouched_link().is_some() && self.spared() == SPARED;
        (self.proven_access() - UNPROVEN_ACCESS).max(Micros::ZERO) * i32::from(is_unvouched)
    }

    pub fn has_unvouched_margin(&self) -> bool {
        self.unvouched_link() > Some(self.spared()) && self.tally.has_neighbours()
    }

    /// No roster says who else is behind a router with members, so the credit must show it.
    pub(super) fn is_short_of_exit(&self, place: &Place) -> bool {
        let exit = self
            .unvouched_link()
            .map(|it| if self.exit.is_above { it - Micros::NOISE } else { Micros::ZERO });
        place.standing.credit < exit
    }

    /// Watchers who come by different routes name different anchors, and a route need only reach the nearest.
    pub(super) fn or_nearer_anchor(&self, place: &Place, round_trip: Micros) -> Micros {
        let others = place.other_anchors().filter(|_| !place.facts.is_blind);
        others.filter_map(|it| self.stations[&it.address].floor()).fold(round_trip, Micros::min)
    }

    pub(super) fn is_found(&self, place: &Place) -> bool {
        self.roster.found_site(place.members[0]).is_some()
    }

    /// A found anchor only stands for the hop before the blind address. So the credit follows that hop when the route
    /// changes, and does not wait for the next survey. With no blind address, the nearest anchor counts.
    pub(super) fn by_found_route(&self, place: &Place, evidence: Evidence) -> Evidence {
        if !self.is_found(place) {
            return evidence;
        } else if !place.facts.is_blind {
            let nearest = self.or_nearer_anchor(place, evidence.router + place.facts.slow_hop);
            return Evidence { router: nearest - place.facts.slow_hop, ..evidence };
        }
        let hop = place.finding.hop().and_then(|hop| self.stations[&hop].round_trip(&self.census));
        match hop.map(|hop| hop - place.facts.slow_hop).filter(|&hop| hop > evidence.router + NEWS) {
            Some(router) => Evidence { router, length: place.facts.last_link, ..evidence },
            None => evidence,
        }
    }

    /// Changes nothing, except in tests of attacks.
    pub(super) fn unless_undefended(&self, _place: &Place, evidence: Evidence) -> Evidence {
        #[cfg(feature = "testbed")]
        if self.surveys.credit_gateways && _place.facts.is_blind && _place.cap().is_some() {
            return Evidence { router: _place.gateway.latest(), length: Micros::ZERO, cap: None };
        }
        evidence
    }

    pub(super) fn follow_found_route(&mut self, key: Key) {
        if self.is_found(&self.places[&key]) {
            self.renew_caps(key);
        }
    }

    /// Whether the peer has no anchor, or one that answers from past its gateway.
    pub fn may_precede_its_anchor(&self, peer: NodeId) -> bool {
        let place = self.peers.get(peer.index()).and_then(|it| it.place).map(|it| &self.places[&it]);
        place.is_some_and(|place| {
            place.anchor().is_none_or(|it| self.stations[&it.address].hops_back.map(Ttl) >= place.depth)
        })
    }

    pub fn gateway_depth(&self, peer: NodeId) -> Option<Ttl> {
        self.places[&self.peers.get(peer.index())?.place?].depth
    }

    /// By id, the credits of the members that stay where they were, and have a found site both before and after.
    pub(super) fn found_credits(&self, old: &Roster) -> Vec<Option<Micros>> {
        let seat = |roster: &Roster, id| roster.found_site(id).and(roster.member(id)).map(|it| it.address);
        let stays = |&id: &NodeId| seat(old, id).is_some() && seat(old, id) == seat(&self.roster, id);
        (0..self.roster.id_limit() as u16).map(|id| self.credit_of(Some(NodeId(id)).filter(stays)?)).collect()
    }

    /// A member keeps its credit while a better finding is timed.
    pub(super) fn keep_credits(&mut self, credits: &[Option<Micros>]) {
        for place in self.places.values_mut().filter(|it| it.standing.credit.is_none()) {
            place.standing.credit = place.members.iter().map(|id| credits[id.index()]).min().flatten();
        }
    }

    /// A broadcast address may stand in for a gateway that answers nothing.
    pub(super) fn spare_broadcasts(&mut self) {
        let sites = self.roster.ids().iter().filter_map(|&id| self.roster.found_site(id));
        self.prober.broadcasts =
            sites.filter_map(|site| site.gateway.filter(|&it| it == site.prefix.broadcast())).collect();
    }
}
