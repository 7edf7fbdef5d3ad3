//! How a replica takes the next entry, from its clerk, its own disk or a peer.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use evencast_batch::Suite;
use evencast_batch::batch::Batch;
use evencast_tape::{Certified, Evidence};
use evencast_types::{Instant, NodeId};

use super::{Replica, Stream, Trouble};
use crate::Entry;
use crate::note::Form;

/// How long the stream has to bring a final batch, before the tape fetches it too.
const STREAM_PATIENCE: Duration = Duration::from_millis(100);
/// The same, once it has been told whom to ask. It covers a round trip around the world.
const FETCH_PATIENCE: Duration = Duration::from_millis(500);
const LOOK_AGAIN: Duration = Duration::from_millis(10);

struct Malformed;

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
        if let Some(entry) = self.next_taken_back()
            && self.append(now, entry, None)
        {
            return true;
        }
        if let Some((bytes, peer, _)) = self.kept_brief.take_if(|it| now >= it.2) {
            if let Ok(Some(entry)) = self.read_entry(Form::Bare, bytes.clone(), stream) {
                self.follower.want_briefs();
                return self.append(now, entry, Some(peer));
            }
            self.kept_brief = Some((bytes, peer, now + STREAM_PATIENCE));
        }
        let mut unread = None;
        for (peer, form, bytes) in self.follower.ready() {
            let is_awaited = form == Form::Bare && self.scouting.awaits(peer, self.ledger.blocks(), stream);
            match if is_awaited { Ok(None) } else { self.read_entry(form, bytes.clone(), stream) } {
                Ok(Some(entry)) if entry.is_cut_short() => {
                    self.handle_too_old(now, peer, entry.certified.tip().blocks)
                }
                Ok(Some(entry)) => {
                    let mut places =
                        entry.certified.blocks.iter().flat_map(|block| &block.entries).peekable();
                    if form == Form::Whole && places.peek().is_some() {
                        if places.all(|it| stream.batch_ending(it.publisher, it.end).is_some()) {
                            self.follower.want_briefs();
                        } else {
                            self.foresight.is_needed = true;
                        }
                    }
                    return self.append(now, entry, Some(peer));
                }
                Ok(None) => unread = unread.or(Some((bytes, peer, now + STREAM_PATIENCE))),
                Err(Malformed) => self.follower.shun(now, peer),
            }
        }
        let since = *self.lacking_since.get_or_insert(now);
        // A joiner lacks whole entries, and a stream that is behind may have the batches in its queue.
        if let Some((_, peer, _)) = unread.as_ref().filter(|_| self.is_caught_up && stream.has_room()) {
            self.scouting.look(*peer, &self.follower, &self.ledger, stream);
        }
        let patience =
            if self.scouting.has_sought(self.ledger.blocks()) { FETCH_PATIENCE } else { STREAM_PATIENCE };
        if unread.is_none() {
            self.lacking_since = None;
        } else if now >= since + patience && stream.has_room() {
            (self.foresight.is_needed, self.kept_brief) = (true, unread);
            self.follower.want_batches(now, &mut self.out);
        } else {
            self.rest_until = now + LOOK_AGAIN.max((now - since) / 4).min(STREAM_PATIENCE);
        }
        false
    }

    /// None if the stream lacks some of its batches.
    fn read_entry(&self, form: Form, bytes: Bytes, stream: &impl Stream) -> Result<Option<Entry>, Malformed> {
        if form == Form::Whole {
            return Entry::decode(bytes).map(Some).ok_or(Malformed);
        }
        let brief =
            Entry::decode_brief(bytes).filter(|it| it.0.first() == self.ledger.blocks()).ok_or(Malformed)?;
        stream.read_ahead(&brief.0.walk(&mut Default::default(), self.ledger.cut()));
        Ok(Entry::from_brief(&brief, &self.ledger, |publisher, end| stream.batch_ending(publisher, end)))
    }

    fn append(&mut self, now: Instant, mut entry: Entry, source: Option<NodeId>) -> bool {
        if self.given_up_from.is_some() {
            return false;
        }
        let first = self.ledger.blocks();
        let trouble = match self.ledger.admit::<S>(Evidence::Blocks(&entry.certified), &self.roster) {
            Ok(()) => {
                entry.start_at(first);
                if let Err(error) = self.keep(now, &entry) {
                    self.fail(now, &error);
                    return false;
                }
                let blocks = self.ledger.replay(&entry.certified).expect("it was admitted");
                (self.hold_us, self.is_fed_here) = (blocks.last().map(|it| it.hold_us), source.is_none());
                self.handle_move(now, source, entry.next_due_within());
                self.appended.push(entry);
                return true;
            }
            Err(_) if entry.certified.tip().blocks <= first => None,
            Err(why) => {
                self.heed_rejection(why);
                Trouble::of(why, first)
            }
        };
        match source {
            Some(peer) if trouble == Some(Trouble::RosterBehind) => self.follower.drop_source(peer),
            Some(peer) => self.follower.shun(now, peer),
            None => {}
        }
        self.trouble = trouble.or(self.trouble.take());
        false
    }

    fn keep(&mut self, now: Instant, entry: &Entry) -> io::Result<()> {
        self.archive.watch_disk(now);
        if self.archive.wants_segment() {
            self.archive.make_room()?;
        }
        // A joiner believes only a checkpoint of recent clerks, so the last segment always begins with one.
        if self.archive.wants_segment() || self.base_committee != self.ledger.tip().committee {
            self.begin_segment()?;
        }
        let (numbers, (bytes, bare_bytes)) =
            (self.ledger.blocks()..entry.certified.tip().blocks, entry.encode_after(&self.ledger));
        self.archive.append(numbers.clone(), bare_bytes, &bytes)?;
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
