//! A site that comes in by one way and leaves by another, as anyone with two providers can arrange.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::network::Network;
use crate::topology::{HostId, Role, RouterId};

impl Network {
    /// Adds the last hop at which the nearest host of each fleet most overrates the way there, if it halves
    /// its round trip. Each fleet comes with its weight. None in a network with no providers.
    pub fn add_split_site(&mut self, fleets: &[(f64, Vec<HostId>)]) -> Option<RouterId> {
        let transit = self.transit.as_ref()?;
        let borders = self.routers.iter().filter(|router| router.role == Role::Border);
        let sites: BTreeMap<_, _> = borders.map(|border| ((border.city, border.terminal), border)).collect();
        let pairs =
            sites.values().flat_map(|a| sites.values().filter(|b| b.city == a.city).map(move |b| (*a, *b)));
        let lead = |(way_in, way_out)| -> f64 {
            let ways_ns = |&host: &HostId| {
                let from = self.router(self.host(host).router).terminal;
                [transit.crossing(from, way_in), transit.crossing(way_out, from)]
                    .map(|it| f64::from(it.delay_ns))
            };
            let nearest = |hosts: &Vec<HostId>| {
                hosts.iter().map(ways_ns).min_by_key(|[there, back]| (there + back) as u64)
            };
            fleets
                .iter()
                .filter_map(|(weight, hosts)| nearest(hosts).map(|[there, back]| weight * (back - there)))
                .sum()
        };
        let scored = pairs.map(|(a, b)| (lead((a.terminal, b.terminal)), a.clone(), b.terminal));
        let (_, model, way_out) = scored.max_by(|a, b| a.0.total_cmp(&b.0))?;
        let terminal = Arc::make_mut(self.transit.as_mut()?).split(model.terminal, way_out);
        let border = self.add_router_at(Role::Border, (model.city, terminal), model.parent?, model.uplink_ns);
        Some(self.add_router(Role::LastHop, border, 0))
    }
}
