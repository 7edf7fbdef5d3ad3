//! One sender and one listed site whose gateway answers nothing, on ways that are written out by hand.

use std::collections::BTreeMap;

use etherparse::{IpNumber, Ipv4Header};
use evencast_types::{Member, PublicKey, Rules};

use super::*;

const SENDER: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);
/// Each router is a number, with its one-way delay from the sender in milliseconds. The mute last router follows.
type Hop = (u8, u64);
const TRANSIT: [Hop; 8] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (6, 60), (7, 60), (8, 60)];
const PEERING: [Hop; 6] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (20, 5)];

fn address(router: u8) -> Ipv4Addr {
    Ipv4Addr::new(203, 0, 113, router)
}

struct Bench {
    listed: Listed,
    now: Instant,
    replies: BTreeMap<(Instant, u64), Vec<u8>>,
    way: &'static [Hop],
    /// These make no errors.
    flooded: &'static [u8],
}

impl Bench {
    fn new(has_anchor: bool, seed: u8) -> Self {
        let member = |(id, address): (u16, Ipv4Addr)| Member {
            id: NodeId(id),
            name: id.to_string(),
            keys: vec![PublicKey([id as u8; 32])],
            address: SocketAddrV4::new(address, 7400),
            gateway: None,
        };
        let members = [(0, SENDER), (1, Ipv4Addr::new(198, 51, 100, 2))].map(member).into();
        let site = PrefixNote {
            pinned: true,
            gateway: Some(Ipv4Addr::new(198, 51, 100, 1)),
            anchors: Vec::from_iter(has_anchor.then(|| Anchor::beside(address(8)))),
            ..PrefixNote::on("198.51.100.0/24".parse().unwrap())
        };
        let roster = Roster::new("test".into(), [7; 32], Rules::default(), members, vec![site]).unwrap();
        let now = Instant::from_nanos(1 << 40);
        let listed = Listed::new(NodeId(0), Arc::new(roster), [seed; 32], now);
        Self { listed, now, replies: BTreeMap::new(), way: &TRANSIT, flooded: &[] }
    }

    fn answer(&self, probe: &[u8]) -> Option<(Vec<u8>, Duration)> {
        let (header, body) = Ipv4Header::from_slice(probe).unwrap();
        let to = Ipv4Addr::from(header.destination);
        let way = if TRANSIT.iter().any(|it| address(it.0) == to) { &TRANSIT } else { self.way };
        let ends = |(hop, depth): &(&Hop, u8)| address(hop.0) == to || *depth == header.time_to_live;
        let (&(router, ms), depth) = way.iter().zip(1..).find(ends)?;
        let mut quote = probe.to_vec();
        quote[8] -= depth - 1;
        let icmp = match address(router) == to {
            true if header.protocol == IpNumber::ICMP => [&[0, 0], &body[2..]].concat(),
            _ if self.flooded.contains(&router) => return None,
            true => [&[3, 3, 0, 0, 0, 0, 0, 0], &quote[..]].concat(),
            false => [&[11, 0, 0, 0, 0, 0, 0, 0], &quote[..]].concat(),
        };
        let (from, length) = (address(router).octets(), icmp.len() as u16);
        let header = Ipv4Header::new(length, 65 - depth, IpNumber::ICMP, from, SENDER.octets()).unwrap();
        Some(([&header.to_bytes()[..], &icmp].concat(), Duration::from_micros(ms * 2000 + 50)))
    }

    /// Every credit that the peer has had in that time, in milliseconds.
    fn run(&mut self, seconds: u64) -> Vec<Option<u128>> {
        let (end, mut credits) = (self.now + Duration::from_secs(seconds), Vec::new());
        while self.now < end {
            self.listed.handle_timeout(self.now);
            while let Some(output) = self.listed.poll_output() {
                let Output::Probe(probe) = output else { continue };
                let reply = self.answer(&probe.packet);
                self.replies.extend(reply.map(|(reply, after)| ((self.now + after, probe.id.0), reply)));
            }
            self.now = self.listed.poll_timeout().unwrap_or(end).min(end);
            if let Some(next) = self.replies.first_entry().filter(|next| next.key().0 <= self.now) {
                self.now = next.key().0;
                self.listed.handle_icmp(self.now, &next.remove());
            }
            credits.push(self.listed.one_way(NodeId(1)).map(|it| it.as_millis()));
        }
        credits.dedup();
        credits
    }
}

fn started() -> impl Iterator<Item = Bench> {
    (0..16).map(|seed| {
        let mut bench = Bench::new(seed % 2 == 0, seed);
        assert_eq!(bench.run(90).last(), Some(&Some(60)));
        bench
    })
}

#[test]
fn a_way_that_loses_two_hops_is_followed() {
    for mut bench in started() {
        bench.way = &PEERING;
        bench.run(30);
        assert_eq!(bench.run(60), [Some(5)]);
    }
}

#[test]
fn a_flood_on_the_last_hops_takes_no_credit_away() {
    for mut bench in started() {
        bench.flooded = &[6, 7, 8];
        assert_eq!(bench.run(120), [Some(60)]);
    }
}
