//! The surveys that this node makes: for its panels, and for itself where a panel cannot settle a member.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::Micros;
use evencast_distance::probe::{Heard, Query};
use evencast_types::{Instant, NodeId};
use ipnet::Ipv4Net;
use rand::Rng;
use rustc_hash::FxHashMap;

use super::draw::{Block, PANEL_SIZE};
use super::votes::SOONEST_CHASE;
use super::{Event, Panels, Status};
use crate::finding::Finding;
use crate::note::Vote;
use crate::survey::{Inquiry, Limits, OnGap, Outcome, Plan};
use crate::{Claim, Proof, Shortfall};

const SURVEY_TIME: Duration = Duration::from_secs(1);
/// With waits for rate limits and silent hops.
const SLOWEST_SURVEY: Duration = Duration::from_secs(30);
const TIME_TO_REFILL: Duration = Duration::from_secs(6);
/// After a survey that fell short, and twice as long each time.
const RETRY: Duration = Duration::from_secs(20);
const MOST_RETRIES: u8 = 6;
/// In a tiny venue every way passes the same few routers, so more at once would only wait for each other.
const MOST_RUNNING: [usize; 2] = [24, 5];
/// Panels survey again this often, in case a subnet has been renumbered or moved.
const REVIEW: Duration = Duration::from_secs(3600);
const REVIEWING_RANKS: usize = 20;
/// On each side of a block, in order of address.
const STRANGERS: usize = 2;

/// How long one rank has for its surveys of `blocks` blocks. What limits it is the router before the
/// last, which gets 4 to 15 probes from each survey and may lead to a few dozen blocks. The backbone's
/// load grows with all of them.
fn turn_for(blocks: usize) -> Duration {
    let blocks = blocks as u32;
    Duration::from_millis(300)
        + Duration::from_millis(18) * blocks.min(60)
        + Duration::from_millis(40) * (blocks.clamp(60, 180) - 60)
}

fn falls_short(claim: &Claim) -> bool {
    claim.hints.has_gap || matches!(claim.proof, Proof::Upstream(_) | Proof::Nothing)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Vote,
    Review,
    Alone,
    /// Silence may have been a flood, or this node's own surveys using up a router's limit.
    Retry,
    /// A voter has met a flood.
    Hunt,
}

struct Running {
    id: u32,
    reason: Reason,
    inquiry: Inquiry,
    wake: Instant,
}

pub(super) struct Duties {
    /// Each is for the first member of its block, from that address on, that still needs a survey.
    planned: BTreeSet<(Instant, Reason, Ipv4Addr)>,
    running: Vec<Running>,
    started: u32,
    retries: FxHashMap<Ipv4Addr, u8>,
    /// Those that have begun afresh since the last review, and how often.
    returns: FxHashMap<Ipv4Addr, u8>,
    most_running: usize,
    limits: Limits,
    cast: Vec<Vote>,
    unsent: Vec<Vote>,
    send_at: Instant,
    /// How long a vote may wait for others to share its note.
    gathering: Duration,
    review_at: Instant,
}

impl Duties {
    pub fn new(now: Instant) -> Self {
        Self {
            planned: BTreeSet::new(),
            running: Vec::new(),
            started: 0,
            retries: FxHashMap::default(),
            returns: FxHashMap::default(),
            most_running: MOST_RUNNING[0],
            limits: Limits::default(),
            cast: Vec::new(),
            unsent: Vec::new(),
            send_at: Instant::NEVER,
            gathering: Duration::ZERO,
            review_at: now + REVIEW,
        }
    }

    pub fn cast_for(&self, address: Ipv4Addr) -> Option<Claim> {
        self.cast.iter().rfind(|vote| vote.covers(address)).map(|vote| vote.claim)
    }

    /// The member at `address` has left, or the venue file says something new of it.
    pub fn forget(&mut self, address: Ipv4Addr) {
        self.cast.retain(|vote| !vote.covers(address));
    }

    pub fn plan_hunt(&mut self, now: Instant, from: Ipv4Addr) {
        self.planned.insert((now, Reason::Hunt, from));
    }

    /// Of a guess. A true one costs no router a reply, so it need not wait for other surveyors.
    pub fn plan_test(&mut self, now: Instant, address: Ipv4Addr) {
        self.planned.insert((now, Reason::Alone, address));
    }

