use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use evencast_proto::{BurstId, Departure, WireCosts};
use evencast_sys::host::{NextHop, RawSocket, Routes, UdpSocket, XdpSocket, clock};
use evencast_types::{Instant, Member, NodeId, PublicKey, Roster, Rules, Sequence};

use super::copies::{Copies, Datagram};
use super::outlet::{Fate, GROUP, Outlet};
use super::{LinkTable, Plan, Queue, Sender, Wire};
use crate::links::Links;
use crate::probing::tests::{gateways_taken, ip, join_a_link, take_a_redirect};

const RACED_PORT: u16 = 61_000;
const PATIENCE: Duration = Duration::from_secs(30);

/// Each datagram holds its burst, its peer and its booked time.
struct Numbered {
    id: u64,
    to: SocketAddrV4,
    departures: Vec<Departure>,
    /// Whichever thread seals the copy for peer 0 blocks on this lock.
    gate: Arc<Mutex<()>>,
}

impl Copies for Numbered {
    fn id(&self) -> BurstId {
        BurstId(Sequence(self.id))
    }

    fn departures(&self) -> &[Departure] {
        &self.departures
    }

    fn departures_mut(&mut self) -> &mut [Departure] {
        &mut self.departures
    }

    fn seal(&self, departure: &Departure, out: &mut Datagram) -> (SocketAddrV4, usize) {
        if departure.peer == NodeId(0) {
            drop(self.gate.lock());
        }
        let words = [self.id, departure.peer.0.into(), departure.at.as_nanos()].map(u64::to_le_bytes);
        out[..24].copy_from_slice(words.as_flattened());
        (self.to, 24)
    }

    fn is_shard(&self, departure: &Departure) -> bool {
        !departure.timed
    }

    /// Only a wire with a raw socket heeds it.
    fn source_port(&self, _: &Departure) -> Option<u16> {
        Some(RACED_PORT)
    }
}

struct Rig {
    sender: Sender<Numbered>,
    receiver: std::net::UdpSocket,
    sent: Receiver<BurstId>,
    gate: Arc<Mutex<()>>,
}

impl Rig {
    fn new(threads: u32) -> Self {
        Self::with_cost(threads, 2_000)
    }

    fn with_cost(threads: u32, copy_ns: u32) -> Self {
        Self::with_queues(threads, copy_ns, Vec::new())
    }

    fn with_queues(threads: u32, copy_ns: u32, queues: Vec<Queue>) -> Self {
        let on_link = !queues.is_empty();
        let any_port = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
        let wire = Arc::new(Wire {
            raw: None,
            socket: UdpSocket::bind(any_port).unwrap(),
            links: Default::default(),
            queues,
            twins: Vec::new(),
        });
        let costs = WireCosts { copy_ns, threads, link_mbit_s: 10_000 };
        let (notify, sent) = channel();
        let plan = Plan { costs, spin: Duration::from_micros(50), on_link, learns: true };
        let receiver = std::net::UdpSocket::bind(any_port).unwrap();
        receiver.set_read_timeout(Some(PATIENCE)).unwrap();
        let sender = Sender::new(plan, wire, move |id| notify.send(id).unwrap()).unwrap();
        Self { sender, receiver, sent, gate: Arc::default() }
    }

    /// One copy for each offset from now, to peers numbered from zero.
    fn send(&mut self, id: u64, offsets_us: impl IntoIterator<Item = u64>) {
        self.send_from(clock::mono() + Duration::from_millis(5), id, offsets_us);
    }

    fn send_from(&mut self, start: Instant, id: u64, offsets_us: impl IntoIterator<Item = u64>) {
        let departure = |(peer, offset_us)| Departure {
            at: start + Duration::from_micros(offset_us),
            peer: NodeId(peer),
            payload: 0,
            timed: true,
            slack_us: 0,
        };
        self.send_all(id, (0..).zip(offsets_us).map(departure).collect());
    }

    fn send_all(&mut self, id: u64, departures: Vec<Departure>) {
        let to = SocketAddrV4::new(Ipv4Addr::LOCALHOST, self.receiver.local_addr().unwrap().port());
        let burst = Numbered { id, to, departures, gate: Arc::clone(&self.gate) };
        self.sender.send(burst).unwrap();
    }

