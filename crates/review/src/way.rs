//! The way to one address, of which only the hops that a check needs are ever probed.

use std::net::Ipv4Addr;

use evencast_distance::Ttl;
use evencast_distance::probe::{Heard, Query};
use futures_util::future::join_all;

use super::desk::ProbeQueue;

/// How many flows are tried where ECMP may explain a difference.
pub const FLOWS: u8 = 6;

#[derive(Clone, Copy)]
pub struct RouteToSite<'a> {
    desk: &'a ProbeQueue,
    query: Query,
}

impl<'a> RouteToSite<'a> {
    /// By echo, whose replies no flood of errors stops.
    pub fn to(desk: &'a ProbeQueue, address: Ipv4Addr) -> Self {
        Self { desk, query: Query::echo(address) }
    }

    /// Some routers hash only ports, which an echo lacks. So every other flow is of UDP.
    pub fn on(self, flow: u8) -> Self {
        let query = match flow % 2 {
            0 => Query::echo(self.address()).repeated(flow),
            _ => Query::closed_port(self.address(), flow),
        };
        Self { query, ..self }
    }

    pub fn flows(self) -> impl Iterator<Item = Self> + Clone {
        (0..FLOWS).map(move |flow| self.on(flow))
    }

    pub fn address(self) -> Ipv4Addr {
        *self.query.to.ip()
    }

    pub fn at(self, depth: Ttl) -> Query {
        self.query.at(depth)
    }

    /// Whatever answers a probe that is not meant to expire.
    pub async fn greet(self) -> Option<Heard> {
        self.desk.ask(self.query).await
    }

    /// The router at which a probe expires.
    pub async fn hop(self, depth: Ttl) -> Option<Heard> {
        (depth > Ttl::ZERO).then_some(())?;
        self.desk.ask(self.at(depth)).await.filter(Heard::expired)
    }

    /// The same, even if that router is flooded.
    pub async fn sure_hop(self, depth: Ttl) -> Option<Heard> {
        (depth > Ttl::ZERO).then_some(())?;
        self.desk.insist(self.at(depth)).await.filter(Heard::expired)
    }

    /// In a brief review, the hops to a router stand in for those to each of the many sites behind it.
    pub async fn hop_towards(desk: &ProbeQueue, router: Ipv4Addr, depth: Ttl) -> Option<Heard> {
        RouteToSite::to(&desk.about(router.into()), router).sure_hop(depth).await
    }

    pub async fn passes(self, router: Ipv4Addr, depth: Ttl) -> bool {
        self.hop(depth).await.is_some_and(|hop| hop.from == router)
    }

    /// Where it passes `router`, which another way has at `depth`. An ECMP branch may have a hop more.
    pub async fn place_of(self, router: Ipv4Addr, depth: Ttl) -> Option<Ttl> {
        for depth in [depth, depth + 1, depth - 1] {
            if self.passes(router, depth).await {
                return Some(depth);
            }
        }
        None
    }

    /// The least TTL with which a probe arrives. The search starts from the length of the way back.
    pub async fn depth(self) -> Option<Ttl> {
        let greeting = self.greet().await.filter(Heard::arrived)?;
        // An error quotes what was left of the probe's TTL.
        if greeting.depth.is_some() {
            return greeting.depth;
        }
        let guess = greeting.place().min(Ttl::DEEPEST);
        let arrives = async |depth| self.desk.ask(self.at(depth)).await.is_some_and(|heard| heard.arrived());
        if arrives(guess).await {
            let mut depth = guess;
            while depth > Ttl::FIRST && arrives(depth - 1).await {
                depth = depth - 1;
            }
            return Some(depth);
        }
        for depth in (guess + 1).to(Ttl::DEEPEST) {
            if arrives(depth).await {
                return Some(depth);
            }
        }
        None
    }

    /// By the ECMP branch with the fewest hops.
    pub async fn least_depth(self) -> Option<Ttl> {
        join_all(self.flows().map(Self::depth)).await.into_iter().flatten().min()
    }
}
