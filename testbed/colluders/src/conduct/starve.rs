//! `crowd-city`: staying in the group as a relay, and failing it as its [`Famine`] says.

use evencast_types::{NodeId, WallTime};

use crate::crowd::Famine;

/// Longer than a relay honours a request for spares.
const PATIENCE_MS: u64 = 5_500;
const STRIKE_MS: u64 = 100;

/// All colluders keep one time, as their private lines allow.
pub(super) fn starves(famine: Famine, now: WallTime, peer: NodeId) -> bool {
    let now_ms = now.as_nanos() / 1_000_000;
    match famine {
        Famine::Steady | Famine::Total => true,
        Famine::Selective => peer.0.is_multiple_of(4),
        Famine::Fitful => now_ms % 1000 < STRIKE_MS,
        Famine::Patient => now_ms % PATIENCE_MS < STRIKE_MS,
    }
}