    /// The burst and peer of each of the next `count` datagrams. None may come before its time.
    fn receive(&self, count: usize) -> Vec<(u64, u64)> {
        let next = |_| {
            let mut words = [[0; 8]; 3];
            self.receiver.recv(words.as_flattened_mut()).unwrap();
            let [id, peer, at] = words.map(u64::from_le_bytes);
            assert!(clock::mono() >= Instant::from_nanos(at));
            (id, peer)
        };
        (0..count).map(next).collect()
    }
}

fn sorted<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort();
    items
}

/// Sends one copy to each of `peers`, by the routes as they are now.
fn send_raced(from: SocketAddrV4, peers: &[SocketAddrV4]) {
    let wire = Arc::new(Wire {
        raw: Some((vec![RawSocket::open().unwrap()], *from.ip())),
        socket: UdpSocket::bind(from).unwrap(),
        links: Default::default(),
        queues: Vec::new(),
        twins: Vec::new(),
    });
    let member = |(&address, id): (_, u8)| {
        let keys = vec![PublicKey([id; 32])];
        Member { id: NodeId(id.into()), name: id.to_string(), keys, address, gateway: None }
    };
    let members = peers.iter().zip(0..).map(member).collect();
    let roster = Roster::new("test".into(), [0; 32], Rules::default(), members, Vec::new()).unwrap();
    Links::new(Routes::open().unwrap(), Arc::clone(&wire), from).refresh(&roster);
    let mut outlet = Outlet::new(wire, 0, None);
    for member in roster.members() {
        let departures =
            vec![Departure { at: clock::mono(), peer: member.id, payload: 0, timed: true, slack_us: 0 }];
        let burst = Numbered { id: 0, to: member.address, departures, gate: Arc::default() };
        outlet.seal(&burst, &burst.departures);
        assert_eq!(outlet.flush().fates[0], Fate::ByRaw);
    }
}

#[test]
fn a_copy_leaves_from_its_raced_port() {
    if !evencast_netns::in_isolation() {
        return;
    }
    ip("link set lo up");
    let [from, to] = [7400, 7401].map(|port| SocketAddrV4::new(Ipv4Addr::LOCALHOST, port));
    let receiver = std::net::UdpSocket::bind(to).unwrap();
    receiver.set_read_timeout(Some(PATIENCE)).unwrap();
    send_raced(from, &[to]);
    assert_eq!(receiver.recv_from(&mut [0; 24]).unwrap().1.port(), RACED_PORT);
}

#[test]
fn every_copy_takes_one_gateway_where_a_port_or_a_hash_picks_the_uplink() {
    if !evencast_netns::in_isolation() {
        return;
    }
    join_a_link();
    std::fs::write("/proc/sys/net/ipv4/nexthop_compat_mode", "0").unwrap();
    let peers = Vec::from_iter((1..=24).map(|last| SocketAddrV4::new([198, 51, 100, last].into(), 7400)));
    for (changes, taken) in [
        ("rule add ipproto udp sport 7400 table 100", &["192.0.2.1"][..]),
        ("route add default via 192.0.2.2 table 100", &["192.0.2.2"]),
        (
            "route flush table 100; route replace default nexthop via 192.0.2.3 nexthop via 192.0.2.4",
            &["192.0.2.3"],
        ),
        (
            "nexthop add id 5 via 192.0.2.5 dev out; nexthop add id 6 via 192.0.2.6 dev out; \
             nexthop add id 9 group 5/6; route replace default nhid 9",
            &["192.0.2.5"],
        ),
        // Only the second gateway has answered ARP, so none is asked for.
        ("neighbour add 192.0.2.6 lladdr 2:0:0:0:0:6 dev out", &[]),
    ] {
        changes.split("; ").for_each(|change| _ = ip(change));
        let send = || send_raced("192.0.2.9:7400".parse().unwrap(), &peers);
        assert_eq!(gateways_taken(send), taken, "{changes}");
    }
}

