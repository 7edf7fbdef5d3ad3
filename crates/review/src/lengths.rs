//! Checks what senders will add up: the round trip to an anchor or to the hop before the last router, and
//! the length that is vouched for from there.
//!
//! An applicant can make its own router answer late, and never early. So probes can show that a length is too
//! long, and never that it is true.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::Anchor;
use futures_util::future::{join, join_all};
use ipnet::Ipv4Net;

use super::desk::{ProbeQueue, Timing};
use super::entrance::Entrance;
use super::finding::Outcome::{Agrees, Contradicted, Suspect, Unsettled};
use super::finding::{Ruling, one_way};
use super::step::Step;
use super::way::{FLOWS, RouteToSite};

/// Routers take a while to answer, and lengths are rounded down.
pub const SLACK: Micros = Micros(600);
/// A signer may be inside the site of a router that is this near, there and back.
pub const TOWN: Micros = Micros(20_000);
/// Two routers of one building are nearer to each other, there and back.
pub const BUILDING: Micros = Micros(2000);
const ECHOES_TO_A_HOP: u8 = 16;

/// An anchor that has been timed.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub anchor: Anchor,
    pub ruling: Ruling,
    /// Its least round trip.
    pub round_trip: Option<Micros>,
    /// Its depth on the way to the subnet, if it was found there.
    pub place: Option<Ttl>,
    /// Its reply there.
    pub heard: Option<Heard>,
    /// It may be sought on the way to the hop before the last router, which many sites share.
    pub is_upper: bool,
}

impl Candidate {
    /// The round trip to the subnet's router, as a sender would work it out from this anchor.
    pub fn implied(&self) -> Option<Micros> {
        Some(self.round_trip? + Micros::there_and_back(self.anchor.length))
    }
}

/// What can be said of an anchor without knowing the way to its subnet.
pub async fn time_anchor(desk: &ProbeQueue, prefix: Ipv4Net, anchor: Anchor) -> Candidate {
    let address = anchor.address;
    let timing = desk.time_anchor(address).await;
    let (is_sparse, Timing { sent, round_trips }) = (timing.is_sparse(), timing);
    let ruling = match round_trips.len() {
        _ if prefix.contains(&address) => (
            Contradicted,
            format!("{address} is on the member's own LAN, where the member can answer for it"),
        ),
        0 => (Contradicted, format!("{address} does not answer ping")),
        heard if is_sparse => (
            Contradicted,
            format!("{address} answers only {heard} of {sent} pings in about a second, too few for a venue"),
        ),
        _ => (
            Unsettled,
            format!("{address} answers ping, but nothing in {prefix} does, so the two cannot be compared"),
        ),
    };
    Candidate {
        anchor,
        ruling,
        round_trip: round_trips.into_iter().min(),
        place: None,
        heard: None,
        is_upper: false,
    }
}

/// An anchor that seems farther than another makes it out is slow, or on a detour. Either would be credited.
pub fn compare_anchors(candidates: &mut [Candidate]) {
    let sound = candidates.iter().filter(|it| it.ruling.0 == Agrees);
    let Some((least, best)) = sound.filter_map(|it| Some((it.implied()?, it.anchor.address))).min() else {
        return;
    };
    for candidate in candidates.iter_mut().filter(|it| it.ruling.0 == Agrees) {
        // From inside the site, the way to a higher anchor is a little longer than the way to the subnet.
        let slack = if least <= TOWN { SLACK * 2 } else { SLACK };
        if let Some(excess) = candidate.implied().map(|it| it - least).filter(|&excess| excess > slack) {
            let (address, excess) = (candidate.anchor.address, one_way(excess));
            let text = format!(
                "{address} puts the subnet {excess} farther than {best} does: it is slow, or a length is wrong"
            );
            candidate.ruling = (Suspect, text);
        }
    }
}

