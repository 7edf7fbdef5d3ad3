//! Whether a queue that comes and goes on a publisher's route holds its copies up.
//!
//! A straggler is a timed copy that takes much longer than the quickest. This node's own stall or link can cause one too,
//! but whatever waits there keeps its turn. So the route is to blame only if other datagrams overtake the stragglers.
//! Those are the answers of members that were drawn by lot, and more must overtake than liars could account for, since a
//! liar can feign it by stretching its usual round trip.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_distance::liars::most_liars;
use evencast_types::{Instant, NodeId};

use super::ODDS;
use super::spells::{Spells, share_of};
use super::window::LIFE;
use crate::context::Context;

/// A straggler is later than this.
const HELD_UP: Duration = Duration::from_millis(10);
/// An answer overtakes only if it was due this much later, and came this much sooner. What a stall has held comes in any
/// order, since a card has several queues.
const MARGIN: Duration = Duration::from_millis(5);
/// Lateness that lasts longer may be a clock's step. If it is a route's, the publisher's polls of floors show it.
const LONGEST_PULSE: Duration = Duration::from_secs(12);
const WITNESSES_KEPT: usize = 16;
const RACES_KEPT: usize = 32;
const FEWEST_WINS: usize = 3;
/// A link whose delay drops at a stroke lets a few answers past.
const WINS_ONE_IN: usize = 6;
/// At each review, so that a route that has become longer is believed in the end.
const ROUND_TRIP_CREEP_US: u32 = 20;

/// A question to a member that was drawn by lot.
struct Witness {
    serial: u32,
    peer: NodeId,
    /// Its answer can reach this node's link no sooner.
    due: Instant,
    answered: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Witnesses {
    /// The oldest first.
    latest: VecDeque<Witness>,
    /// By member. The context's own figure rises with a queue in this node's link.
    least_round_trip_us: Vec<u32>,
}

impl Witnesses {
    pub fn review_round_trips(&mut self, context: &Context) {
        self.least_round_trip_us.resize(context.peers.len(), u32::MAX);
        for (least, peer) in self.least_round_trip_us.iter_mut().zip(context.peers.iter()) {
            let known = peer.rtt().map_or(u32::MAX, |it| it.as_micros() as u32);
            *least = known.min(least.saturating_add(ROUND_TRIP_CREEP_US));
        }
    }

    pub fn handle_question(&mut self, now: Instant, serial: u32, peer: NodeId) {
        if let Some(&us) = self.least_round_trip_us.get(peer.index()) {
            if self.latest.len() == WITNESSES_KEPT {
                self.latest.pop_front();
            }
            let due = now + Duration::from_micros(us.into());
            self.latest.push_back(Witness { serial, peer, due, answered: None });
        }
    }

    pub fn handle_answer(&mut self, arrived: Instant, serial: u32) {
        if let Some(witness) = self.latest.iter_mut().find(|it| it.serial == serial) {
            witness.answered = Some(arrived);
        }
    }
}

/// An answer that was due while a straggler was overdue.
struct Race {
    serial: u32,
    peer: NodeId,
    at: Instant,
    has_overtaken: bool,
}

/// Stragglers in a row. They count once a copy is as quick as those before them.
struct Pulse {
    began: Instant,
    floor_us: i32,
    late: Duration,
    races: Vec<Race>,
}

#[derive(Default)]
struct Record {
    pulse: Option<Pulse>,
    spells: Spells,
    /// The oldest first.
    races: VecDeque<Race>,
}

/// One publisher's.
#[derive(Default)]
pub(super) struct Stragglers {
    last_copy: Instant,
    record: Option<Box<Record>>,
}

impl Stragglers {
    /// A batch's first copy came `offset_us` after its instant, and the quickest of late took `floor_us`.
    pub fn handle_copy(&mut self, now: Instant, offset_us: i32, floor_us: i32, witnesses: &Witnesses) {
        let after = now - std::mem::replace(&mut self.last_copy, now);
        let beyond = |floor_us: i32| Duration::from_micros(offset_us.saturating_sub(floor_us).max(0) as u64);
        if self.record.is_none() && beyond(floor_us) <= HELD_UP {
            return;
        }
        let record = self.record.get_or_insert_default();
        record.pulse.take_if(|it| now > it.began + LONGEST_PULSE);
        let held = beyond(record.pulse.as_ref().map_or(floor_us, |it| it.floor_us));
        if held > HELD_UP {
            let new = || Pulse { began: now, floor_us, late: Duration::ZERO, races: Vec::new() };
            let pulse = record.pulse.get_or_insert_with(new);
            pulse.late += share_of(after);
            let is_racing = |it: &&Witness| it.due + MARGIN < now && now - it.due + MARGIN < held;
            for witness in witnesses.latest.iter().filter(is_racing) {
                let &Witness { serial, peer, answered, .. } = witness;
                if pulse.races.iter().all(|it| it.serial != serial) {
                    let has_overtaken = answered.is_some_and(|at| at + MARGIN < now);
                    pulse.races.push(Race { serial, peer, at: now, has_overtaken });
                }
            }
        } else if let Some(pulse) = record.pulse.take_if(|_| held <= MARGIN) {
            record.spells.add(now, pulse.late);
            record.races.extend(pulse.races);
            record.races.drain(..record.races.len().saturating_sub(RACES_KEPT));
        }
    }

    /// The publisher has sent its copies the same way for `age`.
    pub fn recur(&self, now: Instant, age: Duration, members: usize) -> bool {
        let Some(record) = self.record.as_ref().filter(|it| it.spells.recur(now, age)) else { return false };
        let races = || record.races.iter().filter(|it| now < it.at + LIFE);
        let mut winners: Vec<_> = races().filter(|it| it.has_overtaken).map(|it| it.peer).collect();
        let (wins, races) = (winners.len(), races().count());
        winners.sort_unstable();
        winners.dedup();
        wins >= FEWEST_WINS.max(races / WINS_ONE_IN) && winners.len() > most_liars(races, members, ODDS)
    }
}
