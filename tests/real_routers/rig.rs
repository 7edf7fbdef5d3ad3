//! A small internet of Linux routers, each in a namespace, with the kernel's default ICMP rate limits.
//!
//! Every site is a host, its last router and a metro router, and all sites meet at one core router.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::process::Command;
use std::time::Duration;

use evencast_colluders::{Fiction, link_peer};
use evencast_netns::{LinkIndex, Namespace, Netlink};

use crate::wires::{Line, Wires};

pub const ACCESS: Duration = Duration::from_micros(100);
pub const HOST_NUMBER: u8 = 10;

/// Runs the named test again in a process with no link to the machine's network. True in that process.
pub fn in_isolation(test: &str) -> bool {
    if std::env::var_os("EVENCAST_ISOLATED").is_some() {
        return true;
    }
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", test, "--nocapture", "--include-ignored"]).env("EVENCAST_ISOLATED", "1");
    assert!(evencast_netns::isolate_child(&mut again).status().unwrap().success());
    false
}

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

struct Machine {
    namespace: Namespace,
    netlink: Netlink,
}

impl Machine {
    fn new(forwards: bool) -> Self {
        let namespace = Namespace::create().unwrap();
        namespace.set_sysctl("ipv4/ip_forward", if forwards { "1" } else { "0" }).unwrap();
        // A colluder may forge any source, and by default Linux drops one that is the router's own.
        for scope in ["all", "default"] {
            namespace.set_sysctl(&format!("ipv4/conf/{scope}/rp_filter"), "0").unwrap();
            namespace.set_sysctl(&format!("ipv4/conf/{scope}/accept_local"), "1").unwrap();
        }
        let netlink = Netlink::open(&namespace).unwrap();
        netlink.set_up(LinkIndex::LOOPBACK).unwrap();
        Self { namespace, netlink }
    }

    fn route(&self, prefix: Ipv4Addr, prefix_len: u8, link: LinkIndex, via: Ipv4Addr) {
        self.netlink.add_route(prefix, prefix_len, link, Some(via)).unwrap();
    }
}

pub struct Rig {
    /// One for each site.
    pub hosts: Vec<Namespace>,
    _routers: Vec<Machine>,
    _wires: Wires,
}

struct Builder {
    hub: Netlink,
    lines: HashMap<u32, Line>,
}

impl Rig {
    pub fn build(sites: &[Site]) -> Self {
        let hub = Netlink::open(&Namespace::current().unwrap()).unwrap();
        let mut builder = Builder { hub, lines: HashMap::new() };
        let core = Machine::new(true);
        let (mut hosts, mut routers) = (Vec::new(), Vec::new());
        for (index, site) in sites.iter().enumerate() {
            let addresses = Addresses(index as u8);
            let (metro, last, host) = (Machine::new(true), Machine::new(true), Machine::new(false));
            builder.join_routers([&core, &metro], addresses, 0, site.trunk);
            builder.join_routers([&metro, &last], addresses, 1, site.uplink);
            builder.attach_host(&last, &host, addresses, site);
            hosts.push(host.namespace);
            routers.extend([metro, last]);
        }
        routers.push(core);
        Self { hosts, _routers: routers, _wires: Wires::start(builder.lines) }
    }
}

impl Builder {
    /// Returns the link as each machine knows it. `liar` runs on the second.
    fn wire(&mut self, ends: [&Machine; 2], delay: Duration, liar: Option<Fiction>) -> [LinkIndex; 2] {
        let [near, far] = [0, 1].map(|end| {
            let (name, machine) = (format!("wire{}", self.lines.len() + end), ends[end]);
            let at_hub = self.hub.add_veth(&name, &name, &machine.namespace).unwrap();
            let link = machine.netlink.index_of(&name).unwrap();
            machine.netlink.finish_checksums(&name).unwrap();
            self.hub.set_up(at_hub).unwrap();
            machine.netlink.set_up(link).unwrap();
            (at_hub, link)
        });
        self.lines.insert(near.0.0, Line { to: far.0, delay, liar });
        self.lines.insert(far.0.0, Line { to: near.0, delay, liar: None });
        [near.1, far.1]
    }

    fn join_routers(&mut self, [upper, lower]: [&Machine; 2], site: Addresses, link: u8, delay: Duration) {
        let [down, up] = self.wire([upper, lower], delay, None);
        upper.netlink.add_address(down, site.on_link(link, 1), 30).unwrap();
        lower.netlink.add_address(up, site.on_link(link, 2), 30).unwrap();
        lower.route(Ipv4Addr::UNSPECIFIED, 0, up, site.on_link(link, 1));
        let ranges: &[u8] = if link == 0 { &[240, 241, 242] } else { &[240, 242] };
        for &range in ranges {
            upper.route(Ipv4Addr::new(range, site.0, 0, 0), 16, down, site.on_link(link, 2));
        }
    }

    fn attach_host(&mut self, router: &Machine, host: &Machine, addresses: Addresses, site: &Site) {
        let [down, up] = self.wire([router, host], ACCESS, site.liar.clone());
        let gateway = addresses.in_subnet(site.gateway);
        router.netlink.add_address(down, addresses.rented(1), 24).unwrap();
        if site.routed_block {
            host.netlink.add_address(up, addresses.host(), 32).unwrap();
            host.netlink.add_address(up, addresses.rented(100), 24).unwrap();
            router.route(addresses.in_subnet(0), site.prefix_len, down, addresses.rented(100));
            router.route(addresses.in_second_block(0), 22, down, addresses.rented(100));
            host.route(Ipv4Addr::UNSPECIFIED, 0, up, addresses.rented(1));
        } else {
            router.netlink.add_address(down, gateway, site.prefix_len).unwrap();
            host.netlink.add_address(up, addresses.host(), site.prefix_len).unwrap();
            host.route(Ipv4Addr::UNSPECIFIED, 0, up, gateway);
        }
        // The liar's kernel answers ARP for the addresses that it poses as.
        if let Some(fiction) = &site.liar {
            let hops = fiction.hops.iter().flat_map(|hop| [hop.address, link_peer(hop.address)]);
            let posed = hops.chain(fiction.gateway).chain([fiction.subnet.broadcast()]);
            for address in posed.filter(|address| address.octets()[1] == addresses.0) {
                let is_taken = [gateway, addresses.rented(1)].contains(&address);
                if !is_taken && address.octets()[3] != 255 && address.octets()[0] != 241 {
                    host.netlink.add_address(up, address, 32).unwrap();
                }
            }
        }
    }
}
