//! Which members' ways this sender checks unprompted.
//!
//! No sender can check every member often, but together they do, and one that finds a fact outdated tells the others.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use super::Listed;
use super::audit::{Audit, Scope, Turn};
use super::places::Key;
use super::reports::Claim;
use super::scouts::NEWS;
use super::ways::Parting;
use crate::Ttl;

/// The ways to two cities have mostly parted by this hop.
const FIRST_COMPARED: Ttl = Ttl(5);
/// One of a gateway's turns in this many comes with an audit. The second holds where a long vouched link could be cut
/// short, and while a small venue starts.
const TURNS_TO_A_SCREENING: [u32; 2] = [20, 4];
/// The audits a second that all senders together begin on suspicion.
const SCREENINGS: f64 = 80.0;
/// The least time between two of one sender's, at its start and later.
const SCREENING_GAPS: [Duration; 2] = [Duration::from_millis(400), Duration::from_secs(3)];
/// The most, for members that should be near. Those audits ask routers that few other senders do.
const LONGEST_NEAR_GAP: Duration = Duration::from_secs(5);
const SCREENED_AT_ONCE: usize = 4;
/// A member is near if it is in this part of a sender's nearest.
pub(super) const NEAREST_PART: usize = 24;
/// The checks a second that all senders together press on with through silence, and the least and the most time
/// between two of one sender's. A larger venue has more floods to look through, and more routers to share the probes.
const PATIENT_CHECKS: f64 = 10.0;
const PATIENT_GAPS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(100)];

/// Why a sender would press on through silence.
#[derive(Clone, Copy)]
pub(super) enum Grounds {
    /// A member that should be near has answered late.
    LateAnswer,
    /// A router has answered one probe and not another, as a flooded one does.
    Leak,
    /// The same at a site whose long vouched link could be cut short.
    TemptingLeak,
    /// A trace has not met the anchor.
    MissedAnchor,
    /// The hop before a gateway is silent, and the place has no anchor.
    HiddenHop,
}

#[derive(Default)]
pub(super) struct Screening {
    pub audits: FxHashMap<NodeId, Audit>,
    /// Until when audits have spent a router's errors. It goes by its depth, and past the shared hops by a gateway.
    pub spent: FxHashMap<(Ttl, Option<Key>), Instant>,
    /// For members that should be near, and for the others.
    screen_at: [Instant; 2],
    /// By the grounds, so that common ones cannot use up the patience for rare ones.
    patient_at: [Option<Instant>; 5],
}

impl Screening {
    pub fn turns(&self) -> impl Iterator<Item = (NodeId, Turn)> {
        self.audits.iter().filter_map(|(&id, audit)| Some((id, audit.turn?)))
    }

    pub fn poll_timeout(&self) -> Instant {
        self.turns().map(|it| it.1.due).min().unwrap_or(Instant::NEVER)
    }

    /// Whether it is comparing every hop of the member's way, through floods too.
    pub fn is_looking_at(&self, id: NodeId) -> bool {
        self.audits.get(&id).is_some_and(|audit| audit.scope == Scope::Whole && audit.is_patient)
    }
}

impl Listed {
    /// Whether this sender has seen a difference itself, and is making sure.
    pub(super) fn has_grave_audit(&self) -> bool {
        self.screening.audits.iter().any(|(&id, audit)| audit.is_grave && self.findings.parting(id).is_none())
    }

    /// The depth of the member's last router, as well as it is known.
    pub(super) fn last_depth(&self, id: NodeId) -> Option<Ttl> {
        let place = &self.places[&self.peers.get(id.index())?.place?];
        let station = || Some(Ttl(self.stations[&place.station?].hops_back?) + 2);
        place
            .way
            .map(|way| way.depth + 1)
            .or(place.depth)
            .or_else(station)
            .filter(|_| place.facts.has_gateway)
    }

    fn may_screen(&self, id: NodeId) -> Option<Ttl> {
        let has_room = self.screening.audits.len() < self.reports.open().len() + SCREENED_AT_ONCE;
        let is_free = has_room && self.findings.parting(id) != Some(Parting::Above);
        self.last_depth(id)
            .filter(|&last| is_free && last > Ttl::FIRST && !self.screening.audits.contains_key(&id))
    }

    fn audit(&self, id: NodeId, scope: Scope, depth: Ttl, last: Ttl, at: Instant) -> Audit {
        Audit::new(scope, depth, last, self.roster.site(id).and_then(|site| site.last_router), at)
    }

    /// An audit of `depth`, or of the one before if the member is already known to differ at the last.
    fn screening_at(&self, id: NodeId, depth: Ttl, last: Ttl) -> Audit {
        let deepest = last - u8::from(self.findings.parting(id).is_some());
        // A small venue may have no sender near the member's site, where one depth would be enough.
        let scope = if self.pace.is_small() { Scope::UntilFlooded } else { Scope::OneDepth };
        self.audit(id, scope, depth.min(deepest).max(Ttl(2)), last, self.now)
    }

    fn is_tempting(&self, key: Key) -> bool {
        self.places[&key].length() > NEWS
    }

    /// Now and then, compares a hop of one of the place's members. One that has moved a short way differs only at the last few.
    pub(super) fn screen_place(&mut self, key: Key) {
        let is_tempting = self.is_tempting(key);
        let turns = TURNS_TO_A_SCREENING[usize::from(is_tempting || (self.is_new() && self.pace.is_small()))];
        let id = *self.places[&key].members.choose(&mut self.rng).expect("a place has a member");
        if let Some(last) = self.may_screen(id).filter(|_| self.rng.random_ratio(1, turns)) {
            self.peers[id.index()].is_suspect = false;
            // The routers above are shared by more places, so they are asked more seldom.
            let depth = match self.rng.random_range(0..20) {
                0 => Ttl(self.rng.random_range(1..last.0)),
                1..4 => last - 1,
                _ => last,
            };
            self.screening.audits.insert(id, self.screening_at(id, depth, last));
        }
    }

