//! A lender's host holds borrowers' shares until their tick, and sends each tick's together.
//!
//! Nobody can check a share, and a host multiplies each by its peers. So every borrower is sure of one place in
//! every few ticks, whatever the others send, and its further shares go only where there is room.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, LATE_AFTER, NodeId, Now, WallTime};
use rustc_hash::FxHashMap;

use super::{SURE_TICKS, TICK, tick_of};
use crate::admission::pace::Pace;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::punctuality::{Left, MOVED_AFTER, Punctuality};
use crate::publish::burst::{Burst, Links};
use crate::publish::planner::Planner;
use crate::wire::{Frame, Share};

const SHARES_PER_DATAGRAM: usize = 67;
/// Shares with no sure place fill a tick up to this. At a crowded desk they have one datagram.
const ROOM: usize = 3 * SHARES_PER_DATAGRAM;
/// Borrowers are told to keep to their sure places for this long after a share was left out.
const CROWDED_FOR: Duration = Duration::from_secs(10);
const MOST_AHEAD: Duration = Duration::from_secs(1);
/// A borrower may send a share in each half of a tick, and this far ahead of that.
const BURST: Duration = Duration::from_millis(250);
/// For a host to wake and book a tick.
const WAKING: Duration = Duration::from_micros(500);

struct Tick {
    instant: Instant,
    /// When its first share reached this host.
    opened: Instant,
    sure: Vec<Share>,
    /// Each with how busy its borrower has been.
    further: Vec<(f32, Share)>,
}

#[derive(Default)]
struct Account {
    limit: Pace,
    /// The first tick in which it is sure of a place.
    sure_from: u64,
    /// About how many shares it has sent in the last second.
    rate: f32,
    heard: Instant,
}

#[derive(Default)]
pub(crate) struct ShareQueue {
    ticks: BTreeMap<u64, Tick>,
    booked: u64,
    accounts: FxHashMap<NodeId, Account>,
    crowded_until: Instant,
    punctuality: Punctuality,
}

/// How long before its tick a share must be here.
pub(crate) fn lead(planner: &Planner) -> Duration {
    planner.own_lead() + WAKING
}

impl ShareQueue {
    /// A share that has missed its tick takes the next. Every tick is sent `lateness` late, for this host's clock.
    pub fn handle_share(&mut self, now: Now, lateness: Duration, borrower: NodeId, wanted: u64, share: u128) {
        let wall = now.wall - lateness;
        if self.booked > tick_of(wall + MOST_AHEAD) {
            // The clock has stepped back.
            self.clear();
        }
        let account = self.accounts.entry(borrower).or_default();
        if !account.limit.allows(now.mono, BURST) || wanted > tick_of(wall + MOST_AHEAD) {
            return;
        }
        account.limit.charge(now.mono, TICK / 2);
        account.rate = 1.0 + account.rate / (1.0 + (now.mono - account.heard).as_secs_f32());
        account.heard = now.mono;
        let number = wanted.max(self.booked + 1).max(tick_of(wall + TICK / 2));
        let instant = now.mono + (WallTime::from_nanos(number * TICK.as_nanos() as u64) - wall);
        let tick = self.ticks.entry(number).or_insert(Tick {
            instant,
            opened: now.mono,
            sure: Vec::new(),
            further: Vec::new(),
        });
        let share = Share { publisher: borrower, share };
        if number >= account.sure_from {
            // One share that is a tick late must not cost the next its place.
            account.sure_from = wanted.max(number - 1).max(account.sure_from) + u64::from(SURE_TICKS);
            tick.sure.push(share);
        } else {
            tick.further.push((account.rate, share));
        }
    }

    pub fn is_crowded(&self, now: Instant) -> bool {
        now < self.crowded_until
    }

    /// It has lately sent ticks late, though their shares had come in time.
    pub fn is_late(&self, now: Instant) -> bool {
        self.punctuality.is_late(now)
    }

    pub fn timeout(&self, planner: &Planner) -> Instant {
        self.ticks.first_key_value().map_or(Instant::NEVER, |(_, tick)| tick.instant - lead(planner))
    }

    /// For a host whose clock is in doubt.
    pub fn clear(&mut self) {
        (self.ticks, self.booked, self.accounts) = Default::default();
    }

    fn take(&mut self) -> Option<(Instant, Vec<Share>)> {
        let (number, Tick { instant, mut sure, mut further, .. }) = self.ticks.pop_first()?;
        self.booked = number;
        let spare = if self.is_crowded(instant) { 0 } else { ROOM.saturating_sub(sure.len()) };
        let room = spare.max(SHARES_PER_DATAGRAM);
        if further.len() > room {
            further.sort_by(|a, b| a.0.total_cmp(&b.0));
            self.crowded_until = instant + CROWDED_FOR;
        }
        sure.extend(further.into_iter().take(room).map(|(_, share)| share));
        Some((instant, sure))
    }

