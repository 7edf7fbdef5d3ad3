//! The quick set of the campaign in virtual time.

use evencast_checker::campaign::virtual_time::{self, Saving, Setup};
use evencast_checker::record::{Fact, Sight};
use evencast_checker::{Tally, judge};

#[test]
fn no_seed_breaks_a_promise() {
    let mut tally = Tally::default();
    for (seed, verdict) in virtual_time::judge_seeds(1..13, &Setup::default(), || ()).unwrap() {
        assert!(verdict.is_clean(), "seed {seed}\n{verdict}");
        tally.add(&verdict.tally);
    }
    let Tally { confirmed, refused, retries, resumptions, lost_disks, abandoned, .. } = tally;
    assert!(
        [confirmed, refused, retries, resumptions, lost_disks, abandoned].iter().all(|&it| it > 0),
        "{tally}"
    );
    // Drawn faults make a fork only by luck, and a revival always does.
    for (seed, verdict) in
        virtual_time::judge_seeds(1..3, &Setup { has_revival: true, ..Setup::default() }, || ()).unwrap()
    {
        assert!(verdict.is_clean() && verdict.tally.forks > 0, "seed {seed}\n{}{verdict}", verdict.tally);
    }
}

#[test]
fn a_seed_replays_exactly_and_one_spoiled_delivery_is_noticed() {
    let record = virtual_time::run(2, &Setup::default()).unwrap();
    assert!(record == virtual_time::run(2, &Setup::default()).unwrap());
    let is_delivery = |&index: &usize| matches!(record[index].fact, Fact::Subscriber(_, Sight::Order { .. }));
    let deliveries: Vec<_> = (0..record.len()).filter(is_delivery).collect();
    for &index in deliveries.iter().step_by(deliveries.len() / 8) {
        let (mut dropped, mut doubled) = (record.clone(), record.clone());
        dropped.remove(index);
        doubled.insert(index, record[index].clone());
        assert!(!judge(&dropped).is_clean() && !judge(&doubled).is_clean(), "{:?}", record[index]);
    }
}

#[test]
fn withheld_batches_stop_no_publisher() {
    let setup = Setup { nodes: Some(20), attack: Some("withhold".into()), ..Setup::default() };
    let verdict = judge(&virtual_time::run(14, &setup).unwrap());
    assert!(verdict.is_clean(), "{verdict}");
}

#[test]
fn whole_and_brief_cursors_outlast_a_revival_and_positions_alone_do_not() {
    let judge_seeds = |saving| {
        let setup = Setup { nodes: Some(5), has_revival: true, saving, ..Setup::default() };
        virtual_time::judge_seeds(1..5, &setup, || ()).unwrap()
    };
    for (seed, verdict) in [Saving::Whole, Saving::Brief].into_iter().flat_map(judge_seeds) {
        assert!(verdict.is_clean(), "seed {seed}\n{verdict}");
    }
    assert!(judge_seeds(Saving::Positions).iter().any(|(_, verdict)| !verdict.is_clean()));
}

#[test]
fn streams_go_on_after_gaps() {
    let setup = Setup { nodes: Some(4), has_gaps: true, ..Setup::default() };
    for (seed, verdict) in virtual_time::judge_seeds(1..5, &setup, || ()).unwrap() {
        assert!(verdict.is_clean() && verdict.tally.gaps > 0, "seed {seed}\n{}{verdict}", verdict.tally);
    }
}

#[test]
fn joins_removals_and_new_keys_break_no_promise() {
    for (seeds, has_gaps) in [(1..5, false), (28..29, true)] {
        let setup = Setup { has_roster_changes: true, has_gaps, ..Setup::default() };
        for (seed, verdict) in virtual_time::judge_seeds(seeds, &setup, || ()).unwrap() {
            assert!(verdict.is_clean() && verdict.tally.roster_changes > 0, "seed {seed}\n{verdict}");
        }
    }
}

#[test]
fn the_products_estimator_breaks_no_promise() {
    let setup = Setup { nodes: Some(7), has_surveys: true, has_roster_changes: true, ..Setup::default() };
    for (seed, verdict) in virtual_time::judge_seeds(1..3, &setup, || ()).unwrap() {
        assert!(verdict.is_clean() && verdict.tally.confirmed > 0, "seed {seed}\n{}{verdict}", verdict.tally);
    }
}

#[test]
fn clerks_that_restart_in_turn_break_no_promise() {
    let setup = Setup { nodes: Some(7), is_rolling: true, has_roster_changes: true, ..Setup::default() };
    for (seed, verdict) in virtual_time::judge_seeds(1..5, &setup, || ()).unwrap() {
        assert!(verdict.is_clean() && verdict.tally.lost_disks > 0, "seed {seed}\n{verdict}");
    }
}

#[test]
fn failing_relays_and_posts_break_no_promise() {
    let relays = Setup { nodes: Some(16), has_relays: true, ..Setup::default() };
    for setup in [relays, Setup { nodes: Some(7), posts: 3, ..Setup::default() }] {
        let verdict = judge(&virtual_time::run(1, &Setup { has_roster_changes: true, ..setup }).unwrap());
        assert!(verdict.is_clean() && verdict.tally.confirmed > 0, "{}{verdict}", verdict.tally);
    }
}

#[test]
fn ten_rounds_in_a_row_break_no_promise() {
    let (nodes, rate_per_s) = (Some(10), Some(50.0));
    let setup = Setup { nodes, rate_per_s, has_roster_changes: true, earlier_rounds: 9, ..Setup::default() };
    let verdict = judge(&virtual_time::run(15, &setup).unwrap());
    assert!(verdict.is_clean() && verdict.tally.lost_disks > 10, "{}{verdict}", verdict.tally);
}

#[test]
fn a_replay_between_a_rewind_and_the_next_batch_withdraws_no_confirmed_order() {
    let verdict = judge(&virtual_time::run(701, &Setup { has_revival: true, ..Setup::default() }).unwrap());
    assert!(verdict.is_clean(), "{verdict}");
}
