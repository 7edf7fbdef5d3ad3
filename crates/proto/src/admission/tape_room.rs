//! Leaves this node's clerk the time that it needs.
//!
//! A clerk yields to the core thread, so it starves while batches hardly wait. Their wait then counts for more, but only
//! while the flow is well above one that the tape has kept up with. Rations cannot mend a tape that is behind for another
//! reason. See journal/starved-tape.md.

use std::time::Duration;

use evencast_types::Instant;

/// A wait counts so many times, up to the second. A host with a core to spare stays under the rationer's target even so.
const WEIGHT: u32 = 30;
const MOST_WEIGHTED: Duration = Duration::from_millis(60);
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// The last one or two may be of the trouble's beginning, so their median counts.
const SAMPLES: usize = 5;
const WELL_ABOVE: f32 = 1.3;
/// What is left of each sample after a second of starving, since the flow may have crept past the tape's capacity.
const KEPT: f32 = 0.98;

/// The tape, as this node's clerk sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TapePace {
    Level,
    /// It is a little behind, or this node has no clerk that hears a quorum.
    #[default]
    Unclear,
    /// It is far behind, though a quorum is there.
    Starved,
    /// The same, by the word of other nodes' clerks.
    StarvedElsewhere,
}

#[derive(Default)]
pub(crate) struct TapeRoom {
    pub pace: TapePace,
    /// The flow in the last seconds in which the tape was level.
    carried: [f32; SAMPLES],
    sampled: Instant,
    is_crowded: bool,
}

impl TapeRoom {
    pub fn handle_flow(&mut self, now: Instant, flow: impl FnOnce() -> f32) {
        self.is_crowded = false;
        let is_due = now >= self.sampled + SAMPLE_EVERY;
        match self.pace {
            TapePace::Level if is_due => {
                self.carried.rotate_right(1);
                self.carried[0] = flow();
            }
            TapePace::Starved => {
                self.carried = self.carried.map(|it| if is_due { it * KEPT } else { it });
                let mut sorted = self.carried;
                sorted.sort_unstable_by(f32::total_cmp);
                self.is_crowded = flow() > WELL_ABOVE * sorted[SAMPLES / 2];
            }
            _ => {}
        }
        if is_due {
            self.sampled = now;
        }
    }

    pub fn weigh(&self, wait: Duration) -> Duration {
        if self.is_crowded { wait.max((wait * WEIGHT).min(MOST_WEIGHTED)) } else { wait }
    }
}
