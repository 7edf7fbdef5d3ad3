//! Two false clerks of seven, and publishers who backdate.

use super::*;

fn attacked(seed: u64, conduct: Conduct) -> Venue {
    let mut venue = venue(seed, 7, 7);
    for at in [2, 3] {
        match conduct {
            Conduct::Twin(_) => drop(venue.add_twin(at)),
            _ => venue.hosts[at].conduct = conduct,
        }
    }
    venue.start_all();
    venue.run(2500);
    (venue.orders_per_s, venue.backdaters) = (100.0, (16..20).map(NodeId).collect());
    venue
}

/// With a full third false, one lost copy or notice is enough to make a batch late. Five clerks lose one in 500 each.
fn assert_fair(venue: &Venue) {
    assert!(venue.record.races.len() > 100);
    assert!(late(venue) * 100 < venue.record.batches.len(), "{} late", late(venue));
    let on_time = |hash| venue.record.batches.get(hash).is_some_and(|it| !it.is_late);
    let rank = |hash| venue.record.batches.get(hash).map_or(usize::MAX, |it| it.rank);
    let races = venue.record.races.iter().filter(|(honest, _)| on_time(honest));
    assert_eq!(races.filter(|(honest, reaction)| rank(reaction) < rank(honest)).count(), 0);
}

#[test]
fn false_clerks_delay_the_tape_but_move_no_order() {
    for conduct in
        [Conduct::Twin(0), Conduct::Mute, Conduct::Slow(300), Conduct::Slow(600), Conduct::Garbling]
    {
        let mut venue = attacked(40, conduct);
        for _ in 0..12 {
            venue.run(1000);
            assert_live(&mut venue, 3000);
        }
        assert_fair(&venue);
    }
}

#[test]
fn backdaters_win_if_notices_need_no_lead() {
    let mut plan = plan(41, 4, 4);
    plan.terms.receipt_lead = std::time::Duration::ZERO;
    let mut venue = Venue::new(plan);
    venue.set_publishers([(NodeId(10), 1.0)]);
    venue.start_all();
    venue.run(1500);
    (venue.orders_per_s, venue.backdaters) = (100.0, vec![NodeId(16)]);
    venue.run(4000);
    assert!(venue.record.races_lost() * 2 > venue.record.races.len());
}

#[test]
fn a_clerk_that_restarts_again_and_again_gets_few_new_epochs() {
    let mut venue = running(42, 4, 4);
    for _ in 0..80 {
        venue.kill(3);
        venue.start(3);
        venue.run(1500);
    }
    // A burst of seven, and then one in 15 s.
    assert!(venue.status(0).unwrap().epoch <= 7 + 120 / 15);
    assert_live(&mut venue, 2000);
}
