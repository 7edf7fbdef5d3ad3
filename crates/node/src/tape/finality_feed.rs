//! Tells the core what is final, from the replica's archive, as fast as the core takes it.
//!
//! After a power cut a final batch may be in no log. So a start goes back in the archive for what this node's lacks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{SyncSender, TrySendError};

use evencast_proto::Final;
use evencast_proto::batch::Batch;
use evencast_replica::{Entry, Reader};
use evencast_tape::Ledger;
use evencast_types::{NodeId, Sequence, WallTime};

/// The core takes no more than this between two looks at its socket.
const LINKS_PER_TURN: usize = 128;
/// A core that is further behind is told from the archive's files.
const MOST_APPENDED: usize = 16;

pub(super) struct FinalityFeed {
    archive: Reader,
    core: SyncSender<Final>,
    untold: VecDeque<Final>,
    /// The latest entries, so that they need not be read back.
    appended: VecDeque<Entry>,
    /// The first block that has not been read.
    next: u64,
    /// The ledger at the start or past a hole, and where each chain in the log ended then. None once that ledger has been told.
    start: Option<(Ledger, BTreeMap<NodeId, Sequence>)>,
}

impl FinalityFeed {
    pub fn new(
        archive: Reader,
        core: SyncSender<Final>,
        ledger: &Ledger,
        log_ends: &[(NodeId, Sequence)],
    ) -> Self {
        let ends = BTreeMap::from_iter(log_ends.iter().copied());
        let base = |number| Ledger::decode(&archive.base(number).ok()?.read().ok()?);
        let oldest = base(archive.numbers().start);
        let has_news = |ledger: &Ledger| {
            ledger.cut().heads().any(|(id, head)| {
                let archived_from = oldest.as_ref().map(|it| it.cut().end(id));
                Some(head.end) > ends.get(&id).copied().max(archived_from)
            })
        };
        let earlier =
            |later: &Ledger| later.blocks().checked_sub(1).filter(|_| has_news(later)).and_then(base);
        let next = std::iter::successors(Some(ledger.clone()), earlier).last().map_or(0, |it| it.blocks());
        Self {
            archive,
            core,
            untold: VecDeque::new(),
            appended: VecDeque::new(),
            next,
            start: Some((ledger.clone(), ends)),
        }
    }

    pub fn handle_appended(&mut self, entry: Entry) {
        if self.appended.len() < MOST_APPENDED {
            self.appended.push_back(entry);
        }
    }

    /// True if it has told the core anything. `on_read` sees each batch that has become final since the start.
    pub fn tell(&mut self, ledger: &Ledger, on_read: impl FnMut(&Batch, WallTime)) -> bool {
        let mut has_told = false;
        if self.untold.is_empty() {
            self.read(ledger, on_read);
        }
        while let Some(news) = self.untold.pop_front() {
            if let Err(TrySendError::Full(news)) = self.core.try_send(news) {
                self.untold.push_front(news);
                break;
            }
            has_told = true;
        }
        has_told
    }

    pub fn has_unread(&self, ledger: &Ledger) -> bool {
        let shown = self.archive.shown_end();
        let is_start_due = self.start.as_ref().is_some_and(|(it, _)| it.blocks() <= shown);
        self.untold.is_empty() && (is_start_due || self.next < ledger.blocks().min(shown))
    }

    pub fn awaits_core(&self) -> bool {
        !self.untold.is_empty()
    }

    fn read(&mut self, ledger: &Ledger, mut on_read: impl FnMut(&Batch, WallTime)) {
        // The core confirms what it is told, so it hears of no block that readers may not see.
        let shown = self.archive.shown_end();
        if let Some((at_start, _)) = self.start.take_if(|(it, _)| it.blocks() <= self.next.min(shown)) {
            return self.queue(at_start.as_final());
        }
        if self.next >= ledger.blocks().min(shown) {
            return;
        }
        self.appended.retain(|it| it.numbers().start >= self.next);
        let appended = self.appended.pop_front_if(|it| it.numbers().start == self.next);
        // Past a checkpoint, or damage, the heads are enough for the core to fetch the rest.
        let Ok(entry) = appended.map_or_else(|| self.archive.entry(self.next), Ok) else {
            (self.next, self.start) = (ledger.blocks(), Some((ledger.clone(), BTreeMap::new())));
            return;
        };
        self.next = entry.numbers().end;
        let mut news = entry.into_final(|batch, time| {
            if self.start.is_none() {
                on_read(batch, time);
            }
        });
        if let Some((_, ends)) = &self.start {
            trim_for_replay(&mut news, ends);
            if news.links.is_empty() {
                return;
            }
        }
        self.queue(news);
    }

    pub fn queue(&mut self, mut news: Final) {
        let whole_turns = news.links.len().saturating_sub(1) / LINKS_PER_TURN;
        let mut links = std::mem::take(&mut news.links).into_iter();
        let mut seams = std::mem::take(&mut news.seams);
        let mut turn = || Final {
            roster: news.roster,
            blocks: news.blocks,
            links: links.by_ref().take(LINKS_PER_TURN).collect(),
            seams: std::mem::take(&mut seams),
            closed: Vec::new(),
        };
        self.untold.extend((0..whole_turns).map(|_| turn()));
        let last = turn();
        self.untold.push_back(Final { closed: news.closed, ..last });
    }
}

/// Keeps only the batches past `ends`. The core would close a chain at the last head that it was told, so closures wait for
/// the cut that follows the replay.
fn trim_for_replay(news: &mut Final, ends: &BTreeMap<NodeId, Sequence>) {
    news.links.retain(|it| Some(&it.place.end) > ends.get(&it.publisher));
    news.closed.clear();
}

#[cfg(test)]
mod tests {
    use evencast_proto::batch::Place;
    use evencast_proto::{Closure, FinalPlace};
    use evencast_tape::{Cut, RosterMark, Tip, encode};

    use super::*;

    #[test]
    fn the_core_hears_of_no_ledger_whose_blocks_are_not_shown() {
        let (hash, cut) = ([0; 32], Cut::default());
        let (end, roster) = (WallTime::ZERO, RosterMark { number: 0, digest: hash });
        let tip = Tip { epoch: 0, committee: 0, blocks: 1, hash, end, roster, cut: cut.hash(), next: None };
        let ledger = Ledger::decode(&encode(&(tip, cut, None::<()>))).unwrap();
        let (core, _news) = std::sync::mpsc::sync_channel(1);
        let mut finality_feed =
            FinalityFeed::new(Reader::new("".as_ref(), Default::default()), core, &ledger, &[]);
        assert!(!finality_feed.tell(&ledger, |_, _| ()) && !finality_feed.has_unread(&ledger));
    }

    #[test]
    fn a_replay_closes_no_chain_whose_head_it_leaves_out() {
        let link = |id, end| FinalPlace {
            publisher: NodeId(id),
            place: Place { end: Sequence(end), hash: [0; 32] },
            batch: None,
        };
        let mut news = Final {
            links: vec![link(1, 7), link(8, 5)],
            closed: vec![(NodeId(8), Closure::Left)],
            ..Final::default()
        };
        trim_for_replay(&mut news, &[(NodeId(1), Sequence(6)), (NodeId(8), Sequence(5))].into());
        assert_eq!((news.links, news.closed), (vec![link(1, 7)], Vec::new()));
    }
}
