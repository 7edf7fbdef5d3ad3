//! Rosters that change the clerks.

use super::*;

fn committee(venue: &Venue, at: usize) -> u32 {
    venue.hosts[at].ledger.tip().term().1
}

#[test]
fn the_old_clerks_hand_over_to_wholly_new_ones_and_no_order_is_late() {
    let mut venue = running(30, 4, 8);
    venue.signers.set_clerks(4..8);
    venue.sign_roster();
    venue.run(2500);
    let last = venue.hosts[5].tape.iter().find(|it| it.tip().term().1 == 1).unwrap().tip();
    assert_eq!((last.committee, last.roster.number), (0, 1));
    (0..4).for_each(|at| venue.kill(at));
    assert_live(&mut venue, 1500);
    assert_eq!(late(&venue), 0);
}

#[test]
fn new_clerks_take_over_only_once_a_quorum_of_them_has_caught_up() {
    let mut venue = venue(31, 2, 6);
    (0..3).for_each(|at| venue.start(at));
    venue.orders_per_s = 100.0;
    venue.run(3000);
    venue.signers.set_clerks(2..6);
    venue.sign_roster();
    venue.start(3);
    venue.run(5000);
    assert_live(&mut venue, 1000);
    assert_eq!((committee(&venue, 0), venue.record.blocks.last().unwrap().roster.number), (0, 1));
    venue.start(4);
    venue.run(3000);
    assert_eq!(committee(&venue, 0), 1);
    assert_live(&mut venue, 2500);
}

#[test]
fn a_venue_of_one_grows_a_clerk_at_a_time_and_shrinks_again() {
    let mut venue = running(32, 1, 5);
    for (number, clerks) in (1..).zip([0..2, 0..3, 0..5, 3..5, 4..5]) {
        venue.signers.set_clerks(clerks);
        venue.sign_roster();
        venue.run(2000);
        assert_eq!(committee(&venue, 0), number);
        assert_live(&mut venue, 1500);
    }
}

#[test]
fn a_power_cut_at_any_moment_of_a_handover_costs_only_time() {
    for ms in (200..1100).step_by(75) {
        let mut venue = running(ms, 4, 6);
        venue.signers.set_clerks(2..6);
        venue.sign_roster();
        venue.run(ms);
        (0..6).for_each(|at| venue.cut_power(at));
        venue.start_all();
        assert_live(&mut venue, 6000);
        venue.run(1500);
        assert_eq!(committee(&venue, 0), 1);
    }
}

#[test]
fn the_rest_go_on_once_the_signers_remove_dead_clerks() {
    for (clerks, dead, ms) in [(2, 1, 4000), (3, 1, 4000), (4, 2, 4000), (7, 5, 13_000)] {
        let mut venue = running(33, clerks, clerks);
        (0..dead).for_each(|at| venue.kill(at));
        venue.run(3000);
        (0..dead).for_each(|id| venue.signers.remove(id as u16));
        venue.sign_roster();
        assert_live(&mut venue, ms);
        venue.run(2000);
        assert_eq!(committee(&venue, dead), 1);
    }
}

#[test]
fn new_clerks_take_over_when_all_the_old_ones_are_removed_at_once() {
    let mut venue = running(34, 1, 3);
    venue.signers.remove(0);
    venue.signers.set_clerks(1..3);
    venue.sign_roster();
    venue.run(300);
    venue.kill(0);
    assert_live(&mut venue, 13_000);
}

#[test]
fn a_clerk_with_a_new_key_and_an_empty_disk_takes_its_seat() {
    let mut venue = running(35, 3, 3);
    venue.kill(2);
    venue.swap_disk(2, Default::default());
    venue.hosts[2].cut_tape(0);
    venue.signers.replace_key(2);
    venue.sign_roster();
    venue.run(2000);
    venue.start(2);
    assert_live(&mut venue, 6000);
    venue.run(2000);
    assert_eq!(committee(&venue, 0), 1);
}

#[test]
fn a_clerk_that_is_cut_off_does_not_go_on_alone_when_its_signers_remove_the_others() {
    // The last host is a member, which stays with the three and takes their blocks.
    let mut venue = running(36, 4, 5);
    venue.hosts[0].side = 1;
    venue.run(3000);
    (1..4).for_each(|id| venue.signers.remove(id));
    venue.sign_roster();
    venue.run(300);
    (1..4).for_each(|at| venue.kill(at));
    venue.run(30_000);
    assert_eq!(venue.status(0).unwrap().standing, Standing::AwaitingMembers);
    venue.hosts[0].side = 0;
    assert_live(&mut venue, 14_000);
}
