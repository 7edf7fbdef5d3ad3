//! The part of each session that a clerk's own thread uses, so that its datagrams never pass through the core.

use std::net::SocketAddrV4;

use evencast_types::NodeId;

use super::wide_window::WideWindow;
use crate::crypto::Suite;
use crate::wire::{Datagram, Envelope, Lane, MAX_DATAGRAM_BYTES, MAX_FRAMES_BYTES, seal};

/// The session with a peer has changed. The core gives these out, and the [`ClerkChannel`] must get all, in order.
pub struct SessionChange<S: Suite> {
    pub(super) peer: NodeId,
    /// None if the session has ended.
    pub(super) session: Option<(SocketAddrV4, S::Cipher)>,
}

struct Peer<S: Suite> {
    address: SocketAddrV4,
    cipher: S::Cipher,
    sent: u64,
    votes: WideWindow,
    notices: WideWindow,
}

/// Seals [`Lane::Clerk`], and opens that and [`Lane::Notice`]. A core gives out only one, since a second would
/// use the same nonces again.
pub struct ClerkChannel<S: Suite> {
    me: NodeId,
    /// By id.
    peers: Vec<Option<Peer<S>>>,
}

impl<S: Suite> ClerkChannel<S> {
    pub(super) fn new(me: NodeId) -> Self {
        Self { me, peers: Vec::new() }
    }

    pub fn follow(&mut self, SessionChange { peer, session }: SessionChange<S>) {
        self.peers.resize_with(self.peers.len().max(peer.index() + 1), || None);
        self.peers[peer.index()] = session.map(|(address, cipher)| {
            let (sent, votes, notices) = Default::default();
            Peer { address, cipher, sent, votes, notices }
        });
    }

    /// Writes the datagram for `frames` into `out`. None if there is no session with `to`.
    pub fn seal(
        &mut self,
        to: NodeId,
        frames: &[u8],
        out: &mut [u8; MAX_DATAGRAM_BYTES],
    ) -> Option<(SocketAddrV4, usize)> {
        let peer = self.peers.get_mut(to.index())?.as_mut().filter(|_| frames.len() <= MAX_FRAMES_BYTES)?;
        peer.sent += 1;
        let envelope = Envelope { lane: Lane::Clerk, from: self.me, counter: peer.sent };
        Some((peer.address, seal::seal::<S>(&peer.cipher, envelope, frames, out)))
    }

    /// Opens `datagram` in place, and returns its frames. None if it is forged, a repeat, or of another lane.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(Envelope, &'a [u8])> {
        let Datagram::Sealed(envelope) = Datagram::decode(datagram)? else { return None };
        let peer = self.peers.get_mut(envelope.from.index())?.as_mut()?;
        let seen = match envelope.lane {
            Lane::Clerk => &mut peer.votes,
            Lane::Notice => &mut peer.notices,
            _ => return None,
        };
        let frames =
            seen.is_new(envelope.counter).then(|| seal::open::<S>(&peer.cipher, envelope, datagram))??;
        seen.insert(envelope.counter);
        Some((envelope, frames))
    }
}
