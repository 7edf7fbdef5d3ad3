//! What this sender does with its own findings, and with other senders' reports of theirs.

use std::cell::{RefCell, RefMut};
use std::hash::BuildHasher;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::audit::MOST_MARKS;
use super::note::Note;
use super::pace::crowd_spread;
use super::places::Key;
use super::reports::{Claim, REPORT_LASTS, Report, Reports};
use super::ways::{Mark, Parting};
use super::{Listed, auditors};
use crate::Micros;

/// About this many of a member's auditors heed any one author.
const HEEDERS: usize = 24;
/// An auditor that has cast its ballot leaves the others this long to cast theirs.
const POLL_LASTS: Duration = Duration::from_secs(60);
/// A sender looks again at a member that it has found astray after about this long.
const LOOK_AGAIN: Duration = Duration::from_secs(REPORT_LASTS.as_secs() / 4);

#[derive(Clone, Copy)]
struct Seen {
    parting: Parting,
    told_at: Instant,
    look_again_at: Instant,
}

#[derive(Default)]
pub(super) struct Findings {
    /// Whether any place has left its anchors. Until then a new session needs no look at every place.
    pub has_any_left: bool,
    /// Members that this sender has found astray, by a proof or by counting ballots.
    seen: FxHashMap<NodeId, Seen>,
    /// Those that their auditors have.
    upheld: FxHashSet<(NodeId, Parting)>,
    /// The auditors of the members that have been polled under this roster. Drawing them takes a hash for each member.
    pub auditors: RefCell<FxHashMap<NodeId, Vec<NodeId>>>,
}

impl Findings {
    pub fn seen(&self, id: NodeId) -> Option<Parting> {
        self.seen.get(&id).map(|it| it.parting)
    }

    /// The worst that is known of the member's way.
    pub fn parting(&self, id: NodeId) -> Option<Parting> {
        let upheld =
            [Parting::Above, Parting::AtLastRouter].into_iter().find(|&it| self.upheld.contains(&(id, it)));
        self.seen(id).max(upheld)
    }

    /// The round trip that the member keeps of its place's `credit`.
    pub fn leaves(&self, id: NodeId, credit: Micros, last_link: Micros) -> Micros {
        match self.parting(id) {
            Some(Parting::Above) => Micros::ZERO,
            Some(Parting::AtLastRouter) => (credit - last_link).max(Micros::ZERO),
            None => credit,
        }
    }

    pub fn forget(&mut self, id: NodeId) {
        self.seen.remove(&id);
        self.upheld.retain(|it| it.0 != id);
    }
}

impl Listed {
    fn is_auditor_of(&self, id: NodeId) -> bool {
        self.me.is_some_and(|me| auditors::audits(&self.roster, me, id))
    }

