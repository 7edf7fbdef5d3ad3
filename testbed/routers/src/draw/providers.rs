//! What a provider can state of its own site, from its plans alone. How its routers answer is no part of that.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_review::Step;
use evencast_types::{Anchor, PrefixNote};

use crate::plan::{MachineId, Plan, Segment, SegmentId};

/// A provider knows a length to within this, which is 20 km of fibre, and rounds it down.
const STEP_US: u64 = 100;

/// `listed` are all the LANs that the venue lists.
pub fn stated_site(plan: &Plan, lan: SegmentId, listed: &[SegmentId]) -> PrefixNote {
    let router = plan[lan].router();
    let lengths = lengths_above(plan, router);
    let is_anchor = |&(&above, _): &(&MachineId, _)| {
        let is_below_a_customer =
            lengths_above(plan, above).keys().any(|&it| lans_of(plan, it).next().is_some());
        !is_below_a_customer && !has_way_in(plan, router, above)
    };
    let anchor = |(&above, &length): (&MachineId, _)| {
        // An uplink's address may be routed through that uplink alone, so an inner one is better.
        let public = plan.ports_of(above).filter(|(_, port)| !port.addresses[0].is_private());
        let is_outer = |link: SegmentId| {
            plan[link].router() != above || plan[plan[link].ports[1].machine].domain != plan[above].domain
        };
        let address = public.min_by_key(|&(link, _)| is_outer(link))?.1.addresses[0];
        Some(Anchor { address, length: rounded(length) })
    };
    let mut anchors: Vec<_> = lengths.iter().filter(is_anchor).filter_map(anchor).collect();
    let last_router = |router| {
        listed.iter().map(|&lan| &plan[lan]).find(|lan| lan.router() == router).map(Segment::gateway)
    };
    let with_tenants = lengths.iter().filter(|(above, _)| **above != router);
    anchors.extend(with_tenants.filter_map(|(&above, &length)| {
        Some(Anchor { address: last_router(above)?, length: rounded(length) })
    }));
    anchors.sort_by_key(|anchor| anchor.length);
    let has_anchor = |link: &&Segment| {
        let is_it = |address| anchors.first().is_some_and(|it| it.address == address);
        plan.ports_of(link.router()).any(|(_, port)| is_it(port.addresses[0]))
    };
    let inlets = uplinks(plan, router).filter(has_anchor).map(|link| link.ports[1].addresses[0]);
    PrefixNote {
        inlets: inlets.filter(|it| !it.is_private()).collect(),
        pinned: true,
        gateway: Some(plan[lan].gateway()),
        last_link: uplinks(plan, router).map(|link| rounded(link.ports[1].delay)).min(),
        anchors,
        last_router: last_router(router),
        ..PrefixNote::on(plan[lan].prefix)
    }
}

/// The answer to a signer who asks how long a step is on the way to the subnet of `note`. Of several cables it is the
/// longest. The provider knows only the links into its own routers.
pub fn stated_link(plan: &Plan, note: &PrefixNote, step: Step) -> Option<Duration> {
    let domain = plan[plan.segments.iter().find(|lan| lan.prefix == note.prefix)?.router()].domain;
    let has = |router, address: Ipv4Addr| plan.ports_of(router).any(|it| it.1.addresses.contains(&address));
    let links = plan.segments.iter().filter(|link| link.metric.is_some());
    let is_step = |from, to: MachineId| plan[to].domain == domain && has(from, step.from) && has(to, step.to);
    let fits = |link: &&Segment| {
        let [upper, lower] = [0, 1].map(|end| link.ports[end].machine);
        is_step(upper, lower) || is_step(lower, upper)
    };
    links.filter(fits).map(|link| rounded(link.ports[1].delay)).max()
}

fn rounded(length: Duration) -> Duration {
    Duration::from_micros(length.as_micros() as u64 / STEP_US * STEP_US)
}

fn lans_of(plan: &Plan, router: MachineId) -> impl Iterator<Item = &Segment> {
    plan.ports_of(router).map(|(id, _)| &plan[id]).filter(|segment| segment.metric.is_none())
}

fn uplinks(plan: &Plan, router: MachineId) -> impl Iterator<Item = &Segment> {
    let links = plan.ports_of(router).map(|(id, _)| &plan[id]);
    links.filter(move |link| link.metric.is_some() && link.router() != router)
}

/// `router` and the site's routers above it, each with the shortest way down from it.
fn lengths_above(plan: &Plan, router: MachineId) -> BTreeMap<MachineId, Duration> {
    let mut lengths = BTreeMap::from([(router, Duration::ZERO)]);
    for link in uplinks(plan, router).filter(|link| plan[link.router()].domain == plan[router].domain) {
        for (above, length) in lengths_above(plan, link.router()) {
            let length = length + link.ports[1].delay;
            lengths.entry(above).and_modify(|known| *known = length.min(*known)).or_insert(length);
        }
    }
    lengths
}

/// Whether a way from another network reaches `router` without passing `avoided`. One that buys transit from the site
/// comes in from below.
fn has_way_in(plan: &Plan, router: MachineId, avoided: MachineId) -> bool {
    let (mut reached, mut next) = (BTreeSet::from([avoided]), vec![router]);
    while let Some(at) = next.pop() {
        if reached.insert(at) {
            if plan[at].domain != plan[router].domain {
                return true;
            }
            let links = plan.ports_of(at).map(|(id, _)| &plan[id]).filter(|link| link.metric.is_some());
            next.extend(links.flat_map(|link| &link.ports).map(|port| port.machine));
        }
    }
    false
}
