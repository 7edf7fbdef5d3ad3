//! A courier hands frames to hosts as they fall due.
//!
//! Each has rounds of its own. One that spins also takes any other that is overdue, so a courier that has lost
//! its core, or has more than its share, makes few hosts late.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::Shared;
use super::round::Round;

/// About one frame's work. A round that stays with one courier stays in its cache.
const HELP_AFTER_NS: u64 = 10_000;

/// The router has packets of its own to see to, so it leaves a round to the couriers for this long.
const STAND_IN_AFTER_NS: u64 = 30_000;

/// For a spinning router that has nothing else to do: one turn at the round that is most overdue, if any is.
pub(super) fn stand_in<'a>(rounds: impl Iterator<Item = &'a Round>, now_ns: u64) {
    let overdue = rounds.map(|round| (round.due_ns().saturating_add(STAND_IN_AFTER_NS), round));
    if let Some((_, round)) = overdue.filter(|&(at_ns, _)| at_ns <= now_ns).min_by_key(|&(at_ns, _)| at_ns) {
        round.take_turn(now_ns);
    }
}

/// The courier in `place` of `couriers` runs until the hub stops.
pub(super) fn run(shared: &Shared, rounds: &[Arc<Round>], (place, couriers): (usize, usize)) {
    let mut watched: Vec<_> = rounds.iter().skip(place).step_by(couriers).map(|round| (round, 0)).collect();
    let others = rounds.iter().enumerate().filter(|(index, _)| shared.spin && index % couriers != place);
    watched.extend(others.map(|(_, round)| (round, HELP_AFTER_NS)));
    while !shared.stopping.load(Ordering::Relaxed) {
        let turns = watched.iter().map(|&(round, wait_ns)| (round.due_ns().saturating_add(wait_ns), round));
        let (at_ns, round) = turns.min_by_key(|&(at_ns, _)| at_ns).expect("every courier has a round");
        let now_ns = shared.clock.now_ns();
        if at_ns <= now_ns {
            round.take_turn(now_ns);
        } else if shared.spin {
            std::hint::spin_loop();
        } else {
            std::thread::park_timeout(shared.clock.until(at_ns));
        }
    }
}
