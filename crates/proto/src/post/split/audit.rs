//! How a borrower learns what became of its batches: it asks random peers whose shares they got, and how long they waited.
//!
//! The questions are sealed, so a lender cannot serve just the peers that are asked. A peer times the parts of a batch against
//! each other, so it needs no good clock. Every finding takes more answers than colluders could give.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_distance::liars::most_liars;
use evencast_types::{Instant, LATE_AFTER, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::post::clock::{micros, span_of};

const EVERY: Duration = Duration::from_millis(500);
const PEERS_ASKED: usize = 8;
/// With 15% colluding, half of so many answers are false three times in a million.
const ANSWERS_KEPT: usize = 32;
/// The latest few peers show a wide fault soon, and the larger sample shows a narrower one.
const SAMPLES: [usize; 2] = [32, 256];
/// One sample in this many holds more liars than it allows for.
const ODDS: u32 = 10_000;
/// Only further orders can clear a late peer, and traders may send none to a node that is degraded.
const LATE_FOR: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(crate) enum AuditNote {
    /// Shares with these prints will come, and open nothing.
    Trial { prints: Vec<u64> },
    /// It goes ahead of an `Audited` in one datagram, if the batch was opened.
    Waited { print: u64, waits: Waits },
}

/// Both count from the second share's arrival, since one lender may send early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Waits {
    pub for_body_ns: i64,
    pub to_read_us: u32,
}

struct Question {
    peer: NodeId,
    print: u64,
    /// How long before its instant the body was booked.
    lead: Duration,
    waits: Option<Waits>,
}

/// What one peer has said: its latest answer, and the one before. The better of them counts, so that one stall does not.
struct Witness {
    peer: NodeId,
    heard: Instant,
    was_late: [bool; 2],
    body_needed: [Duration; 2],
}

#[derive(Default)]
pub(super) struct Audit {
    due: Instant,
    open: VecDeque<Question>,
    /// A bit for the place of each lender whose share came.
    answers: VecDeque<u16>,
    /// The latest first.
    witnesses: VecDeque<Witness>,
    members: usize,
    /// More peers read late than could be lying.
    pub finds_late_peers: bool,
    /// A body takes at least this long to reach some honest peer.
    pub body_needs: Duration,
}

impl Audit {
    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.due
    }

    /// The peers to ask about the batch whose first share has this print.
    pub fn draw(
        &mut self,
        (now, instant): (Instant, Instant),
        context: &Context,
        print: u64,
        rng: &mut impl Rng,
    ) -> Vec<NodeId> {
        if !self.is_due(now) {
            return Vec::new();
        }
        (self.due, self.members) = (now + EVERY, context.peer_count() + 1);
        let drawn = (0..PEERS_ASKED).filter_map(|_| context.roster.ids().choose(rng).copied());
        let peers: Vec<_> = drawn.filter(|&peer| context.is_up(peer)).collect();
        self.open.truncate(2 * PEERS_ASKED);
        for &peer in &peers {
            self.open.push_front(Question { peer, print, lead: instant - now, waits: None });
        }
        peers
    }

    pub fn handle_waits(&mut self, from: NodeId, print: u64, waits: Waits) {
        let asked = self.open.iter_mut().filter(|it| (it.peer, it.print) == (from, print));
        asked.for_each(|question| question.waits = Some(waits));
    }

    /// It takes `needed` shares to open a batch.
    pub fn handle_answer(&mut self, now: Instant, from: NodeId, print: u64, places: u16, needed: usize) {
        let is_it = |it: &Question| (it.peer, it.print) == (from, print);
        let Some(question) = self.open.iter().position(is_it).and_then(|at| self.open.remove(at)) else {
            return;
        };
        self.answers.truncate(ANSWERS_KEPT - 1);
        self.answers.push_front(places);
        // A peer that was drawn twice bears witness once.
        if !self.open.iter().any(is_it) {
            self.hear(now, question, (places.count_ones() as usize) < needed);
            self.review(now);
        }
    }

    fn hear(&mut self, now: Instant, Question { peer, lead, waits, .. }: Question, lacks_shares: bool) {
        let is_late = lacks_shares || waits.is_some_and(|it| it.to_read_us > micros(LATE_AFTER));
        let needed = span_of(waits.map_or(0, |it| it.for_body_ns.saturating_add(lead.as_nanos() as i64)));
        let known = self.witnesses.iter().position(|it| it.peer == peer);
        let before = known.and_then(|at| self.witnesses.remove(at));
        let before = before.map_or((is_late, needed), |it| (it.was_late[0], it.body_needed[0]));
        self.witnesses.truncate(SAMPLES[1] - 1);
        self.witnesses.push_front(Witness {
            peer,
            heard: now,
            was_late: [is_late, before.0],
            body_needed: [needed, before.1],
        });
        let mut needs: Vec<_> =
            self.witnesses.iter().map(|it| it.body_needed[0].min(it.body_needed[1])).collect();
        needs.sort_unstable_by(|a, b| b.cmp(a));
        self.body_needs = needs.get(self.liars_in(needs.len())).copied().unwrap_or_default();
    }

    fn liars_in(&self, sample: usize) -> usize {
        most_liars(sample, self.members, ODDS)
    }

    pub fn review(&mut self, now: Instant) {
        self.finds_late_peers = SAMPLES.into_iter().any(|size| {
            let sample = self.witnesses.iter().take(size).take_while(|it| now < it.heard + LATE_FOR);
            sample.clone().filter(|it| it.was_late == [true; 2]).count() > self.liars_in(sample.count())
        });
    }

    pub fn withholds(&self, place: usize) -> bool {
        self.answers.iter().filter(|&&places| places & (1 << place) == 0).count() * 2 >= ANSWERS_KEPT
    }

    /// A lender that could not be used was sent nothing, and starts afresh when it is back.
    pub fn excuse(&mut self, place: usize) {
        self.answers.iter_mut().for_each(|places| *places |= 1 << place);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// So many of 4,000 members say that bodies come 50 ms late. Returns after how many of 2,000 answers the audit found
    /// late peers, and the longest that it took bodies to need.
    fn findings(complainers: u16) -> (usize, u128) {
        let (mut audit, mut rng) =
            (Audit { members: 4000, ..Audit::default() }, ChaCha8Rng::seed_from_u64(1));
        let (mut found, mut needs, lead) = (0, Duration::ZERO, Duration::from_millis(100));
        for print in 0..2000 {
            let peer = NodeId(rng.random_range(0..4000));
            let us = if peer.0 < complainers { 50_000 } else { 0 };
            let waits = Some(Waits { for_body_ns: i64::from(us) * 1000, to_read_us: us });
            audit.open.push_front(Question { peer, print, lead, waits });
            audit.handle_answer(Instant::ZERO, peer, print, 0b111, 3);
            (found, needs) = (found + usize::from(audit.finds_late_peers), needs.max(audit.body_needs));
        }
        (found, needs.as_millis())
    }

    #[test]
    fn colluders_neither_degrade_a_borrower_nor_delay_its_orders_but_a_third_of_the_venue_is_heard() {
        assert_eq!(findings(600), (0, 100));
        assert!(matches!(findings(1333), (1800.., 150)));
    }
}