    fn next_start(&self) -> Instant {
        self.planned
            .first()
            .filter(|_| self.running.len() < self.most_running)
            .map_or(Instant::NEVER, |it| it.0)
    }

    fn is_busy_with(&self, block: Block, reason: Reason) -> bool {
        let running = self.running.iter().map(|it| *it.inquiry.plan().target.ip());
        let planned = self.planned.iter().filter(|it| it.1 == reason).map(|it| it.2);
        running.chain(planned).any(|address| Block::of(address) == block)
    }

    pub fn is_surveying(&self) -> bool {
        !self.running.is_empty()
    }

    pub fn poll_timeout(&self) -> Instant {
        let wakes = self.running.iter().map(|running| running.wake);
        wakes.fold(self.next_start().min(self.send_at).min(self.review_at), Instant::min)
    }
}

impl Panels {
    /// Ranks survey one after another, and each only if those before it have not made a quorum.
    pub(super) fn open_blocks(&mut self, now: Instant, blocks: BTreeSet<Block>) {
        if blocks.is_empty() {
            return;
        }
        // Where members crowd into a few blocks, those blocks crowd behind a few routers.
        let members: usize = blocks.iter().map(|&block| self.members_of(block).len()).sum();
        let turn = turn_for(blocks.len().max((members / 3).min(blocks.len() * 4)));
        // Nearly each of them then holds a liar, whose survey costs twice as much.
        let turn = turn * if members > 10 * blocks.len().max(30) { 2 } else { 1 };
        let ranks = self.roster.ids().len().min(PANEL_SIZE) as u32;
        for block in blocks {
            self.open.insert(block, now + turn * ranks + SLOWEST_SURVEY);
            if let Some(rank) = self.draw.panel(block).rank(self.me) {
                // The later ranks are needed only if some of the first fail, so they wait to hear.
                let pause = if rank < self.draw.smallest_quorum() + 2 { Duration::ZERO } else { SURVEY_TIME };
                // A tiny venue's subnets may all lie in one block, so its ranks begin at different members.
                let firsts = if self.draw.is_tiny() { self.members_of(block).len() } else { 1 };
                for nth in 0..firsts {
                    let rank = (rank + nth * (self.draw.smallest_quorum() + 1)) % ranks as usize;
                    let at = now + pause + turn.mul_f64(rank as f64 + self.rng.random::<f64>());
                    self.duties.planned.insert((at, Reason::Vote, self.members_of(block)[nth].0));
                }
            }
        }
        self.duties.most_running = MOST_RUNNING[usize::from(self.draw.is_tiny())];
        self.duties.limits.is_crowded = !self.draw.is_small();
        self.duties.gathering = if self.draw.is_small() { Duration::ZERO } else { turn + TIME_TO_REFILL };
        self.chase_gap = (turn * 2).max(SOONEST_CHASE);
        self.chase_at = self.chase_at.min(now + turn * 12 + TIME_TO_REFILL);
    }

    /// Credits the member by this node's own survey, and no further than the beacons that its panel has `named`.
    pub(super) fn survey_alone(
        &mut self,
        now: Instant,
        address: Ipv4Addr,
        id: NodeId,
        named: Option<Finding>,
    ) {
        if id == self.me || self.roster.bars(id) {
            return;
        }
        self.unsure.insert(id, named);
        let is_planned = !self.awaited.insert(id);
        if let Some(claim) = self.duties.cast_for(address).filter(|it| it.proof != Proof::Nothing) {
            self.go_by(id, claim);
        } else if !is_planned && !self.duties.is_busy_with(Block::of(address), Reason::Alone) {
            let at = now + self.crowd_time().mul_f64(self.rng.random());
            self.duties.planned.insert((at, Reason::Alone, Block::of(address).first()));
        }
    }

    fn retry_gap(&self) -> Duration {
        RETRY * if self.draw.is_tiny() { 1 } else { 6 }
    }

