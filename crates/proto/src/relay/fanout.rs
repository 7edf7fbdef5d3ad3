//! A shard on its way from a relay to its group, for another thread to seal and send.

use std::net::SocketAddrV4;

use bytes::Bytes;
use evencast_types::NodeId;

use crate::crypto::Suite;
use crate::publish::burst::Links;
use crate::session::seal;
use crate::wire::{Envelope, Lane, MAX_DATAGRAM_BYTES};

pub struct Fanout<S: Suite> {
    pub(crate) from: NodeId,
    pub(crate) frames: Bytes,
    /// Each with a counter of its session's, which only the key in `links` may seal.
    pub(crate) to: Vec<(NodeId, u64)>,
    pub(crate) links: Links<S>,
}

impl<S: Suite> Fanout<S> {
    pub fn peers(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.to.iter().map(|&(peer, _)| peer)
    }

    /// Begins to load the key that `seal` will use.
    pub fn read_ahead(&self, place: usize) {
        if let Some(link) = self.to.get(place).and_then(|(peer, _)| self.links[peer.index()].as_ref()) {
            S::read_ahead(&link.cipher);
        }
    }

    /// Writes the datagram for the peer at `place` into `out`, and returns where it goes and its length.
    pub fn seal(&self, place: usize, out: &mut [u8; MAX_DATAGRAM_BYTES]) -> (SocketAddrV4, usize) {
        let (peer, counter) = self.to[place];
        let link = self.links[peer.index()].as_ref().expect("only a peer with a link gets a counter");
        let envelope = Envelope { lane: Lane::Control, from: self.from, counter };
        (link.address, seal::seal::<S>(&link.cipher, envelope, &self.frames, out))
    }
}
