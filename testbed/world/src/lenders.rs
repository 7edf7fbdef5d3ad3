//! The members that lend their own hosts, on links with no other tenant.

use std::collections::BTreeMap;

use evencast_netmodel::RouterId;
use evencast_proto::post::CHOSEN_LENDERS;
use evencast_types::NodeId;
use rand::seq::SliceRandom;

use crate::rng_for;
use crate::venue::Venue;

const UPLINK_NS: u32 = 100_000;

impl Venue {
    /// So few that every publisher takes them all stay at their sites. More go near the publishers.
    pub(crate) fn seat_lenders(&mut self) {
        let mut honest: Vec<_> = self.ids().filter(|node| !self.colludes[node.index()]).collect();
        let mut entrances =
            if self.options.lenders > CHOSEN_LENDERS { self.sites_near(&honest) } else { Vec::new() }
                .into_iter();
        honest.shuffle(&mut rng_for(self.seed, "lenders"));
        honest.sort_by(|a, b| self.shares[a.index()].total_cmp(&self.shares[b.index()]));
        for lender in honest.into_iter().take(self.options.lenders) {
            let network = &mut self.network;
            let entrance = entrances.next().unwrap_or(network.site_entrance(lender.into()));
            let router = network.add_last_hop_below(entrance, UPLINK_NS);
            let subnet = network.add_subnet(router);
            network.move_host(lender.into(), subnet);
            self.lenders.push(lender);
        }
        self.lenders.sort_unstable();
    }

    /// A site for each lender. Five at a time go to the city that most shortens the squared way of the average order.
    fn sites_near(&self, publishers: &[NodeId]) -> Vec<RouterId> {
        let (network, mut by_city) = (&self.network, BTreeMap::<_, Vec<_>>::new());
        publishers.iter().for_each(|&id| by_city.entry(network.city_of(id.into())).or_default().push(id));
        let cities: Vec<_> = by_city.into_values().collect();
        let mut chosen: Vec<&Vec<NodeId>> = Vec::new();
        while chosen.len() * CHOSEN_LENDERS < self.options.lenders.min(publishers.len()) {
            let cost = |next: &Vec<NodeId>| -> f64 {
                let of_city = |city: &Vec<NodeId>| {
                    let ways = chosen
                        .iter()
                        .chain([&next])
                        .map(|to| network.one_way_ns(city[0].into(), to[0].into()));
                    (ways.min().unwrap_or(0) as f64).powi(2)
                        * city.iter().map(|id| self.shares[id.index()]).sum::<f64>()
                };
                cities.iter().map(of_city).sum()
            };
            let best = cities.iter().map(|city| (cost(city), city)).min_by(|a, b| a.0.total_cmp(&b.0));
            chosen.extend(best.map(|(_, city)| city));
        }
        let beside = chosen.into_iter().flat_map(|city| city.iter().cycle().take(CHOSEN_LENDERS));
        beside.map(|&id| network.site_entrance(id.into())).collect()
    }
}
