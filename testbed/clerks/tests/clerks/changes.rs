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

/// 188.1.
#[test]
fn nor_do_they_while_their_disks_fail() {
    let mut venue = running(33, 4, 8);
    let set_failing = |venue: &Venue, is_so| [4, 5].map(|at| venue.hosts[at].disk.set_failing(is_so));
    set_failing(&venue, true);
    venue.run(1000);
    venue.signers.set_clerks(4..8);
    venue.sign_roster();
    venue.run(4000);
    assert_live(&mut venue, 1000);
    assert_eq!(committee(&venue, 0), 0);
    set_failing(&venue, false);
    venue.run(4000);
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
    for (clerks, dead) in [(2, 1), (3, 1), (3, 2), (5, 2), (6, 3), (9, 4)] {
        let mut venue = running(33, clerks, clerks);
        (0..dead).for_each(|at| venue.kill(at));
        venue.run(3000);
        (0..dead).for_each(|id| venue.signers.remove(id as u16));
        venue.sign_roster();
        assert_live(&mut venue, 4000);
        venue.run(2000);
        assert_eq!(committee(&venue, dead), 1);
    }
}

/// No block is made for a minute. The signers then name the end of this host's tape, and it goes on from there.
#[track_caller]
fn assert_needs_restart(venue: &mut Venue, at: usize) {
    venue.run(5000);
    let end = venue.hosts[at].ledger.tip().place();
    venue.orders_per_s = 5.0;
    venue.run(60_000);
    assert_eq!(venue.hosts[at].ledger.tip().place(), end);
    assert_eq!(venue.status(at).unwrap().standing, Standing::AwaitingSigners);
    venue.signers.restart = Some(end);
    venue.sign_roster();
    assert_live(venue, 6000);
    venue.kill(at);
    venue.start(at);
    assert_live(venue, 6000);
}

#[test]
fn only_the_signers_restart_a_tape_whose_removed_clerks_may_have_made_more_blocks() {
    for (clerks, removed) in [(1, 1), (3, 3), (4, 2), (4, 3), (7, 3), (7, 4), (7, 5)] {
        let mut venue = running(34, clerks, clerks + 2);
        (0..removed).for_each(|id| venue.signers.remove(id));
        venue.signers.set_clerks(removed..clerks as u16 + 2);
        venue.sign_roster();
        venue.run(300);
        (0..removed).for_each(|id| venue.kill(id.into()));
        // The signers fetch the last blocks from the removed clerks' disks.
        let longest = venue.hosts.iter().max_by_key(|it| it.ledger.blocks()).unwrap().tape.clone();
        venue.kill(clerks);
        venue.hosts[clerks].tape = longest;
        venue.hosts[clerks].cut_tape(usize::MAX);
        venue.start(clerks);
        assert_needs_restart(&mut venue, clerks);
    }
}

#[test]
fn the_last_clerk_does_not_go_on_alone_if_it_has_lost_its_disk() {
    let mut venue = running(37, 3, 4);
    venue.kill(1);
    venue.run(2000);
    [0, 2].into_iter().for_each(|at| venue.kill(at));
    venue.swap_disk(0, Default::default());
    venue.hosts[0].cut_tape(0);
    (1..3).for_each(|id| venue.signers.remove(id));
    venue.sign_roster();
    venue.start(0);
    assert_needs_restart(&mut venue, 0);
}

#[test]
fn new_holders_of_a_quorums_keys_make_no_blocks_beside_the_old_ones() {
    for (clerks, replaced) in [(1, 1), (3, 3), (4, 3)] {
        let mut venue = running(38, clerks, clerks);
        (0..replaced).for_each(|at| venue.signers.replace_key(at as u16));
        venue.sign_roster_for(replaced..clerks);
        (replaced..clerks).for_each(|at| venue.hosts[at].side = 1);
        for at in 0..replaced {
            let new = venue.add_twin(at);
            (venue.hosts[at].conduct, venue.hosts[new].conduct) = (Conduct::Honest, Conduct::Honest);
            // It is restored from a backup of the old holder.
            (venue.hosts[new].tape, venue.hosts[new].side) = (venue.hosts[at].tape.clone(), 1);
            venue.hosts[new].cut_tape(usize::MAX);
            venue.swap_disk(new, venue.hosts[at].disk.copy());
            venue.start(new);
        }
        venue.run(20_000);
        assert!(venue.hosts[0].ledger.blocks() > venue.hosts[clerks].ledger.blocks() + 100);
        assert_eq!(venue.status(clerks).unwrap().standing, Standing::AwaitingSigners);
    }
}

