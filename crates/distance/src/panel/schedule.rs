//! When each member of a panel surveys, so that no router gets the whole venue's probes at once.

use std::ops::Range;
use std::time::Duration;

use evencast_types::Instant;
use rand::Rng;

use super::Panels;
use super::draw::{Block, PANEL_SIZE};
use super::duty::Reason;

/// The ranks that trace in each round. A block that has its gates takes no part in the next.
const ROUNDS: [Range<usize>; 4] = [0..10, 10..14, 14..20, 20..PANEL_SIZE];
/// Between two traces anywhere in the venue. The busiest city's backbone gets about one probe from each.
const TRACE_GAP: Duration = Duration::from_millis(21);
/// The first trace to a block takes this many times the probes that each further member of it does.
const TRACE_COST: usize = 3;
/// Between two traces, if they all end at one gate.
const GATE_GAP: Duration = Duration::from_millis(45);
/// A trace, and the notes and votes that follow it.
const TRACE_TIME: Duration = Duration::from_secs(2);
/// With waits for silent hops. After the last round a panel rules on the ways that it has.
const SLOWEST_TRACE: Duration = Duration::from_secs(10);
/// A round this long takes all that a gate with a dozen last routers can answer.
const FULL_ROUND: Duration = Duration::from_secs(14);
const SOONEST_RETRACE: Duration = Duration::from_secs(60);
/// A few blocks are little work in all, but may lie behind one gate.
const LEAST_SHARE: f64 = 0.25;

/// The next round of traces for some blocks that were opened together.
pub(super) struct Round {
    pub at: Instant,
    pub number: usize,
    pub blocks: Vec<Block>,
}

/// How long one rank has for its surveys of `blocks` subnets. What limits it is the router before the
/// last, which gets 4 to 15 probes from each survey and may lead to a few dozen blocks. The backbone's
/// load grows with all of them.
pub(super) fn turn_for(blocks: usize) -> Duration {
    let blocks = blocks as u32;
    let small = Duration::from_millis(200) + Duration::from_millis(50) * blocks.min(20);
    let shared_routers = Duration::from_millis(45) * (blocks.clamp(50, 210) - 50);
    small + shared_routers + Duration::from_micros(1500) * blocks
}

/// How long panels get for their surveys of `blocks` subnets, before each sender makes its own.
pub(super) fn patience_for(blocks: usize) -> Duration {
    turn_for(blocks) * PANEL_SIZE as u32 + Duration::from_secs(20)
}

impl Panels {
    /// Panels go one after another, so the first gates are being timed while the last are still sought.
    /// Every node hears the same votes, so all agree on how many blocks are left, and on the round's length.
    pub(super) fn start_round(&mut self, now: Instant, Round { number, mut blocks, .. }: Round) {
        blocks.retain(|block| self.open.contains_key(block));
        let Some(ranks) = ROUNDS.get(number).filter(|_| !blocks.is_empty()) else {
            // A panel that has found no town goes on to survey the subnet, if it is there at all.
            let until = now + if self.are_most_up() { patience_for(blocks.len()) } else { TRACE_TIME };
            self.chase_at = self.chase_at.min(until);
            for &block in &blocks {
                self.open.insert(block, until);
                self.close_inquests(now, block);
            }
            return;
        };
        let all = TRACE_GAP * (blocks.len() * ranks.len()) as u32;
        // A node's own routers answer it once a second.
        let own_traces = (blocks.len() * PANEL_SIZE) as f64 / self.by_address.len() as f64;
        let own_time = Duration::from_secs_f64(own_traces * 0.75).min(all / 2);
        // What is left after the first round lies with a few panels, and mostly in the busiest city.
        let members: usize = blocks.iter().map(|&block| self.members_of(block).len()).sum();
        // After the second, it is mostly one town on whose gate the voters disagree.
        let longest = if number < 2 { FULL_ROUND / 2 } else { FULL_ROUND * 2 };
        let at_one_gate = (GATE_GAP * (members * ranks.len()) as u32).min(longest);
        let (wave, window) = match number {
            0 => (all, own_time),
            _ => (Duration::ZERO, (all * 5 / 4).max(at_one_gate)),
        };
        // Panels differ in how much they have to trace, so each block's turn follows from the work before it.
        blocks.sort_by_cached_key(|&block| (self.draw.panel(block).start(), block));
        let work = |members: usize, blocks: usize| (members + (TRACE_COST - 1) * blocks) as f64;
        let mut members_before = 0;
        for (index, &block) in blocks.iter().enumerate() {
            if self.draw.panel(block).rank(self.me).is_some_and(|rank| ranks.contains(&rank)) {
                let place = work(members_before, index) / work(members, blocks.len());
                let at = now + wave.mul_f64(place) + window.mul_f64(self.rng.random());
                self.duties.plan(at, Reason::Vote, block.first());
            }
            members_before += self.members_of(block).len();
        }
        self.duties.gathering = if self.draw.is_small() { Duration::ZERO } else { own_time + TRACE_TIME / 2 };
        let at = now + wave + window + if ranks.end == PANEL_SIZE { SLOWEST_TRACE } else { TRACE_TIME };
        if blocks.len() > 1 {
            self.tracing = (at, (FULL_ROUND.div_duration_f64(all) * ranks.len() as f64 / 10.0).min(0.85));
        }
        if number > 1 {
            self.chase_at = self.chase_at.min(at);
        }
        self.rounds.push(Round { at, number: number + 1, blocks });
    }

    pub(super) fn are_most_up(&self) -> bool {
        self.peers_up * 2 >= self.by_address.len()
    }

    /// Until this node traces again a member whose panel found nothing. All such members may share a gate.
    pub(super) fn retrace_wait(&mut self) -> Duration {
        let all = GATE_GAP * (3 * PANEL_SIZE * self.disputed) as u32;
        all.max(SOONEST_RETRACE).mul_f64(self.rng.random_range(0.5..1.5))
    }

    /// The share of a router's budget that surveys need just now, here and so probably everywhere.
    pub fn share_of_budget(&self, now: Instant) -> f64 {
        match self.open.len() * 20 > self.by_address.len() {
            true if self.surveys_subnets => 0.875,
            true if now < self.tracing.0 => self.tracing.1.max(LEAST_SHARE),
            false if now < self.tracing.0 => LEAST_SHARE,
            _ => 0.0,
        }
    }
}