    /// Books the first tick. Call it at its [`Self::timeout`].
    pub fn book<S: Suite>(
        &mut self,
        now: Instant,
        context: &Context,
        planner: &mut Planner,
        links: Links<S>,
    ) -> Option<Burst<S>> {
        // Any member may borrow, so a share that came late must not count against this host.
        let soonest = self.ticks.first_key_value()?.1.opened + lead(planner);
        let (instant, shares) = self.take()?;
        let frame = |part: &[Share]| Frame::Shares { shares: part.to_vec() };
        let frames: Vec<_> = shares.chunks(SHARES_PER_DATAGRAM).map(frame).collect();
        let burst = planner.book_shares(now, context, links, &frames, instant);
        if soonest <= instant + MOVED_AFTER && !burst.departures.is_empty() {
            // A tick is booked at the last moment, so any busy host is sometimes a millisecond or two late for it.
            let is_moved = burst.instant > instant.max(now + lead(planner)) + MOVED_AFTER;
            let is_late = is_moved || burst.instant > instant + LATE_AFTER;
            self.punctuality.add(now, if is_late { Left::Late } else { Left::OnTime });
        }
        Some(burst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HONEST: NodeId = NodeId(600);

    /// Each colluder sends `junk` shares at every so many ticks, far ahead. Returns how many of the honest
    /// borrower's shares were left out, the mean size of a tick, and whether the desk called itself crowded.
    fn contest(colluders: u16, (junk, junk_every): (u16, u64), honest_every: u64) -> (usize, usize, bool) {
        let (mut desk, mut missing, mut sent, mut now) = (ShareQueue::default(), 0, 0, Instant::ZERO);
        for step in 0..3000 {
            let ns = step * TICK.as_nanos() as u64;
            now = Instant::from_nanos((1 << 30) + ns);
            let now = Now { mono: now, wall: WallTime::from_nanos((1 << 60) + ns) };
            let tick = tick_of(now.wall);
            for colluder in (0..colluders * junk).filter(|_| step % junk_every == 0) {
                desk.handle_share(now, Duration::ZERO, NodeId(colluder / junk), tick + 300, 0);
            }
            if step % honest_every == 0 && step < 2900 {
                desk.handle_share(now, Duration::ZERO, HONEST, tick + 51, 1);
                missing += 1;
            }
            while desk.ticks.first_key_value().is_some_and(|(&first, _)| first <= tick) {
                let (_, shares) = desk.take().unwrap();
                missing -= shares.iter().filter(|it| it.publisher == HONEST).count();
                sent += shares.len();
            }
        }
        (missing, sent / 2700, desk.is_crowded(now))
    }

    #[test]
    fn no_crowd_keeps_out_a_borrower_that_keeps_to_its_sure_places_or_swells_the_ticks_without_end() {
        for (colluders, junk) in
            [(101, (2, 1)), (600, (2, 1)), (600, (1, 3)), (600, (1, 30)), (600, (20, 30))]
        {
            for honest_every in [SURE_TICKS.into(), 10] {
                let (missing, mean, _) = contest(colluders, junk, honest_every);
                assert!(
                    missing == 0 && mean <= ROOM + SHARES_PER_DATAGRAM + 1,
                    "{junk:?}: {missing}, {mean}"
                );
            }
        }
    }

    #[test]
    fn a_busier_borrower_has_every_tick_until_the_desk_says_that_it_is_crowded() {
        assert!(matches!(contest(600, (1, 3), 1), (0, _, false)));
        assert!(matches!(contest(600, (1, 2), 1), (1.., _, true)));
    }

    #[test]
    fn a_clock_that_steps_back_holds_no_share_back() {
        let mut desk = ShareQueue::default();
        for wall_s in [9000, 6600] {
            let now = Now {
                mono: Instant::from_nanos(1 << 30),
                wall: WallTime::ZERO + Duration::from_secs(wall_s),
            };
            desk.handle_share(now, Duration::ZERO, HONEST, tick_of(now.wall) + 10, 1);
            assert_eq!(desk.take().unwrap().0, now.mono + TICK * 10);
        }
    }

    #[test]
    fn a_full_frame_of_shares_fits_a_datagram() {
        let frame =
            Frame::Shares { shares: vec![Share { publisher: HONEST, share: 7 }; SHARES_PER_DATAGRAM] };
        assert!(frame.to_bytes().len() <= crate::wire::MAX_FRAMES_BYTES);
    }
}