    /// The member has answered later than its site explains, or not at all, as one that has moved far must to the
    /// senders near that site. It may be able to forge its last hops, so any may be compared.
    pub(super) fn screen_suspect(&mut self, id: NodeId, has_answered: bool) {
        let Some(last) = self.may_screen(id) else { return };
        let is_near = has_answered && !self.peers[id.index()].is_cleared && self.is_among_nearest(id);
        let least_gap = SCREENING_GAPS[usize::from(!self.is_new())];
        let at = &mut self.screening.screen_at[usize::from(is_near)];
        if self.now < *at {
            return;
        }
        let gap = Duration::from_secs_f64(self.pace.members as f64 / SCREENINGS);
        let gap = if is_near { gap.min(LONGEST_NEAR_GAP) } else { gap };
        *at = self.now + gap.max(least_gap).mul_f64(self.rng.random_range(0.5..1.5));
        let depths =
            if is_near { (last - 1).0..=last.0 } else { FIRST_COMPARED.min(last - 1).0..=(last - 1).0 };
        let depth = Ttl(self.rng.random_range(depths));
        self.screening.audits.insert(id, self.screening_at(id, depth, last));
        self.peers[id.index()].is_suspect = is_near;
    }

    pub(super) fn audit_every_depth(&mut self, id: NodeId, at: Instant, is_prompted: bool) {
        let Some(last) = self.last_depth(id).filter(|&last| last > Ttl::FIRST) else { return };
        let mut audit = self.audit(id, Scope::Whole, last, last, at);
        audit.is_prompted = is_prompted;
        // Ballots are far cheaper, but they may be too few, or have already failed to settle it.
        audit.wants_proof =
            !is_prompted || self.pace.is_tiny() || self.reports.ballot_of(self.me, id).is_some();
        self.screening.audits.insert(id, audit);
    }

    /// Any member can answer late, but one that has moved cannot help it at these senders.
    fn is_among_nearest(&self, id: NodeId) -> bool {
        let credit = self.credit_of(id);
        let nearer = self
            .places
            .values()
            .filter(|place| place.standing.credit.is_some() && place.standing.credit < credit);
        credit.is_some()
            && nearer.map(|place| place.members.len()).sum::<usize>()
                < self.pace.members.div_ceil(NEAREST_PART)
    }

    /// Whether this sender may now spend hundreds of probes, unprompted, to get a few through a flood.
    pub(super) fn has_patience(&mut self, grounds: Grounds) -> bool {
        let ([least, most], members) = (PATIENT_GAPS, Duration::from_secs(self.pace.members as u64));
        let gap = match grounds {
            Grounds::LateAnswer if self.pace.is_small() => 2 * SCREENING_GAPS[1],
            Grounds::LateAnswer => LONGEST_NEAR_GAP / 2,
            // Every sender has these grounds at once and for good, and little is lost while an idle one waits.
            Grounds::HiddenHop if self.pace.is_busy() => least,
            Grounds::HiddenHop => members.max(least),
            _ => members.div_f64(PATIENT_CHECKS).clamp(least, most),
        };
        // All senders start together, so the first is at a random time too.
        let first = || self.now + gap.mul_f64(self.rng.random()) - least;
        let at = self.screening.patient_at[grounds as usize].get_or_insert_with(first);
        let is_due = self.now >= *at;
        if is_due {
            *at = self.now + gap;
        }
        is_due
    }

    pub(super) fn end_audit(&mut self, id: NodeId) {
        self.screening.audits.remove(&id);
        Claim::of_its_address(id).into_iter().for_each(|claim| self.reports.close(claim));
    }

    /// Acts on what the member's audit has shown so far.
    pub(super) fn review_audit(&mut self, id: NodeId) {
        let Some(audit) = self.screening.audits.get_mut(&id) else { return };
        let ballot = audit.take_ballot(|mark| self.reports.ballots(id).any(|it| it.marks.contains(mark)));
        let proof = audit.proof().filter(|_| audit.turn.is_none());
        if audit.turn.is_none() {
            self.conclude_audit(id);
        }
        ballot.into_iter().for_each(|marks| self.cast(id, marks));
        proof.into_iter().for_each(|parting| self.find_astray(id, parting));
    }

    /// Ends an audit that needs no more probes, unless it has met silence and this sender has grounds to press on.
    fn conclude_audit(&mut self, id: NodeId) {
        let is_tempting = self.peers[id.index()].place.is_some_and(|key| self.is_tempting(key));
        let leak = if is_tempting { Grounds::TemptingLeak } else { Grounds::Leak };
        let (audit, peer) = (&self.screening.audits[&id], &mut self.peers[id.index()]);
        peer.is_cleared |= peer.is_suspect && (audit.is_patient || audit.clears());
        let grounds = audit.silence().and_then(|has_leaked| {
            peer.is_suspect.then_some(Grounds::LateAnswer).or(has_leaked.then_some(leak))
        });
        if audit.scope == Scope::Whole && audit.clears() {
            self.find_in_place(id);
        }
        let presses_on = grounds.is_some_and(|grounds| self.has_patience(grounds));
        let Some(audit) = self.screening.audits.get_mut(&id).filter(|_| presses_on) else {
            return self.end_audit(id);
        };
        audit.is_patient = true;
        audit.review();
        self.review_audit(id);
    }
}
