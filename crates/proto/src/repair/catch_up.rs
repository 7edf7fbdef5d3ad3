//! Catching up: much is missing, and what counts is bytes a second.

use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};
use smallvec::SmallVec;

use crate::repair::claims::Claims;
use crate::repair::spacing::{MOST_TORN_ROUNDS, Spacing};
use crate::wire::batch::Batch;
use crate::wire::{Fetch, Fetched};

/// The widest window for a near source.
pub(super) const NEAR_WINDOW_BYTES: u32 = 4 << 20;
/// A source is idle for a round trip between rounds, so a far one is asked for longer than that of its quickest pace.
const WINDOW_BYTES_PER_MS: u32 = 96 << 10;
/// A third of what can wait behind a lost batch.
pub(super) const MAX_WINDOW_BYTES: u32 = 24 << 20;
/// The most that a source sends at once.
pub(super) const SLICE_BYTES: u32 = 64 << 10;
const FIRST_WINDOW_BYTES: u32 = 8 << 10;
const WINDOW_GROWTH: u32 = 8;
/// The most holes that are asked for in one round.
const MAX_HOLES: usize = 128;
/// The first guess, and the least, by which a window is shared among holes.
const ORDER_BYTES: u64 = 256;
/// Later holes are worth asking for only while sources give.
const DRY_AFTER_STALLS: u32 = 4;
/// Then the chain stops holding up the start, though the node still will not attest to it.
const STUCK_AFTER_STALLS: u32 = 6;
/// Rounds can fail in milliseconds, so a chain that many peers have is given this long too.
const PATIENCE: Duration = Duration::from_secs(10);
/// No round helps at a final hole that is past retention, until the poll and the search for its holders have ended.
const RETENTION_PATIENCE: Duration = Duration::from_secs(30);
/// One source's pace is too little after a long absence from a venue near its rate, so this many more may help.
const MOST_HELPERS: usize = 2;

pub(super) struct CatchUp {
    pub window_bytes: u32,
    /// The source of the last round, if it helped and has more.
    pub source: Option<NodeId>,
    /// Rounds in a row that brought nothing.
    stalls: u32,
    /// When the first of them ended.
    stalled_at: Instant,
    /// Whether any of them was told that the hole is past retention.
    has_met_retention: bool,
    pub spacing: Spacing,
    /// The last round's fetch and its answer, if that filled a wide window and all of it came.
    filled: Option<(Fetch, Fetched)>,
    /// How many helpers the last round had, and how many this node's link is not known to be too slow for.
    helpers: usize,
    most_helpers: usize,
    /// A guess that is too low would spend the source's time on later holes, which may have no room to wait.
    order_bytes: u64,
}

impl Default for CatchUp {
    fn default() -> Self {
        Self {
            window_bytes: FIRST_WINDOW_BYTES,
            source: None,
            stalls: 0,
            stalled_at: Instant::default(),
            has_met_retention: false,
            spacing: Spacing::default(),
            filled: None,
            helpers: 0,
            most_helpers: MOST_HELPERS,
            order_bytes: ORDER_BYTES,
        }
    }
}

impl CatchUp {
    pub fn is_under_way(&self) -> bool {
        self.window_bytes > FIRST_WINDOW_BYTES
    }

    pub fn is_dry(&self) -> bool {
        self.stalls >= DRY_AFTER_STALLS
    }

    pub fn is_stuck(&self) -> bool {
        self.stalls >= STUCK_AFTER_STALLS + self.spacing.torn.min(MOST_TORN_ROUNDS)
    }

    /// Whether the next rounds may well bring what these did not.
    pub fn has_hope(&self, now: Instant, is_final: bool, is_firmly_claimed: bool) -> bool {
        let patience = if is_final && self.has_met_retention { RETENTION_PATIENCE } else { PATIENCE };
        (is_final || is_firmly_claimed || self.has_met_retention) && now - self.stalled_at < patience
    }

    pub fn slice_bytes(&self) -> u32 {
        self.window_bytes.min(SLICE_BYTES)
    }

    pub fn resume(&mut self) {
        (self.stalls, self.spacing.torn, self.has_met_retention) = (0, 0, false);
    }

    /// Rounds that failed while this node was out of touch say nothing of the chain.
    pub fn forget_stalls_before(&mut self, present_since: Instant) {
        if self.stalls > 0 && self.stalled_at < present_since {
            self.resume();
        }
    }

