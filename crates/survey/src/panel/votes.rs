//! Hears votes, sends them, and asks for those that have not come.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::NOTICEABLE;
use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::draw::{Block, PANEL_SIZE};
use super::own_link::is_lone_guess;
use super::tally::Decision;
use super::{Event, Panels, Status};
use crate::defence::Defence;
use crate::finding::Finding;
use crate::note::{MAX_VOTES, Note, Vote};
use crate::survey::HUNTING_TIME;
use crate::{Claim, Proof, Shortfall};

/// The ranks that send their votes to a newcomer unasked.
const GREETING_RANKS: usize = 20;
const MOST_ASKS: usize = 256;
pub(super) const SOONEST_CHASE: Duration = Duration::from_secs(2);
/// How long a panel that is up has for surveys that wait for rate limits.
const SLOW_PANEL: Duration = Duration::from_secs(180);
const LONGEST_CHASE: Duration = Duration::from_secs(60);

impl Panels {
    pub fn handle_vote(&mut self, now: Instant, voter: NodeId, vote: Vote) {
        let block = Block::of(vote.first);
        if vote.first > vote.last || Block::of(vote.last) != block {
            return;
        }
        let covered: SmallVec<[_; 8]> = self.by_address[self.members_in(vote.first, vote.last)].into();
        if !covered.iter().any(|it| self.is_news(it.1, &vote.claim)) {
            return;
        }
        let Some(rank) = self.draw.panel(block).rank(voter) else { return };
        let tally = self.tallies.entry(block).or_default();
        if vote.claim.hints.is_flooded && !std::mem::replace(&mut tally.is_flooded, true) {
            self.duties.plan_hunt(now, block.first());
        }
        let Some(voted) = tally.add(voter, rank, vote) else { return };
        let is_over = tally.voters() * 2 > self.draw.panel(block).size() && !self.open.contains_key(&block);
        // Until a quorum has spoken at all, it can agree on nothing.
        if self.draw.is_tiny() || self.draw.is_quorum(voted) || !self.defences.has(Defence::Quorum) {
            self.judge(now, block, &covered, is_over);
        }
    }

    pub(super) fn is_news(&self, id: NodeId, claim: &Claim) -> bool {
        match self.finding(id) {
            Some((_, Status::Given)) => false,
            Some((held, Status::Placed)) if held.proof == claim.proof && held.is_whole() => {
                claim.beacon.is_some_and(|it| it != held.beacons[0])
                    || (claim.rise - held.rise).abs() > NOTICEABLE
            }
            _ => true,
        }
    }

    pub(super) fn judge(
        &mut self,
        now: Instant,
        block: Block,
        members: &[(Ipv4Addr, NodeId)],
        is_over: bool,
    ) {
        let mut last: Option<(Ipv4Addr, Option<Decision>)> = None;
        for &(address, id) in members {
            let is_quorum =
                |ranks| ranks != 0 && (!self.defences.has(Defence::Quorum) || self.draw.is_quorum(ranks));
            let pin = self.roster.note_on(id).filter(|note| note.pinned).map(|note| note.prefix.broadcast());
            let (tally, is_barred) = (self.tallies.get(&block), self.roster.bars(id));
            let decision = match last.take() {
                Some((other, decision)) if tally.is_none_or(|it| it.treats_alike(other, address)) => decision,
                _ => tally.map(|it| it.decide(self.draw.panel(block), address, is_over, pin, is_quorum)),
            };
            last = Some((address, decision.clone()));
            if !matches!(decision, Some(Decision::Open | Decision::Proven(_))) {
                self.hunted.remove(&id);
            }
            // The voters that have yet to speak may find that its gap is a flood.
            let is_untested = matches!(&decision, Some(Decision::Proven(it)) if it.hints.has_gap);
            if is_untested && !is_barred && self.open.contains_key(&block) {
                self.hunted.insert(id);
            }
            match (decision.unwrap_or(Decision::Disputed), self.status(id)) {
                (Decision::Meanwhile(finding), status) if status < Status::Placed => {
                    if let Some(until) = self
                        .open
                        .get_mut(&block)
                        .filter(|_| !is_barred && (finding.hints.has_gap || finding.proves_nothing()))
                    {
                        self.hunted.insert(id);
                        *until = (*until).max((now + LONGEST_CHASE * 2).min(self.opened_at + HUNTING_TIME));
                    }
                    if self.unsure.contains_key(&id) {
                        continue;
                    }
                    if self.draw.is_tiny() && finding.blind().is_none() {
                        // The beacons may lie past the member, on this node's way.
                        self.dispute(now, address, id, Some(finding).filter(|it| !it.proves_nothing()));
                    } else {
                        self.accept(id, finding, Status::Disputed);
                    }
                }
                (_, Status::Given) | (Decision::Open, _) => {}
                (Decision::Placed(finding), Status::Placed) if self.is_only_silenced(id, &finding) => {}
                (Decision::Placed(finding), _) => {
                    // Where each can survey all, its own way makes a beacon safe for it however near it is.
                    let is_doubted = finding.blind().is_none() && self.draw.is_tiny();
                    self.unsure.remove(&id);
                    self.awaited.remove(&id);
                    self.accept(id, finding.clone(), Status::Placed);
                    if is_doubted {
                        self.survey_alone(now, address, id, Some(finding));
                    }
                }
                (Decision::Proven(finding), status)
                    if status < Status::Proven || self.is_bettered_by(id, &finding) =>
                {
                    self.accept(id, finding, Status::Proven);
                }
                (Decision::Far(_) | Decision::Disputed, _) if self.guessed.contains(&id) => {
                    self.duties.plan_test(now, address);
                }
                (Decision::Far(finding), Status::Proven) if self.unsure.contains_key(&id) => {
                    self.survey_alone(now, address, id, Some(finding));
                }
                (Decision::Far(finding), status) if status < Status::Proven => {
                    self.dispute(now, address, id, Some(finding));
                }
                (Decision::Disputed, status) if status < Status::Proven && !self.unsure.contains_key(&id) => {
                    self.dispute(now, address, id, None)
                }
                _ => {}
            }
        }
        if self.members_of(block).iter().all(|it| self.status(it.1) >= Status::Placed) {
            // Votes for a change must add up from nothing, unless retries and hunts are still to mend these.
            let is_whole = |it: &Finding| it.blind().is_some() && it.is_whole();
            let are_whole =
                self.members_of(block).iter().filter_map(|it| self.finding(it.1)).all(|it| is_whole(it.0));
            if self.open.remove(&block).is_some() && are_whole {
                self.tallies.remove(&block);
            }
            if self.open.is_empty() {
                self.tallies.shrink_to_fit();
                self.open.shrink_to_fit();
            }
        }
    }

