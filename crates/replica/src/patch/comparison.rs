//! Learns from one peer which batches of its briefs the stream does not have as the tape has them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use evencast_batch::Suite;
use evencast_batch::batch::Batch;
use evencast_tape::{Ledger, Rejection};
use evencast_types::{Instant, NodeId, Sequence};
use rustc_hash::FxHashMap;

use super::layout::{Mark, NO_PRINT, PAGE_PLACES, Spot, print};
use super::swarm::{Swarm, Want, Wants, answer_time};
use crate::follower::{Follower, Peer};
use crate::note::{Note, PatchNote};
use crate::scouting::{MOST_LACKED, lacks_most};
use crate::vetting::{Signers, VettedBrief};
use crate::{Outbox, Stream};

/// No further brief is taken while so many pages are unanswered, and no more are asked about at once.
const MOST_PAGES: usize = 32;
/// The same, for the patches that are known of.
const MOST_WANTS: usize = 8192;
/// So many lacking batches do not show that the stream is behind, even if a brief has no others.
const FEW: usize = 16;
/// A stream is looked through for so many places in one turn.
const PLACES_PER_TURN: usize = 4096;

/// The places that one note asks about.
struct Page {
    /// None once the peer has told of it.
    places: Vec<Option<(NodeId, Sequence)>>,
    prints: Vec<[u8; 2]>,
    ask_at: Instant,
}

pub(super) struct Comparison {
    pub peer: Peer,
    pub wants: Wants,
    salt: u128,
    /// By first block. They are kept here, since the follower may turn to other peers meanwhile.
    briefs: VecDeque<(u64, Arc<VettedBrief>)>,
    /// Where the last of them ends, and the chains that they have moved.
    next: u64,
    ends: FxHashMap<NodeId, Sequence>,
    /// The stream lacks most of the brief that begins there.
    is_halted: bool,
    /// By first place, until all of a page is answered.
    pages: BTreeMap<Spot, Page>,
}

impl Comparison {
    pub fn new(peer: Peer, next: u64, salt: u128) -> Self {
        let (wants, briefs, ends, pages) = Default::default();
        Self { peer, wants, salt, briefs, next, ends, is_halted: false, pages }
    }

    pub fn has_briefs(&self) -> bool {
        !self.briefs.is_empty()
    }

    /// False if its briefs do not go on from block `next`.
    pub fn move_to(&mut self, next: u64) -> bool {
        self.briefs.retain(|it| it.0 >= next);
        self.pages = self.pages.split_off(&(next, 0));
        self.wants = self.wants.split_off(&(next, 0));
        if self.next <= next {
            (self.next, self.is_halted) = (next, false);
            self.ends.clear();
        }
        self.briefs.front().map_or(self.next, |it| it.0) == next
    }

    /// Takes the prints for the peer's further briefs. It fails at one whose certificate is false.
    pub fn extend<S: Suite>(
        &mut self,
        follower: &mut Follower,
        (ledger, signers): (&Ledger, Signers<'_>),
        stream: &impl Stream,
    ) -> Result<(), Rejection> {
        let mut looked = 0;
        while !self.is_halted
            && looked < PLACES_PER_TURN
            && self.pages.len() < MOST_PAGES
            && self.wants.len() < MOST_WANTS
            && let Some(vetted) = follower.brief::<S>(self.peer.id, self.next, signers)?
            && let Some((brief, carried)) = vetted.decode()
        {
            let carried = FxHashMap::from_iter(
                carried.iter().map(|it| ((it.header().publisher, it.header().end()), it.hash())),
            );
            let mut awaited = 0;
            let mut print_of = |place: &(NodeId, Sequence)| {
                let held = || stream.batch_ending(place.0, place.1).map(|it| it.hash());
                let hash =
                    (awaited < MOST_LACKED).then(|| carried.get(place).copied().or_else(held)).flatten();
                awaited += usize::from(hash.is_none() && !stream.is_barred(place.0));
                hash.map_or(NO_PRINT, |it| print(&it, self.salt))
            };
            let mut pages = Vec::new();
            for (block, places) in (self.next..).zip(brief.walk_blocks(&mut self.ends, ledger.cut())) {
                for (index, places) in (0..).step_by(PAGE_PLACES).zip(places.chunks(PAGE_PLACES)) {
                    let prints = places.iter().map(&mut print_of).collect();
                    let places = places.iter().copied().map(Some).collect();
                    pages.push(((block, index), Page { places, prints, ask_at: Instant::ZERO }));
                }
            }
            let places: usize = pages.iter().map(|it| it.1.places.len()).sum();
            looked += places + PAGE_PLACES / 2;
            self.is_halted = awaited > FEW && lacks_most(awaited, places);
            if !self.is_halted {
                self.pages.extend(pages);
                self.briefs.push_back((self.next, vetted));
                self.next = brief.certificate().tip().blocks;
            }
        }
        Ok(())
    }

    /// Asks about the pages that are new, or whose answers are overdue.
    pub fn ask(&mut self, now: Instant, out: &mut Outbox) {
        for (&(block, start), page) in self.pages.iter_mut().take(MOST_PAGES).filter(|it| it.1.ask_at <= now)
        {
            page.ask_at = now + answer_time(self.peer);
            let told = page.places.iter().take_while(|it| it.is_none()).count();
            let (from, prints) = (start + told as u32, page.prints[told..].as_flattened());
            let note = Note::Patch(PatchNote::Compare { block, from, salt: self.salt, prints });
            out.push((self.peer.id, note.encode().into()));
        }
    }

    /// The peer says that of these places of the block, just the marked ones differ. True if that is news.
    pub fn handle_marks(&mut self, block: u64, places: Range<u32>, marks: &[u8]) -> bool {
        let start = places.start - places.start % PAGE_PLACES as u32;
        let Some(page) = self.pages.get_mut(&(block, start)) else { return false };
        let within = (places.start - start) as usize..places.end.saturating_sub(start) as usize;
        let (Some(told), Some(prints)) = (page.places.get_mut(within.clone()), page.prints.get(within))
        else {
            return false;
        };
        for Mark { offset, bytes, hash } in Mark::decode_all(marks) {
            if let Some(&Some(place)) = told.get(usize::from(offset)) {
                let is_lacked = prints[usize::from(offset)] == NO_PRINT;
                let spot = (block, places.start + u32::from(offset));
                self.wants.insert(spot, Want::new(place, hash, bytes.into(), is_lacked));
            }
        }
        let is_news = told.iter().any(Option::is_some);
        told.fill(None);
        if page.places.iter().all(Option::is_none) {
            self.pages.remove(&(block, start));
        }
        is_news
    }

    /// The brief that begins at block `first`, if nothing more is to come for it.
    pub fn ready(&self, first: u64) -> Option<Arc<VettedBrief>> {
        let (_, brief) = self.briefs.front().filter(|it| it.0 == first)?;
        let end = (brief.signed.tip().blocks, 0);
        let is_ready =
            self.pages.range(..end).next().is_none() && self.wants.range(..end).all(|it| it.1.is_met);
        is_ready.then(|| Arc::clone(brief))
    }

    /// What has been fetched for the blocks before `next`.
    pub fn patches<'a>(&self, next: u64, swarm: &'a Swarm) -> FxHashMap<(NodeId, Sequence), &'a Batch> {
        let wants = self.wants.range(..(next, 0));
        wants.filter_map(|(spot, want)| Some((want.place, swarm.fetched_for(*spot, want)?))).collect()
    }
}
