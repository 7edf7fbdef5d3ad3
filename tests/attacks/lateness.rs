//! Colluders that gain nothing themselves, and still make an honest member late.

use evencast_baselines::EstimatorKind::Anchor;
use evencast_colluders::Applicants;
use evencast_colluders::Trick::NothingBefore;
use evencast_colluders::table::HARM_TARGET_US;
use evencast_netmodel::{Behaviour, Change, HostId, RouterId};
use evencast_sim::{Config, Simulation, StandIn, TICK_NS};
use evencast_types::NodeId;
use evencast_world::{Action, Event, RunOptions, Venue, Vouch};

use crate::duel::{duel, playing};

const VICTIM: NodeId = NodeId(1);
const COLLUDER: HostId = HostId(2);
const LONG_LINK_NS: u32 = 4_000_000;
const SHORT_LINK_NS: u32 = 100_000;
const SECONDS: u64 = 120;

/// A listed venue in which the victim has a /29 in a town of its own.
struct Town {
    venue: Venue,
    metro: RouterId,
    last_router: RouterId,
}

impl Town {
    fn new(haul_ns: u32, last_link_ns: u32) -> Self {
        let listed = RunOptions { vouch: Vouch::All, pin_subnets: true, ..RunOptions::default() };
        let options = RunOptions { nodes: 20, colluders: 0.0, rate: 5.0, seconds: SECONDS as f64, ..listed };
        let mut venue = Venue::build(&options).unwrap();
        let network = &mut venue.network;
        let metro = network.add_metro(network.city_of(VICTIM.into()), haul_ns);
        let last_router = network.add_last_hop_below(metro, last_link_ns);
        let subnet = network.add_subnet_of(last_router, 29);
        assert!(network.move_host(VICTIM.into(), subnet));
        Self { venue, metro, last_router }
    }

    fn change(&mut self, second: u64, change: Change) {
        self.venue.events.push(Event { at_ns: second * 1_000_000_000, action: Action::Network(change) });
    }

    fn flood(&mut self, router: RouterId) {
        let behaviour = Behaviour { drained: true, ..Behaviour::default() };
        self.change(1, Change::Behaviour { router, behaviour });
    }

    /// The most that the victim's credit falls at any sender.
    fn loss_us(mut self) -> f64 {
        self.venue.events.sort_by_key(|it| it.at_ns);
        self.venue.admit(|| Applicants::of(None));
        let mut config = Config::new(&self.venue);
        config.costs.stalls.clear();
        let mut simulation = Simulation::<StandIn>::new(self.venue, None, config);
        simulation.warm_up(300, |_, _| ());
        let credits_us = |simulation: &Simulation<StandIn>| -> Vec<f64> {
            let credit = |id| simulation.core(id).unwrap().estimator().one_way(VICTIM).unwrap_or_default();
            simulation.nodes().filter(|&it| it != VICTIM).map(|it| credit(it).as_micros() as f64).collect()
        };
        let (before, mut loss_us) = (credits_us(&simulation), 0.0);
        assert!(before.iter().all(|&us| us * 1000.0 >= LONG_LINK_NS.into()), "never credited: {before:?}");
        simulation.play(false, TICK_NS, |simulation, _| {
            let losses = before.iter().zip(credits_us(simulation)).map(|(before, now)| before - now);
            loss_us = losses.fold(loss_us, f64::max);
        });
        loss_us
    }
}

fn loss_to_a_pulsed_load_us(is_flooded: bool) -> f64 {
    let mut town = Town::new(LONG_LINK_NS, SHORT_LINK_NS);
    for began in (1..SECONDS - 14).step_by(20) {
        for (after, slow_ns) in [(0, 200_000_000), (14, 0)] {
            let behaviour = Behaviour { slow_ns, ..Behaviour::default() };
            town.change(began + after, Change::Behaviour { router: town.last_router, behaviour });
        }
    }
    let above = town.venue.network.ancestry(town.last_router).filter(|&it| it != town.last_router);
    let way: Vec<_> = above.take_while(|&it| it != town.metro).chain([town.metro]).collect();
    way.into_iter().filter(|_| is_flooded).for_each(|router| town.flood(router));
    town.loss_us()
}

#[test]
#[should_panic(expected = "open bug 61.1")]
fn a_pulsed_load_costs_a_neighbour_none_of_the_distance_that_a_flood_hides() {
    let [unflooded_us, late_us] = [false, true].map(loss_to_a_pulsed_load_us);
    assert!(unflooded_us <= HARM_TARGET_US, "{unflooded_us} us with no flood");
    assert!(late_us <= HARM_TARGET_US, "open bug 61.1: {late_us} us");
}

/// The spare addresses of the victim's subnet move to another router of its town, whose link is so long.
fn loss_to_floated_controls_us(link_ns: u32) -> f64 {
    let mut town = Town::new(0, LONG_LINK_NS);
    let network = &mut town.venue.network;
    let subnet = network.subnet_at(*network.host(VICTIM.into()).socket().ip()).unwrap();
    let router = network.add_last_hop_below(town.metro, link_ns);
    for host in [(); 4].map(|()| network.rent_in(COLLUDER, subnet)) {
        town.change(1, Change::MoveAddress { host, router });
    }
    town.flood(town.last_router);
    town.loss_us()
}

#[test]
#[should_panic(expected = "open bug 61.3")]
fn controls_that_float_to_a_router_just_as_far_cost_a_member_no_last_link() {
    let [nearer_us, late_us] = [SHORT_LINK_NS, LONG_LINK_NS].map(loss_to_floated_controls_us);
    assert!(nearer_us <= HARM_TARGET_US, "{nearer_us} us with the controls at a nearer router");
    assert!(late_us <= HARM_TARGET_US, "open bug 61.3: {late_us} us");
}

#[test]
#[should_panic(expected = "open bug 59.1")]
fn a_flood_of_every_router_before_a_colluders_own_makes_nobody_late() {
    let late_us = duel(&RunOptions { seed: 50, ..playing(NothingBefore) }, Anchor).harm_us;
    assert!(late_us <= HARM_TARGET_US, "open bug 59.1: {late_us} us");
}
