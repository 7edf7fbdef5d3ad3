//! A lender's host holds borrowers' shares until their tick, and sends each tick's together.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, WallTime};
use rustc_hash::FxHashMap;

use super::{TICK, tick_of};
use crate::admission::pace::Pace;
use crate::context::Context;
use crate::crypto::Suite;
use crate::publish::burst::{Burst, Links};
use crate::publish::planner::Planner;
use crate::wire::{Frame, Share};

const SHARES_PER_DATAGRAM: usize = 67;
/// Nobody can check a share, so this bounds what borrowers can make a host send. The busiest are left out first.
const MOST_PER_TICK: usize = 3 * SHARES_PER_DATAGRAM;
const MOST_AHEAD: Duration = Duration::from_secs(1);
/// A borrower may send a share in each half of a tick, and this far ahead of that.
const BURST: Duration = Duration::from_millis(250);
/// A share weighs on its borrower's place in the queue for this long.
const WEIGHT: Duration = Duration::from_millis(100);
const MOST_WEIGHT: Duration = Duration::from_secs(30);
/// For a host to wake and book a tick.
const WAKING: Duration = Duration::from_micros(500);

struct Tick {
    instant: Instant,
    /// Each with how busy its borrower has been.
    shares: Vec<(Instant, Share)>,
}

#[derive(Default)]
pub(crate) struct Desk {
    ticks: BTreeMap<u64, Tick>,
    booked: u64,
    /// Each borrower's limit, and its weight.
    paces: FxHashMap<NodeId, (Pace, Pace)>,
}

/// How long before its tick a share must be here.
pub(crate) fn lead(planner: &Planner) -> Duration {
    planner.own_lead() + WAKING
}

impl Desk {
    /// A share that has missed its tick takes the next.
    pub fn handle_share(&mut self, now: Now, borrower: NodeId, tick: u64, share: u128) {
        let (limit, weight) = self.paces.entry(borrower).or_default();
        if !limit.allows(now.mono, BURST) || tick > tick_of(now.wall + MOST_AHEAD) {
            return;
        }
        limit.charge(now.mono, TICK / 2);
        weight.charge(now.mono, WEIGHT);
        weight.cap(now.mono, MOST_WEIGHT);
        let tick = tick.max(self.booked + 1).max(tick_of(now.wall + TICK / 2));
        let instant = now.mono + (WallTime::from_nanos(tick * TICK.as_nanos() as u64) - now.wall);
        let shares = &mut self.ticks.entry(tick).or_insert(Tick { instant, shares: Vec::new() }).shares;
        shares.push((weight.allows_at(Duration::ZERO), Share { publisher: borrower, share }));
    }

    pub fn timeout(&self, planner: &Planner) -> Instant {
        self.ticks.first_key_value().map_or(Instant::NEVER, |(_, tick)| tick.instant - lead(planner))
    }

    /// For a host whose clock is in doubt.
    pub fn clear(&mut self) {
        (self.ticks, self.booked) = Default::default();
    }

    fn take(&mut self) -> Option<(Instant, Vec<Share>)> {
        let (number, Tick { instant, mut shares }) = self.ticks.pop_first()?;
        self.booked = number;
        shares.sort_by_key(|(weight, _)| *weight);
        Some((instant, shares.into_iter().take(MOST_PER_TICK).map(|(_, share)| share).collect()))
    }

    /// Books the first tick. Call it at its [`Self::timeout`].
    pub fn book<S: Suite>(
        &mut self,
        now: Instant,
        context: &Context,
        planner: &mut Planner,
        links: Links<S>,
    ) -> Option<Burst<S>> {
        let (instant, shares) = self.take()?;
        let frame = |part: &[Share]| Frame::Shares { shares: part.to_vec() };
        let frames: Vec<_> = shares.chunks(SHARES_PER_DATAGRAM).map(frame).collect();
        Some(planner.book_shares(now, context, links, &frames, instant))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_of_busy_borrowers_neither_swells_a_tick_nor_keeps_a_quiet_one_out() {
        let (mut desk, quiet) = (Desk::default(), NodeId(600));
        let now = Now { mono: Instant::from_nanos(1 << 30), wall: WallTime::from_nanos(1 << 60) };
        let tick = tick_of(now.wall) + 10;
        for borrower in (0..600).map(NodeId) {
            desk.handle_share(now, borrower, tick + 1, 0);
            (0..1000).for_each(|share| desk.handle_share(now, borrower, tick, share));
        }
        desk.handle_share(now, quiet, tick, 7);
        let (_, shares) = desk.take().unwrap();
        assert_eq!((shares.len(), shares[0]), (MOST_PER_TICK, Share { publisher: quiet, share: 7 }));
        let frame = Frame::Shares { shares: shares[..SHARES_PER_DATAGRAM].to_vec() };
        assert!(frame.to_bytes().len() <= crate::wire::MAX_FRAMES_BYTES);
    }
}