    /// Silence, which anyone can cause, disproves no blind address.
    fn is_only_silenced(&self, id: NodeId, newer: &Finding) -> bool {
        let is_silent = newer.hints.has_gap || newer.proof == Proof::Upstream(Shortfall::Silent);
        is_silent && self.finding(id).is_some_and(|(held, _)| held.blind().is_some() && !held.hints.has_gap)
    }

    fn is_bettered_by(&self, id: NodeId, better: &Finding) -> bool {
        let is_bare = |(held, _): (&Finding, _)| held.proof == better.proof && held.beacons.is_empty();
        // A neighbouring subnet can make a member seem to be on this node's own link.
        self.status(id) == Status::Proven
            && self.finding(id).is_some_and(|it| is_bare(it) || is_lone_guess(it.0))
    }

    fn is_down(&self, block: Block) -> bool {
        self.peers_up * 3 < self.roster.ids().len() * 2 || !self.tallies.contains_key(&block)
    }

    fn is_slow(&self, block: Block) -> bool {
        !self.draw.is_tiny() && !self.is_down(block) && self.tallies[&block].voters() * 4 < PANEL_SIZE * 3
    }

    /// A liar can split its own panel, so a dispute must not hold up the venue's start.
    fn dispute(&mut self, now: Instant, address: Ipv4Addr, id: NodeId, named: Option<Finding>) {
        let told = named.clone().unwrap_or(Finding::bare(Proof::Nothing));
        self.accept(id, Finding { beacons: SmallVec::new(), ..told }, Status::Disputed);
        // A liar near one surveyor can fool it. So that survey needs the panel's beacons as a cap, unless the
        // panel is down, and not merely slow, or most of it sits on the member's own link and so sees no router.
        let block = Block::of(address);
        let is_next_door = || self.tallies[&block].is_next_door(self.draw.panel(block), address);
        if named.is_some() || self.is_down(block) || self.draw.is_tiny() || is_next_door() {
            self.survey_alone(now, address, id, named);
        }
    }

    /// The venue was running before this node started, so its panels have their answers already.
    pub fn expect_answers_soon(&mut self, now: Instant) {
        self.chase_gap = SOONEST_CHASE;
        self.chase_at = self.chase_at.min(now + self.chase_gap);
    }