#[test]
fn no_redirect_moves_a_copy() {
    if !evencast_netns::in_isolation() {
        return;
    }
    join_a_link();
    take_a_redirect([198, 51, 100, 7]);
    let send = || send_raced("192.0.2.9:7400".parse().unwrap(), &["198.51.100.7:7400".parse().unwrap()]);
    assert_eq!(gateways_taken(send), ["192.0.2.1"]);
}

#[test]
fn overlapping_bursts_send_every_copy_once_and_none_early() {
    for threads in [1, 4] {
        let mut rig = Rig::new(threads);
        for id in 0..3 {
            rig.send(id, (0..60).map(|peer| if peer < 20 { peer * 500 } else { 20_000 }));
        }
        let expected: Vec<_> = (0..3).flat_map(|id| (0..60).map(move |peer| (id, peer))).collect();
        assert_eq!(sorted(rig.receive(180)), expected);
        let ended = (0..3).map(|_| rig.sent.recv_timeout(PATIENCE).unwrap().0).collect();
        assert_eq!(sorted(ended), [0, 1, 2].map(Sequence));
        let (counters, lateness) = rig.sender.counters();
        assert_eq!(
            (counters.bursts, counters.copies_by_udp, lateness.copies.iter().sum()),
            (3, 180, 180_u64)
        );
    }
}

#[test]
fn a_stalled_thread_holds_back_one_group_and_the_burst_counts_as_late() {
    let mut rig = Rig::new(2);
    let gate = Arc::clone(&rig.gate);
    let stall = gate.lock().unwrap();
    // The first copy is alone, so it is sealed only once claimed. A crowd and a tail follow it.
    rig.send(7, (0..150).map(|peer| if peer < 100 { peer.min(1) * 100 } else { peer * 20 }));

    let mut received = rig.receive(150 - GROUP);
    assert!(rig.sent.try_recv().is_err());
    std::thread::sleep(Duration::from_millis(1));
    drop(stall);
    received.extend(rig.receive(GROUP));

    assert_eq!(sorted(received), (0..150).map(|peer| (7, peer)).collect::<Vec<_>>());
    assert_eq!(rig.sent.recv_timeout(PATIENCE).unwrap().0, Sequence(7));
    assert_eq!(rig.sender.counters().0.late_bursts, 1);
}

/// One crowd of a hundred, too cheap for the crew to seal ahead, so the stall falls in a full claim.
#[test]
fn a_thread_that_stalls_in_a_crowd_holds_back_no_more_than_a_group() {
    let mut rig = Rig::with_cost(2, 1);
    let gate = Arc::clone(&rig.gate);
    let stall = gate.lock().unwrap();
    rig.send(7, [0; 100]);

    let others = (GROUP as u64..100).map(|peer| (7, peer)).collect::<Vec<_>>();
    assert_eq!(sorted(rig.receive(100 - GROUP)), others);
    assert!(rig.sent.try_recv().is_err());
    drop(stall);
    assert_eq!(rig.receive(GROUP), (0..GROUP as u64).map(|peer| (7, peer)).collect::<Vec<_>>());
}

#[test]
fn after_a_stall_a_shard_goes_before_a_copy_only_if_its_own_key_is_nearer() {
    let mut rig = Rig::new(1);
    let (gate, start) = (Arc::clone(&rig.gate), clock::mono() + Duration::from_millis(100));
    let stall = gate.lock().unwrap();
    let depart = |peer, after_ms, slack_us| Departure {
        at: start + Duration::from_millis(after_ms),
        peer: NodeId(peer),
        payload: 0,
        timed: slack_us == 0,
        slack_us,
    };
    // The thread stalls in the first burst's first copy, until all the rest is overdue.
    let bursts =
        [vec![depart(0, 0, 0), depart(1, 60, 0)], vec![depart(1, 50, 30_000)], vec![depart(1, 55, 1_000)]];
    (0..).zip(bursts).for_each(|(id, departures)| rig.send_all(id, departures));
    clock::sleep_until(start + Duration::from_millis(400));
    drop(stall);
    assert_eq!(rig.receive(4), [(0, 0), (2, 1), (0, 1), (1, 1)]);
}

