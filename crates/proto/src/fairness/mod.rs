//! What a member can see of its own treatment. All of it is for display: no hold or estimate reads it.
//!
//! A copy's offset from its instant is its lateness plus the difference of two clocks. A node finds its own clock's
//! error from the median of timed exchanges with random peers, and they tell it their offsets with their own errors
//! taken out. The median of those is the publisher's clock, and what is left is this node's lateness.

mod standing;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_distance::{Cause, Estimator};
use evencast_types::{Instant, NodeId, Now, WallTime};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use self::standing::FEWEST_REPORTS;
pub use self::standing::{Finding, Standing, Summary, TOLERANCE_US};
use self::window::{Window, micros};
use crate::context::Context;
use crate::relay::locality::METRO_RTT;
use crate::wire::Frame;

const ASK_EVERY: Duration = Duration::from_millis(125);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Publishers in one question. Half are the busiest, and the rest take turns.
const PAGE: usize = 128;
/// A publisher that has been silent for this long is forgotten.
const SILENCE: Duration = Duration::from_secs(300);
/// The busiest publishers are in every answer, and a judgement takes three medians.
const JUDGE_EVERY: Duration = Duration::from_secs(1);
const RANK_EVERY: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
enum Note {
    Ask { serial: u32, publishers: Vec<NodeId> },
    Answer(Answer),
}

#[derive(Serialize, Deserialize)]
struct Answer {
    serial: u32,
    /// When the question arrived, by the sender's clock.
    arrived: WallTime,
    /// For each publisher asked about, by the venue's clock.
    offsets_us: Vec<Option<i32>>,
    credit_us: Option<u32>,
    cause: Option<Cause>,
}

/// Why a peer was drawn. Only a draw from the whole venue is sure to be mostly honest.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Draw {
    Venue,
    Neighbour,
    Publisher,
}

struct Question {
    serial: u32,
    peer: NodeId,
    draw: Draw,
    asked: Now,
    publishers: Vec<NodeId>,
}

#[derive(Default)]
struct Watched {
    own: Window<9>,
    venue: Window<25>,
    neighbours: Window<7>,
    heard: Instant,
    /// Halved at each ranking.
    batches: u32,
    credit_us: Option<u32>,
    cause: Option<Cause>,
    /// With how far behind the venue it then was.
    judged: Option<(Finding, i32)>,
    judge_at: Instant,
}

pub(crate) struct Fairness {
    rng: ChaCha8Rng,
    watched: BTreeMap<NodeId, Watched>,
    /// How far this node's clock is ahead of random peers'.
    clock: Window<49>,
    /// The busiest first.
    ranked: Vec<NodeId>,
    neighbours: Vec<NodeId>,
    ranked_at: Option<Instant>,
    open: Vec<Question>,
    serial: u32,
    due: Instant,
}

