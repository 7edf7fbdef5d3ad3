//! A publisher asks how its own copies arrive, since half a round trip can be far from the one-way delay.
//!
//! A member whose clock has a bound knows an interval in which its lateness lies. If more members than could be lying
//! are wholly later than as many others, two honest members read that far apart. Everybody is asked within a moment,
//! about the same batches, so the publisher's own clock drops out.

use std::mem::replace;
use std::time::Duration;

use evencast_distance::liars::most_liars;
use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::shortfall::is_too_wide;
use super::window::LIFE;
use super::{ANSWER_WITHIN, ASK_EVERY, Note, TOLERANCE_US, send};
use crate::context::Context;

const SAMPLE: usize = 256;
const ASKED_AT_ONCE: usize = 16;
/// Polls begin this far apart for each member that is asked.
const PACE: Duration = Duration::from_millis(60);
/// One poll in this many draws more liars than it allows for.
const ODDS: u32 = 10_000;
/// A publisher is uneven above this spread, until it is back within the tolerance.
const UNEVEN_US: u32 = 2 * TOLERANCE_US as u32;
/// A publisher is uneven once two polls in a row say so, since a clock's step can spoil one. It is even again after
/// this long, since a congested network has lulls.
const CALM: Duration = Duration::from_secs(60);
/// Questions can be lost like copies. So if misses return within a calm's length, they count this long without a word.
const RELAPSE_HOLDS: Duration = Duration::from_secs(8);

/// What the latest poll showed of this node's own copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    pub asked: usize,
    /// Those that have had a copy lately, and whose clocks have a bound.
    pub reports: usize,
    /// Two honest members read at least this far apart. None if too few could report.
    pub proven_us: Option<u32>,
    /// The node is degraded while this holds.
    pub is_uneven: bool,
}

/// The floor of a member's offsets from the publisher's instants, and the bound on its clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Reading {
    pub offset_us: i32,
    pub bound_us: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct SendingMeans {
    pub serving_posts: usize,
    pub is_borrowing: bool,
}

struct Poll {
    /// Each is asked in turn, and has one voice.
    members: Vec<(NodeId, Option<Reading>)>,
    asked: usize,
    /// Those that have missed many copies.
    missed_by: Vec<NodeId>,
    /// The way has changed since it began, so its readings do not count.
    is_mixed: bool,
    due: Instant,
}

#[derive(Default)]
pub(super) struct Pollster {
    pub spread: Spread,
    /// How many of a recent poll had missed many copies, if liars cannot account for them.
    pub missed_by: usize,
    misses_ended: Option<Instant>,
    has_relapsed: bool,
    missed_at: Instant,
    poll: Option<Poll>,
    serial: u32,
    next: Instant,
    /// The count of own orders at the last turn, and whether it had grown.
    orders: u64,
    has_news: bool,
    polled: Instant,
    /// Since when every poll has been against the verdict.
    against: Option<Instant>,
    way: SendingMeans,
    way_since: Instant,
}

impl Pollster {
    pub fn set_way(&mut self, now: Instant, way: SendingMeans) {
        if way != self.way {
            (self.way, self.way_since, self.spread, self.against) = (way, now, Spread::default(), None);
            (self.misses_ended, self.has_relapsed) = (None, false);
            self.poll.iter_mut().for_each(|poll| poll.is_mixed = true);
        }
    }

    pub fn timeout(&self) -> Instant {
        self.poll.as_ref().map_or(Instant::NEVER, |poll| poll.due)
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context, rng: &mut impl Rng) {
        if self.poll.is_none() && now >= self.next && context.lag.is_zero() {
            self.begin(now, context, rng);
        }
        let Some(poll) = self.poll.as_mut().filter(|poll| now >= poll.due) else { return };
        if poll.asked == poll.members.len() {
            let readings: Vec<_> = poll.members.iter().filter_map(|&(_, reading)| reading).collect();
            let (asked, missed_by, is_mixed) = (poll.asked, poll.missed_by.len(), poll.is_mixed);
            let liars = most_liars(asked, context.peer_count() + 1, ODDS);
            self.count_misses(
                now,
                if missed_by > liars && is_too_wide(missed_by, asked) { missed_by } else { 0 },
            );
            self.poll = None;
            if !is_mixed {
                self.conclude(now, asked, &readings, liars);
            }
            return;
        }
        // Copies that were on their way at a change are left out too.
        let age_s = (now - self.way_since).min(LIFE).as_secs().saturating_sub(2) as u16;
        for &(member, _) in poll.members.iter().skip(poll.asked).take(ASKED_AT_ONCE) {
            if context.is_up(member) {
                send(context, member, &Note::Poll { serial: self.serial, age_s });
            }
            poll.asked += 1;
        }
        poll.due = now + if poll.asked < poll.members.len() { ASK_EVERY } else { ANSWER_WITHIN };
    }

