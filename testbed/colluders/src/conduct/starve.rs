//! `crowd-city`: staying in the group as a relay, and failing it as its form says.

use std::time::Duration;

use evencast_types::NodeId;

use crate::trick::Trick;

/// Longer than a relay honours a request for spares.
const PATIENCE_MS: u64 = 5_500;
const STRIKE_MS: u64 = 100;

/// All colluders keep one time, as their private lines allow.
pub(super) fn starves(famine: Trick, since_start: Duration, peer: NodeId) -> bool {
    let now_ms = since_start.as_millis() as u64;
    match famine {
        Trick::SelectiveFamine => peer.0.is_multiple_of(4),
        Trick::FitfulFamine => now_ms % 1000 < STRIKE_MS,
        Trick::PatientFamine => now_ms % PATIENCE_MS < STRIKE_MS,
        _ => true,
    }
}
