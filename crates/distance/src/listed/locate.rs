//! Whether a delay that stands on the way to this host's own anchor lies before its exit, or past it.
//!
//! Only before the exit can it be a neighbour's queue, and only there do all copies that leave the site meet it. Past it,
//! a link has grown or the checks take a detour. The hop right past the exit tells the two apart.

use std::time::Duration;

use evencast_types::Instant;

use super::queue::SLIGHT;
use crate::Micros;
use crate::level::TO_RECUR;

/// Linux makes one error a second for each prober, and traces need some of them.
const GAP: Duration = Duration::from_millis(1200);
/// Once the hop has met the delay, or has been asked this often, it is asked this many times more seldom.
const PATIENCE: u32 = 16;

#[derive(Default)]
pub(super) struct Locator {
    asked_at: Option<Instant>,
    asks: u32,
    /// How many of the hop's answers in a row have been spared what their checks met. None until it has answered.
    spared: Option<usize>,
}

impl Locator {
    /// Whether the hop is asked along with the check that leaves now. `rest` is this host's share of that router's budget.
    pub fn take_turn(&mut self, now: Instant, rest: Duration) -> bool {
        let is_keen = !self.is_before_exit() && self.asks < PATIENCE;
        let is_due =
            self.asked_at.is_none_or(|at| now >= at + GAP.max(rest) * if is_keen { 1 } else { PATIENCE });
        if is_due {
            (self.asked_at, self.asks) = (Some(now), self.asks.saturating_add(1));
        }
        is_due
    }

    /// Each has taken so much longer than it should. True once the delay is shown to lie past the exit.
    pub fn handle_answers(&mut self, hop: Micros, check: Micros) -> bool {
        let is_spared = hop.max(Micros::ZERO) * 2 + SLIGHT < check;
        self.spared = Some(if is_spared { self.spared.unwrap_or(0) + 1 } else { 0 });
        self.asks = 0;
        self.spared >= Some(TO_RECUR)
    }

    pub fn is_before_exit(&self) -> bool {
        self.spared == Some(0)
    }
}