    /// A poll is about orders that were seen one turn earlier. Their instants have passed, so it gives none away.
    fn begin(&mut self, now: Instant, context: &Context, rng: &mut impl Rng) {
        let orders = context.counters.orders_published;
        let had_news = replace(&mut self.has_news, replace(&mut self.orders, orders) != orders);
        self.next = now + 2 * ANSWER_WITHIN.max(context.roster.rules().max_delay);
        if !had_news && self.against.is_none() && self.missed_by == 0 {
            if now >= self.polled + LIFE {
                self.spread = Spread::default();
            }
            return;
        }
        let peers = context.roster.ids().iter().filter(|&&id| id != context.me);
        let members = peers.map(|&id| (id, None)).choose_multiple(rng, SAMPLE);
        (self.polled, self.next) = (now, now + (PACE * members.len() as u32).max(self.next - now));
        self.serial = self.serial.wrapping_add(1);
        self.poll = Some(Poll { members, asked: 0, missed_by: Vec::new(), is_mixed: false, due: now });
    }

    pub fn handle_reading(&mut self, from: NodeId, serial: u32, reading: Reading) {
        let members = self.poll.iter_mut().flat_map(|poll| &mut poll.members[..poll.asked]);
        if let Some((_, slot)) = members.filter(|_| serial == self.serial).find(|(id, _)| *id == from) {
            slot.get_or_insert(reading);
        }
    }

    pub fn handle_missed(&mut self, from: NodeId, serial: u32) {
        if let Some(poll) =
            self.poll.as_mut().filter(|it| serial == self.serial && !it.missed_by.contains(&from))
        {
            poll.missed_by.extend(poll.members[..poll.asked].iter().map(|it| it.0).find(|&id| id == from));
        }
    }

    fn count_misses(&mut self, now: Instant, missed_by: usize) {
        if missed_by > 0 {
            if self.missed_by == 0 {
                self.has_relapsed = self.misses_ended.is_some_and(|at| now < at + CALM);
            }
            (self.missed_by, self.missed_at) = (missed_by, now);
        } else if self.missed_by > 0 && !(self.has_relapsed && now < self.missed_at + RELAPSE_HOLDS) {
            (self.missed_by, self.misses_ended) = (0, Some(now));
        }
    }

    fn conclude(&mut self, now: Instant, asked: usize, readings: &[Reading], liars: usize) {
        let proven_us = proven_us(readings, liars);
        let limit_us = if self.spread.is_uneven { TOLERANCE_US as u32 } else { UNEVEN_US };
        let is_against = proven_us.is_some_and(|us| us > limit_us) != self.spread.is_uneven;
        let wait = if self.spread.is_uneven { CALM } else { Duration::ZERO };
        let changes = is_against && self.against.is_some_and(|since| now >= since + wait);
        self.against = self.against.or(Some(now)).filter(|_| is_against && !changes);
        let is_uneven = self.spread.is_uneven != changes;
        // Until the verdict changes, it keeps the figure that it rests on.
        if self.against.is_none() || !is_uneven {
            self.spread = Spread { asked, reports: readings.len(), proven_us, is_uneven };
        }
    }
}

fn proven_us(readings: &[Reading], liars: usize) -> Option<u32> {
    (readings.len() >= 2 * (liars + 1)).then_some(())?;
    // The least that `liars + 1` members are sure to reach, in one direction.
    let reach = |sign: i64| {
        let sure = |it: &Reading| sign * i64::from(it.offset_us) - i64::from(it.bound_us);
        let mut all: Vec<_> = readings.iter().map(sure).collect();
        *all.select_nth_unstable_by(liars, |a, b| b.cmp(a)).1
    };
    Some((reach(1) + reach(-1)).clamp(0, u32::MAX.into()) as u32)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// How many of 2,000 polls of a venue of 4,000 leave the publisher uneven.
    fn uneven_polls(offset_us: impl Fn(usize) -> i32) -> usize {
        let (mut rng, mut pollster) = (ChaCha8Rng::seed_from_u64(1), Pollster::default());
        let mut poll = || {
            let drawn = rand::seq::index::sample(&mut rng, 4000, SAMPLE).into_iter();
            let readings: Vec<_> =
                drawn.map(|it| Reading { offset_us: offset_us(it), bound_us: 400 }).collect();
            pollster.conclude(Instant::ZERO, SAMPLE, &readings, most_liars(SAMPLE, 4000, ODDS));
            pollster.spread.is_uneven
        };
        (0..2000).filter(|_| poll()).count()
    }

    #[test]
    fn liars_in_a_sample_neither_make_a_spread_nor_hide_one() {
        for lie_us in [i32::MIN, 0, i32::MAX] {
            let among_liars = |honest_us: i32| {
                uneven_polls(
                    |member| if member < 600 { lie_us } else { honest_us * (member % 100) as i32 / 100 },
                )
            };
            assert_eq!([among_liars(900), among_liars(20_000)], [0, 1999], "told {lie_us}");
        }
    }

    #[test]
    fn a_loose_clock_proves_only_what_its_bound_cannot_explain() {
        let pair = |bound_us| [0, 9000].map(|offset_us| Reading { offset_us, bound_us });
        assert_eq!([100, 3000, 5000].map(|it| proven_us(&pair(it), 0)), [Some(8800), Some(3000), Some(0)]);
        assert_eq!(proven_us(&pair(100), 1), None);
    }
}
