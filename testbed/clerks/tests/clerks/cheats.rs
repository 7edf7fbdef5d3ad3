//! Members that give different clerks different batches.

use super::*;

const CHEAT: NodeId = NodeId(19);

/// The tape's worst lag in so many seconds, in ms. `act` is called each 100 ms.
fn worst_lag_ms(venue: &mut Venue, seconds: u64, mut act: impl FnMut(&mut Venue)) -> u128 {
    let lags = (0..seconds * 10).map(|_| {
        act(venue);
        venue.run(100);
        (0..venue.hosts.len()).map(|at| venue.lag(at).as_millis()).min().unwrap()
    });
    lags.max().unwrap()
}

/// The cheat's chain has begun, and it publishes no more.
fn with_cheat(seed: u64, clerks: usize) -> Venue {
    let mut venue = running(seed, clerks, clerks);
    publish_once(&mut venue);
    venue.run(1000);
    venue
}

fn publish_once(venue: &mut Venue) {
    venue.set_publishers([(CHEAT, 1.0)]);
    venue.run(10);
    venue.set_publishers(PUBLISHERS.map(|id| (NodeId(id), 1.0)));
}

/// No clerk may show a batch before its instant, so none may name a batch that builds on it either.
#[test]
fn a_batch_whose_parent_is_dated_ahead_does_not_stop_the_tape() {
    for clerks in [4, 7, 10] {
        let mut venue = with_cheat(1, clerks);
        let parent = venue.forge(CHEAT, venue.tip(CHEAT), 0, 1, venue.now + 4900);
        let child = venue.forge(CHEAT, parent.receipt().place(), 0, 1, venue.now);
        venue.offer(&[parent, child], 0..clerks * 2 / 3);
        let lag = worst_lag_ms(&mut venue, 10, |_| ());
        assert!(lag < 1000, "{lag} ms behind among {clerks}");
    }
}

/// A desk keeps an opening that has lost for only 2 s.
#[test]
fn a_batch_that_builds_on_an_opening_which_has_lost_does_not_stop_the_tape() {
    for clerks in [4, 7] {
        let mut venue = with_cheat(2, clerks);
        let tip = venue.tip(CHEAT);
        publish_once(&mut venue);
        venue.run(100);
        let opening = venue.forge(CHEAT, tip, 1 << 30, 0, venue.now + 300);
        let child = venue.forge(CHEAT, opening.receipt().place(), 0, 1, venue.now + 300);
        venue.offer(&[opening, child], 0..clerks);
        let lag = worst_lag_ms(&mut venue, 10, |_| ());
        assert!(lag < 1000, "{lag} ms behind among {clerks}");
    }
}

/// Each batch of one branch ends between two of the other's.
#[test]
fn two_long_branches_do_not_stop_the_tape() {
    let mut proven = 0;
    for clerks in [4, 7, 10] {
        let mut venue = with_cheat(3, clerks);
        for odd in 0..2 {
            let mut branch = vec![venue.forge(CHEAT, venue.tip(CHEAT), 0, 1 + odd, venue.now)];
            for _ in 0..300 {
                let previous = branch[branch.len() - 1].receipt().place();
                branch.push(venue.forge(CHEAT, previous, 0, 2, venue.now));
            }
            venue.offer(&branch, (odd.into()..clerks).step_by(2));
        }
        let lag = worst_lag_ms(&mut venue, 6, |_| ());
        assert!(lag < 1500, "{lag} ms behind among {clerks}");
        proven += venue.record.proven.len();
    }
    assert!(proven > 0, "no clerk that fetched the other branch made a proof of it");
}

/// Forks make proposals large, and a leader that is short of a core takes few turns.
#[test]
fn many_forks_at_once_do_not_stop_a_tape_whose_leaders_take_long_turns() {
    let delay_ms = Box::new(|a: NodeId, b: NodeId| f64::from((a.0 * 37 % 150).abs_diff(b.0 * 37 % 150) + 1));
    let mut venue = warm(Venue::new(Plan { members: 300, delay_ms, hold_ms: 162, ..plan(4, 31, 31) }));
    venue.set_publishers((31..300).map(|id| (NodeId(id), 1.0)));
    venue.orders_per_s = 1500.0;
    let slow_leader = |venue: &mut Venue| venue.stall(venue.status(0).unwrap().leader.unwrap().index(), 99);
    let calm = worst_lag_ms(&mut venue, 2, slow_leader);
    assert!(calm < 1500, "{calm} ms behind before any fork");
    venue.fork(&Vec::from_iter((150..300).map(NodeId)));
    let lag = worst_lag_ms(&mut venue, 8, slow_leader);
    assert!(lag < 3000, "{lag} ms behind, and {calm} before");
}