    /// The member can be reached now. A survey of it that fell short may have met an outage, which can outlast any number
    /// of retries, so those begin afresh. A member can come back at will, so that is heeded only a few times an hour.
    pub(super) fn retry_on_return(&mut self, now: Instant, id: NodeId) {
        let Some(address) = self.roster.member(id).map(|member| *member.address.ip()) else { return };
        let vote = self.duties.cast.iter().rfind(|vote| vote.covers(address));
        let Some(first) = vote.filter(|vote| falls_short(&vote.claim)).map(|vote| vote.first) else { return };
        let returns = self.duties.returns.entry(first).or_default();
        if *returns < MOST_RETRIES {
            *returns += 1;
            self.duties.limits.forget_replies(address);
            self.duties.retries.remove(&first);
            self.duties.planned.retain(|it| (it.1, it.2) != (Reason::Retry, first));
            let wait = self.retry_gap().mul_f64(self.rng.random_range(0.0..0.5));
            self.duties.planned.insert((now + wait, Reason::Retry, first));
        }
    }

    /// Everyone else may be about to make the same surveys, so they are spread over a time that grows with the venue.
    fn crowd_time(&self) -> Duration {
        Duration::from_millis(300).mul_f64(self.peers_up as f64 * (1.0 + self.awaited.len() as f64 / 40.0))
    }

    /// Whether this node's own panel has found both ends of its subnet, and the member lies outside them.
    fn is_off_link(&self, id: NodeId) -> bool {
        let address = |id| self.roster.member(id).map(|member| *member.address.ip());
        let own_subnet = || {
            let (finding, _) = self.finding(self.me)?;
            let subnet = Ipv4Net::new(address(self.me)?, finding.hints.prefix_len?).ok()?;
            (subnet.hosts().next() == Some(finding.blind()?.address)).then_some(subnet)
        };
        own_subnet().zip(address(id)).is_some_and(|(subnet, address)| !subnet.contains(&address))
    }

    fn go_by(&mut self, id: NodeId, mut claim: Claim) {
        // This node's own broadcast address can be that of a wider mask around the member.
        if claim.proof == Proof::OnLink && claim.beacon.is_some() && self.is_off_link(id) {
            claim.proof = Proof::Upstream(Shortfall::Unbacked);
        }
        let Some(named) = self.unsure.get(&id).cloned() else { return };
        self.awaited.remove(&id);
        let mut finding = Finding::alone(claim);
        if let Some(named) = named {
            // Beacons that are close need no help from a survey that went wrong.
            if self.status(id) == Status::Placed && !claim.is_close && claim.hints.parent.is_some() {
                return;
            }
            finding = Finding { is_own: true, ..named };
            match claim.beacon {
                Some(own) => {
                    let place =
                        finding.beacons.iter().position(|&it| it == own).unwrap_or(finding.beacons.len());
                    finding.beacons.extend((place == finding.beacons.len()).then_some(own));
                    finding.spares &= !(1 << place);
                }
                // The member is behind this node's own router.
                None if claim.hints.parent.is_none() => finding = Finding::alone(claim),
                None => return,
            }
        }
        self.accept(id, finding, self.status(id).max(Status::Proven));
    }

    pub(super) fn do_duties(&mut self, now: Instant) {
        if now >= self.duties.review_at {
            self.plan_review(now);
        }
        while self.duties.next_start() <= now
            && let Some((_, reason, from)) = self.duties.planned.pop_first()
        {
            self.start(now, reason, from, None);
        }
        // Hunts share one pace, and a liar can make its own endless. So the one that has had least goes first.
        let next = |running: &[Running]| {
            (0..running.len()).filter(|&it| running[it].wake <= now).min_by_key(|&it| {
                match running[it].reason {
                    Reason::Hunt => (1, running[it].inquiry.probes_sent()),
                    _ => (0, running[it].id),
                }
            })
        };
        while let Some(index) = next(&self.duties.running) {
            self.advance(now, index);
        }
        let duties = &mut self.duties;
        if duties.running.is_empty() && duties.next_start() > now + SLOWEST_SURVEY {
            duties.limits.rest();
        }
        let all_done = duties.running.is_empty() && duties.next_start() > duties.send_at;
        if !duties.unsent.is_empty() && (all_done || now >= duties.send_at) {
            duties.send_at = Instant::NEVER;
            let (votes, roster) = (std::mem::take(&mut duties.unsent), self.roster.clone());
            self.send_votes(roster.ids(), &votes);
        }
    }

