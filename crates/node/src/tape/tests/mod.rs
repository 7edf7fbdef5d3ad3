//! The real keeper, replica and clerk together, on faulty disks and a modelled network, in virtual time.
//! `TAPE_SEEDS=100..200` tries other seeds.

mod campaign;
mod forger;
mod host;
mod operators;
mod plots;
mod process;
mod signers;
mod stream;
mod time;
mod venue;

use std::ops::Range;

use evencast_proto::TapePace;
use evencast_replica::Note;
use evencast_types::NodeId;
use rand::Rng;

use campaign::{AMPLE, WRAPPING};
use host::Backup;
use venue::Venue;

use super::Voice;

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("TAPE_SEEDS") else { return usual };
    let (from, to) = text.split_once("..").expect("FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn there_is_one_whole_tape_through_random_faults_and_it_goes_on_after_them() {
    seeds(0..4).for_each(campaign::run);
}

#[test]
fn a_tape_that_is_restarted_with_one_clerk_waits_for_no_absent_member() {
    let mut venue = Venue::found(0, 3, AMPLE);
    venue.name_clerks(&[0]);
    venue.admit();
    venue.run(3000);
    venue.hosts[0].process = None;
    venue.name_clerks(&[1]);
    venue.remove(0);
    assert!(venue.run_until(10, Venue::restart_as_advised));
    venue.assert_trades(10);
}

#[test]
fn three_nodes_of_four_return_on_empty_disks_while_the_clerks_are_short_of_cores() {
    for seed in seeds(0..6) {
        let mut venue = Venue::found(seed, 4, AMPLE);
        (1..4).for_each(|at| venue.hosts[at].restore(&Backup::empty(&venue.roster)));
        venue.run(15_000);
        for at in [1, 2, 3, 2, 3] {
            venue.start(at);
            venue.starve_clerks(1 + seed as u32 % 20);
            let ms = venue.rng.random_range(0..2000);
            venue.run(ms);
        }
        venue.assert_trades(20);
        assert!(venue.run_until(10, |it| it.have_all_what_any_has()));
    }
}

#[test]
fn the_clerks_take_a_joiners_first_orders_at_once_on_a_tape_that_has_wrapped() {
    for seed in seeds(0..2) {
        let mut venue = Venue::found(seed, 4, WRAPPING);
        let joiner = venue.admit();
        assert!(venue.run_until(60, |it| it.running().all(|(_, it)| it.reader.numbers().start > 0)));
        venue.start(joiner);
        assert!(venue.run_until(10, |it| it.running().all(|(_, it)| it.stream.has_opened())));
        venue.assert_trades(10);
    }
}

#[test]
fn a_tape_that_is_far_behind_goes_on_after_a_clerks_key_has_ended() {
    for seed in seeds(0..4) {
        let mut venue = Venue::found(seed, 5, AMPLE);
        venue.starve_clerks(200);
        assert!(venue.run_until(120, |venue| {
            venue.running().all(|(_, it)| it.reader.lag(venue.now().mono).as_secs() >= 15)
        }));
        if seed % 2 == 0 {
            venue.revoke(1)
        } else {
            venue.rotate(1)
        }
        for _ in 0..3 {
            venue.start(2);
            venue.starve_clerks(10);
            let ms = venue.rng.random_range(0..4000);
            venue.run(ms);
        }
        venue.starve_clerks(1);
        venue.assert_trades(30);
    }
}

#[test]
fn a_node_that_hangs_or_lacks_the_tapes_roster_does_not_blame_the_clerks() {
    let mut venue = Venue::found(0, 5, AMPLE);
    let old = venue.roster.clone();
    venue.name_clerks(&[0, 1, 2, 3]);
    venue.run(5000);
    let why = |venue: &mut Venue| {
        venue.run(8000);
        let node = venue.hosts[4].process.as_ref().unwrap();
        let status = (**node.desk.status.load()).clone();
        status.completed(venue.now().mono, &node.reader, Default::default()).stopped_because.unwrap()
    };
    venue.hosts[4].paused_until = evencast_types::Instant::NEVER;
    assert!(why(&mut venue).contains("check its disk"));
    let host = &mut venue.hosts[4];
    (host.paused_until, host.roster, host.side) = (Default::default(), old, 1);
    venue.start(4);
    assert!(why(&mut venue).contains("which this node lacks"));
}

