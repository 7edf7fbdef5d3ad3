//! A network of one shape: every site is a host, its last router and a metro router, and all sites meet
//! at one core router.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_colluders::{Fiction, ForgedHop};
use evencast_types::PrefixNote;
use ipnet::Ipv4Net;

use crate::plan::Block;
use crate::world::{Member, PORT, World};

pub const ACCESS: Duration = Duration::from_micros(100);
pub const HOST_NUMBER: u8 = 10;

/// Site `n` has 240.n.0.0/16 for its hosts, 241.n.0.0/16 for its routers' links, and 242.n.0.0/16 for
/// addresses that it rents out.
#[derive(Clone, Copy)]
pub struct Addresses(pub u8);

impl Addresses {
    pub fn in_subnet(self, number: u8) -> Ipv4Addr {
        Ipv4Addr::new(240, self.0, 0, number)
    }

    pub fn host(self) -> Ipv4Addr {
        self.in_subnet(HOST_NUMBER)
    }

    pub fn rented(self, number: u8) -> Ipv4Addr {
        Ipv4Addr::new(242, self.0, 0, number)
    }

    /// In a second /22 that is routed to a host that has a routed block.
    pub fn in_second_block(self, number: u8) -> Ipv4Addr {
        Ipv4Addr::new(242, self.0, 4, number)
    }

    /// The address from which the last router answers probes that come from outside.
    pub fn last_router(self) -> Ipv4Addr {
        self.on_link(1, 2)
    }

    pub fn is_last_router(self, address: Option<Ipv4Addr>) -> bool {
        [self.last_router(), self.in_subnet(1), self.in_subnet(254)].map(Some).contains(&address)
    }

    fn on_link(self, link: u8, end: u8) -> Ipv4Addr {
        Ipv4Addr::new(241, self.0, link, end)
    }
}

#[derive(Clone)]
pub struct Site {
    pub prefix_len: u8,
    /// The last byte of the gateway's address: 1 or 254.
    pub gateway: u8,
    /// One way, from the core to the metro router, and from there to the last router.
    pub trunk: Duration,
    pub uplink: Duration,
    /// The whole prefix is routed to the host, over a link in the rented range, so nothing is blind.
    pub routed_block: bool,
    pub liar: Option<Fiction>,
}

impl Site {
    pub fn to_last_router(&self) -> Duration {
        self.trunk + self.uplink
    }
}

/// The venue vouches for the honest sites, and a liar has only what probes can prove.
pub fn star(sites: &[Site]) -> World {
    let mut world = World::default();
    let plan = &mut world.plan;
    let core = plan.add_router("core", 0);
    for (at, site) in (0..).map(Addresses).zip(sites) {
        let [metro, last] = ["metro", "last"].map(|role| plan.add_router(role, 0));
        plan.add_link([core, metro], Ipv4Net::new_assert(at.on_link(0, 0), 30), site.trunk);
        plan.add_link([metro, last], Ipv4Net::new_assert(at.on_link(1, 0), 30), site.uplink);
        for range in [at.in_subnet(0), at.rented(0)] {
            plan.blocks.push(Block::Unused {
                prefix: Ipv4Net::new_assert(range, 16),
                router: last,
                tells: true,
            });
        }

        let (prefix, rented) =
            (Ipv4Net::new_assert(at.in_subnet(0), site.prefix_len), Ipv4Net::new_assert(at.rented(0), 24));
        let (host, via) = (plan.add_host(format!("site{}", at.0)), at.rented(100));
        let (lan, addresses, routed) = match site.routed_block {
            true => {
                let blocks = vec![prefix, Ipv4Net::new_assert(at.in_second_block(0), 22)];
                (plan.add_lan(last, rented, at.rented(1)), vec![at.host(), via], blocks)
            }
            false => (plan.add_lan(last, prefix, at.in_subnet(site.gateway)), vec![at.host()], Vec::new()),
        };
        plan.join(lan, host, addresses, ACCESS).liar = site.liar.clone();
        plan.blocks.extend(routed.into_iter().map(|prefix| Block::Routed { prefix, router: last, via }));
        if !site.routed_block {
            plan[lan].second_prefix = Some(Ipv4Net::new_assert(at.rented(1), 24));
        }

        let gateway = site.liar.as_ref().and_then(|fiction| fiction.gateway);
        world.members.push(Member { host, address: at.host(), gateway, trick: None });
        world.facts.extend(site.liar.is_none().then_some(PrefixNote {
            pinned: true,
            last_link: Some(site.uplink),
            ..PrefixNote::on(prefix)
        }));
    }
    world
}

/// The round trip that liars add.
pub const LIE: Duration = Duration::from_millis(30);

pub fn site(prefix_len: u8) -> Site {
    let (trunk, uplink) = (Duration::from_millis(5), Duration::from_micros(300));
    Site { prefix_len, gateway: 1, trunk, uplink, routed_block: false, liar: None }
}

/// A host at `at` that forges `hops`, the last of them [`LIE`] away.
pub fn liar(at: Addresses, prefix_len: u8, hops: &[Ipv4Addr]) -> Site {
    let behind = |depth: usize| if depth + 1 == hops.len() { LIE } else { Duration::from_micros(200) };
    let hops = hops.iter().enumerate().map(|(depth, &address)| ForgedHop { address, behind: behind(depth) });
    let fiction = Fiction {
        address: at.host(),
        port: PORT,
        behind: LIE + ACCESS * 2,
        hops: hops.collect(),
        // The narrowest subnet that it can pose as, whose broadcast address it can claim.
        subnet: format!("{}/29", at.in_subnet(8)).parse().unwrap(),
        gateway: Some(at.in_subnet(9)),
        has_neighbours: false,
    };
    Site { liar: Some(fiction), ..site(prefix_len) }
}
