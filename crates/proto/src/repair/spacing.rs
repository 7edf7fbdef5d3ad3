//! How far apart a source is asked to send its datagrams. A port that drops bursts would tear the same batch for ever.

use crate::wire::PIECE_BYTES;

/// The gap goes from about 75 Mbit/s down to where the largest batch takes a second.
const GAPS_US: [u16; 2] = [100, 25_600];
/// Once, a piece may simply have been lost. So it takes this many torn answers to ask for a gap.
const TORN_ROUNDS: u32 = 3;
/// So many reach the longest gap.
pub(super) const MOST_TORN_ROUNDS: u32 = TORN_ROUNDS + (GAPS_US[1] / GAPS_US[0]).ilog2();
/// The most that a round with a gap asks for takes this long to send.
const SPACED_ROUND_US: u32 = 500_000;

#[derive(Clone, Copy, Default)]
pub(super) struct Spacing {
    pub gap_us: u16,
    /// Rounds since the last that helped in which pieces came, but not the answer's end.
    pub torn: u32,
}

impl Spacing {
    /// How much of this window the next round may ask for.
    pub fn round_bytes(&self, window_bytes: u32) -> u32 {
        let pieces = SPACED_ROUND_US.checked_div(self.gap_us.into());
        pieces.map_or(window_bytes, |pieces| window_bytes.min(pieces * PIECE_BYTES as u32))
    }

    /// The start of an answer came, and not its end.
    pub fn slow_down(&mut self) {
        let [least, most] = GAPS_US;
        self.torn += 1;
        if self.gap_us > 0 || self.torn >= TORN_ROUNDS {
            self.gap_us = self.gap_us.saturating_mul(2).clamp(least, most);
        }
    }

    /// A round helped, and was not torn.
    pub fn speed_up(&mut self) {
        self.gap_us = Some(self.gap_us - self.gap_us / 4).filter(|&gap| gap >= GAPS_US[0]).unwrap_or(0);
    }
}
