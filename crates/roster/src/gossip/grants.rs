//! New rosters on their way to the clerks.
//!
//! What a node serves to all its peers together is rationed, so that no member can fill its link. But every clerk must
//! have a new roster before the revocation behind it. So each is granted that roster beside the ration, and the grants
//! leave at a steady pace.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::transfer::{WINDOWS_AT_ONCE, Window};

/// From one window to the next. That fills half of a link of 100 Mbit/s.
const PACE: Duration = Duration::from_millis(6);
/// A clerk can save no more windows than the largest roster has, unpacked.
const MOST_SAVED: usize = 128;

#[derive(Default)]
struct Grant {
    left: usize,
    asked: VecDeque<Window>,
}

#[derive(Default)]
pub(super) struct Grants {
    clerks: BTreeMap<NodeId, Grant>,
    last_served: Option<NodeId>,
    next_at: Instant,
}

impl Grants {
    /// Grants each of `clerks` so many windows, and as many again for what is lost. Others lose what they had.
    pub fn add(&mut self, clerks: impl IntoIterator<Item = NodeId>, windows: usize) {
        let mut before = std::mem::take(&mut self.clerks);
        for clerk in clerks {
            let mut grant = before.remove(&clerk).unwrap_or_default();
            grant.left = MOST_SAVED.min(grant.left + 2 * windows);
            self.clerks.insert(clerk, grant);
        }
    }

    /// Says whether a grant will answer this.
    pub fn take(&mut self, peer: NodeId, window: Window) -> bool {
        let Some(grant) = self.clerks.get_mut(&peer) else { return false };
        let has_room = grant.left > 0 && grant.asked.len() < 2 * WINDOWS_AT_ONCE;
        if has_room && !grant.asked.contains(&window) {
            grant.left -= 1;
            grant.asked.push_back(window);
        }
        grant.asked.contains(&window)
    }

    pub fn due(&self) -> Option<Instant> {
        self.clerks.values().any(|it| !it.asked.is_empty()).then_some(self.next_at)
    }

    /// The clerks take turns.
    pub fn poll(&mut self, now: Instant) -> Option<(NodeId, Window)> {
        self.due().filter(|&due| now >= due)?;
        let later = self.clerks.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let (&clerk, _) = later.chain(&self.clerks).find(|it| !it.1.asked.is_empty())?;
        // A turn that comes a little late does not put the next one off.
        (self.last_served, self.next_at) = (Some(clerk), (self.next_at + PACE).max(now + PACE / 2));
        Some((clerk, self.clerks.get_mut(&clerk)?.asked.pop_front()?))
    }
}