    /// The source is a round trip of `rtt` away.
    pub fn widen(&mut self, rtt: Duration) {
        let most = (rtt.as_millis() as u32).saturating_mul(WINDOW_BYTES_PER_MS);
        self.window_bytes =
            (self.window_bytes * WINDOW_GROWTH).min(most.clamp(NEAR_WINDOW_BYTES, MAX_WINDOW_BYTES));
    }

    /// What the next round may ask for.
    pub fn round_bytes(&self) -> u32 {
        self.spacing.round_bytes(self.window_bytes)
    }

    /// A round has ended with `fetch`. There is an `answer` if all that it sent has come.
    pub fn judge_helpers(&mut self, fetch: Fetch, answer: Option<Fetched>) {
        let is_filled =
            |it: Fetched| it.sent < it.head.min(fetch.until) && fetch.limit_bytes >= NEAR_WINDOW_BYTES / 2;
        self.filled = answer.filter(|&it| is_filled(it)).map(|it| (fetch, it));
        if answer.is_none() && self.helpers > 0 {
            self.most_helpers = self.helpers - 1;
        }
    }

    /// A batch of the chain, as a sample of its orders' size.
    pub fn sample(&mut self, batch: &Batch) {
        if self.is_under_way() {
            self.order_bytes =
                ORDER_BYTES.max(batch.bytes().len() as u64 / u64::from(batch.header().count.max(1)));
        }
    }

    /// What these fetches should bring, if nothing cuts them short.
    pub fn likely_bytes(&self, fetches: &[Fetch]) -> u32 {
        let bytes = fetches.iter().map(|it| it.until.since(it.after).saturating_mul(self.order_bytes));
        bytes.fold(0, u64::saturating_add).try_into().unwrap_or(u32::MAX)
    }

    /// What each helper should bring while the source answers `fetch`. It is less, so that it has come by the round's end.
    pub fn helpers_fetches(&mut self, fetch: Fetch) -> Vec<Fetch> {
        let mut fetches = Vec::new();
        if let (Some((before, answer)), 0) = (self.filled.take(), self.spacing.gap_us) {
            let orders = answer.sent.since(answer.after).saturating_mul(fetch.limit_bytes.into())
                / u64::from(before.limit_bytes);
            // They overlap a little, since a hole between two would cost a round.
            let step = orders - orders / 32;
            let starts = (0..self.most_helpers as u64).map(|place| fetch.after + step + step / 4 * 3 * place);
            fetches.extend(
                starts
                    .take_while(|&after| orders / 4 < fetch.until.min(answer.head).since(after))
                    .map(|after| Fetch { after, limit_bytes: fetch.limit_bytes / 4 * 3, ..fetch }),
            );
        }
        self.helpers = fetches.len();
        fetches
    }

    pub fn stall(&mut self, now: Instant, was_answered: bool, met_retention: bool) {
        if self.stalls == 0 {
            self.stalled_at = now;
        }
        self.stalls += 1;
        self.has_met_retention |= met_retention;
        if met_retention {
            // Retention moves on while the poll is taken, so only a long run of batches stays ahead of it.
            self.window_bytes = self.window_bytes.max(NEAR_WINDOW_BYTES);
        } else if !was_answered || self.stalls > 1 {
            // Once, a piece of the first hole may simply have been lost again, which says nothing of the window.
            self.window_bytes = (self.window_bytes / WINDOW_GROWTH).max(FIRST_WINDOW_BYTES);
        }
    }
}

/// Shares `window_bytes` among `holes`, or gives it all to the first. Also says whether any did not fit.
pub(super) fn plan_fetches(
    publisher: NodeId,
    holes: impl Iterator<Item = Range<Sequence>>,
    claims: &Claims,
    mut window_bytes: u32,
    &CatchUp { spacing: Spacing { gap_us, .. }, order_bytes, .. }: &CatchUp,
    is_first_only: bool,
) -> (SmallVec<[Fetch; 1]>, bool) {
    let mut fetches = SmallVec::new();
    for hole in holes {
        if hole.end == Sequence::MAX && !claims.reach_past(hole.start) && !fetches.is_empty() {
            break;
        }
        if window_bytes == 0 || fetches.len() == MAX_HOLES {
            return (fetches, true);
        }
        fetches.push(Fetch {
            publisher,
            after: hole.start,
            until: hole.end,
            limit_bytes: window_bytes,
            gap_us,
        });
        window_bytes -=
            hole.end.since(hole.start).saturating_mul(order_bytes).min(window_bytes.into()) as u32;
        if is_first_only {
            break;
        }
    }
    (fetches, false)
}
