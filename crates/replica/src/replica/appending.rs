//! How a replica takes the next entry, from its clerk, its own disk or a peer.

use std::cell::LazyCell;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use evencast_batch::Suite;
use evencast_batch::batch::Batch;
use evencast_tape::{Certified, Evidence, Rejection, Signed};
use evencast_types::{Instant, NodeId};

use super::lacking::STREAM_PATIENCE;
use super::{Replica, Stream, Trouble};
use crate::Entry;
use crate::note::Form;
use crate::vetting::{Signers, VettedBrief};

const MOST_UNREAD: usize = 8;

impl<S: Suite> Replica<S> {
    /// What this node's own clerk has seen become final. If blocks before it are lacking, peers bring them all.
    pub fn handle_final(&mut self, now: Instant, certified: Certified, batches: Vec<Batch>) {
        if let Some(entry) = Entry::new(certified, batches) {
            let is_news = self.unwritten.back().is_none_or(|last| last.numbers().end < entry.numbers().end);
            self.unwritten.extend(is_news.then_some(entry));
            if self.unwritten.len() == 1 {
                self.take_unwritten(now);
            }
        }
    }

    /// True if the tape has grown.
    fn take_unwritten(&mut self, now: Instant) -> bool {
        while let Some(entry) = self.unwritten.front() {
            let is_next = entry.numbers().contains(&self.ledger.blocks());
            let has_grown = is_next && self.append(now, entry.clone(), None);
            if is_next && now < self.rest_until && matches!(self.trouble, Some(Trouble::Disk(_))) {
                break;
            }
            self.unwritten.pop_front();
            if has_grown {
                return true;
            }
        }
        false
    }

    /// True if the tape has grown.
    pub(super) fn take_next(&mut self, now: Instant, stream: &impl Stream) -> bool {
        if self.take_unwritten(now) {
            return true;
        }
        // It lay behind a damaged block.
        if let Some(entry) = self.archive.reader().whole_entry(self.ledger.blocks())
            && self.append(now, entry, None)
        {
            return true;
        }
        if let Some((brief, peer, _)) = self.kept_brief.take_if(|it| now >= it.2) {
            if let Some(entry) = self.expand(&brief, stream) {
                self.follower.want_briefs();
                return self.append(now, entry, Some((peer, &brief.signed)));
            }
            self.kept_brief = Some((brief, peer, now + STREAM_PATIENCE));
        }
        if let Some((entry, brief, peer)) = self.patcher.take(now, &self.ledger, stream) {
            self.follower.want_briefs();
            return self.append(now, entry, Some((peer, &brief.signed)));
        }
        let (roster, first) = (Arc::clone(&self.roster), self.ledger.blocks());
        let signers = Signers { roster: &roster, least_committee: self.ledger.tip().term().1 };
        if let Some((peer, why)) = self.follower.prove::<S>(signers) {
            self.refuse(now, Some(peer), why);
        }
        let mut unread = Vec::new();
        for (peer, form, bytes) in self.follower.ready() {
            let has_grown = match form {
                Form::Whole => self.take_whole(now, peer, bytes, signers, stream),
                _ => self.follower.brief::<S>(peer, first, signers).map(|brief| {
                    let Some(brief) = brief else { return false };
                    unread.push((peer, Arc::clone(&brief)));
                    self.take_brief(now, peer, brief, stream)
                }),
            };
            match has_grown {
                Ok(true) => return true,
                Ok(false) if now < self.rest_until => return false,
                Ok(false) => {}
                Err(why) => self.refuse(now, Some(peer), why),
            }
        }
        self.handle_unread(now, &unread, signers, stream);
        false
    }

    /// True if the tape has grown.
    fn take_whole(
        &mut self,
        now: Instant,
        peer: NodeId,
        bytes: Bytes,
        signers: Signers<'_>,
        stream: &impl Stream,
    ) -> Result<bool, Rejection> {
        let (entry, signed) = Entry::decode_signed::<S>(bytes, signers.roster, signers.least_committee)?;
        if entry.is_cut_short() {
            self.handle_too_old(now, peer, signed.tip().blocks);
            return Ok(false);
        }
        let places = || entry.certified.blocks.iter().flat_map(|block| &block.entries);
        if places().next().is_some() && signed.tip().blocks > self.ledger.blocks() {
            let (most, lacked) = (
                places().count() / 4,
                places().filter(|it| stream.batch_ending(it.publisher, it.end).is_none()),
            );
            let lacked = lacked.take(most + 1).count();
            // Patches will do for so few.
            if lacked <= most {
                self.follower.want_briefs();
            }
            self.foresight.is_needed |= lacked > 0;
        }
        Ok(self.append(now, entry, Some((peer, &signed))))
    }

