//! The campaign in virtual time, with logs that cannot be read.

use evencast_checker::campaign::virtual_time::{self, Setup};

#[test]
fn read_errors_and_damage_break_no_promise() {
    let setup = Setup { nodes: Some(5), has_damage: true, ..Setup::default() };
    for (seed, verdict) in virtual_time::judge_seeds(1..7, &setup, || ()).unwrap() {
        assert!(verdict.is_clean() && verdict.tally.confirmed > 0, "seed {seed}\n{verdict}");
    }
}
