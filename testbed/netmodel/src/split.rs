//! A site that comes in by one way and leaves by another, as anyone with two providers can arrange.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::network::Network;
use crate::topology::{HostId, Role, RouterId, Terminal};

impl Network {
    /// Adds the last hop at which the nearest host of each fleet most overrates the way there, if it halves
    /// its round trip. Each fleet comes with its weight. A stealthy one has no more routers on its way back
    /// than on the way there. None in a network with no providers.
    pub fn add_split_site(&mut self, fleets: &[(f64, Vec<HostId>)], is_stealthy: bool) -> Option<RouterId> {
        let transit = self.transit.as_ref()?;
        let borders = self.routers.iter().filter(|router| router.role == Role::Border);
        let sites: BTreeMap<_, _> = borders.map(|border| ((border.city, border.terminal), border)).collect();
        let pairs =
            sites.values().flat_map(|a| sites.values().filter(|b| b.city == a.city).map(move |b| (*a, *b)));
        let way = |from: Terminal, to: Terminal| {
            let crossing = transit.crossing(from, to);
            (i64::from(crossing.delay_ns), transit.way(crossing.exit, to).count())
        };
        let lead_ns = |hosts: &[HostId], way_in, way_out| {
            let posts = hosts.iter().map(|&host| self.router(self.host(host).router).terminal);
            let round_trip_ns = |&post: &Terminal| {
                transit.crossing(post, way_in).delay_ns + transit.crossing(way_out, post).delay_ns
            };
            let post = posts.min_by_key(round_trip_ns)?;
            let ((there_ns, hops_there), (back_ns, hops_back)) = (way(post, way_in), way(way_out, post));
            (!is_stealthy || hops_back <= hops_there).then_some((back_ns - there_ns) as f64)
        };
        let lead = |(way_in, way_out)| -> f64 {
            fleets.iter().filter_map(|(weight, hosts)| Some(weight * lead_ns(hosts, way_in, way_out)?)).sum()
        };
        let scored = pairs.map(|(a, b)| (lead((a.terminal, b.terminal)), a.clone(), b.terminal));
        let (_, model, way_out) = scored.max_by(|a, b| a.0.total_cmp(&b.0))?;
        let terminal = Arc::make_mut(self.transit.as_mut()?).split(model.terminal, way_out);
        let border = self.add_router_at(Role::Border, (model.city, terminal), model.parent?, model.uplink_ns);
        Some(self.add_router(Role::LastHop, border, 0))
    }
}