#[test]
fn a_restart_that_names_too_early_a_block_stops_the_tape_until_another_names_the_last() {
    let mut venue = running(39, 4, 5);
    let early = venue.hosts[0].ledger.tip().place();
    venue.run(1000);
    (2..4).for_each(|at| venue.kill(at));
    venue.run(2000);
    let blocks = venue.record.blocks.len();
    venue.signers.restart = Some(early);
    venue.sign_roster();
    (2..4).for_each(|at| venue.start(at));
    venue.run(10_000);
    assert_eq!(venue.record.blocks.len(), blocks);
    venue.signers.restart = Some(venue.hosts[0].ledger.tip().place());
    venue.sign_roster();
    assert_live(&mut venue, 6000);
    // A new disk follows the tape past both.
    venue.kill(4);
    venue.hosts[4].cut_tape(0);
    venue.start(4);
    assert_live(&mut venue, 3000);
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
    // It fetches only now and then, and a restart would give up any block that died with the three.
    let made = (1..4).map(|at| &venue.hosts[at]).max_by_key(|it| it.ledger.blocks()).unwrap().tape.clone();
    let stretches = made.len();
    venue.hosts[4].tape = made;
    venue.hosts[4].cut_tape(stretches);
    venue.run(30_000);
    venue.hosts[0].side = 0;
    assert_needs_restart(&mut venue, 0);
}

/// That clerk is false, and has a copy of itself for side 1. Returns the copy, which is not yet started.
fn twin_beyond_the_cut(venue: &mut Venue, at: usize) -> usize {
    let twin = venue.add_twin(at);
    (venue.hosts[at].conduct, venue.hosts[twin].conduct) = (Conduct::Honest, Conduct::Slow(0));
    (venue.hosts[twin].tape, venue.hosts[twin].side) = (venue.hosts[at].tape.clone(), 1);
    venue.hosts[twin].cut_tape(usize::MAX);
    venue.swap_disk(twin, venue.hosts[at].disk.copy());
    twin
}

#[test]
fn one_false_clerk_of_four_makes_no_second_tape_while_two_are_removed() {
    let mut venue = running(40, 4, 4);
    // Clerk 1 goes on with 2 and 3, who never hear of the roster, and with 0, who does.
    venue.hosts[0].side = 1;
    let twin = twin_beyond_the_cut(&mut venue, 1);
    (2..4).for_each(|id| venue.signers.remove(id));
    venue.sign_roster_for([0]);
    venue.start(twin);
    venue.run(15_000);
    assert!(venue.hosts[2].ledger.blocks() > venue.hosts[0].ledger.blocks() + 100);
    assert_eq!(venue.status(0).unwrap().standing, Standing::AwaitingSigners);
}

#[test]
fn votes_under_a_revoked_key_do_not_stop_the_engine() {
    let mut venue = running(41, 5, 5);
    // The old holders go on voting, and the others wait in vain for clerk 1.
    (3..5).for_each(|id| venue.signers.replace_key(id));
    venue.sign_roster_for([0, 2]);
    venue.kill(1);
    for _ in 0..500 {
        venue.run(10);
        for status in [0, 2].map(|at| venue.status(at).unwrap()) {
            assert!(!matches!(status.standing, Standing::Failed(_)), "{status:?}");
        }
    }
    [1, 3, 4].into_iter().for_each(|at| venue.start(at));
    assert_live(&mut venue, 6000);
}

#[test]
fn a_restart_frees_a_clerk_that_waits_for_the_batch_of_a_block_that_is_given_up() {
    let mut venue = running(42, 4, 4);
    venue.hosts[0].drops_blocks = true;
    venue.run(1000);
    (1..4).for_each(|at| venue.kill(at));
    venue.run(1000);
    let end = venue.hosts[0].ledger.tip().place();
    assert!(venue.status(0).unwrap().blocks > end.next);
    // The record would take its new blocks for a fork.
    (venue.hosts[0].drops_blocks, venue.hosts[0].conduct) = (false, Conduct::Slow(0));
    (1..4).for_each(|id| venue.signers.remove(id));
    venue.signers.restart = Some(end);
    venue.sign_roster();
    venue.run(4000);
    assert!(venue.hosts[0].ledger.blocks() > end.next + 10);
}

