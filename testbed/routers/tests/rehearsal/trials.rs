//! The venues of `bench/real_time`, in virtual time: the same networks and liars, the answers of real Linux routers,
//! and the same judge with the same limits. The machine's load cannot change a verdict.
//!
//! `DICE=100` gives each venue that many runs, and `LUCK=7` just that one.

use std::cell::RefCell;
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_netns::in_isolation;
use evencast_routers::{Chosen, Facts, Pair, Recording, TRIALS, World, verdict};
use evencast_types::{NodeId, PrefixNote};

use crate::network::{Fortune, Network};
use crate::{START_LIMIT, Started, Take, admit_by, roster_with, start};

const LUCKS: u16 = 8;
/// As in `evencast routers run`.
const ORDERS: u32 = 20;

pub struct Judged {
    /// What is wrong, in words.
    pub faults: Vec<String>,
    pub pairs: Vec<Pair>,
    pub venue: Started,
}

/// Runs a venue as `evencast routers run` does.
pub fn judge(
    world: &World,
    mut network: Network,
    (kind, facts): (Facts, &[PrefixNote]),
    settle_s: u64,
) -> Judged {
    let roster = roster_with(world, facts.to_vec());
    let take = Take { after: Duration::from_secs(settle_s), orders: ORDERS, ..Take::default() };
    let take = Take { overtime: Duration::from_secs(std::env::var("OVER").map_or(0, |it| it.parse().unwrap())), without: std::env::var("WO").ok().map(|it| if it == "rise" { evencast_survey::Defence::Rise } else { evencast_survey::Defence::SamePath }), ..take }; //DBG
    let mut venue = start(world, &mut network, &roster, &take);
    let readings = std::mem::take(&mut venue.readings);
    assert_eq!(readings.len(), ORDERS as usize * world.honest().count() * (world.members.len() - 1));

    let account = |from: usize, to: usize| venue.nodes[from].verdict(NodeId(to as u16));
    let (pairs, figures) = verdict(
        world,
        facts,
        readings,
        false,
        |from, to| serde_json::to_value(account(from, to)).unwrap(),
        |id| account(id, id).late_because.is_some(),
    );
    let mut faults = figures.faults(kind != Facts::None);
    faults.extend(
        venue.started.is_none_or(|it| it > START_LIMIT).then(|| format!("no start in {START_LIMIT:?}")),
    );
    Judged { faults, pairs, venue }
}

fn faults(trial: &Chosen, world: &World, network: Network, facts: &[PrefixNote]) -> Vec<String> {
    let Judged { faults, pairs, venue: Started { started, fair, .. } } =
        judge(world, network, (trial.facts, facts), trial.settle_s);
    if !faults.is_empty() {
        println!("every honest node took orders after {started:.1?}, and said `fair` after {fair:.1?}");
    }
    for pair in pairs.iter().filter(|it| !faults.is_empty() && it.late_us.abs_diff(it.due_us) >= 500) {
        println!("{}", serde_json::to_string(pair).unwrap());
    }
    faults
}

fn assert_fair(name: &str) {
    let trial = TRIALS.iter().find(|trial| trial.name == name).unwrap();
    let world = trial.recipe().draw();
    let linux = RefCell::new(Recording::begin(&world).unwrap());
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u16>().unwrap());
    let lucks = number("LUCK").map_or(0..number("DICE").unwrap_or(LUCKS), |luck| luck..luck + 1);
    let runs = lucks.flat_map(|luck| {
        let fortune = Fortune::asked(luck);
        let network = || Network::replaying(&world, fortune, &linux);
        let facts = match trial.facts {
            Facts::None => Vec::new(),
            Facts::Stated => world.facts.clone(),
            Facts::Listed | Facts::Suggested => admit_by(&world, network),
        };
        faults(trial, &world, network(), &facts).into_iter().map(move |it| format!("luck {luck}: {it}"))
    });
    let faults: Vec<_> = runs.collect();
    assert!(faults.is_empty(), "{faults:#?}");
    assert!(linux.borrow().questions() > 100);
}

macro_rules! are_fair {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            if in_isolation() {
                assert_fair(stringify!($name));
            }
        }
    )*};
}

evencast_routers::with_trial_names!(are_fair);
