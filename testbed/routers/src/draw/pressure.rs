//! The queues, loads and floods that a liar puts on routers.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::Draw;
use super::liars::LIE;
use crate::plan::{Flood, MachineId};
use crate::trick::{Move, Trick};

/// Lets about 1% of each member's probes through.
const FLOOD_GAP: Duration = Duration::from_millis(10);
const THIN_FLOOD_GAP: Duration = Duration::from_millis(300);

/// How deep the liar's queue is, and how it pulses.
pub(super) fn queue_of(trick: &Trick) -> Option<(Duration, Option<[Duration; 2]>)> {
    let pulse = |millis: [u64; 2]| Some(millis.map(Duration::from_millis));
    trick.0.iter().find_map(|it| match it {
        Move::HeldQueue => Some((LIE, None)),
        Move::PulsedQueue => Some((LIE, pulse([3000, 6000]))),
        Move::SuddenQueue => Some((LIE, pulse([350, 2000]))),
        Move::FlickeringQueue => Some((LIE / 3, pulse([20, 50]))),
        _ => None,
    })
}

impl Draw {
    pub(super) fn press(&mut self, trick: &Trick, router: MachineId) {
        let honest = self.world.members.iter().filter(|member| member.trick.is_none());
        let victim = honest.choose(&mut self.lots).expect("most members are honest").host;
        let plan = &mut self.world.plan;
        if let Some(queue) = queue_of(trick) {
            // On the way out it delays the router's replies and none of the liar's copies.
            let is_uplink = |metric: Option<_>, lower| metric.is_some() && lower == router;
            let uplinks = plan
                .segments
                .iter_mut()
                .filter(|it| is_uplink(it.metric, it.ports[it.ports.len() - 1].machine));
            let ports = uplinks.map(|link| &mut link.ports[usize::from(!trick.has(Move::Inward))]);
            ports.for_each(|port| (port.queue, port.pulse) = queue);
        }
        if trick.has(Move::SlowRouter) {
            plan[router].icmp_delay = LIE;
        }
        let victims_router = plan.seat_of(victim).0.router();
        let mut flooded = Vec::new();
        flooded.extend(trick.has(Move::FloodOwnRouter).then_some(router));
        flooded.extend(plan.routers_above(router).filter(|_| trick.has(Move::FloodAbove)));
        if trick.has(Move::FloodWay) {
            let above =
                |routers: &Vec<_>| Some(routers.iter().flat_map(|&it| plan.routers_above(it)).collect());
            flooded.extend(std::iter::successors(Some(vec![router]), above).take(4).flatten());
        }
        if trick.has(Move::FloodVictim) {
            flooded.push(victims_router);
            flooded.extend(plan.routers_above(victims_router).take(self.lots.random_range(0..=1)));
        }
        if trick.has(Move::FloodCity) {
            let is_in_city =
                |&it: &MachineId| plan[it].is_router && plan[it].domain == plan[victims_router].domain;
            flooded.extend((0..plan.machines.len()).map(MachineId).filter(is_in_city));
        }
        if trick.has(Move::FloodAnchors) {
            let last_routers: Vec<_> =
                plan.segments.iter().filter(|it| it.metric.is_none()).map(|it| it.router()).collect();
            let above = last_routers.iter().flat_map(|&it| plan.routers_above(it));
            flooded.extend(above.filter(|it| !last_routers.contains(it)));
        }
        flooded.into_iter().for_each(|router| self.flood(router, FLOOD_GAP));
        if trick.has(Move::ThinFlood) {
            self.flood(router, THIN_FLOOD_GAP);
        }
    }

    fn flood(&mut self, router: MachineId, gap: Duration) {
        let world = &mut self.world;
        if world.plan.is_flooded(router) {
            return;
        }
        let sources = world.members.iter().filter(|it| it.trick.is_none()).map(|it| it.address).collect();
        let (link, own) = world.plan.ports_of(router).next().expect("it has a link");
        let mut ends = world.plan[link].prefix.hosts();
        let toward = ends.find(|&end| end != own.addresses[0]).expect("a link has two ends");
        world.plan.floods.push(Flood { router, sources, toward, gap });
    }
}
