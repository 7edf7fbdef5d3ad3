//! A post's side of a detour: where its owner's own way to a post is slow, a sibling passes the haul on.
//!
//! The haul stays sealed for the post that it is meant for, since the sibling has it long before its instant.
//! The sibling passes each beat's time on too, so the whole way is timed as the straight one is.

use std::net::SocketAddrV4;

use evencast_types::{NodeId, Now, WallTime};
use serde::{Deserialize, Serialize};

use super::timings::Timings;
use super::{PostNumber, siblings};

/// The owner draws one for each detour, so a stolen post can mistime only those that pass it.
pub(crate) type DetourKey = [u8; 32];

/// A sibling that is reached through this post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Onward {
    pub number: PostNumber,
    pub address: SocketAddrV4,
    pub key: DetourKey,
}

/// What a beat tells a post of detours.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Detours {
    pub inward: Option<DetourKey>,
    pub onward: Vec<Onward>,
}

#[derive(Default)]
pub(crate) struct Passage {
    detours: Detours,
    inward: Timings,
}

impl Passage {
    /// Returns the beat's time, for each sibling that is reached through here.
    pub fn handle_beat(
        &mut self,
        detours: &Detours,
        (owner, me): (NodeId, PostNumber),
        sent: WallTime,
    ) -> Vec<(SocketAddrV4, Vec<u8>)> {
        if self.detours.inward != detours.inward {
            self.inward.forget();
        }
        self.detours.clone_from(detours);
        detours.onward.iter().map(|it| (it.address, siblings::hail(&it.key, owner, me, sent))).collect()
    }

    /// Where a datagram that is marked for `sibling` goes next.
    pub fn way_to(&self, sibling: PostNumber) -> Option<SocketAddrV4> {
        self.detours.onward.iter().find(|it| it.number == sibling).map(|it| it.address)
    }

    /// None unless it brings a beat's time by this post's detour.
    pub fn handle_hail(&mut self, arrived: Now, datagram: &[u8]) -> Option<()> {
        let (_, sent) = siblings::read_hail(self.detours.inward.as_ref()?, datagram)?;
        self.inward.add(arrived, sent);
        Some(())
    }

    pub fn haul_ns(&self, now: Now) -> Option<i64> {
        self.inward.longest_ns(now.mono)
    }
}
