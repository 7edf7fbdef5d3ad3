//! The link path against the real kernel, in namespaces with no link out.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::process::Command;
use std::time::Duration;

use evencast_netns::{GATEWAY_MAC, HOST_MAC, HostLink, LinkIndex, Namespace, Netlink, in_isolation};
use evencast_sys::host::{
    Inbox, LinkSocket, NextHop, ProbeSocket, Routes, UdpSocket, XdpSocket, clock, packet_header,
    wait_readable,
};

#[test]
fn packets_sent_on_the_link_follow_the_route_to_a_socket() {
    if !in_isolation() {
        return;
    }
    let from = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 10), 7400);
    let to = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 255), 7401);
    let gateway = Ipv4Addr::new(192, 0, 2, 1);
    let hub = Netlink::open(&Namespace::current().unwrap()).unwrap();
    let (host, hub_end) =
        evencast_netns::attach_host(&hub, "host", HostLink { address: *from.ip(), prefix_len: 24, gateway })
            .unwrap();
    hub.add_address(hub_end, *to.ip(), 32).unwrap();
    hub.add_route(Ipv4Addr::UNSPECIFIED, 0, hub_end, None).unwrap();
    let receiver = UdpSocket::bind(to).unwrap();
    let (routes, socket) = host.run(|| (Routes::open().unwrap(), LinkSocket::open().unwrap())).unwrap();
    let inside = Netlink::open(&host).unwrap();
    let eth0 = inside.index_of("eth0").unwrap();
    let deadline = clock::mono() + Duration::from_secs(30);

    let next_hop = |from, to| routes.exits(from, [to].into_iter())[0].hop;
    let hops = [to, from].map(|target| next_hop(from, target));
    assert_eq!(hops, [Some(NextHop { link: eth0.0, own_mac: HOST_MAC, mac: GATEWAY_MAC }), None]);
    assert_eq!(next_hop("203.0.113.1:7400".parse().unwrap(), to), None);

    let new_mac = [2, 0, 0, 0, 0, 9];
    hub.set_mac(hub_end, new_mac).unwrap();
    inside.add_neighbour(eth0, gateway, new_mac).unwrap();
    assert_eq!(wait_readable([routes.as_fd()], deadline).unwrap(), [true]);
    let hop = next_hop(from, to).unwrap();
    let packet = |number: u16| [&packet_header(from, to, 2)[..], &number.to_le_bytes()].concat();
    let mut inbox = Inbox::new(1, 64);
    let mut assert_receives = |number: u16| {
        assert_eq!(wait_readable([receiver.as_fd()], deadline).unwrap(), [true]);
        receiver.receive(&mut inbox).unwrap();
        let received: Vec<_> =
            inbox.iter_mut().map(|datagram| (datagram.from, datagram.bytes.to_vec())).collect();
        assert_eq!(received, [(from, number.to_le_bytes().to_vec())]);
    };
    assert_eq!(socket.send([(hop, &packet(7)[..])], |_| ()).sent, 1);
    assert_receives(7);

    let open = |queue| host.run(|| XdpSocket::open(hop.link, queue)).unwrap();
    let mut queue = open(0).expect("the tests need a kernel with AF_XDP");
    assert!(open(0).is_err() && open(1).is_err());
    assert!(!queue.push(NextHop { link: hop.link + 1, ..hop }, &packet(0)));
    // Enough to go round both rings several times.
    for first in (0..1000).step_by(50) {
        assert!((first..first + 50).all(|number| queue.push(hop, &packet(number))));
        queue.flush(|place| panic!("packet {place} was refused"));
        (first..first + 50).for_each(&mut assert_receives);
    }
}

#[test]
fn a_change_of_a_nexthop_group_alone_is_noticed() {
    if !in_isolation() {
        return;
    }
    let ip = |words: &str| {
        let status = Command::new("ip").args(words.split(' ')).status().expect("the tests need iproute2");
        assert!(status.success(), "ip {words}");
    };
    std::fs::write("/proc/sys/net/ipv4/nexthop_compat_mode", "0").unwrap();
    ip("link set lo up");
    for hop in ["1 dev lo", "2 dev lo", "10 group 1/2"] {
        ip(&format!("nexthop add id {hop}"));
    }
    ip("route add 198.51.100.0/24 nhid 10");
    let routes = Routes::open().unwrap();
    let has_news = || wait_readable([routes.as_fd()], clock::mono()).unwrap() == [true];
    assert!(!has_news());
    ip("nexthop replace id 10 group 2");
    assert!(has_news());
}

#[test]
fn an_echo_over_loopback_comes_back_after_it_left() {
    if !in_isolation() {
        return;
    }
    Netlink::open(&Namespace::current().unwrap()).unwrap().set_up(LinkIndex(1)).unwrap();
    let mut socket = ProbeSocket::open().unwrap();
    let header = [0x45, 0, 0, 28, 0, 0, 0, 0, 64, 1, 0, 0, 127, 0, 0, 1, 127, 0, 0, 1];
    let echo = [8, 0, 0x8f, 0x53, 0x12, 0x34, 0x56, 0x78];
    let deadline = clock::mono() + Duration::from_secs(20);
    let mut round_trip = None;
    // The kernel turns its stamps on a moment after the first socket asks for them.
    while round_trip.is_none() && clock::mono() < deadline {
        let left = socket.send(&[&header[..], &echo].concat()).unwrap();
        wait_readable([socket.as_fd()], clock::mono() + Duration::from_millis(100)).unwrap();
        let note = |arrived, packet: &[u8]| {
            if packet[20] == 0 && packet[24..28] == echo[4..] {
                round_trip = Some((left, arrived));
            }
        };
        socket.receive(note).unwrap();
    }
    let (left, arrived) = round_trip.expect("no reply");
    assert!(left <= arrived + Duration::from_micros(1) && arrived <= clock::mono());

    // A reader that was stalled finds more replies than one read takes.
    for _ in 0..50 {
        socket.send(&[&header[..], &echo].concat()).unwrap();
    }
    std::thread::sleep(Duration::from_millis(100));
    let mut arrivals = Vec::new();
    let read_up_to = socket.catch_up(|arrived, _| arrivals.push(arrived)).unwrap();
    assert!(arrivals.len() >= 50 && arrivals.iter().all(|&it| it <= read_up_to), "{}", arrivals.len());
}
