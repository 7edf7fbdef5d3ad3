//! The review of one site.

use std::net::Ipv4Addr;

use evencast_distance::probe::Heard;
use evencast_distance::{Micros, Ttl};
use evencast_types::PrefixNote;
use futures_util::future::{join_all, join3};

use super::desk::ProbeQueue;
use super::entrance::{Entrance, any_host, find_gateway};
use super::finding::Outcome::{Agrees, Suspect, Unsettled};
use super::finding::{Fact, Finding};
use super::host::{BRANCHES_APART, check_address};
use super::lengths::{Candidate, compare_anchors, time_anchor};
use super::way::RouteToSite;
use super::{Application, Review};

const MOST_WAYS: usize = 12;
pub const MOST_REPEATS: usize = 4;

/// A review, and what the reviews of other sites are held against.
#[derive(Default)]
pub struct Seen {
    pub review: Review,
    pub anchors: Vec<Candidate>,
    /// This host is in it.
    pub is_own: bool,
    /// For each anchor that was found on the way, the hops up to it.
    pub above: Vec<(Ipv4Addr, Vec<Heard>)>,
    /// The last router, by each of its replies.
    pub router: Vec<Heard>,
    /// The depth of the gateway, if that answers.
    pub depth: Option<Ttl>,
    /// The least round trip to the gateway.
    pub round_trip: Option<Micros>,
    /// The hop before the last router, which senders time where there is no anchor, and how slow it is.
    pub before: Option<(Ipv4Addr, Option<Micros>)>,
}

impl Seen {
    /// Only then do its hops and timings count against other sites. A host can forge the hops before itself.
    pub fn is_where_it_says(&self) -> bool {
        let is_doubted = |it: &Finding| it.objects() && it.fact != Fact::LastLink;
        self.round_trip.is_some() && !self.review.findings.iter().any(is_doubted)
    }
}

pub async fn review(desk: &ProbeQueue, Application { hosts, note }: &Application) -> Seen {
    let (prefix, mut seen) = (note.prefix, Seen::default());
    let addresses = join_all(hosts.iter().map(|&host| check_address(desk, host))).await;
    seen.anchors = join_all(note.anchors.iter().map(|&anchor| time_anchor(desk, prefix, anchor))).await;
    let findings = &mut seen.review.findings;
    findings.extend(hosts.iter().zip(addresses).map(|(&host, ruling)| Finding::on(Fact::Host(host), ruling)));
    if prefix.contains(&desk.source) || prefix.addr().is_loopback() {
        let text =
            format!("this host is in {prefix} itself, so it sees no way in; review from elsewhere too");
        findings.push(Finding::on(Fact::Subnet, (Unsettled, text)));
        // The site's own senders hold their uplink against its anchors, so a slow one must be found from here too.
        if !prefix.addr().is_loopback()
            && let Some(entrance) = Entrance::find(desk, prefix, note.gateway, &[]).await
        {
            seen.is_own = true;
            for candidate in &mut seen.anchors {
                entrance.check_anchor(candidate, entrance.round_trip).await;
            }
        }
        return seen;
    }
    if desk.is_brief
        && let Some(top) = note.anchors.last()
        && let Some(depth) = RouteToSite::to(desk, top.address).depth().await
    {
        desk.set_top(top.address, depth);
        seen.anchors.iter_mut().skip(1).for_each(|it| it.is_upper = true);
    }
    if let (None, true, Some(&host)) = (note.gateway, note.pinned, hosts.first()) {
        seen.review.gateway = find_gateway(desk, prefix, host).await;
    }
    let gateway = note.gateway.or(seen.review.gateway);
    let entrance = Entrance::find(desk, prefix, gateway, hosts).await;
    if let Some(gateway) = gateway.filter(|_| !entrance.as_ref().is_some_and(|it| it.is_gateways)) {
        findings.push(Finding::on(
            Fact::Gateway,
            (Unsettled, format!("{gateway} does not answer, so it caps nothing")),
        ));
    }
    let Some(entrance) = entrance else { return seen };

    if entrance.is_gateways {
        let of_hosts = join_all(hosts.iter().map(|&host| entrance.check_host(host)));
        let (of_hosts, gateway, subnet) =
            join3(of_hosts, entrance.check_gateway(hosts), entrance.check_subnet()).await;
        for (finding, (outcome, text)) in findings.iter_mut().zip(of_hosts) {
            if finding.outcome == Agrees || outcome > finding.outcome {
                (finding.outcome, finding.text) = (outcome, text);
            }
        }
        seen.review.gateway.take_if(|_| gateway.0 >= Suspect);
        findings.extend([Finding::on(Fact::Gateway, gateway), Finding::on(Fact::Subnet, subnet)]);
    } else if note.pinned {
        findings.push(Finding::on(Fact::Subnet, entrance.check_subnet().await));
    }

    // One host that is routed elsewhere must not cost its subnet an anchor, so only the slowest counts.
    let greetings = join_all(hosts.iter().map(|&host| RouteToSite::to(desk, host).greet())).await;
    let slowest = greetings.into_iter().flatten().filter(Heard::arrived).map(|heard| heard.rtt).max();
    let is_doubted = findings.iter().any(|it| it.objects() && matches!(it.fact, Fact::Host(_)));
    let limit = entrance.round_trip.into_iter().chain(slowest.filter(|_| !is_doubted)).min();
    for candidate in &mut seen.anchors {
        entrance.check_anchor(candidate, limit).await;
        seen.above
            .extend(entrance.hops_down_to(candidate).await.map(|hops| (candidate.anchor.address, hops)));
    }
    compare_anchors(&mut seen.anchors);
    seen.review.step = entrance.step_into(&seen.anchors).await;
    if let Some(link) = note.last_link {
        findings
            .push(Finding::on(Fact::LastLink, entrance.check_last_link(link, &seen.anchors, limit).await));
        if note.anchors.is_empty() && entrance.is_gateways && !findings.iter().any(Finding::objects) {
            seen.review.anchor = entrance.propose_anchor(link, limit).await;
        }
    }
    let link = note.last_link.unwrap_or_default();
    if let Some(before) = entrance.before.filter(|_| gateway.is_some()) {
        // Senders time that hop only where there is no anchor.
        let is_moot = desk.is_brief && seen.anchors.iter().any(|it| it.ruling.0 == Agrees);
        seen.before = Some((before.from, if is_moot { None } else { entrance.overshoot(link, limit).await }));
    }
    if let Some((way, depth)) = entrance.through {
        seen.router = names_of_router(desk, note, way.address(), depth).await;
        // A flood lets only the insistent probes through.
        seen.router.extend(entrance.router.filter(|_| seen.router.is_empty()));
    }
    if entrance.is_gateways {
        entrance.check_inlets(note, &mut seen);
    }
    seen.round_trip = entrance.round_trip;
    seen.depth = entrance.is_gateways.then_some(entrance.depth);
    seen
}

