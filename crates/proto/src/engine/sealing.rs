//! Sealing what leaves, and sharing sessions with a clerk's thread.

use std::net::SocketAddrV4;

use evencast_types::{NodeId, Now, WallTime};

use super::Core;
use crate::crypto::{Hash, Suite};
use crate::session::clerk_channel::{ClerkChannel, SessionChange};
use crate::store::Store;
use crate::wire::notice::Notice;
use crate::wire::{Frame, Lane, MAX_DATAGRAM_BYTES};

impl<S: Suite, L: Store> Core<S, L> {
    /// Writes the datagram for `frames` into `out`. None if there is no session with `to`.
    pub fn seal(
        &mut self,
        to: NodeId,
        frames: &[u8],
        out: &mut [u8; MAX_DATAGRAM_BYTES],
    ) -> Option<(SocketAddrV4, usize)> {
        let is_notice = matches!(Frame::decode(&mut &*frames), Some(Frame::BareNotice { .. }));
        self.sessions.seal(
            &self.context,
            if is_notice { Lane::Notice } else { Lane::Control },
            to,
            frames,
            out,
        )
    }

    /// Only the first call returns it. From then on, pass it all that [`Self::poll_session_change`] gives.
    pub fn take_clerk_channel(&mut self) -> Option<ClerkChannel<S>> {
        self.sessions.lent_channel.take().or_else(|| self.sessions.take_clerk_channel(&self.context))
    }

    /// Whether the clerk may send its notes by that channel. A test network's conduct must see them all.
    pub fn lets_clerk_send(&self) -> bool {
        #[cfg(feature = "testbed")]
        if self.conduct.is_some() {
            return false;
        }
        self.has_wire_5()
    }

    /// The core reads the clerk's lanes for a driver that has not taken the channel.
    pub(super) fn handle_clerks_datagram(&mut self, arrived: Now, datagram: &mut [u8]) {
        let Some(mut channel) = self.is_clerk(self.context.me).then(|| self.take_clerk_channel()).flatten()
        else {
            return self.context.counters.dropped_unasked += 1;
        };
        while let Some(change) = self.poll_session_change() {
            channel.follow(change);
        }
        match channel
            .open(datagram)
            .and_then(|(envelope, mut frames)| Some((envelope.from, Frame::decode(&mut frames)?)))
        {
            Some((from, Frame::BareNotice { instant_ns, seal })) => {
                self.handle_bare_notice(arrived, from, instant_ns, seal)
            }
            Some((from, Frame::Clerk { note })) => self.handle_clerk_note(arrived, from, note),
            _ => self.context.counters.dropped_unasked += 1,
        }
        self.sessions.lent_channel = Some(channel);
    }

    pub(super) fn handle_bare_notice(
        &mut self,
        arrived: Now,
        publisher: NodeId,
        instant_ns: u64,
        seal: Hash,
    ) {
        self.handle_notice(
            arrived,
            Box::new(Notice { publisher, instant: WallTime::from_nanos(instant_ns), seal }),
        );
    }

    pub fn poll_session_change(&mut self) -> Option<SessionChange<S>> {
        self.sessions.poll_change(&self.context)
    }
}
