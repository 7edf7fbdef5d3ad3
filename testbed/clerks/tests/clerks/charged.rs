//! A short `sim tape`, with clerks that are charged for their links and their processor time.

use evencast_clerks::benchmark::{Figures, Options, Scenario, run};
use evencast_world::Flow;

fn tape(charge: f64, link_mbit_s: Option<u32>) -> Figures {
    run(&Options {
        scenario: Scenario::Calm,
        clerks: 7,
        nodes: 400,
        rate: 2000,
        flow: Flow::Even,
        seconds: 6,
        profile: Default::default(),
        seed: 1,
        auction_ms: 0,
        real_signatures: charge > 0.0,
        charge,
        slow: 0,
        link_mbit_s,
        wire: 5,
    })
}

/// Nothing here depends on a real clock, so the run repeats exactly.
#[test]
fn a_leader_keeps_pace_within_its_budget_of_bytes() {
    let Figures { pace, leader, missing_batches, late, finality, .. } = tape(0.0, Some(20));
    assert!(pace > 0.97 && finality[1] < 1000, "{pace} {finality:?}");
    assert_eq!((missing_batches, late), (0, 0));
    assert!(leader.bytes_sent.max(leader.bytes_received) < 1.5e6, "{leader:?}");
}

/// Busy cores only add to the charge, so they cannot fail this.
#[test]
fn clerks_with_a_two_thousandth_of_a_core_fall_behind() {
    let Figures { pace, leader, .. } = tape(2000.0, None);
    assert!(pace < 0.8 && leader.cores > 0.0, "{pace} {leader:?}");
}