    /// True if the tape has grown.
    fn take_brief(
        &mut self,
        now: Instant,
        peer: NodeId,
        brief: Arc<VettedBrief>,
        stream: &impl Stream,
    ) -> bool {
        let has_failed = self.unread.iter().any(|it| it.0 == peer);
        if has_failed && now < self.read_again_at || self.scouting.awaits(peer, self.ledger.blocks(), stream)
        {
            return false;
        }
        let Some(entry) = self.expand(&brief, stream) else {
            self.unread.drain(..usize::from(!has_failed && self.unread.len() == MOST_UNREAD));
            self.unread.extend((!has_failed).then_some((peer, brief)));
            return false;
        };
        self.unread.retain(|it| !Arc::ptr_eq(&it.1, &brief));
        self.append(now, entry, Some((peer, &brief.signed)))
    }

    /// None if the stream lacks some of its batches or has other versions of them, or if it is false.
    fn expand(&self, brief: &VettedBrief, stream: &impl Stream) -> Option<Entry> {
        let brief = brief.decode()?;
        stream.read_ahead(&brief.0.walk(&mut Default::default(), self.ledger.cut()));
        Entry::from_brief(&brief, &self.ledger, |publisher, end| stream.batch_ending(publisher, end))
    }

    /// `given` is by a peer, with the certificate that has been checked.
    pub(super) fn append(
        &mut self,
        now: Instant,
        mut entry: Entry,
        given: Option<(NodeId, &Signed)>,
    ) -> bool {
        if self.given_up_from.is_some() {
            return false;
        }
        let (first, source) = (self.ledger.blocks(), given.map(|it| it.0));
        let evidence =
            given.map_or(Evidence::Blocks(&entry.certified), |it| Evidence::Signed(&entry.certified, it.1));
        if let Err(why) = self.ledger.admit::<S>(evidence, &self.roster) {
            self.refuse(
                now,
                source,
                if entry.certified.tip().blocks <= first { Rejection::Stale } else { why },
            );
            return false;
        }
        entry.start_at(first);
        let (bytes, bare_bytes) = entry.encode_after(&self.ledger, &self.accused);
        if let Err(error) = self.keep(now, &entry, &bytes, bare_bytes) {
            self.fail(now, &error);
            return false;
        }
        let liars = self.liars(&bytes[..bare_bytes]);
        let blocks = self.ledger.replay(&entry.certified).expect("it was admitted");
        (self.hold_us, self.is_fed_here) = (blocks.last().map(|it| it.hold_us), source.is_none());
        self.handle_move(now, source, entry.next_due_within());
        for peer in liars {
            self.follower.shun(now, peer);
        }
        self.appended.push(entry);
        true
    }

    fn refuse(&mut self, now: Instant, source: Option<NodeId>, why: Rejection) {
        self.heed_rejection(why);
        match source {
            Some(peer) if why == Rejection::RosterBehind => self.follower.drop_source(peer),
            Some(peer) => self.follower.shun(now, peer),
            None => {}
        }
        self.trouble = Trouble::of(why, self.ledger.blocks()).or(self.trouble.take());
    }

    /// The peers whose briefs the true one contradicts. Until then, a false brief looks like one whose batches are late.
    fn liars(&self, bare: &[u8]) -> Vec<NodeId> {
        let truth = LazyCell::new(|| Entry::decode_brief(Bytes::copy_from_slice(bare)));
        let is_false = |brief: &VettedBrief| {
            brief.decode().zip(truth.as_ref()).is_some_and(|(told, truth)| told.0.contradicts(&truth.0))
        };
        self.unread.iter().filter(|it| is_false(&it.1)).map(|it| it.0).collect()
    }

    fn keep(&mut self, now: Instant, entry: &Entry, bytes: &[u8], bare_bytes: usize) -> io::Result<()> {
        self.archive.watch_disk(now);
        if self.archive.wants_segment() {
            self.archive.make_room()?;
        }
        // A joiner believes only a checkpoint of recent clerks, so the last segment always begins with one.
        if self.archive.wants_segment() || self.base_committee != self.ledger.tip().committee {
            self.begin_segment()?;
        }
        let numbers = self.ledger.blocks()..entry.certified.tip().blocks;
        self.archive.append(numbers.clone(), bare_bytes, bytes)?;
        self.archive.reader().disown(self.disowned_from(entry.certified.tip()));
        if self.archive.reader().find_for_peer(numbers.start).is_ok() {
            self.feeder.handle_entry(now, numbers, &bytes[..bare_bytes], &mut self.out);
        }
        Ok(())
    }

    /// The last segment must not wait for the next block, since the clerks may be waiting for this node.
    pub(super) fn tend_segment(&mut self) -> io::Result<()> {
        self.archive.recover()?;
        if self.archive.is_last_damaged() { self.begin_segment() } else { Ok(()) }
    }

    fn begin_segment(&mut self) -> io::Result<()> {
        self.archive.begin_segment(&self.ledger).map(|()| self.base_committee = self.ledger.tip().committee)
    }
}
