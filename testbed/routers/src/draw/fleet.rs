//! A fleet of posts, and the lopsided routes that call for one.

use std::ops::Range;

use rand::Rng;

use super::Draw;
use super::cities::SHORT_LINK_US;
use crate::plan::MachineId;
use crate::post::PostHost;

/// The part of its delay by which a long haul is quicker one way, and slower the other.
const SKEW: Range<f64> = 0.1..0.5;

impl Draw {
    /// One in each city, and one at the far end of each honest member's long last link. Each has a router of its own.
    pub(super) fn seat_fleet(&mut self) -> Vec<PostHost> {
        let plan = &self.world.plan;
        let in_city = |city: &super::City| {
            if city.feeders.is_empty() { city.borders.clone() } else { city.feeders.clone() }
        };
        let mut places: Vec<Vec<MachineId>> = self.cities.iter().map(in_city).collect();
        for id in self.world.honest() {
            let router = plan.seat_of(self.world.members[id].host).0.router();
            let is_border = self.cities[plan[router].domain].borders.contains(&router);
            let is_remote =
                plan.ways_into(router).iter().all(|it| it.as_micros() as u64 > *SHORT_LINK_US.end());
            if is_remote && !is_border && !places.contains(&vec![router]) {
                places.push(vec![router]);
            }
        }
        let seat = |above: Vec<MachineId>| {
            let (city, link) = (self.world.plan[above[0]].domain, self.micros(SHORT_LINK_US));
            let router = self.router_below(city, "last", &above, link);
            let lan = self.lan(city, router, 28, None);
            let address = self.free_address(lan, self.world.plan[lan].prefix);
            PostHost { host: self.host(format!("post{}", router.0), lan, vec![address]), address }
        };
        places.into_iter().map(seat).collect()
    }

    /// Every round trip stays as it was.
    pub(super) fn skew_long_hauls(&mut self) {
        let plan = &mut self.world.plan;
        let is_in_a_city = |ends: [usize; 2]| ends[0] == ends[1] && ends[0] < self.cities.len();
        for link in plan.segments.iter_mut().filter(|link| link.metric.is_some()) {
            if !is_in_a_city([0, 1].map(|end| plan.machines[link.ports[end].machine.0].domain)) {
                let skew = link.ports[1].delay.mul_f64(self.lots.random_range(SKEW));
                link.ports[1].delay -= skew;
                link.ports[self.lots.random_range(0..2)].queue += 2 * skew;
            }
        }
        self.note("lopsided long hauls");
    }
}
