//! The surveys that this node makes: for its panels, and for itself where a panel fails.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draw::{Block, COLLUDING_SHARE};
use super::{Event, Panels, Status};
use crate::note::Vote;
use crate::prober::{Heard, Query};
use crate::survey::{Exit, Inquiry, Limits, Outcome, Plan, Rigour, Scouts};
use crate::{Finding, Proof};

const SURVEY_TIME: Duration = Duration::from_secs(1);
const TIME_TO_REFILL: Duration = Duration::from_secs(6);
/// After a survey that proved nothing.
const RETRY: Duration = Duration::from_secs(20);
/// Colluders are as many of this many drawn members once in 10,000 times.
const ENOUGH_SCOUTS: usize = 13;
const MOST_SCOUTS: usize = 28;
/// Between two lone surveys anywhere in the venue, where panels have left many members to them.
const LONE_GAP: Duration = Duration::from_millis(45);
/// Long enough for a trace to hear from this node's own routers.
const START_GAP: Duration = Duration::from_millis(30);
const MOST_RUNNING: usize = 24;
/// Panels survey again this often, in case a subnet has been renumbered or moved.
const REVIEW: Duration = Duration::from_secs(3600);
const REVIEWING_RANKS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    Vote,
    Review,
    Alone,
    /// Send the vote that was kept back, if it is still needed.
    Speak,
    /// Trace again a member whose panel found nothing.
    Retrace,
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
    /// No survey starts before this.
    paced_until: Instant,
    limits: Limits,
    exit: Option<Exit>,
    cast: Vec<Vote>,
    unsent: Vec<Vote>,
    send_at: Instant,
    /// How long a vote may wait for others to share its note.
    pub gathering: Duration,
    review_at: Instant,
}

impl Duties {
    pub fn new(now: Instant) -> Self {
        Self {
            planned: BTreeSet::new(),
            running: Vec::new(),
            started: 0,
            paced_until: now,
            limits: Limits::default(),
            exit: None,
            cast: Vec::new(),
            unsent: Vec::new(),
            send_at: Instant::NEVER,
            gathering: Duration::ZERO,
            review_at: now + REVIEW,
        }
    }

    pub fn cast_for(&self, address: Ipv4Addr) -> Option<Finding> {
        self.cast.iter().rfind(|vote| vote.covers(address)).map(|vote| vote.finding)
    }

    pub fn plan(&mut self, at: Instant, reason: Reason, from: Ipv4Addr) {
        self.planned.insert((at, reason, from));
    }

    /// It is this node's answer if it is asked.
    pub fn keep(&mut self, vote: Vote) {
        self.forget(vote.first);
        self.cast.push(vote);
    }

    /// The member has gone, or the venue says something new of it.
    pub fn forget(&mut self, address: Ipv4Addr) {
        self.cast.retain(|vote| !vote.covers(address));
    }

    pub fn has_lone_surveys(&self) -> bool {
        let reasons = self.planned.iter().map(|it| it.1).chain(self.running.iter().map(|it| it.reason));
        reasons.into_iter().any(|reason| reason == Reason::Alone)
    }

    fn next_start(&self) -> Instant {
        let first = self.planned.first().filter(|_| self.running.len() < MOST_RUNNING);
        first.map_or(Instant::NEVER, |it| it.0.max(self.paced_until).max(self.limits.next_trace_at()))
    }

    pub fn poll_timeout(&self) -> Instant {
        let wakes = self.running.iter().map(|running| running.wake);
        wakes.fold(self.next_start().min(self.send_at).min(self.review_at), Instant::min)
    }
}

impl Panels {
    pub(super) fn plan_vote(
        &mut self,
        now: Instant,
        reason: Reason,
        block: Block,
        rank: usize,
        turn: Duration,
    ) {
        // The later ranks are needed only if some of the first fail, so they wait to hear.
        let pause = if rank < self.draw.smallest_quorum() + 2 { Duration::ZERO } else { SURVEY_TIME };
        let at = now + pause + turn.mul_f64(rank as f64 + self.rng.random::<f64>());
        self.duties.plan(at, reason, block.first());
        self.duties.gathering =
            if self.draw.is_small() { Duration::ZERO } else { turn + Duration::from_secs(6) };
    }

    /// One surveyor cannot tell a remote member from a neighbour that plays the way out of town, and a liar
    /// can make its own panel fail. So it seeks a gate alone only where there is no panel to ask.
    pub(super) fn may_survey_alone(&self, id: NodeId) -> bool {
        !self.needs_a_gate(id) || !self.draw.has_panels() || !self.are_most_up()
    }