    fn plan_review(&mut self, now: Instant) {
        self.duties.review_at = now + REVIEW;
        self.duties.retries.clear();
        self.duties.returns.clear();
        self.tallies.retain(|block, _| self.open.contains_key(block));
        for &(block, _) in self.sittings.iter().filter(|&&(_, rank)| rank < REVIEWING_RANKS) {
            self.duties.planned.insert((
                now + REVIEW.mul_f64(self.rng.random()),
                Reason::Review,
                block.first(),
            ));
        }
        self.duties.cast.retain(|vote| self.sittings.iter().any(|it| it.0 == Block::of(vote.first)));
    }

    fn start(&mut self, now: Instant, reason: Reason, from: Ipv4Addr, earlier: Option<Inquiry>) {
        let needs_one = |&&(address, id): &&(Ipv4Addr, NodeId)| match reason {
            _ if id == self.me
                || self.duties.running.iter().any(|it| *it.inquiry.plan().target.ip() == address) =>
            {
                false
            }
            Reason::Vote if self.draw.is_tiny() && address != from => false,
            Reason::Hunt | Reason::Retry if self.roster.bars(id) => false,
            Reason::Hunt => {
                // One hunt goes through the block, and hands on what it has found.
                let is_ahead = |it: &Running| {
                    it.reason == reason
                        && (Block::of(from).first()..address).contains(it.inquiry.plan().target.ip())
                };
                self.duties.cast_for(address).is_some_and(|it| it.hints.has_gap)
                    && self.is_short(id)
                    && !self.duties.running.iter().any(is_ahead)
            }
            Reason::Retry => {
                address == from
                    && self.finding(id).is_none_or(|it| it.0.blind().is_none() || it.0.hints.has_gap)
            }
            _ if self.awaited.contains(&id) => true,
            Reason::Vote => self.status(id) < Status::Placed && self.duties.cast_for(address).is_none(),
            Reason::Review => self.status(id) < Status::Given,
            Reason::Alone => self.guessed.contains(&id),
        };
        let place = self.members_in(from, Block::of(from).last());
        let members = &self.by_address[place.clone()];
        let Some(&(address, id)) = members.iter().find(needs_one) else { return };
        let (Some(member), Some(me)) = (self.roster.member(id), self.roster.member(self.me)) else { return };
        let elsewhere = |entries: &mut dyn Iterator<Item = &(Ipv4Addr, NodeId)>| {
            let mut others: Vec<_> = entries.take(256).map(|it| it.0).collect();
            others.dedup_by_key(|it| Block::of(*it));
            others.into_iter().filter(|it| Block::of(*it) != Block::of(from)).take(STRANGERS)
        };
        let (below, above) = self.by_address.split_at(place.start);
        let mut strangers: Vec<_> =
            elsewhere(&mut below.iter().rev()).chain(elsewhere(&mut above.iter())).collect();
        strangers.sort_by_key(|it| it.to_bits() ^ address.to_bits());
        let plan = Plan {
            target: member.address,
            // A lone survey may sample its checks if the panel's beacons cap it.
            is_thorough: self.draw.is_tiny() || self.unsure.get(&id).is_some_and(Option::is_none),
            source: *me.address.ip(),
            own_subnet: self.own_subnet,
            claimed_gateway: member.gateway,
            pinned: self.roster.note_on(id).filter(|note| note.pinned).map(|note| note.prefix.trunc()),
            last_link: self.roster.note_on(id).and_then(|note| note.last_link).map(Micros::there_and_back),
            neighbours: members.iter().map(|it| it.0).filter(|&other| other > address).collect(),
            strangers,
            dice: self.rng.random(),
            defences: self.defences,
        };
        self.duties.started += 1;
        let mut inquiry = Inquiry::new(plan, now);
        inquiry.on_gap = match reason {
            Reason::Hunt => OnGap::Hunt,
            Reason::Alone => OnGap::Stop,
            _ => OnGap::Test,
        };
        earlier.into_iter().for_each(|earlier| inquiry.inherit(earlier));
        self.duties.limits.forget_old(now);
        self.duties.running.push(Running { id: self.duties.started, reason, inquiry, wake: now });
    }

    /// A probe that was no survey's has been answered, which may have spent the same rate limit.
    pub fn handle_other_reply(&mut self, now: Instant, heard: Heard) {
        let is_surveying = self.duties.next_start() < now + TIME_TO_REFILL || !self.duties.running.is_empty();
        if is_surveying && heard.depth.is_some() {
            self.duties.limits.spend(heard.from, now);
        }
    }

