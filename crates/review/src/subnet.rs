//! Checks a pinned prefix and its gateway against the one thing that no host can move: where a subnet's
//! broadcast address stops.

use std::cmp::Reverse;
use std::net::Ipv4Addr;

use evencast_distance::Ttl;
use futures_util::future::{join_all, join3};
use ipnet::Ipv4Net;

use super::entrance::Entrance;
use super::finding::Outcome::{Agrees, Contradicted, Suspect, Unsettled};
use super::finding::Ruling;
use super::way::RouteToSite;

/// No subnet is sought beyond these lengths.
const WIDEST: u8 = 19;
const NARROWEST: u8 = 29;
/// A brief review objects to a swallowed address only if it finds that so many times.
const BRIEF_TRIALS: usize = 3;
/// How many routers an applicant is taken to play at most.
const MOST_PLAYED: u8 = 8;

/// Some providers drop whatever is sent to an address that ends in 255, well before its subnet.
fn may_be_filtered(address: Ipv4Addr) -> bool {
    address.octets()[3] == 255
}

impl Entrance<'_> {
    pub async fn check_gateway(&self, hosts: &[Ipv4Addr]) -> Ruling {
        let (gateway, blind) = (self.way.address(), RouteToSite::to(self.desk, self.prefix.broadcast()));
        let Some(before) = self.before else {
            return (
                Unsettled,
                format!("the hop before {gateway} is silent, so it cannot be told from a host"),
            );
        };
        let last = before.from;
        if self.prefix.contains(&last) {
            return (Contradicted, format!("{gateway} lies behind {last}, which is in the same subnet"));
        }
        for &host in hosts {
            let way = RouteToSite::to(self.desk, host);
            if way.depth().await == Some(self.depth)
                && way.sure_hop(self.depth - 1).await.is_some_and(|it| it.from == last)
            {
                let text = format!(
                    "{gateway} is a host: {last} passes its probes on, just as it does those for {host}"
                );
                return (Contradicted, text);
            }
        }
        let address = blind.address();
        for way in blind.flows().take(3) {
            if way.hop(self.depth - 1).await.is_some() || way.passes(last, self.depth - 2).await {
                return (
                    Agrees,
                    format!("probes for {gateway} and for the blind address {address} go equally far"),
                );
            }
        }
        let router =
            if self.is_moot(address) { None } else { self.swallower(address, self.way.address()).await };
        let Some(router) = router else {
            return (
                Unsettled,
                format!("probes for the blind address {address} cannot be followed to {gateway}"),
            );
        };
        let text =
            format!("the blind address {address} stops at {router}, and {gateway} lies past that router");
        if may_be_filtered(address) {
            return (
                Suspect,
                format!("{text}; so it is a customer's address, unless a filter drops the blind one"),
            );
        }
        (Contradicted, format!("{text}; so it is a customer's address"))
    }

    pub async fn check_subnet(&self) -> Ruling {
        let (prefix, blind) = (self.prefix, self.prefix.broadcast());
        if self.depth == Ttl::FIRST {
            return (
                Unsettled,
                format!("this host is behind the router of {prefix} itself; review from elsewhere too"),
            );
        }
        let mut wider = self.broadcasts(WIDEST..prefix.prefix_len());
        wider.retain(|it| !self.is_moot(it.broadcast()));
        let narrower = self.broadcasts(prefix.prefix_len() + 1..NARROWEST + 1);
        // Some routers report every probe that expires. One that swallows another address is not of those.
        let is_ordinary = self.expires_at_router(blind).await;
        let (narrower, wider, is_blind) = join3(
            join_all(narrower.into_iter().map(|subnet| self.object_if_narrower(subnet))),
            join_all(wider.into_iter().map(|subnet| self.object_if_wider(subnet, is_ordinary))),
            self.is_blind(blind),
        )
        .await;
        if let Some(objection) = narrower.into_iter().chain(wider).flatten().min_by_key(|it| Reverse(it.0)) {
            return objection;
        }
        if is_ordinary {
            (
                Unsettled,
                format!(
                    "its router does not swallow {blind}, as most would if that were its broadcast address"
                ),
            )
        } else if is_blind {
            (Agrees, format!("its router swallows {blind}, as it would if {prefix} were one subnet"))
        } else {
            (Unsettled, format!("its router is not heard, so nothing shows that {prefix} is one subnet"))
        }
    }

    /// Only the provider could explain why such an address is swallowed, and in a brief review it has given its word.
    fn is_moot(&self, address: Ipv4Addr) -> bool {
        self.desk.is_brief && may_be_filtered(address)
    }

    async fn object_if_narrower(&self, subnet: Ipv4Net) -> Option<Ruling> {
        let (address, prefix) = (subnet.broadcast(), self.prefix);
        self.is_surely_blind(address).await.then_some(())?;
        let text = format!("{address} is swallowed as a broadcast address, so {prefix} is not one subnet");
        // A filter would drop the stated broadcast address too. A brief review may not hear enough to be sure that it does.
        let at_router = RouteToSite::to(self.desk, prefix.broadcast()).at(self.depth);
        if self.is_moot(address) && self.desk.ask(at_router).await.is_none()
            || may_be_filtered(address) && self.is_blind(prefix.broadcast()).await
        {
            return Some((Suspect, format!("{text}, unless a filter drops that address")));
        }
        Some((Contradicted, text))
    }

    /// `is_ordinary` says that the router passes the stated broadcast address on, like any other.
    async fn object_if_wider(&self, subnet: Ipv4Net, is_ordinary: bool) -> Option<Ruling> {
        let (address, prefix, blind) = (subnet.broadcast(), self.prefix, self.prefix.broadcast());
        // The address just below may be a gateway.
        let beside = Ipv4Addr::from_bits(address.to_bits() - 2);
        if is_ordinary && self.is_surely_blind(address).await && self.expires_at_router(beside).await {
            let text = format!(
                "its router swallows {address} and not {blind}, so the subnet is {subnet} and not {prefix}"
            );
            return Some(match may_be_filtered(address) {
                true => (Suspect, format!("{text}, unless a filter drops that address")),
                false => (Contradicted, text),
            });
        }
        if self.desk.is_brief
            || self.desk.ask(RouteToSite::to(self.desk, address).at(self.depth - 1)).await.is_some()
        {
            return None;
        }
        let router = self.swallower(address, beside).await?;
        let text = format!(
            "{router}, on the way there, swallows {address}, as it would if {subnet} were one subnet and the applicant \
             played the routers past it"
        );
        Some((Suspect, text))
    }

    /// The subnets of these lengths around the gateway, one for each broadcast address but the stated one.
    fn broadcasts(&self, lengths: std::ops::Range<u8>) -> Vec<Ipv4Net> {
        let around = lengths.rev().map(|length| Ipv4Net::new_assert(self.way.address(), length).trunc());
        let mut subnets: Vec<_> = around
            .filter(|it| ![self.prefix.broadcast(), self.way.address()].contains(&it.broadcast()))
            .collect();
        subnets.dedup_by_key(|subnet| subnet.broadcast());
        subnets
    }

    async fn expires_at_router(&self, address: Ipv4Addr) -> bool {
        let (way, Some(router)) = (RouteToSite::to(self.desk, address), self.router) else { return false };
        // Under ECMP it answers from several addresses.
        for way in way.flows() {
            match way.hop(self.depth).await {
                Some(hop) if hop.from == router.from => return true,
                Some(_) => {}
                None => break,
            }
        }
        false
    }

    /// Whether the last router gets probes for `address`, and swallows them.
    async fn is_blind(&self, address: Ipv4Addr) -> bool {
        let (way, Some((control, depth))) = (RouteToSite::to(self.desk, address), self.through) else {
            return false;
        };
        if way.hop(self.depth).await.is_some() {
            return false;
        }
        let Some(before) = self.before else { return false };
        way.passes(before.from, self.depth - 1).await
            && self.desk.is_swallowed(way.at(self.depth), control.at(depth)).await
    }

    async fn is_surely_blind(&self, address: Ipv4Addr) -> bool {
        // A brief review does not insist at a busy router, and among thousands of addresses some lose a few replies by chance.
        for _ in 0..if self.desk.is_brief { BRIEF_TRIALS } else { 1 } {
            if !self.is_blind(address).await {
                return false;
            }
        }
        RouteToSite::to(self.desk, address).sure_hop(self.depth).await.is_none()
    }

    /// The router before the gateway that swallows probes for `address` and not those for `control`.
    async fn swallower(&self, address: Ipv4Addr, control: Ipv4Addr) -> Option<Ipv4Addr> {
        let (way, control) = (RouteToSite::to(self.desk, address), RouteToSite::to(self.desk, control));
        let depths = (self.depth - MOST_PLAYED - 1).max(Ttl::FIRST).to(self.depth - 1);
        let hops = join_all(depths.map(async |depth| Some((way.hop(depth).await?, depth)))).await;
        let (last, depth) =
            hops.into_iter().flatten().next_back().filter(|&(_, depth)| depth + 1 < self.depth)?;
        // A router that has no subnet there drops the control as well.
        control.hop(depth + 1).await?;
        for (own, control) in self.way.flows().zip(control.flows()) {
            if own.passes(last.from, depth).await {
                let router = own.hop(depth + 1).await?.from;
                let is_control = control.passes(router, depth + 1).await;
                if is_control && self.desk.is_surely_swallowed(way.at(depth + 1), control.at(depth + 1)).await
                {
                    // Under ECMP, that router may be on a branch which the swallowed probes did not take.
                    return self.always_passes(Some(last.from), router, depth + 1).await.then_some(router);
                }
            }
        }
        None
    }
}