#[test]
fn threads_start_only_when_there_is_work_for_them() {
    let mut rig = Rig::new(4);
    rig.send(0, (0..10).map(|peer| peer * 100));
    assert_eq!(rig.sender.threads(), 2);
    rig.send(1, [0; 100]);
    assert_eq!(rig.sender.threads(), 4);
}

#[test]
fn a_burst_that_comes_too_late_moves_whole() {
    let (mut rig, now) = (Rig::new(1), clock::mono());
    rig.send_from(now - Duration::from_millis(50), 0, [0, 40_000]);
    assert_eq!(rig.receive(2), [(0, 0), (0, 1)]);
    assert!(clock::mono() - now >= Duration::from_millis(40));
    rig.sent.recv_timeout(PATIENCE).unwrap();
    assert_eq!(rig.sender.counters().0.postponed_bursts, 1);
}

#[test]
fn a_burst_whose_thread_wakes_late_moves_whole() {
    let mut rig = Rig::new(1);
    let gate = Arc::clone(&rig.gate);
    let stall = gate.lock().unwrap();
    rig.send(0, [0]);
    rig.send(1, [100_000, 140_000]);
    std::thread::sleep(Duration::from_millis(200));
    let freed = clock::mono();
    drop(stall);
    assert_eq!(rig.receive(3), [(0, 0), (1, 0), (1, 1)]);
    assert!(clock::mono() - freed >= Duration::from_millis(40));
}

#[test]
fn stopping_lets_the_bursts_in_flight_finish() {
    let mut rig = Rig::new(2);
    rig.send(3, [0, 30_000]);
    drop(rig.sender);
    assert_eq!(rig.sent.try_recv().unwrap().0, Sequence(3));
}

#[test]
fn a_copy_that_the_kernel_refuses_is_not_counted_as_sent_or_on_time() {
    let mut rig = Rig::new(1);
    let departures =
        vec![Departure { at: clock::mono(), peer: NodeId(1), payload: 0, timed: true, slack_us: 0 }; 3];
    let to = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
    rig.sender.send(Numbered { id: 0, to, departures, gate: Arc::default() }).unwrap();
    rig.sent.recv_timeout(PATIENCE).unwrap();
    let (counters, lateness) = rig.sender.counters();
    assert_eq!((counters.copies_by_udp, counters.copies_refused_by_kernel, counters.late_bursts), (0, 3, 1));
    assert_eq!(lateness, Default::default());
}

#[test]
fn copies_that_a_dead_queue_or_link_refuses_go_by_udp() {
    const LINK: u32 = 9;
    if !evencast_netns::in_isolation() {
        return;
    }
    let script = format!(
        "PATH=$PATH:/usr/sbin; ip link set lo up && ip link add name one index {LINK} up numtxqueues 1 numrxqueues 2 \
         type veth peer name two && ip link set two up"
    );
    assert!(std::process::Command::new("sh").args(["-c", &script]).status().unwrap().success());
    // The kernel binds a socket to a queue that only receives, and then sends nothing from it.
    let socket = Some(XdpSocket::open(LINK, 1).expect("the tests need a kernel with AF_XDP"));
    let mut rig = Rig::with_queues(1, 2_000, vec![Queue(Mutex::new(socket))]);
    let to = SocketAddrV4::new(Ipv4Addr::LOCALHOST, rig.receiver.local_addr().unwrap().port());
    for (id, link) in [(0, LINK), (1, LINK + 100)] {
        let hops = vec![Some((to, NextHop { link, own_mac: [2; 6], mac: [4; 6] })); 3];
        rig.sender.wire.links.store(Arc::new(LinkTable { from: Some(to), hops, steering: Vec::new() }));
        rig.send(id, [0; 3]);
        assert_eq!(rig.receive(3), [(id, 0), (id, 1), (id, 2)]);
        rig.sent.recv_timeout(PATIENCE).unwrap();
    }
    let (counters, _) = rig.sender.counters();
    assert_eq!((counters.copies_by_xdp, counters.copies_by_udp, counters.copies_diverted), (0, 6, 6));
    assert!(rig.sender.wire.queues[0].0.lock().unwrap().as_ref().unwrap().is_stuck());
}
