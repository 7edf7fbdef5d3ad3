//! Remembers that a gateway has shown its anchor to be grossly slow.
//!
//! A member can slow its gateway at any time, and the cap would then age out. So once such a contradiction has lasted, the
//! site's credit rises only as its anchor's round trip does.

use std::time::Duration;

use evencast_types::Instant;

use super::scouts::NEWS;
use crate::Micros;

/// A route that has shortened shows at the anchor too within this time, and so many of its samples.
const LASTING: (Duration, u32) = (Duration::from_secs(30), 4);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Exposure {
    #[default]
    None,
    /// Every reply of the gateway has shown it since then, when the anchor had had so many samples.
    Since(Instant, u32),
    /// The gateway's round trip, and the one that the anchor vouched for.
    Proven { near: Micros, vouched: Micros },
}

impl Exposure {
    /// The gateway has answered in `rtt`. While its cap contradicts the anchor, `contradiction` has both their figures.
    pub fn handle_gateway(
        &mut self,
        now: Instant,
        samples: u32,
        rtt: Micros,
        contradiction: Option<(Micros, Micros)>,
    ) {
        *self = match (*self, contradiction.filter(|&(near, _)| rtt <= near + NEWS)) {
            (Self::Proven { .. }, _) => return,
            (_, None) => Self::None,
            (Self::None, Some(_)) => Self::Since(now, samples),
            (Self::Since(at, then), Some((near, vouched)))
                if now >= at + LASTING.0 && samples >= then + LASTING.1 =>
            {
                Self::Proven { near, vouched }
            }
            (same, Some(_)) => same,
        };
    }

    /// The most that the site may be credited, now that its anchor vouches for this. It ends once most of the slowness has.
    pub fn ceiling(&mut self, vouched_now: Micros) -> Option<Micros> {
        let Self::Proven { near, vouched } = *self else { return None };
        if vouched_now - near < vouched - vouched_now {
            *self = Self::None;
            return None;
        }
        Some(near + (vouched_now - vouched).max(Micros::ZERO))
    }
}
