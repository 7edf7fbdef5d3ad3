//! The thief of a key could sign a number so high that no new holder could pass it. So a member's numbers have a ceiling,
//! which rises with each revocation of its key.

use evencast_types::{NodeId, Roster, Sequence};

/// No clock suggests as much, so only a thief can drive a member here.
const LOWEST: Sequence = Sequence(Sequence::LIMIT.0 / 4 * 3);
/// Eleven years of orders at the default rate.
const STEP: u64 = 1 << 44;
/// Release 0.3.0 raised the ceiling by up to so many steps for revocations that no roster records.
const UNRECORDED_STEPS: usize = 32;

/// The highest number that a thief can have left `id` to outbid. It is the ceiling that its last revoked key had.
fn highest_to_clear(roster: &Roster, id: NodeId) -> Sequence {
    let steps = UNRECORDED_STEPS + roster.replacements(id).count();
    (LOWEST + steps as u64 * STEP).min(Sequence::LIMIT - 2 * STEP)
}

/// Whether a batch of `id`'s may reach `number`.
pub(crate) fn is_under_ceiling(roster: &Roster, id: NodeId, number: Sequence) -> bool {
    number <= LOWEST || number <= highest_to_clear(roster, id) + STEP
}