#[test]
fn rival_openings_again_and_again_do_not_stop_the_tape() {
    let mut venue = running(5, 7, 7);
    let lag = worst_lag_ms(&mut venue, 8, |venue| {
        if venue.now % 500 == 0 {
            venue.offer_tangle(CHEAT);
        }
    });
    assert!(lag < 1500, "{lag} ms behind");
}

/// 180.9. Each block waits until a quorum has fetched all that a third name.
#[test]
fn colluders_that_offer_their_whole_shares_to_a_third_of_the_clerks_do_not_hold_up_the_tape() {
    let mut venue = warm(Venue::new(Plan { members: 60, ..plan(6, 7, 7) }));
    for id in 20..60 {
        venue.offer_to_few(NodeId(id), 30);
    }
    let lag = worst_lag_ms(&mut venue, 4, |_| ());
    assert!(lag < 2000, "{lag} ms behind");
}

/// 208.1. Each of half of the publishers has one honest holder.
#[test]
fn false_clerks_that_name_batches_and_give_none_are_soon_asked_last() {
    let delay_ms = Box::new(|a: NodeId, b: NodeId| f64::from((a.0 * 37 % 150).abs_diff(b.0 * 37 % 150) + 1));
    let mut venue = Venue::new(Plan { members: 100, delay_ms, hold_ms: 162, ..plan(1, 13, 13) });
    for at in [1, 4, 7, 10] {
        venue.hosts[at].conduct = Conduct::Hoarding;
    }
    let mut venue = warm(venue);
    venue.set_publishers((40..100).map(|id| (NodeId(id), 1.0)));
    (venue.misers, venue.withheld_ms, venue.orders_per_s) = ((70..100).map(NodeId).collect(), 60_000, 400.0);
    let lags = [5, 3].map(|seconds| worst_lag_ms(&mut venue, seconds, |_| ()));
    assert!(lags[0] < 3000 && lags[1] < 2000, "{lags:?} ms behind");
}

/// Two clerks of four get so many MB a second in time, for 3 s, and the others none. Returns the worst lag.
fn flood_two_of_four(mb_per_s: u32) -> (Venue, u128) {
    let mut venue = warm(Venue::new(Plan { delay_ms: Box::new(|_, _| 1.0), ..plan(7, 4, 4) }));
    publish_once(&mut venue);
    venue.run(1000);
    let (mut tip, mut worst) = (venue.tip(CHEAT), 0);
    for _ in 0..3000 / 10 {
        for _ in 0..mb_per_s * 10 / 32 {
            tip = venue.send_to_few(CHEAT, tip, 0..2);
        }
        venue.run(10);
        worst = (0..4).map(|at| venue.lag(at).as_millis()).min().unwrap().max(worst);
    }
    (venue, worst)
}

/// 203.1.
#[test]
fn a_member_that_sends_its_whole_rate_to_a_third_of_the_clerks_does_not_hold_up_the_tape() {
    let lag = flood_two_of_four(16).1;
    assert!(lag < 1000, "{lag} ms behind");
}

/// 203.1. The links of two holders carry 96 MB in 5.3 s.
#[test]
fn more_than_the_links_carry_delays_the_tape_only_until_they_have_and_displaces_no_order() {
    let (mut venue, _) = flood_two_of_four(32);
    assert_live(&mut venue, 5000);
    assert_eq!(late(&venue), 0);
}

#[test]
#[should_panic(expected = "open bug 203.1")]
fn two_members_that_send_their_whole_rates_to_a_third_of_the_clerks_do_not_hold_up_the_tape() {
    assert!(flood_two_of_four(32).1 < 1000, "open bug 203.1");
}
