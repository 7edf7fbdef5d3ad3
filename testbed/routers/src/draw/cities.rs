//! The backbone, and each city's routers above its last ones.

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::time::Duration;

use ipnet::Ipv4Net;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Draw, Layout};
use crate::plan::{Block, MachineId, Segment, SegmentId};

pub const SHORT_LINK_US: RangeInclusive<u64> = 20..=300;
const LONG_HAUL_US: RangeInclusive<u64> = 1_500..=30_000;
/// What the slower of two ECMP branches adds, each way.
const SLOWER_US: RangeInclusive<u64> = 600..=4_000;
/// On the metric of a link inside a city, so that no site carries others' traffic.
const NO_TRANSIT: Duration = Duration::from_secs(1);
const LINKS_AT: u32 = 200 << 8;
const BACKBONE: usize = usize::MAX;

/// City `n` has 240.n.0.0/16: subnets from the bottom, and links from .200.0. The backbone has 241.0.0.0/16.
#[derive(Default)]
pub struct City {
    pub borders: Vec<MachineId>,
    /// What a new last router is linked to. Empty in a city of one router.
    pub feeders: Vec<MachineId>,
    pub lans: Vec<SegmentId>,
    has_private_links: bool,
    links: u32,
    used_addresses: u32,
}

fn prefix(base: [u8; 4], offset: u32, length: u8) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::from_bits(u32::from_be_bytes(base) + offset), length)
}

impl Draw {
    pub(super) fn build_cities(&mut self, count: usize) {
        match self.layout {
            Layout::OneLan => self.note("one LAN"),
            Layout::OneCity => self.note("one city"),
            Layout::Cities => {}
        }
        let mut cores = Vec::new();
        for number in 0..self.lots.random_range(2..=3) {
            let core = self.world.plan.add_router(format!("core{number}"), BACKBONE);
            for &other in &cores {
                self.long_haul([other, core]);
            }
            cores.push(core);
        }
        self.world.plan.blocks.push(Block::Unused {
            prefix: Ipv4Net::default(),
            router: cores[0],
            tells: true,
        });
        for city in 0..count {
            self.build_city(city, &cores);
        }
    }

    fn build_city(&mut self, city: usize, cores: &[MachineId]) {
        let has_private_links = self.has("private links", 0.3);
        self.cities.push(City { has_private_links, ..City::default() });
        let border = self.router(city, "border");
        let transits: Vec<_> =
            self.cities.iter().filter_map(|other| other.feeders.first().copied()).collect();
        let is_behind = !transits.is_empty() && self.has("through another city", 0.2);
        let upstream = self.pick(if is_behind { &transits } else { cores });
        self.long_haul([upstream, border]);
        let block = prefix([240, city as u8, 0, 0], 0, 16);
        self.world.plan.blocks.push(Block::Unused {
            prefix: block,
            router: border,
            tells: self.lots.random(),
        });

        let mut borders = vec![border];
        let (shape, feeders) = match self.lots.random_range(0..11) {
            0 | 1 => ("one router", Vec::new()),
            2 | 3 => ("two routers", vec![border]),
            4 | 5 => (
                "chain",
                (0..self.lots.random_range(1..=3)).fold(vec![border], |above, _| self.tier(city, &above, 1)),
            ),
            7 => ("uneven ECMP", vec![self.uneven_branches(city, border)]),
            6 if !is_behind => {
                let other = self.router(city, "border");
                let core = *cores.iter().find(|&&core| core != upstream).expect("there are two cores");
                self.long_haul([core, other]);
                borders.push(other);
                (
                    "two providers",
                    if self.lots.random() { borders.clone() } else { self.tier(city, &borders, 1) },
                )
            }
            _ => {
                let mut above = vec![border];
                for _ in 0..self.lots.random_range(1..=2) {
                    let width = self.lots.random_range(2..=4);
                    above = self.tier(city, &above, width);
                }
                ("leaf-spine", above)
            }
        };
        self.note(shape);
        (self.cities[city].borders, self.cities[city].feeders) = (borders, feeders);
    }

    pub(super) fn router(&mut self, city: usize, role: &str) -> MachineId {
        let plan = &mut self.world.plan;
        let router = plan.add_router(format!("c{city}-{role}{}", plan.machines.len()), city);
        plan[router].hashes_ports = self.lots.random();
        router
    }

    /// Two equally quick ways down from `top`, one with a router more. Returns where they meet.
    fn uneven_branches(&mut self, city: usize, top: MachineId) -> MachineId {
        let half = self.micros(SHORT_LINK_US) / 2;
        let extra = self.router_below(city, "metro", &[top], half);
        let bottom = self.router_below(city, "metro", &[extra], half);
        let direct = self.link(city, [top, bottom], half * 2);
        self.world.plan[direct].metric = Some((half + NO_TRANSIT) * 2);
        bottom
    }