impl Fairness {
    pub fn new(context: &Context) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(context.secret_word([u64::MAX; 3])),
            watched: BTreeMap::new(),
            clock: Window::default(),
            ranked: Vec::new(),
            neighbours: Vec::new(),
            ranked_at: None,
            open: Vec::new(),
            serial: 0,
            due: Instant::NEVER,
        }
    }

    /// A well-signed timed copy came `offset_ns` after its instant.
    pub fn handle_arrival(&mut self, now: Instant, publisher: NodeId, offset_ns: i64) {
        let watched = self.watched.entry(publisher).or_default();
        watched.own.push(now, publisher, micros(offset_ns));
        (watched.heard, watched.batches) = (now, watched.batches.saturating_add(1));
        self.due = self.due.min(now + ASK_EVERY);
    }

    pub fn timeout(&self) -> Instant {
        self.due
    }

    pub fn handle_timeout(&mut self, now: Now, context: &mut Context) {
        if now.mono < self.due {
            return;
        }
        if self.ranked_at.is_none_or(|at| now.mono >= at + RANK_EVERY) {
            self.rank(now.mono, context);
        }
        self.due = if self.watched.is_empty() { Instant::NEVER } else { now.mono + ASK_EVERY };
        self.open.retain(|question| now.mono < question.asked.mono + ANSWER_WITHIN);
        self.serial = self.serial.wrapping_add(1);
        let (busiest, rest) = self.ranked.split_at(self.ranked.len().min(PAGE / 2));
        let (draw, among) = match self.serial % 8 {
            1 if !self.neighbours.is_empty() => (Draw::Neighbour, &self.neighbours[..]),
            3 => (Draw::Publisher, busiest),
            5 => (Draw::Publisher, &self.ranked[..]),
            _ => (Draw::Venue, context.roster.ids()),
        };
        let Some(&peer) = among.choose(&mut self.rng).filter(|&&peer| context.is_up(peer)) else { return };
        let publishers: Vec<_> =
            busiest.iter().chain(rest.choose_multiple(&mut self.rng, PAGE / 2)).copied().collect();
        send(context, peer, &Note::Ask { serial: self.serial, publishers: publishers.clone() });
        self.open.push(Question { serial: self.serial, peer, draw, asked: now, publishers });
    }

    fn rank(&mut self, now: Instant, context: &Context) {
        self.watched.retain(|&id, it| now < it.heard + SILENCE && context.roster.member(id).is_some());
        let mut ranked: Vec<_> =
            self.watched.iter().map(|(&id, it)| (std::cmp::Reverse(it.batches), id)).collect();
        ranked.sort_unstable();
        self.watched.values_mut().for_each(|it| it.batches /= 2);
        self.ranked = ranked.into_iter().map(|(_, id)| id).collect();
        let is_near = |id: &NodeId| context.is_up(*id) && context.rtt(*id) <= METRO_RTT;
        self.neighbours = context.roster.ids().iter().copied().filter(is_near).collect();
        self.ranked_at = Some(now);
    }

    pub fn handle_note(
        &mut self,
        arrived: Now,
        context: &mut Context,
        estimator: &dyn Estimator,
        from: NodeId,
        note: &[u8],
    ) {
        match postcard::from_bytes(note) {
            Ok(Note::Ask { serial, publishers }) if publishers.len() <= PAGE => {
                let clock_us = self.clock_us(arrived.mono, context);
                let offset =
                    |id| Some(self.watched.get(id)?.own.median(arrived.mono)?.0.saturating_sub(clock_us?));
                let answer = Answer {
                    serial,
                    arrived: arrived.wall,
                    offsets_us: publishers.iter().map(offset).collect(),
                    credit_us: estimator.one_way(from).map(|credit| credit.as_micros() as u32),
                    cause: estimator.verdict(from).cause,
                };
                send(context, from, &Note::Answer(answer));
            }
            Ok(Note::Answer(answer)) => {
                let is_it = |question: &Question| (question.serial, question.peer) == (answer.serial, from);
                if let Some(place) = self.open.iter().position(is_it) {
                    let question = self.open.swap_remove(place);
                    self.handle_answer(arrived, context, question, answer);
                }
            }
            _ => {}
        }
    }

    fn handle_answer(&mut self, arrived: Now, context: &Context, question: Question, answer: Answer) {
        let (now, Question { peer, draw, asked, publishers, .. }) = (arrived.mono, question);
        if draw == Draw::Venue {
            // The peer's wait to answer is on the way back only, so the quickest round trip is the better guide.
            let one_way = (now - asked.mono).min(context.rtt(peer)) / 2;
            self.clock.replace(now, peer, micros((asked.wall + one_way).nanos_after(answer.arrived)));
        }
        if let Some(watched) = self.watched.get_mut(&peer) {
            (watched.credit_us, watched.cause) = (answer.credit_us, answer.cause);
        }
        let clock_us = self.clock_us(now, context);
        for (publisher, offset_us) in publishers.into_iter().zip(answer.offsets_us) {
            let Some(watched) = self.watched.get_mut(&publisher) else { continue };
            match (draw, offset_us) {
                (Draw::Venue, Some(us)) => watched.venue.replace(now, peer, us),
                (Draw::Neighbour, Some(us)) => watched.neighbours.replace(now, peer, us),
                _ => {}
            }
            if now >= watched.judge_at {
                let standing = watched.standing(now, context, publisher, clock_us);
                watched.judged = standing.map(|it| (it.finding, it.behind_venue_us.unwrap_or(0)));
                watched.judge_at = now + JUDGE_EVERY;
            }
        }
    }

    fn clock_us(&self, now: Instant, context: &Context) -> Option<i32> {
        let (median, count) = self.clock.median(now)?;
        (count >= enough(context.peer_count())).then_some(median)
    }

    pub fn standings(&self, now: Instant, context: &Context) -> Vec<Standing> {
        let clock_us = self.clock_us(now, context);
        self.watched.iter().filter_map(|(&id, it)| it.standing(now, context, id, clock_us)).collect()
    }

    pub fn summary(&self, now: Instant, context: &Context) -> Summary {
        let mut summary = Summary { clock_us: self.clock_us(now, context), ..Summary::default() };
        for (finding, behind_us) in self.watched.values().map(|it| it.judged.unwrap_or((Finding::Unknown, 0)))
        {
            summary.add(finding, behind_us);
        }
        summary
    }
}

impl Watched {
    fn standing(
        &self,
        now: Instant,
        context: &Context,
        publisher: NodeId,
        clock_us: Option<i32>,
    ) -> Option<Standing> {
        let (offset_us, batches) = self.own.median(now)?;
        let reports = self.venue.median(now);
        // The publisher gets no copy of its own.
        let venue_us = reports.filter(|&(_, count)| count >= enough(context.peer_count().saturating_sub(1)));
        let behind = |theirs: Option<(i32, usize)>| {
            Some(offset_us.saturating_sub(clock_us?).saturating_sub(theirs?.0))
        };
        let mut standing = Standing {
            publisher,
            offset_us,
            behind_venue_us: behind(venue_us),
            behind_neighbours_us: behind(self.neighbours.median(now)),
            clock_us: venue_us.map(|(us, _)| us.saturating_neg()),
            reports: reports.map_or(0, |(_, count)| count),
            credit_us: self.credit_us,
            cause: self.cause,
            half_round_trip_us: context.peers[publisher.index()].rtt().map(|rtt| rtt.as_micros() as u32 / 2),
            finding: Finding::Unknown,
        };
        standing.finding = standing.judge(batches);
        Some(standing)
    }
}

/// How many of `peers` must have been heard.
fn enough(peers: usize) -> usize {
    FEWEST_REPORTS.min(peers - peers / 3)
}

fn send(context: &mut Context, to: NodeId, note: &Note) {
    context.send(to, &Frame::Fairness { note: &postcard::to_allocvec(note).expect("a note is plain data") });
}
