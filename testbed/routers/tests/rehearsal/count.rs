//! Counts the listed venues that the judge of `evencast routers run` would call fair, and prints the worst pair of each
//! other one. That is a measure, and no test: `SEEDS=1-200 cargo test --test rehearsal count -- --ignored --nocapture`.
//! `ONLY=Open` counts open venues instead, and `TRICKS='held-queue forged-hops'` names each liar's trick.

use evencast_routers::{Facts, Pair};

use super::*;
use crate::trials::{Judged, judge};

/// What is wrong with one venue, if anything is.
fn miss(seed: u64, members: usize, mode: Mode) -> Option<String> {
    let tricks = std::env::var("TRICKS").ok().map(|it| it.split(' ').map(|it| it.parse().unwrap()).collect());
    let world = Recipe { has_equal_ecmp: false, tricks, ..drawn(seed, members) }.draw();
    let number = |name| std::env::var(name).map_or(0, |it| it.parse().unwrap());
    let network = Network::new(&world, Fortune::asked(number("LUCK")));
    let (kind, facts) =
        if mode == Mode::Open { (Facts::None, Vec::new()) } else { (Facts::Listed, admit(&world)) };
    let Judged { faults, pairs, venue } = judge(&world, network, (kind, &facts), number("AFTER").into());
    let id = |name: &str| world.members.iter().position(|it| world.plan[it.host].name == name).unwrap();
    let error_us = |it: &&Pair| match it.late_us - it.due_us {
        late_us if late_us > 0 && it.is_judged() => late_us,
        late_us => -late_us - it.asymmetry_us,
    };

    let winner = pairs.iter().filter(|it| it.lies && gain_us(it) >= MARGIN_US).max_by_key(|it| gain_us(it));
    let worst = winner.or(pairs.iter().max_by_key(error_us)).filter(|_| !faults.is_empty())?;
    let (from, to) = (id(&worst.publisher), id(&worst.reader));
    let (sender, [near, far]) = (&venue.nodes[from], [from, to].map(|it| &world.members[it]));
    Some(format!(
        "{}. {from} to {to} {} {} is off by {} us under {:?}: credited {:.2?} of {:.2?}, cause {}, timed at {}, queue {:.1?}, all fair after {:.0?}: {}",
        faults.join(", "),
        far.address,
        far.trick.as_ref().map_or("honest".into(), ToString::to_string),
        worst.late_us - worst.due_us,
        sender.readiness(),
        sender.one_way(NodeId(to as u16)).unwrap_or_default(),
        Network::new(&world, Fortune::asked(number("LUCK"))).one_way(
            from,
            *venue.ports.get(&(from, to)).unwrap_or(&PORT),
            to
        ),
        worst.verdict["cause"],
        worst.verdict["anchor"],
        sender.uplink_queue(),
        venue.fair,
        sketch(&world.plan, near.host, far.host)
    ))
}

#[test]
#[ignore = "a measure"]
fn count_fair_venues() {
    let (first, last) = ends_of(&std::env::var("SEEDS").expect("SEEDS names the seeds"));
    let mode =
        if std::env::var("ONLY").is_ok_and(|it| it.contains("Open")) { Mode::Open } else { Mode::Unequal };
    let misses = in_each_venue(first..=last, &[mode], miss);
    let unfair = misses.iter().filter_map(|((seed, members, _), miss)| Some((seed, members, miss.as_ref()?)));
    unfair.clone().for_each(|(seed, members, miss)| println!("{seed} {members}: {miss}"));
    println!("{} of {} venues are fair", misses.len() - unfair.count(), misses.len());
}

/// The most that a liar gains, with each pair of sender and liar in which the credit exceeds the route.
fn gains(recipe: Recipe, kind: Facts) -> (i64, Vec<(usize, usize)>) {
    let world = Recipe { has_equal_ecmp: false, ..recipe }.draw();
    let network = || Network::new(&world, Fortune::default());
    let facts = if kind == Facts::None { Vec::new() } else { admit(&world) };
    let Judged { pairs, venue, .. } = judge(&world, network(), (kind, &facts), 0);
    let liars = || (0..world.members.len()).filter(|&id| world.members[id].trick.is_some());
    let is_false = |&(from, to): &(usize, usize)| {
        venue.nodes[from].one_way(NodeId(to as u16)) > Some(network().one_way(from, PORT, to))
    };
    let false_credits = world.honest().flat_map(|from| liars().map(move |to| (from, to))).filter(is_false);
    (pairs.iter().filter(|it| it.lies).map(gain_us).max().unwrap(), false_credits.collect())
}

fn gain_us(pair: &Pair) -> i64 {
    pair.due_us - pair.late_us - pair.asymmetry_us
}

fn gain_by_flooding_us(seed: u64) -> i64 {
    let tricks = Some(vec!["forged-hops+flood-way".parse().unwrap(); 3]);
    gains(Recipe { tricks, ..drawn(seed, 20) }, Facts::Listed).0
}

#[test]
#[should_panic(expected = "open bug 88.1")]
fn a_flood_hides_no_quicker_branch_at_all() {
    // Any change to the probes moves the seeds on which it shows.
    for seed in (8813..=8824).chain(8801..8813) {
        let gain_us = gain_by_flooding_us(seed);
        assert!(gain_us < MARGIN_US, "open bug 88.1: {gain_us} us on seed {seed}");
    }
}

#[test]
#[should_panic(expected = "open bug 83.25")]
fn an_unlisted_liar_is_no_less_late_than_the_honest_members() {
    let (gain_us, false_credits) = gains(drawn(9621, 8), Facts::None);
    assert_eq!(false_credits, []);
    assert!(gain_us < MARGIN_US, "open bug 83.25: {gain_us} us");
}
