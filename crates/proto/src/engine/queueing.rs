//! A driver's way into and out of the [intake](crate::admission::intake), while it is behind.

use evencast_types::Now;

use super::Core;
use crate::admission::intake::Source;
use crate::crypto::Suite;
use crate::post::PostNumber;
use crate::store::Store;
use crate::wire::{Datagram, Frame, MAX_DATAGRAM_BYTES};

impl<S: Suite, L: Store> Core<S, L> {
    /// Keeps a datagram for later. False if one was dropped for want of room, which need not be this one.
    pub fn queue_datagram(&mut self, arrived: Now, datagram: &[u8]) -> bool {
        let source = self.source_of(arrived, datagram).unwrap_or(Source::Unproven);
        let had_room = self.context.intake.push(source, self.context.roster.ids().len(), arrived, datagram);
        self.context.counters.dropped_in_backlog += u64::from(!had_room);
        had_room
    }

    /// The next to be given to [`Self::handle_datagram`], and when it arrived.
    pub fn poll_queued(&mut self) -> Option<(Now, Box<[u8]>)> {
        let next = self.context.intake.pop();
        self.assembly.set_unread(self.context.intake.longest_wait());
        next
    }

    /// While this holds, a datagram that arrives must be queued too.
    pub fn has_queued(&self) -> bool {
        !self.context.intake.is_empty()
    }

    /// Whether datagrams have been waiting for longer than a moment's stall explains.
    pub fn is_behind(&self) -> bool {
        !self.context.lag.is_zero()
    }

    #[cfg(feature = "testbed")]
    pub fn set_intake_room(&mut self, datagrams: usize) {
        self.context.intake.room = datagrams;
    }

    /// It opens a copy of the datagram, and changes nothing.
    fn source_of(&self, arrived: Now, datagram: &[u8]) -> Option<Source> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let copy = buffer.get_mut(..datagram.len())?;
        copy.copy_from_slice(datagram);
        let post = PostNumber::unmark(copy);
        let Datagram::Sealed(envelope) = Datagram::decode(copy)? else { return None };
        let frames = match post {
            Some(post) => self.leases.peek(arrived.mono, post, envelope, copy)?,
            None => self.sessions.peek(envelope, copy)?,
        };
        Some(match (Source::of(envelope, frames), Frame::decode(&mut { frames })) {
            (Source::Control(relay), Some(Frame::Shard { shard })) => Source::Relayed {
                relay,
                in_turn: self.context.intake.takes_turns(Source::Timed(shard.publisher)),
            },
            (source, _) => source,
        })
    }
}
