//! How a replica follows the signers when they restart the tape without its last blocks, or take such blocks back.

use std::io;
use std::sync::Arc;

use evencast_batch::Suite;
use evencast_tape::{Rejection, Tip};
use evencast_types::Instant;

use super::Replica;
use crate::Entry;

impl<S: Suite> Replica<S> {
    /// Call it at a start, and with each new roster.
    pub(super) fn heed_restarts(&mut self) {
        let (tip, roster) = (self.ledger.tip(), &*self.roster);
        let latest = roster.committees().iter().rev().find_map(|it| Some((it.from, it.restart?)));
        let unreached = latest.filter(|&(committee, end)| committee > tip.committee && end != tip.place());
        self.taken_back = unreached.and_then(|(_, end)| self.archive.taken_back(end, roster));
        self.given_up_from =
            tip.is_given_up(roster).then(|| self.archive.standing_end(tip, roster)).flatten();
        if let Some(folder) = &mut self.taken_back
            && folder.parent_of(tip.blocks, roster) != Some(tip.hash)
        {
            // The two tapes part at the restart that gave those blocks up.
            let mut ends = roster.committees().iter().rev().filter_map(|it| it.restart);
            let parting = ends.find(|end| {
                end.next < tip.blocks
                    && folder.parent_of(end.next, roster) == Some(end.parent)
                    && self.archive.reader().parent_of(end.next) == Some(end.parent)
            });
            self.given_up_from = parting.map(|it| it.next).or(self.given_up_from);
        }
    }

    /// A certificate of later clerks has been refused for that reason.
    pub(super) fn heed_rejection(&mut self, why: Rejection) {
        let (tip, roster) = (self.ledger.tip(), &*self.roster);
        self.given_up_from = self.given_up_from.or_else(|| match why {
            Rejection::Astray => self.archive.standing_end(tip, roster),
            Rejection::Revoked => tip.revocable_restart(roster).map(|(_, end)| end.next),
            _ => None,
        });
    }

    /// The first block before `tip` that a restart has given up, or may prove to have once the replica has its bearings.
    pub(super) fn disowned_from(&self, tip: &Tip) -> Option<u64> {
        let roster = &*self.roster;
        let revocable = tip.revocable_restart(roster).filter(|_| !self.bearings.are_taken());
        [self.given_up_from, tip.disputed_from(roster), revocable.map(|it| it.1.next)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Sets the given-up blocks aside, and goes on from the last entry that stands. False while that is still to do.
    pub(super) fn follow_restart(&mut self, now: Instant) -> bool {
        let Some(end) = self.given_up_from else { return true };
        self.show(now);
        if now >= self.rest_until
            && let Err(error) = self.cut_back(now, end)
        {
            self.fail(now, &error);
        }
        self.given_up_from.is_none()
    }

    fn cut_back(&mut self, now: Instant, end: u64) -> io::Result<()> {
        self.archive.cut_back(end, &self.roster)?;
        let (reader, roster) = (self.archive.reader().clone(), Arc::clone(&self.roster));
        let mut reopened =
            Self::resume(now, self.me, reader, self.archive.retention_bytes(), roster, self.seed)?;
        reopened.set_peers(self.follower.take_peers());
        *self = Self { has_cut_back: true, ..reopened.hasty(self.archive.least_age) };
        Ok(())
    }

    /// Whether it has set blocks aside since it was opened. What the node has made of them must then be forgotten.
    pub fn has_cut_back(&self) -> bool {
        self.has_cut_back
    }

    /// Whether a tape that ends at `tip` may be one that the signers have left for blocks which were set aside here.
    pub(super) fn may_be_revoked(&self, tip: &Tip) -> bool {
        self.taken_back.is_some() && tip.revocable_restart(&self.roster).is_some()
    }

    /// True if the tape has grown.
    pub(super) fn take_back(&mut self, now: Instant) -> bool {
        self.next_taken_back().is_some_and(|entry| self.append(now, entry, None))
    }

    /// The next entry, if it was set aside here and stands again.
    fn next_taken_back(&mut self) -> Option<Entry> {
        let tip = self.ledger.tip();
        let follows = |entry: &Entry| entry.certified.blocks.iter().any(|it| it.parent == tip.hash);
        let entry = self.taken_back.as_mut()?.entry(tip.blocks, &self.roster).filter(follows);
        self.taken_back.take_if(|_| entry.is_none());
        entry.filter(|it| !it.is_cut_short())
    }
}
