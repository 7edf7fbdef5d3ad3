//! What a shard's hosts and routers put out during one step.

use std::net::SocketAddrV4;

use evencast_netmodel::{Fate, HostId, Trip, mix, packet};
use evencast_proto::Health;
use evencast_proto::crypto::Suite;
use evencast_types::{NodeId, Refusal};
use xxhash_rust::xxh3::xxh3_64;

use crate::archive::BatchId;
use crate::post::{Content, Letter, Post, Visiting};
use crate::world::World;

const USUAL_TTL: u8 = 64;

/// Something that a node told its traders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Happening {
    pub at_ns: u64,
    pub node: NodeId,
    pub news: News,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// Every own sequence number below this is accepted.
    Accepted(u64),
    Confirmed(u64),
    Health(Health),
}

pub(crate) struct ReadNote {
    pub at_ns: u64,
    /// When the core's thread had checked the batch and written it to its subscriber.
    pub handed_ns: u64,
    pub batch: BatchId,
    pub node: NodeId,
    /// It became readable only along with the batch in the note before.
    pub waited: bool,
}

#[derive(Default)]
pub(crate) struct Notes {
    pub reads: Vec<ReadNote>,
    /// Timed copies that the network lost, and whom they were for.
    pub losses: Vec<(BatchId, NodeId)>,
    /// The venue's orders that a running node was given, by index, and its refusal if any.
    pub submissions: Vec<(u32, Option<Refusal>)>,
    pub happenings: Vec<Happening>,
}

/// A host or router, as the sender of letters.
pub(crate) struct Origin {
    pub number: u32,
    pub serial: u32,
}

pub(crate) struct Outbox<S: Suite> {
    /// By the receiver's shard.
    pub letters: Vec<Vec<Letter<S>>>,
    pub notes: Notes,
}

pub(crate) struct Step<'a, S: Suite> {
    pub world: &'a World,
    pub post: &'a Post<S>,
    pub outbox: &'a mut Outbox<S>,
}

impl<S: Suite> Step<'_, S> {
    #[inline]
    pub fn post(&mut self, from: &mut Origin, to: u32, at_ns: u64, content: Content<S>) {
        from.serial = from.serial.wrapping_add(1);
        let letter = Letter { at_ns, to, from: from.number, serial: from.serial, content };
        self.outbox.letters[self.post.shard_of(to)].push(letter);
    }

    /// Posts what left at `left_ns`, twice if the network doubled it.
    #[inline]
    pub fn travel(
        &mut self,
        from: &mut Origin,
        to: HostId,
        left_ns: u64,
        trip: Trip,
        content: impl Fn() -> Content<S>,
    ) {
        for delay_ns in [trip.delay_ns].into_iter().chain(trip.duplicate_ns) {
            self.post(from, to.0, left_ns + delay_ns, content());
        }
    }

    /// Luck for what a host sends at `now_ns`. Other traffic cannot shift it.
    pub fn key(&self, now_ns: u64, bytes: &[u8]) -> u64 {
        mix(now_ns.wrapping_sub(self.world.origin_ns), xxh3_64(&bytes[..bytes.len().min(32)]))
    }

    /// Sends a whole IPv4 packet from a host.
    pub fn send_packet(
        &mut self,
        from: &mut Origin,
        left_ns: u64,
        mut packet: Vec<u8>,
        key: u64,
        is_honest_probe: bool,
    ) {
        match self.world.network.send(HostId(from.number), &packet, key) {
            Fate::Dropped => {}
            Fate::Host { host, trip, ttl } => {
                packet::set_ttl(&mut packet, ttl);
                self.travel(from, host, left_ns, trip, || Content::Packet(packet[..].into()));
            }
            Fate::Router(visit) => {
                let visiting = Box::new(Visiting { visit, packet, is_honest_probe });
                self.post(
                    from,
                    self.post.nodes + visit.router.0,
                    left_ns + visit.delay_ns,
                    Content::Visit(visiting),
                );
            }
        }
    }

    /// Sends a datagram from a node's socket. `peer` is a guess at who has the address.
    pub fn send_datagram(
        &mut self,
        from: &mut Origin,
        left_ns: u64,
        peer: Option<HostId>,
        to: SocketAddrV4,
        datagram: &[u8],
        key: u64,
    ) {
        let (network, me) = (&self.world.network, HostId(from.number));
        match peer.filter(|&peer| peer.0 < self.post.nodes && network.host(peer).socket() == to) {
            Some(peer) => {
                if let Some(trip) = network.carry(me, peer, key) {
                    self.travel(from, peer, left_ns, trip, || Content::of_datagram(datagram));
                }
            }
            None => {
                let packet = packet::udp(network.host(me).socket(), to, USUAL_TTL, datagram);
                self.send_packet(from, left_ns, packet, key, false);
            }
        }
    }
}