    /// Everyone else may be about to make the same surveys, so they are spread over a time that grows
    /// with the venue.
    pub(super) fn plan_lone_surveys(&mut self, now: Instant, blocks: &[Block]) {
        let each = if self.draw.has_panels() { 0.5 } else { 0.2 };
        let crowd = if self.draw.has_panels() { self.peers_up } else { self.by_address.len() };
        let spread = Duration::from_secs_f64(each * crowd as f64 * (1.0 + blocks.len() as f64 / 20.0));
        let spread = spread.max(LONE_GAP * (crowd * (self.disputed + self.open.len())) as u32);
        for &block in blocks {
            if self.members_of(block).iter().any(|&(_, id)| self.may_survey_alone(id)) {
                self.duties.plan(now + spread.mul_f64(self.rng.random()), Reason::Alone, block.first());
            }
        }
    }

    pub(super) fn do_duties(&mut self, now: Instant) {
        if now >= self.duties.review_at {
            self.plan_review(now);
        }
        while self.duties.next_start() <= now
            && let Some((_, reason, from)) = self.duties.planned.pop_first()
        {
            match reason {
                Reason::Speak => self.speak(now, from),
                Reason::Retrace => self.retrace(now, from),
                _ => self.start(now, reason, from, None),
            }
        }
        while let Some(index) = self.duties.running.iter().position(|running| running.wake <= now) {
            self.advance(now, index);
        }
        let all_done = || {
            self.duties.running.is_empty()
                && self.duties.next_start() > self.duties.send_at
                && !self.awaits_a_ruling()
        };
        if !self.duties.unsent.is_empty() && (now >= self.duties.send_at || all_done()) {
            let duties = &mut self.duties;
            duties.send_at = Instant::NEVER;
            let (votes, roster) = (std::mem::take(&mut duties.unsent), self.roster.clone());
            self.send_votes(roster.ids(), &votes);
        }
    }

    fn plan_review(&mut self, now: Instant) {
        self.duties.review_at = now + REVIEW;
        self.inquests.retain(|id, _| self.seats[id.index()].status < Status::Placed);
        for &(block, _) in self.sittings.iter().filter(|&&(_, rank)| rank < REVIEWING_RANKS) {
            self.duties.planned.insert((
                now + REVIEW.mul_f64(self.rng.random()),
                Reason::Review,
                block.first(),
            ));
        }
        if !self.draw.has_panels() {
            let blocks: BTreeSet<_> =
                self.by_address.iter().map(|&(address, _)| Block::of(address)).collect();
            for block in blocks {
                self.duties.planned.insert((
                    now + REVIEW.mul_f64(self.rng.random()),
                    Reason::Review,
                    block.first(),
                ));
            }
        }
        self.duties.cast.retain(|vote| self.sittings.iter().any(|it| it.0 == Block::of(vote.first)));
    }

    pub(super) fn start(&mut self, now: Instant, reason: Reason, from: Ipv4Addr, earlier: Option<Inquiry>) {
        let needs_one = |&&(address, id): &&(Ipv4Addr, NodeId)| {
            let status = self.seats[id.index()].status;
            id != self.me
                && !(reason < Reason::Alone && self.is_traced_by_panel(id) && self.has_traced(id))
                && match reason {
                    Reason::Vote => status < Status::Placed && self.duties.cast_for(address).is_none(),
                    Reason::Review => status < Status::Given,
                    Reason::Speak => false,
                    Reason::Retrace => address == from,
                    Reason::Alone if !self.may_survey_alone(id) => false,
                    Reason::Alone => {
                        status < Status::Proven
                            || self.finding(id).is_some_and(|it| it.0.proof == Proof::Nothing)
                    }
                }
        };
        let members = &self.by_address[self.members_in(from, Block::of(from).last())];
        let Some(&(address, id)) = members.iter().find(needs_one) else { return };
        let neighbour = members.iter().map(|it| it.0).find(|&other| other > address);
        let scouts = self.scouts(id);
        let (Some(member), Some(me)) = (self.roster.member(id), self.roster.member(self.me)) else { return };
        let alone = reason == Reason::Alone || !self.draw.has_panels();
        let plan = Plan {
            target: member.address,
            rigour: match alone {
                true => Rigour::Alone,
                false if self.is_traced_by_panel(id) => Rigour::Way,
                false => Rigour::Vote,
            },
            source: *me.address.ip(),
            claimed_gateway: member.gateway,
            pinned: self.pinned_subnet(id),
            neighbour,
            dice: self.rng.random(),
            scouts,
            is_small_venue: self.draw.is_small(),
            defences: self.defences,
        };
        (self.duties.started, self.duties.paced_until) = (self.duties.started + 1, now + START_GAP);
        let mut inquiry = Inquiry::new(plan, now);
        earlier.into_iter().for_each(|earlier| inquiry.inherit(earlier));
        self.duties.running.push(Running { id: self.duties.started, reason, inquiry, wake: now });
    }

