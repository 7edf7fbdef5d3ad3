//! The members that lend their own hosts, on links with no other tenant.

use evencast_types::NodeId;
use rand::seq::SliceRandom;

use crate::rng_for;
use crate::venue::Venue;

/// So many serve each publisher.
const TRUSTED: usize = 5;
const UPLINK_NS: u32 = 100_000;

impl Venue {
    pub(crate) fn seat_lenders(&mut self) {
        let mut honest: Vec<_> = self.ids().filter(|node| !self.colludes[node.index()]).collect();
        honest.shuffle(&mut rng_for(self.seed, "lenders"));
        honest.sort_by(|a, b| self.shares[a.index()].total_cmp(&self.shares[b.index()]));
        for lender in honest.into_iter().take(self.options.lenders) {
            let (peers, network) = (self.ids(), &mut self.network);
            let router = network.add_last_hop_below(network.site_entrance(lender.into()), UPLINK_NS);
            let subnet = network.add_subnet(router);
            network.move_host(lender.into(), subnet);
            let reach_ns = peers.map(|peer| network.one_way_ns(lender.into(), peer.into())).max();
            self.lenders.insert(lender, reach_ns.unwrap_or(0));
        }
    }

    /// Those that the roster names.
    pub(crate) fn named_lenders(&self) -> Vec<NodeId> {
        self.lenders.keys().copied().filter(|_| self.lenders.len() <= TRUSTED).collect()
    }

    /// Those that `publisher` names, where the roster names none.
    pub(crate) fn lenders_chosen_by(&self, publisher: NodeId) -> Vec<NodeId> {
        let others =
            self.lenders.keys().copied().filter(|&it| it != publisher && self.lenders.len() > TRUSTED);
        let mut lenders: Vec<_> = others.collect();
        lenders.sort_by_cached_key(|it| {
            self.network.one_way_ns(publisher.into(), (*it).into()) + self.lenders[it]
        });
        lenders.truncate(TRUSTED);
        lenders
    }
}