/// The last router of a site that is not under review, if one of `applicants` may be behind it too.
pub async fn router_of(
    desk: &ProbeQueue,
    site: &Application,
    applicants: &[(&Application, &Seen)],
) -> Vec<Heard> {
    let Application { hosts, note } = site;
    if applicants.iter().all(|(_, seen)| seen.router.is_empty()) {
        return Vec::new();
    }
    let gateway = note.gateway.map(|gateway| (RouteToSite::to(desk, gateway), 0));
    for (way, past_router) in
        gateway.into_iter().chain(hosts.first().map(|&host| (RouteToSite::to(desk, host), 1)))
    {
        let Some(reply) = way.greet().await.filter(Heard::arrived) else { continue };
        let may_share = |(applicant, seen): &(&Application, &Seen)| {
            seen.router.iter().any(|name| (name.rtt - reply.rtt).abs() < BRANCHES_APART)
                || (note.last_router.is_some() && note.last_router == applicant.note.last_router)
        };
        if applicants.iter().any(may_share)
            && let (Some(host), Some(depth)) =
                (any_host(note.prefix, way.address(), hosts), way.depth().await)
        {
            return names_of_router(desk, note, host, depth - past_router).await;
        }
    }
    Vec::new()
}

/// A router answers from the interface that a probe came in by, which under ECMP differs by flow and by address.
/// More ways are tried only while they show that.
async fn names_of_router(desk: &ProbeQueue, note: &PrefixNote, host: Ipv4Addr, depth: Ttl) -> Vec<Heard> {
    let beside = (1..).map(|bits| Ipv4Addr::from_bits(host.to_bits() ^ bits)).take(MOST_WAYS);
    let is_hosts = |&it: &Ipv4Addr| {
        note.prefix.network() < it && it < note.prefix.broadcast() && Some(it) != note.gateway
    };
    let beside = beside.filter(is_hosts).chain(std::iter::repeat(host));
    let ways = [host].into_iter().chain(beside).zip(0..).map(|(to, flow)| RouteToSite::to(desk, to).on(flow));
    let (mut names, mut repeats) = (Vec::<Heard>::new(), 0);
    for way in ways.take(MOST_WAYS) {
        match way.hop(depth).await {
            // On a branch with a hop more, it is the router before.
            Some(hop) if names.iter().all(|name| name.from != hop.from) => {
                names.extend(way.hop(depth + 1).await.is_none().then_some(hop));
            }
            hop => {
                names.extend(hop);
                repeats += 1;
            }
        }
        if repeats == MOST_REPEATS || depth == Ttl::FIRST {
            break;
        }
    }
    names
}