    /// Asks again for votes that are missing, and rules on the panels that have had their time.
    pub(super) fn chase(&mut self, now: Instant) {
        // The asks are limited, so they go first to the panels whose time runs out first.
        let mut blocks: Vec<_> = self.open.iter().map(|(&block, &until)| (until, block)).collect();
        blocks.sort_unstable();
        let mut asks = BTreeSet::new();
        for (until, block) in blocks {
            let members = self.members_of(block).to_vec();
            match members.iter().find(|it| self.status(it.1) < Status::Placed) {
                Some(&(address, _)) if now < until => {
                    let panel = self.draw.panel(block);
                    let voted = self.tallies.get(&block).map_or(0, |it| it.voted(panel, address));
                    let quiet = panel
                        .members()
                        .enumerate()
                        .filter(|&(rank, id)| voted >> rank & 1 == 0 && id != self.me);
                    asks.extend(quiet.map(|(_, id)| id).take(MOST_ASKS.saturating_sub(asks.len())));
                }
                Some(&(address, id))
                    if now < self.opened_at + HUNTING_TIME
                        && !self.roster.bars(id)
                        && self
                            .tallies
                            .get(&block)
                            .is_some_and(|it| it.is_hunted(self.draw.panel(block), address)) =>
                {
                    self.open.insert(block, now + LONGEST_CHASE);
                }
                Some(_) if now < self.opened_at + SLOW_PANEL && self.is_slow(block) => {
                    self.open.insert(block, now + SOONEST_CHASE * 5);
                }
                _ => {
                    self.judge(now, block, &members, true);
                    self.open.remove(&block);
                    members.iter().for_each(|it| _ = self.hunted.remove(&it.1));
                }
            }
        }
        self.events.extend(asks.into_iter().map(|peer| Event::Note(peer, Note::Ask.encode())));
        self.chase_at = match self.open.values().min() {
            Some(&until) => until.min(now + self.chase_gap).max(now + Duration::from_secs(1)),
            None => Instant::NEVER,
        };
        self.chase_gap = (self.chase_gap * 3 / 2).min(LONGEST_CHASE);
    }

    /// A member that has just started gets this node's votes, and word that this node is fair.
    pub fn handle_peer_up(&mut self, now: Instant, peer: NodeId) {
        self.retry_on_return(now, peer);
        self.peers_up = (self.peers_up + 1).min(self.roster.ids().len());
        // At a cold start every member comes up before there is anything to tell it.
        let votes = if self.knows_something { self.held_votes(GREETING_RANKS) } else { Vec::new() };
        if self.fair || !votes.is_empty() {
            self.send_votes(&[peer], &votes);
        }
    }

    pub fn handle_ask(&mut self, now: Instant, peer: NodeId) {
        if now >= self.answered_since + SOONEST_CHASE {
            (self.answered, self.answered_since) = (FxHashSet::default(), now);
        }
        if self.answered.insert(peer) {
            self.send_votes(&[peer], &self.held_votes(PANEL_SIZE));
        }
    }

    /// What a quorum has told this node is as good as a survey of its own, so it votes for both.
    fn held_votes(&self, ranks: usize) -> Vec<Vote> {
        let mut votes: Vec<Vote> = Vec::new();
        for &(block, _) in self.sittings.iter().filter(|&&(_, rank)| rank < ranks) {
            let mut previous = None;
            for &(address, id) in self.members_of(block) {
                // While a panel is at work, a vote with no beacon would drown those that name one.
                let (held, cast) =
                    (self.finding(id).filter(|it| !it.0.is_own), self.duties.cast_for(address));
                let is_settled = cast.is_none() && self.fair && !self.hunted.contains(&id);
                let passed_on = held.filter(|&(it, status)| match it.is_whole() {
                    true => status == Status::Placed,
                    false => is_settled && it.blind().is_some() && !it.hints.has_gap,
                });
                let passed_on = passed_on.map(|(it, _)| Claim {
                    proof: it.proof,
                    // Of several beacons only one is sure to be honest.
                    beacon: it.beacons.first().copied().filter(|_| it.is_whole()),
                    is_close: true,
                    hints: it.hints,
                    rest: it.rest,
                    rise: it.rise,
                });
                let claim = passed_on.or(cast);
                match (claim, votes.last_mut()) {
                    (Some(claim), Some(vote))
                        if previous == Some(claim) && vote.claim.hints.prefix_len.is_some() =>
                    {
                        vote.last = address;
                    }
                    (Some(claim), _) => votes.push(Vote { first: address, last: address, claim }),
                    (None, _) => {}
                }
                previous = claim;
            }
        }
        votes
    }

    pub(super) fn send_votes(&mut self, peers: &[NodeId], votes: &[Vote]) {
        for votes in votes.chunks(MAX_VOTES).chain(votes.is_empty().then_some(votes)) {
            let note = Note::Votes { fair: self.fair, votes: votes.to_vec() }.encode();
            let others = peers.iter().filter(|&&peer| peer != self.me);
            self.events.extend(others.map(|&peer| Event::Note(peer, note.clone())));
        }
    }
}
