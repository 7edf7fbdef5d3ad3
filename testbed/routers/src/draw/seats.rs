//! Last routers, their LANs, and the hosts on them.

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use ipnet::Ipv4Net;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::cities::SHORT_LINK_US;
use super::providers::stated_site;
use super::{Draw, Layout};
use crate::plan::{MachineId, SegmentId};
use crate::world::Member;

pub const ACCESS_US: RangeInclusive<u64> = 10..=80;
const REMOTE_LINK_US: RangeInclusive<u64> = 1_200..=8_000;
const MOST_NEIGHBOURS: usize = 120;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gateway {
    First,
    Last,
    Middle,
}

impl Draw {
    pub(super) fn seat_honest_member(&mut self, number: usize) {
        let city = self.city_for(number);
        let shares = self.layout == Layout::OneLan || self.lots.random_bool(0.35);
        let lan = self.lan_with_room(city, 2).filter(|_| shares).unwrap_or_else(|| {
            let router = self.last_router(city);
            let lengths: &[u8] =
                if self.layout == Layout::OneLan { &[22, 24, 25] } else { &[22, 24, 24, 25, 26, 28, 29] };
            let length = self.pick(lengths);
            self.lan(city, router, length, None)
        });
        let address = self.free_address(lan, self.world.plan[lan].prefix);
        let host = self.host(format!("m{number}"), lan, vec![address]);
        let gateway = self.lots.random_bool(0.3).then(|| self.world.plan[lan].gateway());
        self.world.members.push(Member { host, address, gateway, trick: None });

        if self.cities.len() > 1 && self.has("two uplinks", 0.08) {
            let other = (city + 1) % self.cities.len();
            let (router, prefix) = (self.last_router(other), self.allot(other, 30));
            let [gateway, address] = [0, 1].map(|nth| prefix.hosts().nth(nth).expect("a /30 has two"));
            let (lan, access) = (self.world.plan.add_lan(router, prefix, gateway), self.micros(ACCESS_US));
            self.world.plan.join(lan, host, vec![address], access);
        }
    }

    /// Every city gets a member before any gets a second.
    pub(super) fn city_for(&mut self, number: usize) -> usize {
        if number < self.cities.len() { number } else { self.lots.random_range(0..self.cities.len()) }
    }

    pub(super) fn lan_with_room(&mut self, city: usize, addresses: usize) -> Option<SegmentId> {
        let plan = &self.world.plan;
        let has_room =
            |lan: &SegmentId| plan[*lan].prefix.hosts().count() >= plan[*lan].ports.len() + addresses;
        self.cities[city].lans.iter().copied().filter(has_room).choose(&mut self.lots)
    }

    /// A border, a router that has a LAN already, or most often a new one.
    pub(super) fn last_router(&mut self, city: usize) -> MachineId {
        if self.cities[city].feeders.is_empty() || self.has("border tenant", 0.1) {
            return self.cities[city].borders[0];
        }
        match self.lan_with_room(city, 0) {
            Some(lan) if self.lots.random_bool(0.2) => self.world.plan[lan].router(),
            _ => self.new_last_router(city),
        }
    }

    pub(super) fn new_last_router(&mut self, city: usize) -> MachineId {
        let is_remote = self.has("remote site", 0.15);
        let delay = self.micros(if is_remote { REMOTE_LINK_US } else { SHORT_LINK_US });
        let city_now = &self.cities[city];
        let above = if city_now.feeders.is_empty() { &city_now.borders } else { &city_now.feeders }.clone();
        self.router_below(city, "last", &above, delay)
    }

    pub(super) fn lan(
        &mut self,
        city: usize,
        router: MachineId,
        length: u8,
        gateway: Option<Gateway>,
    ) -> SegmentId {
        let prefix = self.allot(city, length);
        let drawn = self.pick(&[Gateway::First, Gateway::First, Gateway::Last, Gateway::Middle]);
        let count = prefix.hosts().count();
        let nth = match gateway.unwrap_or(drawn) {
            Gateway::First => 0,
            Gateway::Last => count - 1,
            Gateway::Middle => {
                self.note("gateway in mid-subnet");
                self.lots.random_range(count / 4..count * 3 / 4)
            }
        };
        let lan = self.world.plan.add_lan(router, prefix, prefix.hosts().nth(nth).expect("it is in range"));
        self.cities[city].lans.push(lan);
        lan
    }

    pub(super) fn free_address(&mut self, lan: SegmentId, within: Ipv4Net) -> Ipv4Addr {
        let lan = &self.world.plan[lan];
        within.hosts().filter(|&address| !lan.has(address)).choose(&mut self.lots).expect("the LAN has room")
    }

    pub(super) fn host(&mut self, name: String, lan: SegmentId, addresses: Vec<Ipv4Addr>) -> MachineId {
        let (host, access) = (self.world.plan.add_host(name), self.micros(ACCESS_US));
        self.world.plan.join(lan, host, addresses, access);
        host
    }

    pub(super) fn add_neighbours_and_facts(&mut self) {
        let lans: Vec<_> = self.cities.iter().flat_map(|city| city.lans.clone()).collect();
        for &lan in &lans {
            let fact = stated_site(&self.world.plan, lan, &lans);
            self.world.facts.push(fact);
            let ways_in = self.world.plan.ways_into(self.world.plan[lan].router());
            if ways_in.iter().any(|length| *length != ways_in[0]) {
                let address = self.free_address(lan, self.world.plan[lan].prefix);
                self.host("provider's host".into(), lan, vec![address]);
            }
            let segment = self.world.plan[lan].clone();
            // A liar takes a LAN on which it has the unused addresses to itself.
            if segment.ports.iter().all(|port| port.liar.is_none()) && self.has("neighbours", 0.6) {
                let free = segment.prefix.hosts().filter(|&address| !segment.has(address));
                let count = (free.clone().count() / 2).min(MOST_NEIGHBOURS);
                let addresses = free.choose_multiple(&mut self.lots, count);
                if !addresses.is_empty() {
                    self.host("neighbours".into(), lan, addresses);
                }
            }
        }
    }
}
