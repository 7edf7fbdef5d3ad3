//! The venue's time, as an archive's source tells it. Blocks end by that time, which the host's clock need not show.

use std::time::Duration;

use arc_swap::ArcSwapOption;
use evencast_sys::host::clock;
use evencast_types::Now;

/// A smaller difference may be the way from the source.
const TOLERANCE: Duration = Duration::from_millis(500);

/// It is the host's clock until a source differs from that.
#[derive(Default)]
pub struct VenueClock(ArcSwapOption<Now>);

impl VenueClock {
    pub fn now(&self) -> Now {
        let now = clock::now();
        self.0.load().as_ref().map_or(now, |told| Now { wall: told.wall + (now.mono - told.mono), ..now })
    }

    pub fn follow(&self, told: Now) {
        let now = self.now();
        let theirs = told.wall + (now.mono - told.mono);
        if (theirs - now.wall).max(now.wall - theirs) > TOLERANCE {
            self.0.store(Some(told.into()));
        }
    }
}
