//! How providers route towards one destination: valley-free, then by the fewest providers, then hot potato.

use super::providers::{Neighbour, Provider, Relation};
use super::{Onward, Transit};
use crate::topology::{AreaId, CityId};

/// A cross-connect between two providers in one city.
const MEETING_NS: u32 = 50_000;

/// What a provider's best route is like. The least is preferred, so a customer's route beats a shorter one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    learnt_from: Relation,
    pub providers: u8,
}

/// Each provider's best route to a customer of `upstreams`.
fn ranks(providers: &[Provider], upstreams: &[usize]) -> Vec<Rank> {
    let mut ranks = vec![None; providers.len()];
    upstreams.iter().for_each(|&it| ranks[it] = Some(Rank { learnt_from: Relation::Customer, providers: 1 }));
    for relation in [Relation::Customer, Relation::Peer, Relation::Upstream] {
        for (index, provider) in providers.iter().enumerate() {
            let related = provider.neighbours.iter().filter(|it| it.relation == relation);
            let best = related.filter_map(|it| offer(it, ranks[it.provider]?)).min();
            ranks[index] = ranks[index].or(best);
        }
    }
    ranks.into_iter().map(|rank| rank.expect("global providers all peer, so every route spreads")).collect()
}

/// A provider tells its customers every route, and others only its customers' routes.
fn offer(neighbour: &Neighbour, theirs: Rank) -> Option<Rank> {
    (neighbour.relation == Relation::Upstream || theirs.learnt_from == Relation::Customer)
        .then_some(Rank { learnt_from: neighbour.relation, providers: theirs.providers + 1 })
}

impl Transit {
    /// Each provider's rank, and where each point of presence sends what is for a customer of `entries`.
    pub(super) fn towards(&self, providers: &[Provider], entries: &[AreaId]) -> (Vec<Rank>, Vec<Onward>) {
        let upstreams: Vec<_> = entries.iter().map(|&entry| self.provider(entry)).collect();
        let ranks = ranks(providers, &upstreams);
        let mut nearest_first: Vec<_> = (0..providers.len()).collect();
        nearest_first.sort_by_key(|&index| ranks[index].providers);

        let mut onward = vec![Onward::default(); self.pops.len()];
        for index in nearest_first {
            let provider = &providers[index];
            // Where it can hand the packet over, and what is left of the way from there.
            let mut exits: Vec<(CityId, Onward)> = Vec::new();
            for &entry in entries.iter().filter(|&&entry| self.provider(entry) == index) {
                exits.push((self.city(entry), Onward { next: entry, entry, left_ns: 0 }));
            }
            let is_best = |it: &&Neighbour| offer(it, ranks[it.provider]) == Some(ranks[index]);
            for neighbour in provider.neighbours.iter().filter(is_best) {
                exits.extend(neighbour.meets_in.iter().map(|&city| {
                    let next = providers[neighbour.provider].pops[city.index()].expect("they meet there");
                    let Onward { entry, left_ns, .. } = onward[next.index()];
                    (city, Onward { next, entry, left_ns: left_ns + MEETING_NS })
                }));
            }
            for &pop in provider.pops.iter().flatten() {
                let here = self.city(pop);
                let cost = |exit: &&(CityId, Onward)| provider.haul(here, exit.0).cost;
                let &(exit, mut way) =
                    exits.iter().min_by(|a, b| cost(a).total_cmp(&cost(b))).expect("a route has an exit");
                if exit != here {
                    way.next = provider.pops[provider.next_stop(here, exit).index()].expect("it stops there");
                    way.left_ns += provider.haul(here, exit).delay_ns;
                }
                onward[pop.index()] = way;
            }
        }
        (ranks, onward)
    }
}