    fn scouts(&mut self, target: NodeId) -> Scouts {
        let drawn = self.roster.ids().choose_multiple(&mut self.rng, MOST_SCOUTS + 2);
        let others = drawn.filter(|&&id| id != target && id != self.me).take(MOST_SCOUTS);
        let members = others.filter_map(|&id| Some(self.roster.member(id)?.address)).collect();
        let colluders = (self.by_address.len() as f64 * COLLUDING_SHARE) as usize;
        Scouts { members, enough: colluders.min(ENOUGH_SCOUTS) }
    }

    /// A probe that was no survey's has been answered, which may have spent the same rate limit.
    pub fn handle_other_reply(&mut self, now: Instant, heard: Heard) {
        if let Some(depth) = heard
            .depth
            .filter(|_| self.duties.next_start() < now + TIME_TO_REFILL || !self.duties.running.is_empty())
        {
            self.duties.limits.spend(heard.from, depth, now);
        }
    }

    pub fn handle_answer(&mut self, now: Instant, survey: u32, query: Query, heard: Option<Heard>) {
        if let Some(running) = self.duties.running.iter_mut().find(|running| running.id == survey) {
            running.inquiry.handle_answer(now, query, heard, &mut self.duties.limits);
            running.wake = now;
        }
    }

    fn advance(&mut self, now: Instant, index: usize) {
        let running = &mut self.duties.running[index];
        let survey = running.id;
        let send = |query, patience| self.events.push_back(Event::Probe { survey, query, patience });
        running.inquiry.exit = self.duties.exit;
        let outcome = running.inquiry.advance(now, &self.duties.limits, send);
        self.duties.exit = running.inquiry.exit;
        match outcome {
            None => running.wake = running.inquiry.poll_timeout(),
            Some(outcome) => {
                let Running { reason, inquiry, .. } = self.duties.running.swap_remove(index);
                let last = outcome.last;
                self.finish(now, inquiry.plan(), outcome);
                if last < Block::of(last).last() {
                    self.start(now, reason, Ipv4Addr::from_bits(last.to_bits() + 1), Some(inquiry));
                }
            }
        }
    }

    fn finish(&mut self, now: Instant, plan: &Plan, outcome: Outcome) {
        let vote = Vote { first: *plan.target.ip(), last: outcome.last, finding: outcome.finding };
        if let Some(way) = outcome.way {
            self.share_way(now, vote.first, way);
        }
        if plan.rigour == Rigour::Alone {
            if vote.finding.proof == Proof::Nothing {
                let wait = RETRY + Duration::from_millis(500) * self.peers_up as u32;
                self.duties.planned.insert((now + wait, Reason::Alone, vote.first));
            }
            for index in self.members_in(vote.first, vote.last) {
                let id = self.by_address[index].1;
                if !self.draw.has_panels() {
                    self.send_votes(&[id], &[vote]);
                }
                if self.seats[id.index()].status != Status::Given {
                    self.accept(id, vote.finding, Status::Placed);
                }
            }
        }
        if plan.rigour == Rigour::Vote {
            self.cast(now, vote);
        }
    }

    fn speak(&mut self, now: Instant, address: Ipv4Addr) {
        if let Some(finding) = self.duties.cast_for(address) {
            self.cast(now, Vote { first: address, last: address, finding });
        }
    }

    /// Tells everyone, unless that is what they have already been told.
    pub(super) fn cast(&mut self, now: Instant, vote: Vote) {
        let covered = &self.by_address[self.members_in(vote.first, vote.last)];
        let agrees = |it: Finding| (it.proof, it.router) == (vote.finding.proof, vote.finding.router);
        if covered.iter().any(|&(_, id)| !self.finding(id).is_some_and(|(it, _)| agrees(it))) {
            self.duties.keep(vote);
            self.knows_something = true;
            self.duties.unsent.push(vote);
            self.duties.send_at = self.duties.send_at.min(now + self.duties.gathering);
            self.handle_vote(now, self.me, vote);
        }
    }
}
