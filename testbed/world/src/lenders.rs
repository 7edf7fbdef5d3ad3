//! The members that lend their own hosts, on links with no other tenant.

use rand::seq::SliceRandom;

use crate::rng_for;
use crate::venue::Venue;

const UPLINK_NS: u32 = 100_000;

impl Venue {
    pub(crate) fn seat_lenders(&mut self) {
        let mut honest: Vec<_> = self.ids().filter(|node| !self.colludes[node.index()]).collect();
        honest.shuffle(&mut rng_for(self.seed, "lenders"));
        honest.sort_by(|a, b| self.shares[a.index()].total_cmp(&self.shares[b.index()]));
        for lender in honest.into_iter().take(self.options.lenders) {
            let network = &mut self.network;
            let router = network.add_last_hop_below(network.site_entrance(lender.into()), UPLINK_NS);
            let subnet = network.add_subnet(router);
            network.move_host(lender.into(), subnet);
            self.lenders.push(lender);
        }
        self.lenders.sort_unstable();
    }
}
