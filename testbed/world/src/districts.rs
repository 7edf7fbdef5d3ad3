//! Seats for a lab that spans machines.
//!
//! A packet takes about a millisecond between two machines, and hosts of one city are closer than that.
//! So each machine's part of a city becomes a district, with a longer link to the city's core.

use std::collections::BTreeMap;

use evencast_netmodel::{CityId, HostId, RouterId};
use evencast_types::NodeId;

use crate::venue::Venue;

/// What sending a copy costs a machine, against receiving one.
const SENDING_WEIGHT: f64 = 0.1;
/// A post only sends, and to few peers.
const POST_WEIGHT: f64 = 0.3;
/// No last hop has more than this part of one machine's hosts behind it, so that machines fill evenly.
const SITES_PER_MACHINE: usize = 2;

/// The first machine also tells all the others the time, so it takes only this part of a share.
const FIRST_SHARE: f64 = 0.6;

/// A last hop and the members behind it, which share a machine.
struct Site {
    router: RouterId,
    city: CityId,
    members: Vec<NodeId>,
    weight: f64,
}

impl Venue {
    /// Gives each member and each post its machine. Call it once the colluders have taken their seats.
    pub fn form_districts(&mut self) {
        let count = self.options.districts;
        self.machines = vec![0; self.colludes.len() + self.posts.len()];
        if count == 1 {
            return;
        }
        let mut districts = BTreeMap::<(CityId, u16), Vec<RouterId>>::new();
        for (machine, site) in deal(self.sites_along_a_tour(), count) {
            site.members.iter().for_each(|node| self.machines[node.index()] = machine);
            districts.entry((site.city, machine)).or_default().push(site.router);
        }
        let (map, gap_ns) = (self.network.map().clone(), (self.options.district_gap * 1e6) as u32);
        for (&(city, machine), last_hops) in &districts {
            let foreign = districts.keys().filter(|(_, other)| *other != machine);
            let apart_ns =
                |&(other, _): &(CityId, u16)| if other == city { 0 } else { map.one_way_ns(city, other) };
            if let Some(nearest_ns) = foreign.map(apart_ns).min().filter(|&ns| ns < gap_ns) {
                self.network.form_district(last_hops, (gap_ns - nearest_ns).div_ceil(2));
            }
        }
    }

    /// Moves the hosts that a site has too many of to new sites beside it.
    pub(crate) fn thin_sites(&mut self) {
        if self.options.districts == 1 {
            return;
        }
        let most = (self.founders / usize::from(self.options.districts) / SITES_PER_MACHINE).max(1);
        for site in self.sites() {
            // A cloud's subnets stay as the profile drew them.
            if self.network.router(site.router).hidden {
                continue;
            }
            for surplus in site.members.chunks(most).skip(1) {
                let router = self.network.add_twin(site.router);
                let subnet = self.network.add_subnet(router);
                surplus.iter().for_each(|&node| _ = self.network.move_host(node.into(), subnet));
            }
        }
    }

    fn sites(&self) -> Vec<Site> {
        // Where providers route, no district can lengthen a post's leg, so it must not cross between machines.
        let router_of = |host: HostId| match self.network.site_depth(host).filter(|_| !self.posts.is_empty())
        {
            Some(_) => self.network.site_entrance(host),
            None => self.network.host(host).router,
        };
        let mut sites = BTreeMap::new();
        for node in self.ids() {
            let (router, city) = (router_of(node.into()), self.network.city_of(node.into()));
            let site = sites.entry(router).or_insert(Site { router, city, members: Vec::new(), weight: 0.0 });
            site.members.push(node);
            site.weight += 1.0 + SENDING_WEIGHT * self.shares[node.index()] * self.founders as f64;
        }
        for post in &self.posts {
            let (router, members) = (router_of(post.host), Vec::new());
            let site = sites.entry(router).or_insert(Site { router, city: post.city, members, weight: 0.0 });
            site.members.push(post.id());
            site.weight += POST_WEIGHT;
        }
        sites.into_values().collect()
    }

    /// City by city, each the nearest to the one before, and the heaviest first within a city.
    fn sites_along_a_tour(&self) -> Vec<Site> {
        let (map, mut left, mut tour) = (self.network.map(), self.cities(), Vec::new());
        let mut here = map.home();
        while let Some(next) = (0..left.len()).min_by_key(|&index| map.one_way_ns(here, left[index])) {
            here = left.remove(next);
            tour.push(here);
        }
        let mut sites = self.sites();
        sites.sort_by(|a, b| b.weight.total_cmp(&a.weight));
        sites.sort_by_cached_key(|site| tour.iter().position(|&city| city == site.city));
        sites
    }
}

/// Each machine takes the first sites that fit in its share of what is left. The first machine comes
/// last, and so is far from the crowded home city, since it also gathers the others' records.
fn deal(mut sites: Vec<Site>, machines: u16) -> Vec<(u16, Site)> {
    let mut dealt = Vec::new();
    for machine in (0..machines).rev() {
        let share = sites.iter().map(|site| site.weight).sum::<f64>() / (f64::from(machine) + FIRST_SHARE);
        let mut load = 0.0;
        let fits = |site: &mut Site| {
            let fits = machine == 0 || load == 0.0 || load + site.weight <= share + 0.5;
            load += if fits { site.weight } else { 0.0 };
            fits
        };
        dealt.extend(sites.extract_if(.., fits).map(|site| (machine, site)));
    }
    dealt
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RunOptions;

    fn divided(nodes: usize, districts: u16) -> Venue {
        let mut venue = Venue::build(&RunOptions { nodes, districts, ..RunOptions::default() }).unwrap();
        venue.form_districts();
        venue
    }

    #[test]
    fn hosts_on_different_machines_are_the_gap_apart() {
        let venue = divided(400, 20);
        let pairs = || venue.ids().flat_map(|a| venue.ids().map(move |b| (a, b))).filter(|(a, b)| a != b);
        let least_ns = |together: bool| {
            let alike =
                pairs().filter(|(a, b)| (venue.machines[a.index()] == venue.machines[b.index()]) == together);
            alike.map(|(a, b)| venue.network.one_way_ns(a.into(), b.into())).min().unwrap()
        };
        assert!(least_ns(false) >= 2_000_000 && least_ns(true) < 400_000);
    }

    #[test]
    fn every_machine_has_hosts_and_none_has_many_more_than_its_share() {
        for (nodes, districts) in [(8, 3), (500, 64), (4000, 100)] {
            let mut hosts = vec![0; districts.into()];
            divided(nodes, districts).machines.iter().for_each(|&machine| hosts[usize::from(machine)] += 1);
            let most = nodes * 5 / 4 / usize::from(districts) + 1;
            assert!(hosts.iter().all(|count| (1..=most).contains(count)), "{hosts:?}");
        }
    }
}