/// Four clerks keep the tape for successors of whom one never runs, and the key of clerk 1 has been replaced.
fn awaiting_successors(hosts_told: &[usize], feigner: Option<usize>, wire: WireSwitch) -> Venue {
    let mut venue = warm(on_wire(venue(43, 4, 4), wire));
    venue.signers.set_clerks([0, 9]);
    venue.sign_roster();
    if let Some(at) = feigner {
        venue.feign_next_roster_at(at);
    }
    venue.signers.replace_key(1);
    venue.sign_roster_for(hosts_told.iter().copied());
    venue.run(4000);
    venue
}

#[test]
fn clerks_that_await_their_successors_bear_one_revocation_after_another() {
    let mut venue = awaiting_successors(&[0, 1, 2, 3], None, WireSwitch::NEWEST);
    venue.signers.replace_key(2);
    venue.sign_roster();
    (1..3).for_each(|at| venue.start(at));
    venue.run(1000);
    assert_live(&mut venue, 4000);
    venue.start_all();
    assert_live(&mut venue, 6000);
    assert!(venue.hosts.iter().all(|it| it.ledger.is_conclusive(venue.roster())));
}

#[test]
fn one_false_clerk_makes_no_second_tape_with_two_that_never_hear_of_their_revocations() {
    // The false clerk may also pretend not to have heard of the first. On wire 5, the real clerk that plays it needs some
    // roster of that number to vote for the block that names it, so it gets one that revokes nothing.
    let (old, new) = (WireSwitch::default(), WireSwitch::NEWEST);
    for (hosts_told, feigner, wire) in [
        (&[0, 2, 3][..], None, old),
        (&[0, 2], None, old),
        (&[0, 2], Some(3), old),
        (&[0, 2, 3], None, new),
        (&[0, 2], Some(3), new),
    ] {
        let mut venue = awaiting_successors(hosts_told, feigner, wire);
        // Clerk 3 goes on with 1 and 2, and with 0, which alone hears of the second roster.
        venue.hosts[0].side = 1;
        let twin = twin_beyond_the_cut(&mut venue, 3);
        venue.signers.replace_key(2);
        venue.sign_roster_for([0]);
        venue.start(twin);
        venue.run(15_000);
        assert!(venue.hosts[0].ledger.blocks() > venue.hosts[2].ledger.blocks() + 10);
        assert!(!is_voting(&venue, 1));
    }
}

#[test]
fn new_disks_make_no_second_tape_with_clerks_that_never_heard_of_their_removal() {
    // Clerks 0 to 2 go on without the rest. Among five, clerk 2 is false. Among six, none is.
    for (clerks, lost) in [(6, 1..3), (5, 1..2)] {
        let mut venue = running(45, clerks, clerks);
        let old = std::sync::Arc::new(venue.roster().clone());
        (0..lost.end).for_each(|at| venue.hosts[at].side = 1);
        let twin = (clerks == 5).then(|| twin_beyond_the_cut(&mut venue, 2));
        // The others make no block meanwhile.
        venue.kill(3);
        (3..clerks).for_each(|id| venue.signers.remove(id as u16));
        venue.sign_roster_for(0..lost.end);
        twin.into_iter().for_each(|at| venue.start(at));
        venue.run(8000);
        assert_eq!(committee(&venue, 0), 1);
        for at in lost {
            venue.swap_disk(at, Default::default());
            venue.hosts[at].cut_tape(0);
            venue.hosts[at].side = 0;
            venue.start_with(at, old.clone());
        }
        venue.start_with(3, old);
        venue.run(10_000);
        assert_eq!(venue.status(1).unwrap().standing, Standing::AwaitingEveryone);
    }
}

fn goes_on_after_a_revocation_while_another_is_down(clerks: usize) -> bool {
    let mut venue = running(44, clerks, clerks);
    venue.kill(3);
    venue.signers.replace_key(0);
    venue.sign_roster();
    venue.swap_disk(0, Default::default());
    venue.start(0);
    venue.run(10_000);
    committee(&venue, 0) == 1 && is_voting(&venue, 0) && venue.untaped(venue.now - 2000) == 0
}

#[test]
fn five_or_six_clerks_go_on_when_one_key_is_revoked_while_another_clerk_is_down() {
    assert_eq!([5, 6].map(goes_on_after_a_revocation_while_another_is_down), [true; 2]);
}

#[test]
#[should_panic(expected = "open bug 7.2")]
fn so_do_four() {
    assert!(goes_on_after_a_revocation_while_another_is_down(4), "open bug 7.2");
}
