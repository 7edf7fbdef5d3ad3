//! Which hosts share a subnet, a last hop and a city.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::map::Map;
use crate::profile::Profile;
use crate::topology::{CityId, HostId};

pub const MAX_SUBNET_HOSTS: usize = 1000;
/// A venue too small for the profile's ratios still gets this many last hops, so that it has distances.
const FEWEST_LAST_HOPS: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubnetPlan {
    pub city: CityId,
    /// Each host, with its access link unless the profile is to draw it.
    pub hosts: Vec<(HostId, Option<u32>)>,
}

impl SubnetPlan {
    /// The longest prefix with room for the hosts, the gateway, and the first and last addresses.
    pub(super) fn narrowest_len(&self) -> u8 {
        let avoided = 2 * (self.hosts.len() / 250);
        32 - (self.hosts.len() + 3 + avoided).next_power_of_two().ilog2() as u8
    }
}

/// A last hop and what is behind it.
pub(super) struct LastHopPlan {
    pub city: CityId,
    pub subnets: Vec<SubnetPlan>,
}

impl LastHopPlan {
    pub fn hosts(&self) -> usize {
        self.subnets.iter().map(|subnet| subnet.hosts.len()).sum()
    }
}

pub(super) fn draw(map: &Map, profile: &Profile, nodes: usize, rng: &mut impl Rng) -> Vec<LastHopPlan> {
    let scaled = |count: usize, factor: f64| (count as f64 * factor).round() as usize;
    let last_hops = scaled(nodes, profile.last_hops_per_node).max(FEWEST_LAST_HOPS.min(nodes));
    let subnets = scaled(nodes, profile.subnets_per_node).max(last_hops);
    let at_home = |count: usize| scaled(count, profile.home_share).max(1).min(count);

    let mut hosts: Vec<_> = (0..nodes as u32).map(HostId).collect();
    hosts.shuffle(rng);
    let (home_hosts, other_hosts) = hosts.split_at(at_home(nodes));

    let home = map.home();
    let elsewhere: Vec<_> = map.city_ids().filter(|&city| city != home).collect();
    let weight = |city: &CityId| map.cities()[city.index()].weight;
    let drawn = std::iter::repeat_with(|| *elsewhere.choose_weighted(rng, weight).unwrap_or(&home));
    let cities: Vec<_> = map.outposts().chain(drawn).take(last_hops - at_home(last_hops)).collect();

    let mut hops = settle(&vec![home; at_home(last_hops)], at_home(subnets), home_hosts, profile, rng);
    hops.extend(settle(&cities, subnets - at_home(subnets), other_hosts, profile, rng));
    hops
}

/// One last hop in each of `cities`. Every one gets a subnet, and every subnet a host.
fn settle(
    cities: &[CityId],
    subnets: usize,
    hosts: &[HostId],
    profile: &Profile,
    rng: &mut impl Rng,
) -> Vec<LastHopPlan> {
    let mut hops: Vec<_> = cities.iter().map(|&city| LastHopPlan { city, subnets: Vec::new() }).collect();
    let mut seats: Vec<(usize, usize)> = Vec::new();
    for (index, &host) in hosts.iter().enumerate() {
        let (hop, subnet) = if index < subnets {
            let hop = if index < hops.len() { index } else { rng.random_range(0..hops.len()) };
            hops[hop].subnets.push(SubnetPlan { city: cities[hop], hosts: Vec::new() });
            (hop, hops[hop].subnets.len() - 1)
        } else if profile.even_subnets {
            seats[index % subnets]
        } else {
            // Joining a random host, not a random subnet, makes a few subnets large, as in real rosters.
            *seats.choose(rng).expect("there are subnets wherever there are hosts")
        };
        hops[hop].subnets[subnet].hosts.push((host, None));
        seats.push((hop, subnet));
    }
    hops
}

/// Puts each city's subnets behind last hops, in the profile's ratio.
pub(super) fn group(plans: Vec<SubnetPlan>, profile: &Profile) -> Vec<LastHopPlan> {
    let mut by_city: BTreeMap<CityId, Vec<SubnetPlan>> = BTreeMap::new();
    for plan in plans {
        by_city.entry(plan.city).or_default().push(plan);
    }
    let mut hops = Vec::new();
    for (city, plans) in by_city {
        let count =
            (plans.len() as f64 * profile.last_hops_per_node / profile.subnets_per_node).ceil() as usize;
        let first = hops.len();
        hops.extend((0..count).map(|_| LastHopPlan { city, subnets: Vec::new() }));
        for (index, plan) in plans.into_iter().enumerate() {
            hops[first + index % count].subnets.push(plan);
        }
    }
    hops
}
