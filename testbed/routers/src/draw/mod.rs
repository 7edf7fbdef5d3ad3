//! Draws a world from a seed. Unless it has a fleet, every link has one delay both ways, so any error is the estimator's.

mod cities;
mod false_facts;
mod fleet;
mod liars;
mod pressure;
mod providers;
mod seats;

use std::ops::RangeInclusive;
use std::time::Duration;

use clap::ValueEnum;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::post::PostHost;
use crate::trick::Trick;
use crate::world::World;
use cities::City;
pub use providers::stated_link;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Layout {
    /// A city for about every three members
    Cities,
    OneCity,
    /// Every member on one switch
    OneLan,
}

#[derive(Clone, Debug)]
pub struct Recipe {
    pub seed: u64,
    pub members: usize,
    /// With none, it is drawn.
    pub layout: Option<Layout>,
    /// One for each liar. With none, 15% of the members draw one.
    pub tricks: Option<Vec<Trick>>,
    /// No ECMP branch is slower than another.
    pub has_equal_ecmp: bool,
}

struct Draw {
    lots: ChaCha8Rng,
    world: World,
    layout: Layout,
    cities: Vec<City>,
    backbone_links: u32,
    rented_subnets: u8,
    applications: Vec<false_facts::Application>,
}

impl Recipe {
    /// The address plan has room for this many.
    pub const MEMBERS: RangeInclusive<i64> = 4..=60;

    pub fn draw(&self) -> World {
        self.draw_and(|_| ()).0.world
    }

    /// The same world with lopsided long hauls, and a fleet of posts. A post that a liar sits beside is one more.
    pub(crate) fn draw_with_fleet(&self) -> (World, Vec<PostHost>) {
        let (mut draw, mut posts) = self.draw_and(Draw::seat_fleet);
        draw.skew_long_hauls();
        posts.extend(draw.world.post.map(|post| post.seat()));
        (draw.world, posts)
    }

    fn draw_and<T>(&self, seat_more: impl FnOnce(&mut Draw) -> T) -> (Draw, T) {
        let mut lots = ChaCha8Rng::seed_from_u64(self.seed ^ (self.members as u64) << 48);
        let drawn = match lots.random_range(0..10) {
            0 => Layout::OneLan,
            1 | 2 => Layout::OneCity,
            _ => Layout::Cities,
        };
        let layout = self.layout.unwrap_or(drawn);
        let world = World { seed: lots.random(), ..World::default() };
        let liars = (self.members * 15 / 100).max(1);
        let drawn = (0..liars).map(|_| Trick::draw(&mut lots)).collect();
        let tricks: Vec<_> = self.tricks.clone().unwrap_or(drawn);

        let mut draw = Draw {
            lots,
            world,
            layout,
            cities: Vec::new(),
            backbone_links: 0,
            rented_subnets: 0,
            applications: Vec::new(),
        };
        draw.build_cities(if layout == Layout::Cities { (self.members * 3 / 10).max(2) + 1 } else { 1 });
        for number in 0..self.members - tricks.len() {
            draw.seat_honest_member(number);
        }
        draw.give_routers_habits();
        for trick in tricks {
            draw.seat_liar(trick);
        }
        if !self.has_equal_ecmp {
            draw.add_slower_branches(self.seed);
        }
        let more = seat_more(&mut draw);
        draw.add_neighbours_and_facts();
        draw.pass_false_facts();
        draw.world.members.shuffle(&mut draw.lots);
        (draw, more)
    }
}

impl Draw {
    fn micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.lots.random_range(range))
    }

    /// Draws whether the world has `shape` here.
    fn has(&mut self, shape: &'static str, chance: f64) -> bool {
        let has = self.lots.random_bool(chance);
        if has {
            self.note(shape);
        }
        has
    }

    fn note(&mut self, shape: &'static str) {
        if !self.world.shapes.contains(&shape) {
            self.world.shapes.push(shape);
        }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.lots).expect("there is a choice")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::trick::Move;

    #[test]
    fn thirty_seeds_hold_every_shape_and_trick_and_repeat() {
        let recipe = |seed| Recipe { seed, members: 20, layout: None, tricks: None, has_equal_ecmp: false };
        let worlds: Vec<_> = (1..=30).map(|seed| recipe(seed).draw()).collect();
        let shapes: HashSet<_> = worlds.iter().flat_map(|world| world.shapes.clone()).collect();
        let wanted = [
            "one LAN",
            "one city",
            "one router",
            "two routers",
            "chain",
            "two providers",
            "leaf-spine",
            "private links",
            "through another city",
            "remote site",
            "border tenant",
            "gateway in mid-subnet",
            "two uplinks",
            "neighbours",
            "uneven ECMP",
            "unequal ECMP",
            "scattered prefixes",
            "silent router",
            "router that ignores ping",
            "slow router",
        ];
        assert_eq!(wanted.iter().find(|shape| !shapes.contains(*shape)), None);
        let played: Vec<_> =
            worlds.iter().flat_map(|world| &world.members).flat_map(|it| &it.trick).collect();
        let is_played = |it: &&Move| played.iter().any(|trick| trick.has(**it));
        let drawn = "wide-subnet+routed-block+whole-subnet+forged-hops+rented-hops+borrowed-routers+held-queue+\
                     slow-router+flood-own-router+flood-above+flood-victim";
        assert_eq!(
            Ok(Trick(Move::value_variants().iter().filter(is_played).copied().collect())),
            drawn.parse()
        );
        assert_eq!(played.len(), 30 * 3);
        assert_eq!(recipe(7).draw().to_string(), worlds[6].to_string());
    }

    #[test]
    fn any_seed_draws_a_world_of_any_size() {
        for (seed, members) in (0..1000).zip(Recipe::MEMBERS.cycle().map(|it| it as usize)) {
            assert_eq!(
                Recipe { seed, members, layout: None, tricks: None, has_equal_ecmp: false }
                    .draw()
                    .members
                    .len(),
                members
            );
        }
    }
}
