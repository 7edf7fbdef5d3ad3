//! Colluders that ask for every kind of work, and more of each than their shares and the pools allow.

use std::time::Duration;

use evencast_proto::Production;
use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::fork::Fork;
use evencast_proto::wire::{
    BodyKey, Fetch, Frame, Lane, MAX_FRAMES_BYTES, MAX_GROUP, PIECE_BYTES, Piece, Ping, Shard,
};
use evencast_sys::host::clock;
use evencast_types::{Instant, NodeId, OrderId, Sequence};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::cast::Cast;
use crate::peers::Peers;

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Hostility {
    /// The colluders send nothing. The others are held against this
    Idle,
    /// They keep every budget empty
    Steady,
    /// They save up the same traffic, and send it all at once each second
    Volley,
    /// They send ten times as much
    Flood,
}

#[derive(Clone, Copy)]
enum Move {
    Handshake,
    ForgedHello,
    FalseSignature,
    FalseProof,
    Relay,
    IdleKey,
    JunkShard,
    History,
    EmptyFetches,
    Receipt,
    Ping,
    Note,
    Follow,
    Statuses,
}

/// How often all the colluders together make each move in a second.
const REPERTOIRE: [(Move, u32); 14] = [
    (Move::Handshake, 100),
    (Move::ForgedHello, 200),
    (Move::FalseSignature, 100),
    (Move::FalseProof, 100),
    (Move::Relay, 100),
    (Move::IdleKey, 200),
    (Move::JunkShard, 200),
    (Move::History, 200),
    (Move::EmptyFetches, 300),
    (Move::Receipt, 500),
    (Move::Ping, 1000),
    (Move::Note, 1000),
    (Move::Follow, 500),
    (Move::Statuses, 200),
];
/// Past anything that a colluder has published.
const FAR_END: u64 = 1 << 40;

struct Coalition<'a> {
    cast: &'a Cast,
    peers: &'a Peers<'a>,
    busiest: NodeId,
    rng: ChaCha8Rng,
}

/// Returns how many datagrams it sent in a second.
pub fn attack(hostility: Hostility, cast: &Cast, peers: &Peers<'_>, from: Instant, until: Instant) -> u64 {
    let (times, gathered) = match hostility {
        Hostility::Idle => return 0,
        Hostility::Steady => (1, 1),
        Hostility::Volley => (1, usize::MAX),
        Hostility::Flood => (10, 1),
    };
    let rng = ChaCha8Rng::seed_from_u64(cast.venue.seed);
    let mut coalition = Coalition { cast, peers, busiest: cast.venue.busiest(), rng };
    let moves: Vec<_> = REPERTOIRE.iter().flat_map(|&(it, count)| (0..count).map(move |_| it)).collect();
    let gap = Duration::from_secs(1) / (times * moves.len() as u32);
    let (mut at, mut sent) = (from, 0);
    while at < until {
        let packets: Vec<_> = (0..gathered.min(moves.len())).filter_map(|_| coalition.draw(&moves)).collect();
        at += gap * packets.len().max(1) as u32;
        clock::spin_until(at);
        packets.iter().for_each(|packet| peers.send(packet));
        sent += packets.len() as u64;
    }
    (sent as f64 / (clock::mono() - from).as_secs_f64()) as u64
}

impl Coalition<'_> {
    fn draw(&mut self, moves: &[Move]) -> Option<Vec<u8>> {
        let Self { cast, peers, busiest, ref mut rng } = *self;
        let (&from, &chosen) = (cast.colluders.choose(rng)?, moves.choose(rng)?);
        // Those that have got in as the subject's neighbours make the most of it.
        let is_favoured =
            matches!(chosen, Move::History | Move::Receipt | Move::Note | Move::Ping) && rng.random();
        let from =
            peers.colluding_follower(rng.random::<u16>().into()).filter(|_| is_favoured).unwrap_or(from);
        let mut junk = [0; PIECE_BYTES];
        rng.fill(&mut junk[..]);
        let (body, victim) = (rng.random(), *cast.nearest.choose(rng)?);
        let shard = |publisher| Shard { publisher, body, index: 0, sealed: &junk };
        let fetch = |publisher, after, limit_bytes| Frame::Fetch {
            fetch: Fetch { publisher, after, until: Sequence(body), limit_bytes, gap_us: 0 },
        };
        let seal = |lane, frame: Frame<'_>| peers.seal(from, lane, &frame.to_bytes());
        let many = |frame: Frame<'_>| {
            let bytes = frame.to_bytes();
            peers.seal(from, Lane::Control, &bytes.repeat(MAX_FRAMES_BYTES / bytes.len()))
        };
        let frame = match chosen {
            Move::Handshake => return Some(peers.offer(from, from)),
            Move::ForgedHello => return Some(peers.offer(from, victim)),
            Move::EmptyFetches => return many(fetch(busiest, Sequence(rng.random_range(0..5000)), 0)),
            Move::Statuses => return many(Frame::Status { locality: victim }),
            Move::FalseSignature => {
                let batch = self.forge(from, FAR_END, 0);
                return seal(Lane::Timed, Frame::Copy { piece: Piece::cut(&batch).next()? });
            }
            Move::IdleKey => {
                return seal(
                    Lane::Timed,
                    Frame::Key {
                        key: BodyKey { body, key: 0, end: Sequence(FAR_END), batch_bytes: 200 },
                        has_relays: true,
                    },
                );
            }
            Move::FalseProof => {
                let [a, b] = [0, 1].map(|id| self.forge(from, FAR_END, id).receipt());
                Frame::Fork { fork: Box::new(Fork::between(a, b)?) }
            }
            Move::Relay => {
                let mut group: Vec<_> =
                    cast.nearest.iter().copied().filter(|&id| id != from).take(MAX_GROUP).collect();
                group.sort_unstable();
                Frame::Relay { group, shard: shard(from) }
            }
            Move::JunkShard => Frame::Shard { shard: shard(busiest) },
            Move::History => fetch(busiest, Sequence::ZERO, u32::MAX),
            Move::Receipt => {
                let after = rng.random_range(0..5000);
                Frame::Receipt { receipt: Box::new(self.forge(busiest, after, 0).receipt()) }
            }
            Move::Ping => Frame::Ping {
                ping: Ping {
                    stamp: 0,
                    page: busiest.0 / 80,
                    salt: 0,
                    forks: 1,
                    roster: evencast_proto::wire::RosterPrint::NONE,
                },
            },
            Move::Note => Frame::Note { note: &junk },
            Move::Follow => Frame::Follow { rest_ms: 0 },
        };
        seal(Lane::Control, frame)
    }

    /// A batch with a well-formed signature for another venue.
    fn forge(&self, publisher: NodeId, after: u64, id: u128) -> Batch {
        let mut draft = Draft::default();
        draft.push(OrderId(id), b"");
        let previous = Place { end: Sequence(after), hash: [1; 32] };
        let header =
            Header { publisher, previous, first: Sequence(after), count: 0, instant: clock::now().wall };
        draft.sign::<Production>(header, self.peers.secret(self.cast.colluders[0]), "")
    }
}