    /// Lays a longer cable beside some of the long hauls, and has both ends spread flows over the two by their ports.
    /// It has lots of its own, so the rest of a seed's world is the same with or without.
    pub(super) fn add_slower_branches(&mut self, seed: u64) {
        let mut lots = ChaCha8Rng::seed_from_u64(!seed);
        if self.layout != Layout::Cities || !lots.random_bool(0.4) {
            return;
        }
        let plan = &self.world.plan;
        let is_long_haul = |link: &&Segment| {
            let [upper, lower] = [0, 1].map(|end| link.ports.get(end).map(|port| plan[port.machine].domain));
            link.metric.is_some() && (upper != lower || upper == Some(BACKBONE))
        };
        let hauls: Vec<_> = plan.segments.iter().filter(is_long_haul).cloned().collect();
        for haul in hauls.choose_multiple(&mut lots, hauls.len().div_ceil(3)) {
            let ends = [0, 1].map(|end| haul.ports[end].machine);
            self.backbone_link(
                ends,
                haul.ports[1].delay + Duration::from_micros(lots.random_range(SLOWER_US)),
            );
            let plan = &mut self.world.plan;
            plan.segments.last_mut().expect("it has just been laid").metric = haul.metric;
            ends.into_iter().for_each(|end| plan[end].hashes_ports = true);
            self.note("unequal ECMP");
        }
    }

    /// Some say nothing, ignore ping, or make ICMP late. A liar's own router is drawn later, and has none.
    pub(super) fn give_routers_habits(&mut self) {
        for router in (0..self.world.plan.machines.len()).map(MachineId) {
            if self.world.plan[router].is_router {
                self.world.plan[router].is_silent = self.has("silent router", 0.03);
                self.world.plan[router].ignores_ping = self.has("router that ignores ping", 0.05);
                if self.has("slow router", 0.03) {
                    self.world.plan[router].icmp_delay = self.micros(2_000..=10_000);
                }
            }
        }
    }

    /// `width` new routers, each linked to all of those `above`.
    fn tier(&mut self, city: usize, above: &[MachineId], width: usize) -> Vec<MachineId> {
        let delay = self.micros(SHORT_LINK_US);
        (0..width).map(|_| self.router_below(city, "metro", above, delay)).collect()
    }

    pub(super) fn router_below(
        &mut self,
        city: usize,
        role: &str,
        above: &[MachineId],
        delay: Duration,
    ) -> MachineId {
        let router = self.router(city, role);
        for &upper in above {
            self.link(city, [upper, router], delay);
        }
        router
    }

    fn link(&mut self, city: usize, ends: [MachineId; 2], delay: Duration) -> SegmentId {
        let City { has_private_links, links, .. } = &mut self.cities[city];
        let base = if *has_private_links { [10, 0, 0, 0] } else { [240, city as u8, 200, 0] };
        *links += 1;
        let link = self.world.plan.add_link(ends, prefix(base, *links * 4, 30), delay);
        self.world.plan[link].metric = Some(delay + NO_TRANSIT);
        link
    }

    fn long_haul(&mut self, ends: [MachineId; 2]) {
        let delay = self.micros(LONG_HAUL_US);
        self.backbone_link(ends, delay);
    }

    /// Returns the lower end's address.
    pub(super) fn backbone_link(&mut self, ends: [MachineId; 2], delay: Duration) -> Ipv4Addr {
        self.backbone_links += 1;
        let link = self.world.plan.add_link(ends, prefix([241, 0, 0, 0], self.backbone_links * 4, 30), delay);
        self.world.plan[link].ports[1].addresses[0]
    }

    /// A /24 that is near no member's address.
    pub(super) fn allot_apart(&mut self) -> Ipv4Net {
        self.rented_subnets += 1;
        prefix([243, self.rented_subnets, 0, 0], 0, 24)
    }

    /// The next free prefix of the city's, or now and then of another's. So subnets behind different routers
    /// lie side by side.
    pub(super) fn allot(&mut self, city: usize, length: u8) -> Ipv4Net {
        let city = match self.cities.len() > 1 && self.has("scattered prefixes", 0.1) {
            true => self.lots.random_range(0..self.cities.len()),
            false => city,
        };
        let (size, used) = (1 << (32 - length), &mut self.cities[city].used_addresses);
        let start = used.next_multiple_of(size);
        *used = start + size;
        // Past the links' range, it goes on in 244.n.0.0/16, then 245.n.0.0/16.
        match *used <= LINKS_AT {
            true => prefix([240, city as u8, 0, 0], start, length),
            false => prefix([244 + (start >> 16) as u8, city as u8, 0, 0], start & 0xffff, length),
        }
    }
}
