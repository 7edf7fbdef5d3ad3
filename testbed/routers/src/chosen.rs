//! The venues that every change must hold on. CI plays them on real daemons and in virtual time, and
//! `bench/real_time` in real time.

use crate::draw::{Layout, Recipe};
use crate::trial::Facts;

/// A venue of eight members.
#[derive(Clone, Copy, Debug)]
pub struct Chosen {
    pub name: &'static str,
    pub seed: u64,
    pub facts: Facts,
    pub layout: Option<Layout>,
    /// One for each liar. With none, they are drawn.
    pub tricks: &'static [&'static str],
    pub has_equal_ecmp: bool,
    /// How long after every honest node says `fair` its orders begin.
    pub settle_s: u64,
}

impl Chosen {
    pub fn recipe(&self) -> Recipe {
        let tricks = self.tricks.iter().map(|trick| trick.parse().expect("its moves exist"));
        Recipe {
            seed: self.seed,
            members: 8,
            layout: self.layout,
            tricks: (!self.tricks.is_empty()).then(|| tricks.collect()),
            has_equal_ecmp: self.has_equal_ecmp,
        }
    }
}

const fn drawn(name: &'static str, seed: u64, facts: Facts) -> Chosen {
    Chosen { name, seed, facts, layout: None, tricks: &[], has_equal_ecmp: true, settle_s: 0 }
}

const fn despite(name: &'static str, seed: u64, tricks: &'static [&'static str]) -> Chosen {
    Chosen { layout: Some(Layout::Cities), tricks, settle_s: 5, ..drawn(name, seed, Facts::Stated) }
}

pub const TRIALS: &[Chosen] = &[
    drawn("leaf_spine_open", 5, Facts::None),
    drawn("leaf_spine_listed", 5, Facts::Listed),
    drawn("floods_open", 29, Facts::None),
    drawn("floods_listed", 29, Facts::Listed),
    drawn("shared_router_open", 6, Facts::None),
    drawn("shared_router_listed", 6, Facts::Listed),
    drawn("cities_open", 13, Facts::None),
    drawn("cities_listed", 26, Facts::Listed),
    Chosen { has_equal_ecmp: false, ..drawn("slower_branches", 1030, Facts::Stated) },
    Chosen { tricks: &["routed-block+borrowed-routers"], ..drawn("borrowed_routers", 30, Facts::Listed) },
    despite(
        "loads_and_floods",
        76,
        &[
            "slow-router+forged-hops+flood-city",
            "held-queue+flood-above+whole-subnet",
            "routed-block+forged-hops",
        ],
    ),
    despite("queue_next_door", 76, &["next-door+held-queue"]),
    despite("slow_anchor_and_picked_port", 76, &["slow-anchor+slow-router+whole-subnet", "pick-port"]),
    despite("queue_beside_a_post", 147, &["beside-post+held-queue"]),
];

/// Calls a macro with the name of every one of [`TRIALS`], so that each can be a test of its own.
#[macro_export]
macro_rules! with_trial_names {
    ($each:ident) => {
        $each![
            leaf_spine_open,
            leaf_spine_listed,
            floods_open,
            floods_listed,
            shared_router_open,
            shared_router_listed,
            cities_open,
            cities_listed,
            slower_branches,
            borrowed_routers,
            loads_and_floods,
            queue_next_door,
            slow_anchor_and_picked_port,
            queue_beside_a_post
        ];
    };
}

#[test]
fn every_trial_has_its_tests() {
    macro_rules! are_the_trials {
        ($($name:ident),*) => { assert!(TRIALS.iter().map(|trial| trial.name).eq([$(stringify!($name)),*])) };
    }
    with_trial_names!(are_the_trials);
}
