//! A publisher's assessors are the peers whose word on overload it heeds. They say nothing while they keep up.
//! A clerk of a starved tape gives its word to every publisher.

use std::collections::BTreeSet;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};
use rustc_hash::FxHashMap;

use crate::admission::ration::Ration;
use crate::admission::tape_room::TapePace;
use crate::context::Context;
use crate::wire::Frame;

const FEWEST_ASSESSORS: usize = 48;
const MOST_ASSESSORS: usize = 128;
/// The least time between rounds. It is small beside the trip back to the publisher.
const TELL_EVERY: Duration = Duration::from_millis(25);
/// Rations are load too, and could keep alive the overload that began them. So one is told again only once it has changed
/// by this factor, or after this long, which is under half of its life.
const NEWS_FACTOR: f32 = 1.5;
const RETELL_AFTER: Duration = Duration::from_millis(800);

/// The purpose of the draw of a publisher's assessors, and how many it has.
fn draw_for(roster: &Roster, publisher: NodeId) -> (Vec<u8>, usize) {
    let count = (roster.ids().len().saturating_sub(1) / 4).clamp(FEWEST_ASSESSORS, MOST_ASSESSORS);
    ([b"assessors", &publisher.0.to_le_bytes()[..]].concat(), count)
}

/// In order of id. In a small venue they are all the other members.
pub(crate) fn assessors_of(roster: &Roster, publisher: NodeId) -> Vec<NodeId> {
    let (purpose, count) = draw_for(roster, publisher);
    let mut ids = roster.draw(&purpose, count + 1);
    ids.retain(|&id| id != publisher);
    ids.truncate(count);
    ids.sort_unstable();
    ids
}

/// This node as an assessor of others.
#[derive(Default)]
pub(crate) struct Assessor {
    /// Whether it is one for each publisher, once that has been worked out for this roster.
    duties: FxHashMap<NodeId, bool>,
    /// Those that have published since the last round.
    owed: BTreeSet<NodeId>,
    /// Those whose last ration was a limit, and when they were told it.
    limited: FxHashMap<NodeId, (Ration, Instant)>,
    /// The next round is no sooner.
    rest_until: Instant,
    /// To when the rest is cut short, if there is news that should not wait.
    short_rest_until: Instant,
    /// The rationer's pressure at the last round.
    pressure: Duration,
}

impl Assessor {
    pub fn follow_roster(&mut self) {
        self.duties.clear();
    }

    pub fn handle_advance(&mut self, context: &Context, publisher: NodeId) {
        // A node that falls behind asks this of every publisher at once.
        let is_drawn = || {
            let (purpose, count) = draw_for(&context.roster, publisher);
            context.roster.is_drawn(&purpose, count, context.me, publisher)
        };
        if self.limited.contains_key(&publisher)
            || !context.rationer.pressure().is_zero()
                && (context.rationer.tape.pace == TapePace::Starved
                    || *self.duties.entry(publisher).or_insert_with(is_drawn))
        {
            self.owed.insert(publisher);
        }
    }

    /// Publishers must soon hear of a ration that has begun, or has become much tighter.
    pub fn handle_pressure(&mut self, pressure: Duration) {
        if pressure > 2 * self.pressure {
            self.rest_until = self.short_rest_until;
        }
    }

    pub fn timeout(&self) -> Instant {
        if self.owed.is_empty() { Instant::NEVER } else { self.rest_until }
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context) {
        if now < self.timeout() {
            return;
        }
        self.rest_until = now + TELL_EVERY.max(context.rest_after(self.owed.len()));
        self.short_rest_until = now + TELL_EVERY.max(context.rest());
        self.pressure = context.rationer.pressure();
        for publisher in std::mem::take(&mut self.owed) {
            let ration = context.rationer.ration(publisher);
            if ration != Ration::UNLIMITED {
                let is_known = |&(told, at): &(Ration, Instant)| {
                    let (less, more) = (told.min(ration).0 as f32, told.max(ration).0 as f32);
                    more < NEWS_FACTOR * less && now < at + RETELL_AFTER
                };
                if self.limited.get(&publisher).is_some_and(is_known) {
                    continue;
                }
                self.limited.insert(publisher, (ration, now));
            } else if self.limited.remove(&publisher).is_none() {
                continue;
            }
            context.send(publisher, &Frame::Ration { ration });
        }
    }
}
