//! Sees whether this host's packets to a member may leave by more than one uplink.
//!
//! Probes and copies are steered to one of them, but a firewall that marks a packet has the kernel route it afresh. So such
//! a host's probes need not go the way of its copies, and it cannot tell that it is fair.

use std::net::SocketAddrV4;

use evencast_proto::fairness::SEVERAL_UPLINKS;
use evencast_sys::host::Routes;
use evencast_types::Roster;

/// About a millisecond of work.
const MEMBERS_PER_TURN: usize = 64;

pub struct UplinkWatch {
    routes: Routes,
    from: SocketAddrV4,
    /// A place among the roster's members.
    next: usize,
    found: Option<SocketAddrV4>,
}

impl UplinkWatch {
    /// The one that was found, and some more.
    fn targets(&mut self, roster: &Roster) -> impl Iterator<Item = SocketAddrV4> {
        let addresses = || roster.members().map(|member| member.address);
        let known = self.found.filter(|&found| addresses().any(|it| it == found));
        let next = Some(self.next + MEMBERS_PER_TURN).filter(|&it| it < roster.ids().len()).unwrap_or(0);
        let first = std::mem::replace(&mut self.next, next);
        known.into_iter().chain(addresses().skip(first).take(MEMBERS_PER_TURN))
    }

    /// `from` is what the node's datagrams leave this host from.
    pub fn open(from: SocketAddrV4) -> Option<Self> {
        let routes = Routes::open().inspect_err(|error| {
            tracing::warn!("cannot see this host's uplinks, for want of netlink: {error}")
        });
        Some(Self { routes: routes.ok()?, from, next: 0, found: None })
    }

    /// Looks at some more members, and again at the one that was found to have several.
    pub fn has_several(&mut self, roster: &Roster) -> bool {
        let (from, targets) = (self.from, Vec::from_iter(self.targets(roster)));
        let found = self.routes.first_with_several_uplinks(from, targets.into_iter());
        if std::mem::replace(&mut self.found, found).is_none() && found.is_some() {
            tracing::warn!("{SEVERAL_UPLINKS}");
        }
        found.is_some()
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::{Member, NodeId, PublicKey, Rules};

    use super::*;
    use crate::probing::tests::ip;

    fn on_a_link() -> (UplinkWatch, Roster) {
        ip("link add out type veth peer name far");
        ip("link set far up");
        ip("link set out up");
        ip("address add 192.0.2.9/24 dev out");
        let (keys, address) = (vec![PublicKey([1; 32])], "198.51.100.7:7400".parse().unwrap());
        let member = Member { id: NodeId(0), name: "a".into(), keys, address, gateway: None };
        let roster = Roster::new("test".into(), [0; 32], Rules::default(), vec![member], Vec::new()).unwrap();
        (UplinkWatch::open("192.0.2.9:7400".parse().unwrap()).unwrap(), roster)
    }

    #[test]
    fn a_rule_by_tos_is_seen_until_a_rule_settles_it() {
        if !evencast_netns::in_isolation() {
            return;
        }
        let (mut watch, roster) = on_a_link();
        for (change, has_several) in [
            ("route add default via 192.0.2.1", false),
            ("route add default via 192.0.2.2 table 100", false),
            ("rule add tos 0x10 table 100 priority 20", true),
            ("rule add from 192.0.2.9 table main priority 10", false),
            ("rule add tos 0x08 fwmark 4 table 100 priority 9", true),
        ] {
            ip(change);
            assert_eq!(watch.has_several(&roster), has_several, "{change}");
        }
    }

    #[test]
    fn a_hash_or_a_mark_that_picks_the_uplink_is_seen_until_a_rule_settles_it() {
        if !evencast_netns::in_isolation() {
            return;
        }
        let (mut watch, roster) = on_a_link();
        std::fs::write("/proc/sys/net/ipv4/nexthop_compat_mode", "0").unwrap();
        for (change, has_several) in [
            ("nexthop add id 1 via 192.0.2.1 dev out", false),
            ("nexthop add id 2 via 192.0.2.2 dev out", false),
            ("nexthop add id 9 group 1", false),
            ("route add default nhid 9", false),
            ("nexthop replace id 9 group 1/2", true),
            ("route replace default nhid 1", false),
            ("route del default", false),
            ("route add default via 192.0.2.1", false),
            ("route replace default nexthop via 192.0.2.1 nexthop via 192.0.2.2", true),
            ("route replace default via 192.0.2.1", false),
            ("rule add fwmark 0x40/0xf0 table 100 priority 20", false),
            ("route add default via 192.0.2.1 table 100", false),
            ("route replace default via 192.0.2.2 table 100", true),
            ("rule add from 192.0.2.9 table main priority 10", false),
            ("rule add not fwmark 0/0xff table 100 priority 9", true),
            ("rule add fwmark 0x80/0x80 table main priority 8", true),
            ("rule del priority 9", false),
            ("rule del priority 8", false),
            ("rule add fwmark 0/1 table main priority 7", false),
            ("rule add fwmark 0/2 table main priority 8", false),
            ("rule add table 100 priority 9", true),
            ("rule del priority 9", false),
            ("rule del priority 8", false),
            ("rule del priority 7", false),
            ("rule add fwmark 1 dport 7400 table 100 priority 9", true),
            ("rule del priority 9", false),
            ("route replace default table 100 nexthop via 192.0.2.1 nexthop via 192.0.2.2", false),
            ("rule add dport 7400 table 100 priority 9", true),
        ] {
            ip(change);
            assert_eq!(watch.has_several(&roster), has_several, "{change}");
        }
    }
}
