//! Counts the listed venues that the judge of `evencast routers run` would call fair, and prints the worst pair of each
//! other one. It is a measure, and no test: `SEEDS=1-200 cargo test --test rehearsal count -- --ignored --nocapture`.
//! `ONLY=Open` counts open venues instead.

use evencast_routers::{Facts, Pair};

use super::*;
use crate::trials::{Judged, judge};

/// What is wrong with one venue, if anything is.
fn miss(seed: u64, members: usize, mode: Mode) -> Option<String> {
    let world = Recipe { has_equal_ecmp: false, ..drawn(seed, members) }.draw();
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
    let gain_us = |it: &&Pair| it.due_us - it.late_us - it.asymmetry_us;
    let winner = pairs.iter().filter(|it| it.lies && gain_us(it) >= MARGIN_US).max_by_key(gain_us);
    let worst = winner.or(pairs.iter().max_by_key(error_us)).filter(|_| !faults.is_empty())?;
    let (from, to) = (id(&worst.publisher), id(&worst.reader));
    let (sender, [near, far]) = (&venue.nodes[from], [from, to].map(|it| &world.members[it]));
    Some(format!(
        "{}. {from} to {to} {} {} is off by {} us under {:?}: cause {}, timed at {}, queue {:.1?}, all fair after {:.0?}: {}",
        faults.join(", "),
        far.address,
        far.trick.as_ref().map_or("honest".into(), ToString::to_string),
        worst.late_us - worst.due_us,
        sender.readiness(),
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
