//! The campaign in virtual time, with logs that cannot be read.

use evencast_checker::campaign::plan::Move;
use evencast_checker::campaign::virtual_time::{self, Setup};
use evencast_sim::ReadFault;

#[test]
fn read_errors_damage_and_copies_of_running_logs_break_no_promise() {
    let setup = Setup { nodes: Some(5), has_damage: true, ..Setup::default() };
    for (seed, verdict) in virtual_time::judge_seeds(1..7, &setup, || ()).unwrap() {
        assert!(verdict.is_clean() && verdict.tally.confirmed > 0, "seed {seed}\n{verdict}");
    }
    let faults = (1..7).flat_map(|seed| virtual_time::faults(seed, &setup).unwrap());
    assert!(
        faults.filter(|cue| matches!(cue.what, Move::Reads(_, ReadFault::RunningCopy { .. }))).count() >= 6
    );
}

/// A far peer gives back the stretch that a copy lacks, and its datagrams overtake one another.
#[test]
fn a_copy_of_a_running_log_is_whole_before_the_venue_has_settled() {
    let setup = Setup { has_damage: true, has_gaps: true, ..Setup::default() };
    let (_, verdict) = virtual_time::judge_seeds(11..12, &setup, || ()).unwrap().remove(0);
    assert!(verdict.is_clean() && verdict.tally.confirmed > 0, "{verdict}");
}
