use std::time::Duration;

use evencast_netns::{FrameSender, Mac, Namespace, Netlink};
use evencast_types::{Member, NodeId, PublicKey, Rules};

use super::*;
use crate::probing::tests::{ip, join_a_link, redirect, redirect_the_gateway};

fn on_a_link() -> (UplinkWatch, Roster) {
    join_a_link();
    ip("route del default");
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
        assert_eq!(
            watch.doubt(Instant::ZERO, &roster) == Some(UplinkDoubt::Several),
            has_several,
            "{change}"
        );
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
        assert_eq!(
            watch.doubt(Instant::ZERO, &roster) == Some(UplinkDoubt::Several),
            has_several,
            "{change}"
        );
    }
}

const OWN_MAC: Mac = [2, 0, 0, 0, 0, 9];
const NEIGHBOURS_MAC: Mac = [2, 0, 0, 0, 0, 66];

/// A host whose gateway is Linux in another namespace, and on whose link a neighbour can send any frame.
struct SharedLink {
    watch: UplinkWatch,
    roster: Roster,
    gateway: Namespace,
    now: Instant,
}

impl SharedLink {
    fn new() -> Self {
        let (watch, roster) = on_a_link();
        let gateway = Namespace::create().unwrap();
        ip("route add default via 192.0.2.1");
        ip(&format!("link set far netns /proc/{}/fd/{}", std::process::id(), gateway.descriptor()));
        let link = Self { watch, roster, gateway, now: Instant::ZERO };
        link.at_gateway("link set far address 02:00:00:00:00:01 up");
        link.at_gateway("address add 192.0.2.1/24 dev far");
        ip("neighbour replace 192.0.2.1 dev out lladdr 02:00:00:00:00:01 nud stale");
        link
    }

    fn at_gateway(&self, words: &str) {
        self.gateway.run(|| ip(words)).unwrap();
    }

    fn send(&self, from: Mac, kind: [u8; 2], payload: &[u8]) {
        let far = Netlink::open(&self.gateway).unwrap().index_of("far").unwrap();
        let frame = [&OWN_MAC[..], &from, &kind, payload].concat();
        assert_eq!(self.gateway.run(FrameSender::open).flatten().unwrap().send([(far, &frame[..])]), 0);
    }

    fn claim(&self, address: [u8; 4]) {
        let reply = [&[0, 1, 8, 0, 6, 4, 0, 2][..], &NEIGHBOURS_MAC, &address, &OWN_MAC, &[192, 0, 2, 9]];
        self.send(NEIGHBOURS_MAC, [8, 6], &reply.concat());
    }

    fn pass_on_an_echo_of(&self, address: [u8; 4]) {
        let packet = crate::probing::tests::icmp(address, &[0; 8]);
        self.send(NEIGHBOURS_MAC, [8, 0], &packet);
    }

    /// Over veth, every answer has come by the time that its question has been sent.
    #[track_caller]
    fn expect(&mut self, doubt: Option<UplinkDoubt>) {
        self.now += Duration::from_millis(500);
        assert_eq!(self.watch.doubt(self.now, &self.roster), doubt);
    }

    fn checked() -> Self {
        let mut link = Self::new();
        link.expect(Some(UplinkDoubt::Unchecked));
        for _ in 0..12 {
            link.expect(None);
        }
        link
    }
}

#[test]
fn a_redirect_is_seen_until_it_is_flushed() {
    if !evencast_netns::in_isolation() {
        return;
    }
    let mut link = SharedLink::checked();
    link.send(NEIGHBOURS_MAC, [8, 0], &redirect([198, 51, 100, 7]));
    link.expect(Some(UplinkDoubt::Redirected));
    ip("route flush cache");
    link.expect(None);
}

