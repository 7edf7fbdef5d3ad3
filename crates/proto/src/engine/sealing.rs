//! Sealing what leaves, and sharing sessions with a clerk's thread.

use std::net::SocketAddrV4;

use evencast_types::NodeId;

use super::Core;
use crate::crypto::Suite;
use crate::session::clerk_channel::{ClerkChannel, SessionChange};
use crate::store::Store;
use crate::wire::{Lane, MAX_DATAGRAM_BYTES};

impl<S: Suite, L: Store> Core<S, L> {
    /// Writes the datagram for `frames` into `out`. None if there is no session with `to`.
    pub fn seal(
        &mut self,
        to: NodeId,
        frames: &[u8],
        out: &mut [u8; MAX_DATAGRAM_BYTES],
    ) -> Option<(SocketAddrV4, usize)> {
        self.sessions.seal(&self.context, Lane::Control, to, frames, out)
    }

    /// As [`Self::seal`], but for the [`ClerkChannel`] at `to`. Only wire 5 has that.
    pub fn seal_for_clerk(
        &mut self,
        to: NodeId,
        frames: &[u8],
        out: &mut [u8; MAX_DATAGRAM_BYTES],
    ) -> Option<(SocketAddrV4, usize)> {
        self.sessions.seal(&self.context, Lane::Notice, to, frames, out)
    }

    /// Only the first call returns it. From then on, pass it all that [`Self::poll_session_change`] gives.
    pub fn take_clerk_channel(&mut self) -> Option<ClerkChannel<S>> {
        self.sessions.take_clerk_channel(&self.context)
    }

    pub fn poll_session_change(&mut self) -> Option<SessionChange<S>> {
        self.sessions.poll_change(&self.context)
    }
}