    fn auditors_of(&self, id: NodeId) -> RefMut<'_, Vec<NodeId>> {
        let draw = || auditors::of(&self.roster, id).collect();
        RefMut::map(self.findings.auditors.borrow_mut(), |all| all.entry(id).or_insert_with(draw))
    }

    fn is_upheld(&self, claim: Claim) -> bool {
        self.reports.auditors(claim) >= auditors::believable(&self.roster)
    }

    /// Keeps a report that may count or prompt a look. True if its author is one of the member's auditors.
    fn file(&mut self, author: NodeId, claim: Claim, marks: Vec<Mark>) -> bool {
        let lot = (FxBuildHasher.hash_one((self.secret, author)) >> 32) as usize;
        let is_prompt = lot % auditors::count(&self.roster) < HEEDERS && Some(author) != self.me;
        let is_by_auditor = auditors::audits(&self.roster, author, claim.member());
        if is_prompt || is_by_auditor {
            let report = Report { lapses: self.now + REPORT_LASTS, is_by_auditor, is_prompt, marks };
            self.reports.add(author, claim, report);
        }
        is_by_auditor
    }

    pub(super) fn handle_report(&mut self, author: NodeId, claim: Claim) {
        let Some(key) = self.peers.get(claim.member().index()).and_then(|peer| peer.place) else { return };
        if !(self.file(author, claim, Vec::new()) && self.is_upheld(claim)) {
            return;
        }
        match claim {
            Claim::Astray(id, parting) if self.findings.upheld.insert((id, parting)) => {
                self.settle_claims(id, parting)
            }
            Claim::Outdated(_) if self.places[&key].facts.has_gateway => {
                // The way may change again, which will take as many new reports.
                self.reports.withdraw(claim);
                // The quorum ends this auditor's own trace. If it kept quiet, no more than a quorum would ever be
                // sent, and a sender that lost one of them would wait for good.
                if self.places[&key].anchor().is_some() && self.is_auditor_of(claim.member()) {
                    self.tell_everyone(Note::Outdated(claim.member()));
                }
                self.handle_outdated(key);
            }
            _ => {}
        }
    }

    pub(super) fn handle_ballot(&mut self, author: NodeId, id: NodeId, marks: Vec<Mark>) {
        let is_timed = self.peers.get(id.index()).is_some_and(|peer| peer.place.is_some());
        if !is_timed || author == id || marks.len() > MOST_MARKS || !self.is_auditor_of(id) {
            return;
        }
        if self.file(author, Claim::Doubted(id), marks.clone())
            && let Some(parting) = self.count_ballots(id, &marks)
        {
            self.find_astray(id, parting);
        }
    }

    /// The worst parting that one of `marks` shows, of those that most auditors name.
    fn count_ballots(&self, id: NodeId, marks: &[Mark]) -> Option<Parting> {
        // Drawing the auditors takes a hash for each member, and colluders alone cannot make it worth that.
        let votes = marks.iter().map(|mark| (mark.parting, self.reports.votes(id, mark)));
        let votes: Vec<_> = votes.filter(|it| it.1 >= auditors::believable(&self.roster)).collect();
        let majority = votes.first().map(|_| auditors::majority(self.auditors_of(id).len()))?;
        votes.into_iter().filter(|it| it.1 >= majority).map(|it| it.0).max()
    }

    /// Sends a ballot to the member's auditors. One that has not changed is only renewed, or it would prompt them for ever.
    pub(super) fn cast(&mut self, id: NodeId, marks: Vec<Mark>) {
        let is_fresh = |it: &Report| it.marks == marks && it.lapses > self.now + (REPORT_LASTS - LOOK_AGAIN);
        let Some(me) = self.me.filter(|_| !self.reports.ballot_of(self.me, id).is_some_and(is_fresh)) else {
            return;
        };
        let others: Vec<_> = self.auditors_of(id).iter().copied().filter(|&it| it != me).collect();
        others.into_iter().for_each(|to| self.tell(to, Note::Ballot(id, marks.clone())));
        self.handle_ballot(me, id, marks);
    }

    /// An auditor looks even once the claim is upheld, so that it stays so when other auditors leave. A busy sender
    /// looks too, since a route may have changed for it and for few others.
    fn would_look_into(&self, reports: &Reports, claim: Claim) -> bool {
        let id = claim.member();
        let Some(key) = self.last_depth(id).and(self.peers[id.index()].place) else { return false };
        let has_just_cast = |it: &Report| it.lapses > self.now + (REPORT_LASTS - POLL_LASTS);
        let is_free =
            !self.screening.is_looking_at(id) && !reports.ballot_of(self.me, id).is_some_and(has_just_cast);
        match claim {
            Claim::Outdated(_) => {
                self.now >= self.places[&key].reported_until
                    && (self.pace.is_busy() || self.is_auditor_of(id))
            }
            Claim::Doubted(_) => is_free && self.findings.seen(id) < Some(Parting::Above),
            Claim::Astray(_, parting) => {
                let is_news = |known: Option<Parting>| known < Some(parting);
                is_free
                    && is_news(self.findings.seen(id))
                    && ((self.pace.is_busy() && is_news(self.findings.parting(id))) || self.is_auditor_of(id))
            }
        }
    }

    /// Looks into reports, and again at members that went astray a while ago.
    pub(super) fn review_reports(&mut self) {
        let now = self.now;
        if self.reports.tidy(now) {
            let mut upheld = std::mem::take(&mut self.findings.upheld);
            upheld.retain(|&(id, parting)| self.is_upheld(Claim::Astray(id, parting)));
            self.findings.upheld = upheld;
            self.findings.seen.retain(|_, seen| now < seen.told_at + REPORT_LASTS);
            self.revision += 1;
        }
        if let Some((&id, seen)) = self.findings.seen.iter_mut().find(|it| now >= it.1.look_again_at) {
            seen.look_again_at = now + LOOK_AGAIN.mul_f64(self.rng.random_range(1.0..1.5));
            self.audit_every_depth(id, now, false);
        }
        let enough = auditors::believable(&self.roster);
        loop {
            let mut reports = std::mem::take(&mut self.reports);
            let picked = reports.pick(now, enough, |reports, claim| self.would_look_into(reports, claim));
            self.reports = reports;
            let Some(claim) = picked else { return };
            self.look_into(claim);
        }
    }

    fn look_into(&mut self, claim: Claim) {
        let id = claim.member();
        let spread = crowd_spread(auditors::count(&self.roster)).min(self.pace.urgent_spread());
        let at = self.now + spread.mul_f64(self.rng.random());
        match (claim, self.peers[id.index()].place) {
            (Claim::Outdated(_), Some(key)) => drop(self.sweeps.traces.out_of_turn.insert((at, key))),
            _ => self.audit_every_depth(id, at, true),
        }
    }

    /// The member is now known to be astray, so those who said so are heeded again.
    fn settle_claims(&mut self, id: NodeId, parting: Parting) {
        for claim in
            [Claim::Astray(id, parting), Claim::Astray(id, Parting::AtLastRouter), Claim::Doubted(id)]
        {
            self.reports.release_authors(claim);
        }
        self.reports.dismiss_prompts(Claim::Doubted(id));
        if parting == Parting::Above {
            self.end_audit(id);
        }
        self.revision += 1;
    }

    /// A proof or the ballots have shown it. The finding lapses unless they show it again.
    pub(super) fn find_astray(&mut self, id: NodeId, parting: Parting) {
        let known = self.findings.seen.get(&id).copied();
        if known.is_some_and(|it| {
            it.parting > parting || (it.parting == parting && self.now < it.told_at + LOOK_AGAIN)
        }) {
            return;
        }
        let first_look = self.now + LOOK_AGAIN.mul_f64(self.rng.random_range(1.0..1.5));
        let look_again_at = known.map_or(first_look, |it| it.look_again_at);
        self.findings.seen.insert(id, Seen { parting, told_at: self.now, look_again_at });
        self.tell_everyone(Note::Astray(id, parting));
        if known.is_none_or(|it| it.parting < parting) {
            self.settle_claims(id, parting);
        }
    }

    /// A whole audit has met no difference. An address may go to and fro, so that clears it only if the ballots do too.
    pub(super) fn find_in_place(&mut self, id: NodeId) {
        let is_outvoted = || self.reports.ballots(id).any(|it| self.count_ballots(id, &it.marks).is_some());
        if self.findings.seen.contains_key(&id) && !is_outvoted() {
            self.findings.seen.remove(&id);
            self.revision += 1;
        }
    }

    /// A trace has shown whether the way to the place still passes its anchor.
    pub(super) fn conclude_check(&mut self, key: Key, has_left: bool) {
        self.place(key).standing.is_checked = true;
        match self.places[&key].station {
            Some(station) => self.review_places(station),
            None => self.review_place(key),
        }
        self.report_check(key, has_left);
        if !has_left {
            self.end_tracing(key);
        }
    }

    pub(super) fn report_check(&mut self, key: Key, has_left: bool) {
        let members = self.places[&key].members.clone();
        members.iter().for_each(|&id| self.reports.close(Claim::Outdated(id)));
        if has_left {
            self.place(key).reported_until = self.now + REPORT_LASTS / 6;
            self.reports.release_authors(Claim::Outdated(members[0]));
            self.tell_everyone(Note::Outdated(members[0]));
        }
    }

    /// Brings a peer that has just started up to date.
    pub(super) fn tell_findings(&mut self, peer: NodeId) {
        let places = self.places.values().take_while(|_| self.findings.has_any_left);
        let left = places.filter(|place| self.falls_short_of_anchors(place));
        let notes =
            left.map(|place| place.members[0]).filter(|&id| self.is_auditor_of(id)).map(Note::Outdated);
        let notes: Vec<_> = notes
            .chain(self.findings.seen.iter().map(|(&id, seen)| Note::Astray(id, seen.parting)))
            .collect();
        notes.into_iter().for_each(|note| self.tell(peer, note));
    }

    /// Whether it is looking into a claim that an auditor makes.
    pub(super) fn is_looking(&self) -> bool {
        let is_settled = |claim| match claim {
            Claim::Doubted(id) => self.findings.parting(id).is_some(),
            _ => self.is_upheld(claim),
        };
        self.reports.open().any(|claim| self.reports.auditors(claim) > 0 && !is_settled(claim))
    }

    fn tell_everyone(&mut self, note: Note) {
        if self.me.is_some() {
            self.roster.clone().ids().iter().for_each(|&peer| self.tell(peer, note.clone()));
        }
    }
}
