//! Plays the script onto the subject's link.

use std::sync::mpsc::Receiver;

use evencast_sys::host::{PACKET_HEADER_BYTES, clock};
use evencast_types::{Instant, NodeId};

use crate::cast::Cast;
use crate::peers::{Peers, Request};
use crate::script::Cue;

/// When packets were put on the link.
pub struct Played {
    /// By index: the one that made each order readable.
    pub readable: Vec<Instant>,
    /// Honest peers' fetches.
    pub fetched: Vec<(Request, Instant)>,
    pub packets: Vec<Packet>,
}

/// As much of one packet as it takes to play its like again.
pub struct Packet {
    pub due: Instant,
    pub sent: Instant,
    pub from: NodeId,
    pub datagram_bytes: usize,
    /// How many orders it made readable.
    pub orders: usize,
}

pub fn play(cues: &Receiver<Cue>, cast: &Cast, peers: &Peers<'_>) -> Played {
    let orders = cast.venue.orders.len();
    // Growing a list this long would hold up a packet.
    let packets = Vec::with_capacity(3 * orders + 10 * cast.nearest.len());
    let mut played = Played { readable: vec![Instant::NEVER; orders], fetched: Vec::new(), packets };
    for Cue { at, from, lane, frames, completes, fetches, .. } in cues {
        let feeders = from.is_none().then(|| peers.feeders()).into_iter().flatten();
        for from in from.into_iter().chain(feeders.filter(|&id| fetches.is_none() || !cast.is_colluder(id))) {
            let Some(packet) = peers.seal(from, lane, &frames) else { continue };
            let now = clock::spin_until(at);
            peers.send(&packet);
            completes.iter().for_each(|&index| played.readable[index as usize] = now);
            let datagram_bytes = packet.len() - PACKET_HEADER_BYTES;
            played.packets.push(Packet { due: at, sent: now, from, datagram_bytes, orders: completes.len() });
            played.fetched.extend(fetches.map(|(publisher, end)| ((from, publisher, end), now)));
        }
    }
    played
}
