//! A host with two uplinks, whose roster address leaves by the one that is not its default.

use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::time::Duration;

use evencast_distance::packet::{Tag, echo_probe, parse_reply};
use evencast_netns::in_isolation;
use evencast_routers::star::ACCESS;
use evencast_routers::{Plan, Rig};
use evencast_sys::host::{ProbeSocket, clock, wait_readable};
use ipnet::Ipv4Net;

#[test]
fn a_probe_leaves_by_the_uplink_of_its_source_address() {
    if !in_isolation() {
        return;
    }
    let at = |lan, number| Ipv4Addr::new(240, lan, 0, number);
    let mut plan = Plan::default();
    let host = plan.add_host("host");
    for lan in 0..2 {
        let router = plan.add_router("uplink", 0);
        let segment = plan.add_lan(router, Ipv4Net::new_assert(at(lan, 0), 24), at(lan, 1));
        plan.join(segment, host, vec![at(lan, 2)], ACCESS);
    }
    let rig = Rig::build(&plan).unwrap();
    let mut socket = rig.namespace(host).run(ProbeSocket::open).flatten().unwrap();
    for lan in 0..2 {
        let (deadline, mut answered_by) = (clock::mono() + Duration::from_secs(30), None);
        let tag = Tag(0x0101_0101 + u32::from(lan));
        while answered_by.is_none() && clock::mono() < deadline {
            socket.send(&echo_probe(at(lan, 2), at(9, 9), 1, tag)).unwrap();
            wait_readable([socket.as_fd()], clock::mono() + Duration::from_secs(2)).unwrap();
            // A probe that was sent twice may still draw a reply for the other uplink.
            let from = |packet: &[u8]| parse_reply(packet).filter(|it| it.tag == tag).map(|it| it.from);
            socket.receive(|_, packet| answered_by = answered_by.or(from(packet))).unwrap();
        }
        assert_eq!(answered_by, Some(at(lan, 1)));
    }
}
