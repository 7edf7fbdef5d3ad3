//! The last part of a brief review, which compares the upper hops to each host with those to its gateway.
//!
//! Those routers serve hundreds of sites, and report one probe a second. So each host gets one probe at each depth, and
//! most go unanswered. But an address that is routed out of its subnet passes its holder's own routers at some of those
//! depths, and they have replies to spare.

use std::net::Ipv4Addr;

use evencast_distance::Ttl;
use evencast_distance::probe::Heard;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use rustc_hash::FxHashMap;

use super::desk::ProbeQueue;
use super::entrance::Entrance;
use super::finding::{Fact, Finding};
use super::site::Seen;
use super::way::RouteToSite;
use super::{Application, BRIEF_AT_ONCE, Progress};

/// So many of the hosts that were sighted at one router are examined first. The rest are only if that finds something.
const FIRST_EXAMINED: usize = 2;
/// A router that is foreign to under one in so many of its hosts is on an ECMP branch that their samples have missed.
const RARELY: usize = 4;

/// A router that has answered on the way to a host.
#[derive(Clone, Copy)]
pub struct Sighting {
    site: usize,
    host: Ipv4Addr,
    depth: Ttl,
    hop: Heard,
}

/// Probes the ways to the hosts of these sites, which are given by their places among the `applications`.
pub async fn sight(
    desk: &ProbeQueue,
    applications: &[Application],
    sites: &[(usize, Seen)],
    progress: &Progress,
) -> Vec<Sighting> {
    let probe = async |&(site, Seen { depth: last, .. }): &(usize, Seen)| {
        let Application { hosts, note } = &applications[site];
        let desk = &desk.briefly_about(note);
        let depths = last.into_iter().flat_map(|last| Ttl::FIRST.to(last - 2));
        let probes = depths.flat_map(|depth| hosts.iter().map(move |&host| (host, depth)));
        let sightings = join_all(probes.map(async |(host, depth)| {
            let hop = desk.once(RouteToSite::to(desk, host).at(depth)).await.filter(Heard::expired)?;
            Some(Sighting { site, host, depth, hop })
        }))
        .await;
        progress.advance();
        sightings
    };
    let all = stream::iter(sites.iter().map(probe)).buffered(BRIEF_AT_ONCE).concat().await;
    all.into_iter().flatten().collect()
}

/// Objects to each host that was sighted at a router which no way to its gateway passes.
pub async fn examine(
    desk: &ProbeQueue,
    applications: &[Application],
    sightings: Vec<Sighting>,
    seen: &mut [Seen],
) {
    let mut by_router = FxHashMap::<_, Vec<_>>::default();
    for sighting in sightings {
        by_router.entry(sighting.hop.from).or_default().push(sighting);
    }
    let examine = async |&Sighting { site, host, depth, hop }: &Sighting| {
        let Application { hosts, note } = &applications[site];
        let desk = desk.briefly_about(note);
        let entrance = Entrance::find(&desk, note.prefix, note.gateway, hosts).await?;
        let is_shared = entrance.way.passes(hop.from, depth).await;
        let ruling = if is_shared { None } else { entrance.object_if_foreign(host, hop, depth).await };
        Some((site, Finding::on(Fact::Host(host), ruling?)))
    };
    let examine_router = async |sightings: &Vec<Sighting>| {
        let mut objections = Vec::new();
        for (nth, sighting) in sightings.iter().enumerate() {
            if nth < FIRST_EXAMINED || !objections.is_empty() {
                objections.extend(examine(sighting).await);
            }
        }
        if objections.len() * RARELY < sightings.len() { Vec::new() } else { objections }
    };
    let objections = stream::iter(by_router.values().map(examine_router)).buffered(BRIEF_AT_ONCE);
    for (site, objection) in objections.concat().await {
        let findings = &mut seen[site].review.findings;
        if let Some(finding) = findings.iter_mut().find(|it| it.fact == objection.fact && !it.objects()) {
            *finding = objection;
        }
    }
}
