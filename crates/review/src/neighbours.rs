//! What only the reviews of several sites together can show.

use std::net::Ipv4Addr;

use evencast_distance::Micros;
use evencast_distance::probe::Heard;
use evencast_types::{Anchor, PrefixNote};
use ipnet::Ipv4Net;
use rustc_hash::{FxHashMap, FxHashSet};

use super::finding::Outcome::{Agrees, Contradicted, Suspect, Unsettled};
use super::finding::{Fact, Finding, Ruling, one_way};
use super::host::BRANCHES_APART;
use super::lengths::{BUILDING, SLACK, TOWN};
use super::site::{MOST_REPEATS, Seen};
use super::{Application, Review};

/// The routers that the venue's sites name.
pub struct Stated {
    /// Each last router, and who lists it as an anchor.
    last_routers: FxHashMap<Ipv4Addr, Vec<Ipv4Net>>,
    gateways: FxHashSet<Ipv4Addr>,
}

impl Stated {
    pub fn in_all<'a>(sites: impl Iterator<Item = &'a Application> + Clone) -> Self {
        let notes = sites.map(|site| &site.note);
        let mut last_routers: FxHashMap<_, Vec<_>> =
            notes.clone().filter_map(|note| Some((note.last_router?, Vec::new()))).collect();
        for (prefix, anchor) in
            notes.clone().flat_map(|note| note.anchors.iter().map(|it| (note.prefix, it.address)))
        {
            last_routers.entry(anchor).and_modify(|below| below.push(prefix));
        }
        Self { last_routers, gateways: notes.filter_map(|note| note.gateway).collect() }
    }

    /// Senders never time an anchor that is another site's last router. It tells a sender behind that router
    /// that its way to that site is short, and that the site's last link is no part of it.
    pub fn is_router_above(&self, anchor: Ipv4Addr, own_router: Option<Ipv4Addr>) -> bool {
        self.last_routers.contains_key(&anchor) && Some(anchor) != own_router
    }

    /// So a false last router could cost another site its anchor.
    fn check_claim(&self, note: &PrefixNote, router: &[Heard]) -> Option<Ruling> {
        let stated = note
            .last_router
            .filter(|it| !self.gateways.contains(it) && router.iter().all(|name| name.from != *it))?;
        let below = self.last_routers[&stated].first()?;
        Some((Suspect, format!("{stated} is the anchor of {below}, and senders would stop timing it")))
    }
}

/// The sites behind each last router.
#[derive(Default)]
struct Tenants<'a> {
    by_name: FxHashMap<Ipv4Addr, Vec<(Heard, Ipv4Net)>>,
    /// By the router that they state, with the one that was heard.
    by_statement: FxHashMap<Ipv4Addr, Vec<(Ipv4Net, &'a [Heard])>>,
}

fn has_one_name(router: &[Heard]) -> bool {
    router.len() > MOST_REPEATS && router.iter().all(|name| name.from == router[0].from)
}

impl<'a> Tenants<'a> {
    fn add(&mut self, Application { note, .. }: &Application, router: &'a [Heard]) {
        router.iter().for_each(|&name| self.by_name.entry(name.from).or_default().push((name, note.prefix)));
        if let Some(stated) = note.last_router {
            self.by_statement.entry(stated).or_default().push((note.prefix, router));
        }
    }

    /// Sites reuse private addresses, so one of those names a router only together with its distance.
    fn behind(&self, router: Heard) -> impl Iterator<Item = Ipv4Net> {
        let is_same = move |it: Heard| {
            !router.from.is_private()
                || (it.place() == router.place() && (it.rtt - router.rtt).abs() <= SLACK)
        };
        self.by_name.get(&router.from).into_iter().flatten().filter(move |it| is_same(it.0)).map(|it| it.1)
    }

