//! Checks that a host is where its subnet is. An address that is routed out of a far subnet would inherit
//! that subnet's distance, and its holder can forge every hop past its own router. So the whole way is compared.

use std::net::Ipv4Addr;

use evencast_distance::probe::Heard;
use evencast_distance::{Micros, Ttl};
use futures_util::future::{join, join_all};

use super::desk::ProbeQueue;
use super::entrance::Entrance;
use super::finding::Outcome::{Agrees, Contradicted, Suspect, Unsettled};
use super::finding::{Ruling, one_way};
use super::way::RouteToSite;

/// Two ECMP branches differ by less, there and back.
pub const BRANCHES_APART: Micros = Micros(12_000);
/// A hop is foreign if this many ways into the subnet do without it.
const FEWEST_WITHOUT: usize = 8;
/// A longer prefix has too few addresses to show every branch of a router that hashes only addresses.
const ROOMY: u8 = 28;

/// What can be said of an address with no facts to hold it against.
pub async fn check_address(desk: &ProbeQueue, host: Ipv4Addr) -> Ruling {
    let way = RouteToSite::to(desk, host);
    let reply = way.greet().await;
    // The last router says the same of a host that is down, but it lets probes expire first.
    if let Some(reply) = reply.filter(Heard::has_no_route)
        && way.place_of(reply.from, reply.place() - 1).await.is_none()
    {
        return (Contradicted, format!("{} has no route to {host}", reply.from));
    }
    match reply.filter(Heard::arrived) {
        Some(reply) => {
            (Agrees, format!("a host answers at {host}, at most {} from here", one_way(reply.rtt)))
        }
        None => (Unsettled, format!("nothing answers ping at {host}, so it may be mistyped")),
    }
}

impl Entrance<'_> {
    pub async fn check_host(&self, host: Ipv4Addr) -> Ruling {
        let (way, gateway) = (RouteToSite::to(self.desk, host), self.way.address());
        // A brief review leaves the upper hops to its sweep.
        let first = if self.desk.is_brief { (self.depth - 1).max(Ttl::FIRST) } else { Ttl::FIRST };
        let depths: Vec<_> = first.to(self.depth - 1).collect();
        let hops = async |way: RouteToSite<'_>| join_all(depths.iter().map(|&depth| way.hop(depth))).await;
        let (own, gateways) = join(hops(way), hops(self.way)).await;
        let is_shared = |hop: &Heard| gateways.iter().flatten().any(|it| it.from == hop.from);
        for (&depth, hop) in depths.iter().zip(&own) {
            if let Some(hop) = hop.filter(|hop| !is_shared(hop))
                && let Some(objection) = self.object_if_foreign(host, hop, depth).await
            {
                return objection;
            }
        }
        let expected = Some(self.depth + 1);
        if way.depth().await.is_some_and(|depth| Some(depth) != expected)
            && let (Some(own), Some(gateways)) = join(way.least_depth(), self.way.least_depth()).await
        {
            if own < gateways {
                return (Suspect, format!("{host} answers after fewer hops than its gateway {gateway}"));
            } else if own != gateways + 1 {
                return (Unsettled, format!("{host} does not answer from just behind {gateway}"));
            }
        }
        let compared = own.iter().flatten().count();
        let outcome = if 2 * compared >= depths.len() { Agrees } else { Unsettled };
        (
            outcome,
            format!(
                "{compared} of the {} hops to {host} answer, and each is on a way to {gateway}",
                depths.len()
            ),
        )
    }

    /// `hop` is on the way to `host`, and has not been seen on the way to the gateway.
    pub async fn object_if_foreign(&self, host: Ipv4Addr, hop: Heard, depth: Ttl) -> Option<Ruling> {
        self.is_foreign(hop, depth).await.then_some(())?;
        let (gateway, router) = (self.way.address(), hop.from);
        let text = format!(
            "the way to {host} leaves the way to {gateway} at {router}, so that address is routed out of its subnet"
        );
        Some((if self.prefix.prefix_len() <= ROOMY { Contradicted } else { Suspect }, text))
    }

    /// Whether no way into the subnet has `hop`, nor one that could be its twin on another ECMP branch.
    async fn is_foreign(&self, hop: Heard, depth: Ttl) -> bool {
        let mut seen: Vec<Heard> = Vec::new();
        for (earlier, way) in self.samples().enumerate() {
            seen.extend(way.hop(depth).await);
            // A brief review does not wait for a busy router, so a silent way may be another branch.
            let has_silence = self.desk.is_brief && seen.len() <= earlier;
            let is_spread = has_silence || seen.iter().any(|it| it.from != seen[0].from);
            let could_be =
                |it: &Heard| it.from == hop.from || (is_spread && (it.rtt - hop.rtt).abs() < BRANCHES_APART);
            if seen.iter().any(could_be) {
                return false;
            }
        }
        seen.len() >= FEWEST_WITHOUT
    }
}