impl Entrance<'_> {
    /// `limit` is the least round trip to the subnet.
    pub async fn check_anchor(&self, candidate: &mut Candidate, limit: Option<Micros>) {
        let (address, way) = (candidate.anchor.address, RouteToSite::to(self.desk, candidate.anchor.address));
        let Some(depth) = way.depth().await.filter(|_| candidate.ruling.0 < Suspect) else { return };
        if let Some(router) = self.router.filter(|_| depth > self.depth && self.depth > Ttl::FIRST)
            && way.passes(router.from, self.depth).await
        {
            let text =
                format!("{address} lies behind the member's own router, where the member can delay it");
            candidate.ruling = (Contradicted, text);
            return;
        }
        let mut round_trips = self.desk.time_anchor(address).await.round_trips;
        let mut objection = self.object_to(candidate, depth, &round_trips, limit).await;
        if objection.is_some() {
            candidate.is_upper = false;
            // Linux sends all echoes to one address by one branch, which may be a slow one.
            let by_udp = (0..FLOWS).map(|flow| self.desk.ask(Query::closed_port(address, flow)));
            round_trips
                .extend(join_all(by_udp).await.into_iter().flatten().filter(Heard::arrived).map(|it| it.rtt));
            candidate.round_trip = round_trips.iter().copied().min();
            let depth = way.least_depth().await.unwrap_or(depth);
            objection = self.object_to(candidate, depth, &round_trips, limit).await;
        }
        let length = candidate.anchor.length.as_micros();
        candidate.ruling = match objection {
            Some(_) if self.may_be_below(candidate, depth, limit).await => (
                Unsettled,
                format!("this host may be below {address} in the same site; review from elsewhere too"),
            ),
            Some(text) => (Contradicted, text),
            None if candidate.place.is_none() => (
                Unsettled,
                format!("{address} answers, but no hop on the way to the subnet is seen to be it"),
            ),
            None => (
                Agrees,
                format!("{address} is on the way, is not seen to be slow, and leaves room for {length} us"),
            ),
        };
    }

    async fn object_to(
        &self,
        candidate: &mut Candidate,
        depth: Ttl,
        round_trips: &[Micros],
        limit: Option<Micros>,
    ) -> Option<String> {
        let (address, way) = (candidate.anchor.address, RouteToSite::to(self.desk, candidate.anchor.address));
        let (own, implied) = (candidate.round_trip?, candidate.implied()?);
        let is_past = match self.before {
            _ if depth < self.depth => false,
            Some(before) => {
                depth > self.depth + 1 || way.place_of(before.from, self.depth - 1).await.is_some()
            }
            None => depth > self.depth,
        };
        if is_past {
            let or = if own <= TOWN { ", or else it is slow" } else { "" };
            return Some(format!(
                "{address} is not above the last link, in which the member can hold a queue{or}"
            ));
        }
        // The hops at its depth, give or take one that an ECMP branch has more.
        let last = self.depth - 1;
        let mut hops = Vec::new();
        for place in [depth, depth - 1, depth + 1].map(|place| place.min(last)) {
            let hop =
                match self.before.filter(|it| candidate.is_upper && place < last && !it.from.is_private()) {
                    Some(before) => RouteToSite::hop_towards(self.desk, before.from, place).await,
                    None if hops.is_empty() => self.way.sure_hop(place).await,
                    None => self.way.hop(place).await,
                };
            // The hop above could pass for a silent anchor beside it.
            if self.desk.is_brief && hops.is_empty() && hop.is_none() {
                hops.push(hop);
                break;
            }
            hops.push(hop);
            let is_it = |hop: Heard| {
                hop.from == address || round_trips.iter().any(|&it| (it - hop.rtt).abs() <= SLACK)
            };
            if hop.is_some_and(is_it) {
                (candidate.place, candidate.heard) = (Some(place), hop);
                break;
            }
        }
        if let Some(limit) = limit.filter(|&limit| implied > limit + SLACK) {
            let excess = one_way(implied - limit);
            return Some(if own > limit + SLACK {
                format!("{address} answers {} later than the subnet behind it", one_way(own - limit))
            } else {
                format!(
                    "{address} and its length put the subnet {excess} too far: it is slow, or the length is too long"
                )
            });
        }
        if let Some(before) = self.before.filter(|before| depth < last && own > before.rtt + SLACK) {
            return Some(format!(
                "{address} answers {} later than {}, behind it",
                one_way(own - before.rtt),
                before.from
            ));
        }
        // A hop may be slower to report an expired probe than to answer an echo.
        let hop = hops[0].filter(|_| candidate.place.is_none())?;
        let is_off = own > hop.rtt || limit.is_some_and(|limit| implied + SLACK < limit);
        is_off.then(|| {
            format!("{address} is not on the way to the subnet, which has {} in its place", hop.from)
        })
    }

    /// The three hops above an anchor that has been found on the way, and then its own.
    pub async fn hops_down_to(&self, candidate: &Candidate) -> Option<Vec<Heard>> {
        let (address, place) = (candidate.anchor.address, candidate.place?);
        let hops = if self.desk.is_brief {
            let depth = RouteToSite::to(self.desk, address).depth().await?;
            let above = (depth - 3).max(Ttl::FIRST).to(depth - 1);
            let mut hops = join_all(above.map(|it| RouteToSite::hop_towards(self.desk, address, it))).await;
            hops.push(candidate.heard);
            hops
        } else {
            join_all((place - 3).max(Ttl::FIRST).to(place).map(|depth| self.way.hop(depth))).await
        };
        Some(hops.into_iter().flatten().collect())
    }

    /// From inside a site, the way to a true anchor goes up from a fork, and the way to the subnet goes down.
    async fn may_be_below(&self, candidate: &Candidate, depth: Ttl, limit: Option<Micros>) -> bool {
        let (way, length) = (
            RouteToSite::to(self.desk, candidate.anchor.address),
            Micros::there_and_back(candidate.anchor.length),
        );
        let Some(own) = candidate.round_trip.filter(|&own| own <= TOWN + length) else { return false };
        for depth in Ttl::FIRST.to(depth.min(self.depth) - 1).rev() {
            // The ways may part at a router that is silent.
            let (Some(up), Some(down)) = join(way.hop(depth), self.way.hop(depth)).await else { return true };
            if up.from == down.from {
                let fork = up.rtt.min(down.rtt);
                let around = limit.map(|limit| (own - fork) + (limit - fork));
                // An anchor of no length is beside the subnet, and only this host's own routers can be below it.
                let has_room = length > Micros::ZERO || depth <= Ttl(2);
                return has_room
                    && own - fork <= length + SLACK
                    && around.is_none_or(|it| length <= it + SLACK * 2);
            }
        }
        self.depth > Ttl::FIRST || own - limit.unwrap_or_default() <= length + SLACK
    }

    /// `anchors` have been checked.
    pub async fn check_last_link(
        &self,
        link: Duration,
        anchors: &[Candidate],
        limit: Option<Micros>,
    ) -> Ruling {
        let (vouched, us) = (Micros::there_and_back(link), link.as_micros());
        let (Some(before), Some(limit)) = (self.before, limit) else {
            return (
                Unsettled,
                format!("the last link cannot be timed from here, so nothing shows that it is {us} us"),
            );
        };
        let mut near = before.rtt;
        if near + vouched > limit + SLACK {
            near = self.time_hop(before, self.depth - 1).await;
        }
        let (seen, hop) = (one_way(limit - near), before.from);
        if near + vouched <= limit + SLACK {
            return (
                Unsettled,
                format!(
                    "the last link looks like {seen}, which leaves room for {us} us; a held queue looks the same"
                ),
            );
        }
        let mut above = anchors.iter().filter(|it| it.ruling.0 == Agrees);
        // Only its own slowness can put a hop farther away than the router behind it.
        if near > limit + SLACK || vouched <= SLACK || above.clone().any(|it| it.anchor.length >= link) {
            return (
                Unsettled,
                format!("{hop} is slow to answer, so the last link after it cannot be timed"),
            );
        }
        if near <= TOWN && above.next().is_none() {
            let text = format!(
                "the link from {hop} takes at most {seen}, and {us} us is vouched for; this host may come in by another link than most"
            );
            // A host whose own router is next to that one may well lie below it.
            return (if self.depth - 1 == Ttl::FIRST { Unsettled } else { Suspect }, text);
        }
        (
            Contradicted,
            format!("the last link takes at most {seen}, unless {hop} is slow, and {us} us is vouched for"),
        )
    }

    /// By how much the hop before the last router and the last link together overshoot that router. Replies that come
    /// back another way can be late too, so this counts only those that pass one router fewer than the gateway's do.
    pub async fn overshoot(&self, link: Duration, limit: Option<Micros>) -> Option<Micros> {
        let (before, limit, gateway) = (self.before?, limit?, self.way.greet().await?);
        // A signer in the same city may come in by a shorter link than the vouched one.
        let link = if limit > TOWN { Micros::there_and_back(link) } else { Micros::ZERO };
        if before.hops_back + 1 + u8::from(!self.is_gateways) != gateway.hops_back
            || before.rtt + link <= limit + SLACK
        {
            return None;
        }
        let hop = self.time_hop(before, self.depth - 1).await;
        // So may a transit customer of the site, which comes in from below. A slow hop would seldom match so closely.
        if link > BUILDING * 2 && (Micros::ZERO..=BUILDING).contains(&(limit - hop)) {
            return None;
        }
        let implied = hop + link;
        let excess = Some(implied - limit).filter(|&excess| excess > SLACK)?;
        // All of the hop's replies may come back by a slower ECMP branch. Some flow to the gateway is then just as late.
        let is_branch =
            self.by_flows(self.way.address()).await.iter().any(|&it| (it - implied).abs() <= SLACK)
                || excess <= self.branches_to(before.from).await + SLACK;
        (!is_branch).then_some(excess)
    }

    async fn by_flows(&self, router: Ipv4Addr) -> Vec<Micros> {
        let flows = (0..2 * FLOWS).map(|flow| Query::closed_port(router, flow));
        let mut replies = join_all(flows.clone().map(|it| self.desk.ask(it))).await;
        // A flood must not pass a slower cable off as a slow router.
        let are_few = replies.iter().flatten().count() < FLOWS.into();
        if are_few && self.desk.insist(Query::closed_port(router, 0)).await.is_some() {
            replies = join_all(flows.map(|it| self.desk.insist(it))).await;
        }
        replies.into_iter().flatten().filter(Heard::arrived).map(|it| it.rtt).collect()
    }

    /// The most that ECMP branches add on the way to a router. Its replies may all come back by those, whatever the flow.
    async fn branches_to(&self, router: Ipv4Addr) -> Micros {
        let round_trips = if router.is_private() { Vec::new() } else { self.by_flows(router).await };
        // A reply that was held is late by an amount of its own.
        let recurs = |rtt: &&Micros| {
            round_trips.iter().filter(|&&it| (it - **rtt).abs() * 2 <= Micros::NOISE).count() > 1
        };
        let ends = round_trips.iter().filter(recurs).max().zip(round_trips.iter().min());
        ends.map(|(&slowest, &quickest)| slowest - quickest).filter(|&it| it > SLACK).unwrap_or_default()
    }

    /// The link into the highest anchor, or with none into the hop before the last router. A member that makes its
    /// gateway just as late hides a slow router there from every probe.
    pub async fn step_into(&self, anchors: &[Candidate]) -> Option<Step> {
        let (to, round_trip, hops_back, place) = match anchors.iter().rfind(|it| it.ruling.0 == Agrees) {
            Some(it) => {
                let reply = RouteToSite::to(self.desk, it.anchor.address).greet().await?;
                (it.anchor.address, it.round_trip?, reply.hops_back, it.place?)
            }
            None => self.before.map(|it| (it.from, it.rtt, it.hops_back, self.depth - 1))?,
        };
        let from = if self.desk.is_brief && !to.is_private() {
            RouteToSite::hop_towards(self.desk, to, RouteToSite::to(self.desk, to).depth().await? - 1).await?
        } else {
            self.way.sure_hop(place - 1).await?
        };
        let (seems, comes_back_alike) = ((round_trip - from.rtt).one_way(), from.hops_back + 1 == hops_back);
        let branches = if seems * 2 > SLACK.whole() { self.branches_to(to).await } else { Micros::ZERO };
        Some(Step { from: from.from, to, seems, comes_back_alike, branches: branches.whole() })
    }

    /// By the quickest of several flows.
    async fn time_hop(&self, hop: Heard, depth: Ttl) -> Micros {
        let others = join_all(self.samples().map(|way| way.hop(depth))).await;
        // It answers from the address of the cable that a probe came in by.
        let is_it = |it: &Heard| it.from == hop.from || it.hops_back == hop.hops_back;
        let errors = others.into_iter().flatten().filter(is_it).map(|it| it.rtt);
        let echoes =
            if hop.from.is_private() { Vec::new() } else { self.desk.echo(hop.from, ECHOES_TO_A_HOP).await };
        errors.chain(echoes).fold(hop.rtt, Micros::min)
    }

    /// The hop before the last router, if it could be an anchor. Only the provider can say that it lasts.
    pub async fn propose_anchor(&self, link: Duration, limit: Option<Micros>) -> Option<Anchor> {
        let before = self.before.filter(|before| !before.from.is_private() && self.depth > Ttl(3))?;
        // Before a long last link comes another provider's router, which not every way passes.
        if Micros::there_and_back(link) > TOWN || !self.always_passes(None, before.from, self.depth - 1).await
        {
            return None;
        }
        let mut candidate =
            time_anchor(self.desk, self.prefix, Anchor { address: before.from, length: link }).await;
        self.check_anchor(&mut candidate, limit).await;
        (candidate.ruling.0 == Agrees).then_some(candidate.anchor)
    }
}
