//! The routers inside the sites of a routed network.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::layout::LastHopPlan;
use super::{Builder, CLOUD_UPLINK_NS, LAST_HOPS_PER_METRO, METRO_UPLINK_NS, last_link_ns, pick, within};
use crate::profile::Sites;
use crate::topology::{Fixture, Role, RouterId};
use crate::transit::Transit;

/// Between two tiers of one building.
const SPINE_UPLINK_NS: (u32, u32) = (5_000, 40_000);
/// A city's n-th site holds a share of its last hops that falls as n to this power.
const CROWDING: f64 = -1.2;

/// A last hop that has yet to get its router.
struct Leaf {
    plan: LastHopPlan,
    cloud: bool,
}

impl Builder {
    /// Builds every site, and returns the last hops. Those of a site that is one router deep become one.
    pub(super) fn add_sites(
        &mut self,
        transit: &Arc<Transit>,
        shares: Sites,
        plans: Vec<LastHopPlan>,
    ) -> (Vec<RouterId>, Vec<LastHopPlan>) {
        let mut leaves = self.settle(transit, plans);
        let depths = self.depths(shares, &leaves);
        for leaves in
            leaves.iter_mut().zip(&depths).filter_map(|(leaves, &depth)| (depth == 1).then_some(leaves))
        {
            let others: Vec<_> = leaves.drain(leaves.len().min(1)..).flat_map(|it| it.plan.subnets).collect();
            leaves.iter_mut().for_each(|only| only.plan.subnets.extend(others.iter().cloned()));
        }
        let is_open = |site: usize| leaves[site].iter().any(|leaf| !leaf.cloud);
        let open: Vec<_> = (0..leaves.len()).map(|site| usize::from(is_open(site))).collect();
        let private = pick(&open, shares.private, &mut self.rng);
        // A border router's tenants are one of the site's last hops, so the site needs a second.
        let roomy: Vec<_> =
            (0..leaves.len()).map(|site| usize::from(is_open(site) && leaves[site].len() > 1)).collect();
        let count = |weights: &[usize]| weights.iter().sum::<usize>().max(1) as f64;
        let tenants = pick(&roomy, shares.tenants * count(&open) / count(&roomy), &mut self.rng);
        let ordinary: Vec<_> = leaves.iter().flatten().map(|leaf| usize::from(!leaf.cloud)).collect();
        let mut remote = pick(&ordinary, self.profile.remote, &mut self.rng).into_iter();

        let (mut plans, mut last_hops) = (Vec::new(), Vec::new());
        for (site, leaves) in leaves.into_iter().enumerate() {
            let links_ns: Vec<_> = leaves.iter().zip(&mut remote).map(|(_, it)| last_link_ns(it)).collect();
            let on_border = usize::from(depths[site] == 1 || tenants[site]);
            let uplink_ns =
                links_ns.first().filter(|_| on_border == 1).copied().unwrap_or(last_link_ns(false));
            let border = self.add_border(transit, site, uplink_ns);
            let width =
                if depths[site] > 3 { self.rng.random_range(shares.widths.0..=shares.widths.1) } else { 1 };
            let mut spine = border;
            for _ in 3..depths[site] {
                spine = self.add_tier(Role::Spine, spine, SPINE_UPLINK_NS, width);
            }
            let mut above = border;
            for (index, (Leaf { plan, cloud }, link_ns)) in leaves.into_iter().zip(links_ns).enumerate() {
                plans.push(plan);
                let Some(index) = index.checked_sub(on_border) else {
                    last_hops.push(border);
                    continue;
                };
                if index % LAST_HOPS_PER_METRO == 0 && cloud {
                    above = self.add_router(Role::Metro, border, CLOUD_UPLINK_NS, true);
                } else if index % LAST_HOPS_PER_METRO == 0 && depths[site] > 2 {
                    above = self.add_tier(Role::Metro, spine, METRO_UPLINK_NS, width);
                }
                last_hops.push(self.add_router(Role::LastHop, above, link_ns, cloud));
            }
            if private[site] {
                let inside = &mut self.network.routers[border.index() + 1..];
                inside.iter_mut().for_each(|router| router.behaviour.private = true);
            }
        }
        (last_hops, plans)
    }

    /// Each site's last hops. A city's last site is its cloud.
    fn settle(&mut self, transit: &Transit, plans: Vec<LastHopPlan>) -> Vec<Vec<Leaf>> {
        let mut leaves: Vec<Vec<Leaf>> = transit.sites.iter().map(|_| Vec::new()).collect();
        for (cloud, plan) in self.pick_clouds(&plans).into_iter().zip(plans) {
            let in_city = (0..leaves.len()).filter(|&site| transit.sites[site].city == plan.city);
            let mut ranked: Vec<_> = in_city.zip(1..).collect();
            let (last, _) = ranked.pop().expect("a city has two sites or more");
            let drawn = ranked.choose_weighted(&mut self.rng, |&(_, rank)| f64::from(rank).powf(CROWDING));
            let site = if cloud { last } else { drawn.expect("a city has two sites or more").0 };
            leaves[site].push(Leaf { plan, cloud });
        }
        leaves
    }

    /// In routers, from the border to a last hop. A site with no ordinary member gets two.
    fn depths(&mut self, shares: Sites, leaves: &[Vec<Leaf>]) -> Vec<u8> {
        let subnets =
            |site: &Vec<Leaf>| site.iter().filter(|it| !it.cloud).map(|it| it.plan.subnets.len()).sum();
        let mut left: Vec<usize> = leaves.iter().map(subnets).collect();
        let mut deep = |&subnets: &usize| match subnets {
            0 => 2,
            _ => self.rng.random_range(shares.deep.0..=shares.deep.1),
        };
        let mut depths: Vec<_> = left.iter().map(&mut deep).collect();
        let mut share_left = 1.0;
        for (depth, share) in (1..).zip(shares.shallow) {
            for (site, picked) in pick(&left, share / share_left, &mut self.rng).into_iter().enumerate() {
                if picked {
                    (depths[site], left[site]) = (depth, 0);
                }
            }
            share_left -= share;
        }
        depths
    }

    /// In a city that is reached through another, its uplinks are the cable between the two.
    fn add_border(&mut self, transit: &Transit, site: usize, uplink_ns: (u32, u32)) -> RouterId {
        let (city, upstream) = (transit.sites[site].city, transit.sites[site].upstreams[0]);
        let uplink_ns =
            within(uplink_ns, &mut self.rng) + self.network.map.one_way_ns(transit.city(upstream), city);
        let place = (city, transit.terminal_of_site(site));
        self.network.add_router_at(Role::Border, place, Fixture::Core.of(upstream), uplink_ns)
    }

    /// Routers side by side, over which flows are spread. Returns the first.
    fn add_tier(&mut self, role: Role, parent: RouterId, uplink_ns: (u32, u32), width: u8) -> RouterId {
        let first = self.add_router(role, parent, uplink_ns, false);
        self.network.widen(first, width);
        first
    }
}