    pub fn handle_answer(&mut self, now: Instant, survey: u32, query: Query, heard: Option<Heard>) {
        if let Some(running) = self.duties.running.iter_mut().find(|running| running.id == survey) {
            running.inquiry.handle_answer(now, query, heard, &mut self.duties.limits);
            running.wake = now;
        }
    }

    /// More votes could add to the member's finding.
    fn is_short(&self, id: NodeId) -> bool {
        self.status(id) < Status::Placed || self.finding(id).is_some_and(|it| !it.0.is_whole())
    }

    fn advance(&mut self, now: Instant, index: usize) {
        let Running { reason, ref inquiry, .. } = self.duties.running[index];
        let target = *inquiry.plan().target.ip();
        // A large venue's surveys queue for minutes in a flood, so what other voters find meanwhile can end them.
        let is_large = !self.draw.is_small();
        let is_settled =
            || self.by_address[self.members_in(target, target)].iter().all(|it| !self.is_short(it.1));
        if is_large && reason == Reason::Hunt && is_settled() {
            let earlier = self.duties.running.remove(index).inquiry;
            return self.start(now, reason, target, Some(earlier));
        }
        let running = &mut self.duties.running[index];
        running.inquiry.yields_to_hunt =
            is_large && self.tallies.get(&Block::of(target)).is_some_and(|it| it.is_flooded);
        let survey = running.id;
        let send = |query, patience| self.events.push_back(Event::Probe { survey, query, patience });
        match running.inquiry.advance(now, &mut self.duties.limits, send) {
            None => running.wake = running.inquiry.poll_timeout(),
            Some(outcome) => {
                let inquiry = self.duties.running.remove(index).inquiry;
                // A hunt may have overtaken this survey, and a vote replaces the voter's earlier one.
                let is_settled = |it: Claim| matches!(it.proof, Proof::Blind(_)) && !it.hints.has_gap;
                let is_overtaken = reason != Reason::Review
                    && !is_settled(outcome.claim)
                    && self.duties.cast_for(target).is_some_and(is_settled);
                if !is_overtaken {
                    self.finish(now, target, outcome);
                }
                if outcome.last < Block::of(outcome.last).last() {
                    self.start(now, reason, Ipv4Addr::from_bits(outcome.last.to_bits() + 1), Some(inquiry));
                }
            }
        }
    }

    fn finish(&mut self, now: Instant, first: Ipv4Addr, Outcome { claim, last, .. }: Outcome) {
        let (vote, block) = (Vote { first, last, claim }, Block::of(first));
        let covered = self.by_address[self.members_in(first, last)].to_vec();
        covered.iter().for_each(|&(address, id)| self.end_guess(now, address, id, &claim));
        let is_voter = self.draw.panel(block).rank(self.me).is_some();
        if is_voter {
            self.duties.cast.retain(|earlier| earlier.first != first);
            self.duties.cast.push(vote);
            if covered.iter().any(|it| self.is_news(it.1, &claim)) {
                self.knows_something = true;
                self.duties.unsent.push(vote);
                self.duties.send_at = self.duties.send_at.min(now + self.duties.gathering);
                self.handle_vote(now, self.me, vote);
            }
        }
        if claim.hints.has_gap && self.tallies.get(&block).is_some_and(|it| it.is_flooded) {
            self.duties.plan_hunt(now, first);
        } else if falls_short(&claim) && is_voter && (!claim.is_close || self.draw.is_tiny()) {
            let wait = self.retry_gap().mul_f64(self.rng.random_range(0.5..1.5));
            let tries = self.duties.retries.entry(first).or_default();
            *tries = tries.saturating_add(1);
            self.duties.planned.extend(
                (*tries < MOST_RETRIES).then(|| (now + wait * (1 << *tries) / 2, Reason::Retry, first)),
            );
        }
        for &(_, id) in &covered {
            match claim.proof {
                // A member that says it is on this node's link can only make itself late, and needs no panel.
                Proof::OnLink
                    if self.status(id) == Status::Open && id != self.me && claim.hints.parent.is_none() =>
                {
                    self.accept(id, Finding::alone(claim), Status::Proven);
                }
                Proof::Nothing if self.awaited.contains(&id) => {
                    self.duties.planned.insert((now + RETRY + self.crowd_time(), Reason::Alone, first));
                }
                Proof::Nothing => {}
                _ => self.go_by(id, claim),
            }
        }
    }
}
