//! What a post does for the members that borrow it from its owner.

use evencast_types::{Instant, NodeId, Now, WallTime};

use super::Service;
use crate::crypto::Suite;
use crate::post::clock::ClockState;
use crate::post::siblings;
use crate::post::split::{LoanKey, desk};
use crate::publish::burst::Burst;
use crate::session::seal;
use crate::wire::{Datagram, Frame};

impl<S: Suite> Service<S> {
    /// None if it is no borrower's. Only a member that the owner has lent to knows its key.
    pub fn handle_borrower(
        &mut self,
        arrived: Now,
        clock: ClockState,
        borrower: NodeId,
        datagram: &[u8],
    ) -> Option<()> {
        let old = self.old_fleet_key.filter(|&(_, until)| arrived.mono < until).map(|(key, _)| key);
        let mut keys = [self.introduction?.fleet_key].into_iter().chain(old);
        keys.find_map(|key| {
            self.handle_loan(arrived, clock, (borrower, LoanKey::of(&key, borrower)), datagram)
        })
    }

    fn handle_loan(
        &mut self,
        arrived: Now,
        clock: ClockState,
        (borrower, key): (NodeId, LoanKey),
        datagram: &[u8],
    ) -> Option<()> {
        let &(number, _) = self.channel.as_ref()?;
        let (member, lateness) =
            (self.context.roster.member(borrower)?, clock.seen_ahead(self.ahead_us).lateness()?);
        if siblings::is_hail(datagram) {
            // The answer holds, in place of a time, how long after the hail's the first tick that it could make was.
            let (_, sent) = siblings::read_hail(&key.for_hails(), datagram)?;
            let needs = arrived.wall + desk::lead(&self.planner) - lateness - sent;
            let answer = siblings::hail(&key.for_answers(), self.context.me, number, WallTime::ZERO + needs);
            self.datagrams.push_back((member.address, answer));
            return Some(());
        }
        let (Datagram::Sealed(envelope), mut datagram) = (Datagram::decode(datagram)?, datagram.to_vec())
        else {
            return None;
        };
        let mut frames = seal::open::<S>(&key.cipher::<S>(), envelope, &mut datagram)?;
        let Frame::Hold { tick, share } = Frame::decode(&mut frames)? else { return None };
        self.desk.handle_share(arrived, lateness, borrower, tick, share);
        Some(())
    }

    pub(super) fn book_shares(&mut self, now: Instant, has_usable_clock: bool) -> Option<Burst<S>> {
        let post = self.channel.as_ref().filter(|_| has_usable_clock).map(|(number, _)| *number);
        if post.is_none() {
            self.desk.clear();
        }
        let links = self.links();
        self.planner.refresh(&self.context, self.estimator.as_ref());
        Some(Burst { post, ..self.desk.book(now, &self.context, &mut self.planner, links)? })
    }
}