#[test]
fn clerks_go_short_handed_only_if_no_member_would_refuse_their_blocks() {
    for has_old_member in [true, false] {
        let mut venue = Venue::found(0, 6, AMPLE);
        venue.name_clerks(&[0, 1, 2, 3, 4]);
        venue.run(5000);
        (4..6).for_each(|at| venue.hosts[at].process = None);
        for (_, process) in venue.running().filter(|_| has_old_member) {
            // A claim of reach from release 0.4.0.
            process.receive(venue.now(), Voice::Replica, NodeId(5), vec![6, 1].into());
        }
        venue.run(1000);
        (0..4).for_each(|at| venue.start(at));
        venue.assert_trades(10);
        venue.revoke(3);
        venue.run(2000);
        let since = venue.now().wall;
        assert_eq!(venue.run_until(10, |it| it.have_all_traded(since)), !has_old_member);
        venue.start(4);
        venue.assert_trades(20);
    }
}

#[test]
#[should_panic(expected = "open bug 110.1")]
fn clerks_that_were_named_while_one_was_down_go_short_handed() {
    assert!(go_short_handed_though_named_while_one_was_down(Venue::found(0, 4, AMPLE)), "open bug 110.1");
}

#[test]
fn on_wire_5_they_do_whatever_any_member_says() {
    let mut venue = Venue::found(0, 4, AMPLE);
    venue.enact(evencast_roster::Change::SetWire { wire: 5, from_block: 0 });
    venue.run(1000);
    for (_, process) in venue.running() {
        // A claim of reach from release 0.4.0.
        process.receive(venue.now(), Voice::Replica, NodeId(3), vec![6, 1].into());
    }
    assert!(go_short_handed_though_named_while_one_was_down(venue));
}

fn go_short_handed_though_named_while_one_was_down(mut venue: Venue) -> bool {
    venue.name_clerks(&[0, 1, 2, 3]);
    venue.run(5000);
    venue.hosts[3].process = None;
    venue.run(1000);
    for _ in 0..3 {
        let joiner = venue.admit();
        venue.start(joiner);
    }
    venue.name_clerks(&[2, 3, 4, 5, 6]);
    venue.run(10_000);
    venue.assert_trades(10);
    venue.revoke(2);
    venue.run(2000);
    let since = venue.now().wall;
    venue.run_until(10, |it| it.have_all_traded(since))
}

#[test]
fn a_member_learns_from_a_third_of_the_clerks_that_they_starve_but_not_of_a_lost_quorum() {
    let mut venue = Venue::found(0, 5, AMPLE);
    venue.name_clerks(&[0, 1, 2, 3]);
    venue.run(5000);
    let knows = |it: &mut Venue| {
        **it.hosts[4].process.as_ref().unwrap().desk.pace.load() == TapePace::StarvedElsewhere
    };
    venue.starve_clerks(100);
    assert!(venue.run_until(10, knows));
    venue.starve_clerks(1);
    (2..4).for_each(|at| venue.hosts[at].process = None);
    venue.run(8000);
    assert!(!venue.run_until(10, |venue| {
        let member = venue.hosts[4].process.as_ref().unwrap();
        member.receive(venue.now(), Voice::Replica, NodeId(0), Note::Starved.encode().into());
        knows(venue)
    }));
}

/// 190.3.
#[test]
fn a_member_keeps_word_of_a_stopped_tape_while_a_third_of_the_clerks_answer_and_no_longer() {
    let mut venue = Venue::found(0, 6, AMPLE);
    venue.name_clerks(&[0, 1, 2, 3]);
    venue.run(5000);
    let is_silent = |it: &mut Venue| {
        it.hosts[4].process.as_ref().unwrap().reader.clerks_silence(it.now().mono).as_millis() > 2000
    };
    (0..2).for_each(|at| venue.hosts[at].process = None);
    assert!(!venue.run_until(20, is_silent));
    venue.hosts[2].process = None;
    assert!(venue.run_until(3, is_silent));
}

#[test]
#[should_panic(expected = "limit 83.1")]
fn no_block_is_made_again_when_every_disk_that_had_it_is_restored_from_a_backup() {
    let mut venue = Venue::found(0, 4, AMPLE);
    let backups = Vec::from_iter(venue.hosts.iter().map(|it| it.back_up()));
    venue.run(3000);
    let shown = std::mem::take(&mut venue.shown);
    venue.hosts.iter_mut().zip(&backups).for_each(|(host, backup)| host.restore(backup));
    (0..4).for_each(|at| venue.start(at));
    venue.run(10_000);
    assert!(
        shown.iter().all(|(number, hash)| venue.shown.get(number).is_none_or(|it| it == hash)),
        "limit 83.1"
    );
}