    /// Senders time the subnets of one router as one, so a false claim to share a far router would be credited.
    fn check_statement(&self, note: &PrefixNote, router: &[Heard]) -> Option<Ruling> {
        let stated = note.last_router?;
        let mates: Vec<_> = self.by_statement[&stated].iter().filter(|mate| mate.0 != note.prefix).collect();
        let is_own = |name: &Heard| router.iter().any(|own| own.from == name.from);
        if let Some((mate, _)) = mates.iter().find(|mate| mate.1.iter().any(is_own)) {
            return Some((
                Agrees,
                format!("{mate} names the router {stated} too, and is seen behind the same one"),
            ));
        }
        // One router may have answered the two from different interfaces, if ECMP spreads the ways to it.
        let is_another = |other: &[Heard]| {
            let is_as_far =
                router.iter().any(|own| other.iter().any(|it| (it.rtt - own.rtt).abs() < BRANCHES_APART));
            !router.is_empty()
                && !other.is_empty()
                && (!is_as_far || (has_one_name(router) && has_one_name(other)))
        };
        Some(match mates.iter().find(|mate| is_another(mate.1)) {
            Some((mate, _)) => {
                (Suspect, format!("{mate} names the router {stated} too, and is seen behind another"))
            }
            None => (Unsettled, format!("nothing shows that it shares {stated} with {}", mates.first()?.0)),
        })
    }
}

/// `others` has the last routers of the sites that are not under review.
pub fn conclude(
    applications: &[Application],
    seen: &[Seen],
    others: &[(&Application, Vec<Heard>)],
    stated: &Stated,
) -> Vec<Review> {
    let mut tenants = Tenants::default();
    applications.iter().zip(seen).for_each(|(site, seen)| tenants.add(site, &seen.router));
    others.iter().for_each(|(site, router)| tenants.add(site, router));
    let slow = slow_anchors(seen);
    // A false gateway lets an applicant forge its last router, which must cost no other site an anchor.
    let is_sound = Seen::is_where_it_says;
    let sound =
        applications.iter().zip(seen).filter(|it| is_sound(it.1)).map(|(site, seen)| (site, &seen.router));
    let slow_hops = slow_hops(applications, seen);
    let mut loaded = Tenants::default();
    for (site, router) in sound.chain(others.iter().map(|(site, router)| (*site, router))) {
        loaded.add(site, &router[..router.len().min(1)]);
    }
    let conclude = |(Application { note, .. }, seen): (&Application, &Seen)| {
        let (Seen { anchors, above, router, .. }, mut review) = (seen, seen.review.clone());
        for mut candidate in anchors.iter().cloned() {
            let (address, own) = (candidate.anchor.address, candidate.round_trip.unwrap_or_default());
            let hops = above.iter().filter(|it| it.0 == address).flat_map(|it| it.1.iter().rev());
            // The signer's own way out passes routers with customers too, and other sites reuse private addresses.
            let mut in_site =
                hops.filter(|hop| !hop.from.is_private() && hop.rtt > TOWN && own - hop.rtt <= BUILDING);
            let tenant = in_site.find_map(|&hop| Some((hop.from, loaded.behind(hop).next()?)));
            if let Some((router, subnet)) = tenant.filter(|_| candidate.ruling.0 == Agrees) {
                let text = format!(
                    "{address} is at or behind {router}, whose uplink a member in {subnet} can fill; list that router only \
 by the address that {subnet} names as its last router"
                );
                candidate.ruling = (Contradicted, text);
            } else if let Some(text) = slow.get(&address).filter(|_| candidate.ruling.0 < Contradicted) {
                candidate.ruling = (Contradicted, text.clone());
            }
            review.findings.push(Finding::on(Fact::Anchor(address), candidate.ruling));
        }
        let is_anchored = anchors.len() > review.passed_over().count();
        if let Some((hop, own)) = seen.before.filter(|_| !is_anchored) {
            let slowness = own.max(slow_hops.get(&hop).copied());
            let stated = note.slow_hop.map(Micros::of);
            review.slow_hop =
                slowness.filter(|&it| it > stated.unwrap_or_default() + SLACK).map(Micros::whole);
            review.findings.push(Finding::on(Fact::HopBefore, check_hop(hop, slowness, stated)));
        }
        let next_door = router.iter().flat_map(|&name| tenants.behind(name));
        review.next_door = next_door.filter(|&subnet| subnet != note.prefix).collect();
        review.next_door.sort_unstable();
        review.next_door.dedup();
        let ruling = stated.check_claim(note, router).or_else(|| tenants.check_statement(note, router));
        review.findings.extend(ruling.map(|ruling| Finding::on(Fact::LastRouter, ruling)));
        review
    };
    applications.iter().zip(seen).map(conclude).collect()
}