#[test]
fn a_host_whose_packets_cannot_name_a_secret_address_doubts_what_a_redirect_may_move() {
    if !evencast_netns::in_isolation() {
        return;
    }
    let (mut watch, roster) = on_a_link();
    let mut is_doubted = || watch.doubt(Instant::ZERO, &roster) == Some(UplinkDoubt::Redirected);
    ip("route add 198.51.100.0/24 via 192.0.2.1");
    assert!(!is_doubted());
    redirect_the_gateway();
    assert!(is_doubted());

    ip("route replace 198.51.100.0/24 via 10.0.0.1 dev out onlink");
    assert!(is_doubted());
    for link in ["all", "out"] {
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{link}/accept_redirects"), "0").unwrap();
    }
    assert!(!is_doubted());
}

#[test]
fn a_neighbours_claim_to_be_the_gateway_counts_for_a_minute() {
    if !evencast_netns::in_isolation() {
        return;
    }
    let mut link = SharedLink::checked();
    link.claim([192, 0, 2, 66]);
    link.expect(None);
    // The kernel's entry is true again before the next look.
    link.claim([192, 0, 2, 1]);
    ip("neighbour replace 192.0.2.1 dev out lladdr 02:00:00:00:00:01 nud stale");
    link.expect(Some(UplinkDoubt::Contested));
    link.now += Duration::from_secs(59);
    link.expect(Some(UplinkDoubt::Contested));
    link.now += Duration::from_secs(1);
    link.expect(None);

    ip("neighbour replace 192.0.2.1 dev out lladdr 02:00:00:00:00:01 nud permanent");
    link.expect(None);
    link.claim([192, 0, 2, 1]);
    link.expect(None);
}

#[test]
fn the_true_gateway_contests_an_entry_that_was_forged_before_the_start() {
    if !evencast_netns::in_isolation() {
        return;
    }
    let mut link = SharedLink::new();
    ip("neighbour replace 192.0.2.1 dev out lladdr 02:00:00:00:00:42 nud reachable");
    link.expect(Some(UplinkDoubt::Unchecked));
    link.expect(Some(UplinkDoubt::Contested));
}

#[test]
fn a_far_reply_that_a_neighbour_hands_over_is_seen_unless_the_operator_has_named_that_router() {
    if !evencast_netns::in_isolation() {
        return;
    }
    let mut link = SharedLink::checked();
    link.pass_on_an_echo_of([192, 0, 2, 66]);
    link.expect(None);
    link.pass_on_an_echo_of([198, 51, 100, 1]);
    link.expect(Some(UplinkDoubt::Contested));

    ip("neighbour replace 192.0.2.66 dev out lladdr 02:00:00:00:00:42 nud permanent");
    link.now += Duration::from_secs(60);
    link.expect(None);
    link.pass_on_an_echo_of([198, 51, 100, 1]);
    link.expect(None);
}

#[test]
fn a_gateway_that_never_sends_from_its_own_link_address_is_not_doubted() {
    if !evencast_netns::in_isolation() {
        return;
    }
    let mut link = SharedLink::new();
    link.gateway.set_sysctl("ipv4/icmp_echo_ignore_all", "1").unwrap();
    link.expect(Some(UplinkDoubt::Unchecked));
    link.pass_on_an_echo_of([198, 51, 100, 1]);
    link.expect(None);
}

#[test]
#[should_panic(expected = "open bug 185.2")]
fn forged_arp_moves_no_copy() {
    // That returns only if the isolated run has failed as expected.
    assert!(evencast_netns::in_isolation(), "open bug 185.2");
    let link = SharedLink::checked();
    let next_hop = || {
        let (from, to) = (link.watch.from, link.roster.members().map(|it| it.address));
        link.watch.routes.exits(from, to)[0].hop.unwrap().mac
    };
    let gateway = next_hop();
    std::fs::write("/proc/sys/net/ipv4/neigh/out/locktime", "0").unwrap();
    std::thread::sleep(Duration::from_millis(20));
    link.claim([192, 0, 2, 1]);
    assert_eq!(next_hop(), gateway, "open bug 185.2");
}
