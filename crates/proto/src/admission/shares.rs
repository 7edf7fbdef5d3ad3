//! How a flow that must be cut is divided: among the firms by their shares, and then among each firm's nodes.
//!
//! The busiest firms are cut to one rate for each share, and a firm that sends less gives up nothing. More nodes get a
//! firm no more. See `journal/shares-of-a-node.md`.

use evencast_types::{NodeId, Roster};

/// A firm of several nodes, or a node with a share other than 1.
struct Firm {
    share: f32,
    nodes: Vec<NodeId>,
    /// Its nodes' flows, as they were last ranked.
    flows: Ranking,
}

#[derive(Default)]
pub(crate) struct Shares {
    firms: Vec<Firm>,
    /// By publisher, its place in `firms`. One that has none is a firm by itself, with a share of 1.
    places: Vec<Option<u16>>,
    flows: Ranking,
}

impl Shares {
    pub fn follow_roster(&mut self, roster: &Roster) {
        let firm_of = |&id: &NodeId| roster.firms().of(id, roster.number());
        let mut ids = roster.ids().to_vec();
        ids.sort_by_cached_key(firm_of);
        let firms = ids.chunk_by(|a, b| firm_of(a) == firm_of(b));
        self.set_firms(firms.map(|nodes| (roster.share(nodes[0]), nodes)));
    }

    pub fn set_firms<'a>(&mut self, firms: impl IntoIterator<Item = (u16, &'a [NodeId])>) {
        (self.firms, self.places) = Default::default();
        for (share, nodes) in firms.into_iter().filter(|(share, nodes)| *share != 1 || nodes.len() > 1) {
            for node in nodes {
                self.places.resize(self.places.len().max(node.index() + 1), None);
                self.places[node.index()] = Some(self.firms.len() as u16);
            }
            self.firms.push(Firm { share: share.into(), nodes: nodes.to_vec(), flows: Ranking::default() });
        }
    }

    /// Takes the rates of the publishers with the first `count` ids.
    pub fn rank(&mut self, count: usize, rate_of: impl Fn(usize) -> f32) {
        for Firm { nodes, flows, .. } in &mut self.firms {
            flows.rank(nodes.iter().filter(|it| it.index() < count).map(|it| (rate_of(it.index()), 1.0)));
        }
        let loners = (0..count).filter(|&it| self.places.get(it).is_none_or(Option::is_none));
        let firms = self.firms.iter().map(|it| (it.flows.total, it.share));
        self.flows.rank(loners.map(|it| (rate_of(it), 1.0)).chain(firms));
    }

    /// The firms' flows, as they were last ranked.
    pub fn flows(&self) -> &Ranking {
        &self.flows
    }

    /// What the publisher may send, if each share is worth `level`.
    pub fn part(&self, publisher: NodeId, level: f32) -> f32 {
        let Some(place) = self.places.get(publisher.index()).copied().flatten() else { return level };
        let Firm { share, flows, .. } = &self.firms[usize::from(place)];
        flows.level(level * share)
    }
}

/// Flows, each with a share.
#[derive(Default)]
pub(crate) struct Ranking {
    /// Each one's rate for a share, and its share. The lowest rate comes first.
    flows: Vec<(f32, f32)>,
    pub total: f32,
    pub shares: f32,
}

impl Ranking {
    fn rank(&mut self, flows: impl Iterator<Item = (f32, f32)>) {
        self.flows.clear();
        self.flows.extend(flows.map(|(rate, share)| (rate / share, share)));
        self.flows.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        self.total = self.flows.iter().map(|(rate, share)| rate * share).sum();
        self.shares = self.flows.iter().map(|it| it.1).sum();
    }

    /// The highest rate for a share.
    pub fn busiest(&self) -> f32 {
        self.flows.last().map_or(0.0, |it| it.0)
    }

    /// The limit for each share at which all together send `wanted`. To send more than now, all grow by one factor.
    pub fn level(&self, wanted: f32) -> f32 {
        if wanted >= self.total {
            return if self.total > 0.0 { wanted * (self.busiest() / self.total) } else { wanted };
        }
        let (mut left, mut shares) = (wanted, self.shares);
        for &(rate, share) in &self.flows {
            if left / shares <= rate {
                return left / shares;
            }
            (left, shares) = (left - rate * share, shares - share);
        }
        self.busiest()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What gets through of each publisher's offer, when all must keep to `wanted`.
    fn served(firms: &[(u16, &[NodeId])], offers: &[f32], wanted: f32) -> Vec<f32> {
        let mut shares = Shares::default();
        shares.set_firms(firms.iter().copied());
        shares.rank(offers.len(), |it| offers[it]);
        let level = shares.flows().level(wanted);
        (0..).zip(offers).map(|(id, offer)| shares.part(NodeId(id), level).min(*offer).round()).collect()
    }

    #[test]
    fn a_firm_within_its_share_loses_nothing_however_many_nodes_the_flooder_has() {
        for count in [1, 2, 10, 600] {
            let flooders = Vec::from_iter((1..=count).map(NodeId));
            let offers = [vec![5000.0], vec![20_000.0; flooders.len()]].concat();
            let served = served(&[(1, &flooders)], &offers, 11_000.0);
            assert_eq!([served[0], served[1..].iter().sum()], [5000.0, 6000.0], "{count}");
        }
    }

    #[test]
    fn firms_are_cut_by_their_shares_and_only_their_busiest_nodes_give_way() {
        let ids = [0, 1, 2, 3].map(NodeId);
        let firms = [(3, &ids[..3]), (2, &ids[3..])];
        let offers = [10.0, 900.0, 500.0, 900.0, 900.0, 0.0];
        assert_eq!(served(&firms, &offers, 600.0), [10.0, 145.0, 145.0, 200.0, 100.0, 0.0]);
    }

    #[test]
    fn a_firms_idle_node_may_take_over_its_whole_share() {
        let mut shares = Shares::default();
        shares.set_firms([(2, &[NodeId(0), NodeId(1)][..])]);
        for own_rate in [0.0, 150.0] {
            shares.rank(3, |it| [own_rate, 0.0, 5000.0][it]);
            assert_eq!(shares.part(NodeId(1), 100.0), 200.0);
        }
    }
}