/// Too low a figure is credited. Too high a one hides a queue from the site's own senders.
fn check_hop(hop: Ipv4Addr, slowness: Option<Micros>, stated: Option<Micros>) -> Ruling {
    let timed = format!("with no anchor, senders from here time {hop}");
    match (slowness, stated) {
        (Some(late), _) if late > stated.unwrap_or_default() + SLACK => {
            let (us, remedy) = (late.0, "list that as its `slow_hop_us`");
            let text = format!(
                "senders would time {hop}, which answers {us} us late, so the member could gain by loading its \
                 gateway; {remedy}"
            );
            (Suspect, text)
        }
        (_, Some(stated)) if stated > slowness.unwrap_or_default() + SLACK => (
            Unsettled,
            format!(
                "{timed}, which is not seen to be {} us late, as is listed; a loaded gateway hides that",
                stated.0
            ),
        ),
        (Some(_), _) => (Agrees, format!("{timed}, which is as slow as is listed")),
        (None, _) => (Agrees, format!("{timed}, which is not seen to be slow")),
    }
}

/// How much later than a gateway behind it each hop answers. What one site's length adds is no fault of the hop's.
fn slow_hops(applications: &[Application], seen: &[Seen]) -> FxHashMap<Ipv4Addr, Micros> {
    let mut slow = FxHashMap::default();
    for (Application { note, .. }, seen) in applications.iter().zip(seen).filter(|it| it.1.is_where_it_says())
    {
        let Some((hop, Some(overshoot))) = seen.before.filter(|(hop, _)| !hop.is_private()) else { continue };
        if overshoot > Micros::there_and_back(note.last_link.unwrap_or_default()) + SLACK {
            slow.entry(hop).and_modify(|most| *most = overshoot.max(*most)).or_insert(overshoot);
        }
    }
    slow
}

/// An applicant can hide that its anchor is slow, by loading its gateway. An honest gateway behind it cannot.
fn slow_anchors(seen: &[Seen]) -> FxHashMap<Ipv4Addr, String> {
    let mut slow = FxHashMap::default();
    for site in seen.iter().filter(|site| site.is_where_it_says()) {
        for candidate in site.anchors.iter().filter(|it| it.place.is_some() && it.ruling.0 == Contradicted) {
            let later = candidate.round_trip.zip(site.round_trip).map(|(own, gateway)| own - gateway);
            if let Some(later) = later.filter(|&later| later > SLACK) {
                let address = candidate.anchor.address;
                slow.insert(
                    address,
                    format!("{address} answers {} later than a gateway behind it", one_way(later)),
                );
            }
        }
    }
    // No route from inside a site passes its anchor. But a gateway past this host's uplink meets any queue that the anchor does.
    let outside = seen.iter().filter(|it| it.is_where_it_says() && it.before.is_some());
    let nearest = outside.filter_map(|it| it.round_trip).min();
    for candidate in seen.iter().filter(|it| it.is_own).flat_map(|it| &it.anchors) {
        let Anchor { address, length } = candidate.anchor;
        let later = candidate
            .round_trip
            .zip(nearest)
            .map(|(own, gateway)| own - gateway - Micros::there_and_back(length));
        if let Some(later) = later.filter(|&it| it > SLACK && candidate.ruling.0 == Contradicted) {
            slow.insert(
                address,
                format!("{address} answers {} later than this host's own site allows", one_way(later)),
            );
        }
    }
    slow
}
