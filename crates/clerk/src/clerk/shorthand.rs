//! Sends reports and proposals in their [`Short`] forms, and makes out those of the others.
//!
//! A clerk that lacks a row needs its batch too, so it asks the nearest holder for that. If none comes, or what it has made
//! out is wrong, it asks the writer for the rows that differ. No answer changes what any other clerk is sent, but that a
//! publisher's rows may take two more bytes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use evencast_batch::Suite;
use evencast_batch::batch::Header;
use evencast_tape::slot::{self, Slot};
use evencast_tape::{
    Cut, Doubt, Entry, Guess, Hash, MOST_REPORTED_ROWS, Meaning, Proposal, Report, Row, RowIndex, RowName,
    Series, Short, Whole, encode, most_rows,
};
use evencast_types::{Instant, NodeId, Now};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::gate::{Errand, price};
use super::reports::MANY_CLERKS;
use super::requests::REQUEST_BYTES;
use super::{Clerk, FETCH_EVERY};
use crate::engine::read_ballot;
use crate::link::SILENCE;
use crate::message::{MOST_WANTED, Message};
use crate::store::Disk;

/// The most rows, and messages, that are kept of those sent, and of each peer's that are not yet made out.
const MOST_ROWS: usize = 1 << 18;
const MOST_MESSAGES: usize = 256;
/// Of each peer's messages that have not been opened, and again of those that have. An honest page has 3 MB at most.
const MOST_UNREAD_BYTES: usize = 4 << 20;
const MOST_SENT_BEFORE: usize = 4096;
/// A backlog of reports must not keep a clerk from its votes and its answers.
const REPORTS_PER_TURN: usize = 96;
/// The next leader reads so many reports of each clerk past the tape's end, which is more than its first proposal takes.
const NEXT_LEADER_READS: usize = 16;
/// The leader reads so far past its last proposal.
const LEADER_READS: usize = 24;

struct Sent {
    id: u32,
    /// The start of the report's signature, or the ballot's digest.
    key: Hash,
    /// A report's.
    slot: Option<Slot>,
    message: Bytes,
    meaning: Meaning,
    at: Instant,
    answered: Vec<NodeId>,
}

/// A report that no longer has room among the [`Sent`]. Its rows are still in the clerk's own series.
struct SentBefore {
    id: u32,
    key: Hash,
    slot: Slot,
    answered: Vec<NodeId>,
}

fn key_of_report(report: &Report) -> Hash {
    *<[u8; 64]>::from(report.signature).first_chunk().expect("64 bytes")
}

struct Unopened {
    id: u32,
    short: Short,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    New,
    /// It waits for this clerk's own node to read the batches.
    Unread,
    /// It waits for batches until then.
    Fetching(Instant),
    /// It waits for the writer's answer until then.
    Doubted(Instant),
    Corrected,
}

struct Waiting {
    from: NodeId,
    id: u32,
    bytes: usize,
    guess: Guess,
    stage: Stage,
}

/// A publisher, and a slot and a place in it. Prints differ between messages, so those of one publisher share a key.
type AskKey = (NodeId, Option<Slot>, u32);

fn key_of(name: RowName) -> AskKey {
    match name {
        RowName::Nth { publisher, slot, nth } => (publisher, Some(slot), nth),
        RowName::Printed { publisher, .. } => (publisher, None, 0),
    }
}

struct Ask {
    holder: NodeId,
    batches: usize,
    /// The holder has named the batches itself. A false proposal could put any in an honest clerk's report.
    is_writer: bool,
    since: Instant,
    until: Instant,
}

pub struct Shorthand {
    pub index: RowIndex,
    /// Whether the wire in force has short forms.
    pub is_spoken: bool,
    rng: ChaCha20Rng,
    sent: VecDeque<Sent>,
    sent_before: VecDeque<SentBefore>,
    waiting: Vec<Waiting>,
    /// Reports that have not been looked at, by writer and slot.
    unopened: BTreeMap<NodeId, BTreeMap<Slot, Unopened>>,
    has_more: bool,
    asks: BTreeMap<AskKey, Ask>,
}

impl Shorthand {
    pub fn new(seed: [u8; 32]) -> Self {
        let (index, is_spoken, sent, waiting, unopened, has_more, asks) = Default::default();
        let (rng, sent_before) = (ChaCha20Rng::from_seed(seed), VecDeque::new());
        Self { index, is_spoken, rng, sent, sent_before, waiting, unopened, has_more, asks }
    }

    fn keep(&mut self, key: Hash, (short, meaning): (Short, Meaning), now: Instant) -> Bytes {
        let mut rows = meaning.rows() + self.sent.iter().map(|it| it.meaning.rows()).sum::<usize>();
        while !self.sent.is_empty() && (rows > MOST_ROWS || self.sent.len() >= MOST_MESSAGES) {
            let Sent { id, key, slot, meaning, answered, .. } = self.sent.pop_front().expect("it has some");
            rows -= meaning.rows();
            self.sent_before.extend(slot.map(|slot| SentBefore { id, key, slot, answered }));
            self.sent_before.drain(..usize::from(self.sent_before.len() > MOST_SENT_BEFORE));
        }
        let (id, slot) = (self.rng.random(), short.report().map(|it| it.sighting.slot));
        let message = Message::Short(id, short).encode();
        self.sent.push_back(Sent {
            id,
            key,
            slot,
            message: message.clone(),
            meaning,
            at: now,
            answered: Vec::new(),
        });
        message
    }

    /// A message that is old is written anew, since its reader may have to doubt it again.
    fn written(&self, key: &Hash, now: Instant) -> Option<Bytes> {
        self.sent.iter().rfind(|it| it.key == *key && now < it.at + SILENCE / 5).map(|it| it.message.clone())
    }

    pub fn report(&mut self, report: &Report, named_before: &[Row], now: Instant) -> Bytes {
        if !self.is_spoken || report.sighting.rows() == 0 {
            return Message::Report(report.clone()).encode();
        }
        let key = key_of_report(report);
        self.written(&key, now).unwrap_or_else(|| {
            let short = Short::of_report(report, named_before, &self.index, self.rng.random());
            self.keep(key, short, now)
        })
    }

    /// This clerk is about to propose it, and `cut` comes after it.
    pub fn prepare(&mut self, proposal: &Proposal, cut: &Cut, now: Instant) {
        if self.is_spoken
            && let Some(short) = Short::of_proposal(proposal, cut, &self.index, self.rng.random())
        {
            self.keep(proposal.ballot.digest(), short, now);
        }
    }

    /// The short form of what the engine sends on [`Channel::Proposals`], if that was prepared.
    pub fn proposal(&self, bytes: &Bytes) -> Option<Bytes> {
        let key = read_ballot(Some(bytes).filter(|_| self.is_spoken)?)?.digest();
        self.sent.iter().rfind(|it| it.key == key).map(|it| it.message.clone())
    }

    /// Each peer is answered once about each message.
    pub fn answer(&mut self, from: NodeId, id: u32, doubt: &Doubt, own: &Series) -> Option<Bytes> {
        // Every change of leader writes a backlog anew, and its reader may come to it seconds later.
        if let Some(old) = self.sent_before.iter_mut().find(|it| it.id == id && !it.answered.contains(&from))
        {
            old.answered.push(from);
            let meaning =
                Meaning::of_report(own.from(old.slot).next().filter(|it| key_of_report(it) == old.key)?);
            return Some(Message::Rows(id, meaning.answer(doubt, &mut self.index)).encode());
        }
        let sent = self.sent.iter_mut().find(|it| it.id == id && !it.answered.contains(&from))?;
        sent.answered.push(from);
        Some(Message::Rows(id, sent.meaning.answer(doubt, &mut self.index)).encode())
    }

    pub fn correct(&mut self, from: NodeId, id: u32, rows: &[(usize, Entry)]) {
        let is_awaited =
            |it: &&mut Waiting| (it.from, it.id) == (from, id) && matches!(it.stage, Stage::Doubted(_));
        if let Some(waiting) = self.waiting.iter_mut().find(is_awaited) {
            waiting.guess.correct(rows);
            waiting.stage = Stage::Corrected;
        }
    }

    /// Whether `holder` still owes such a batch. It then owes one fewer.
    pub fn take_owed(&mut self, holder: NodeId, header: &Header) -> bool {
        let is_for_it = |key: &AskKey| key.1.is_none_or(|it| it == slot::of(header.instant));
        let own =
            self.asks.range_mut((header.publisher, None, 0)..).take_while(|it| it.0.0 == header.publisher);
        let Some((&key, ask)) = own.filter(|it| it.1.holder == holder && is_for_it(it.0)).last() else {
            return false;
        };
        ask.batches -= 1;
        if ask.batches == 0 {
            self.asks.remove(&key);
        }
        true
    }

    /// Whether that clerk's report on that slot has come, and is being made out.
    pub fn awaits_report(&self, from: NodeId, slot: Slot) -> bool {
        let is_it = |it: &Short| it.ballot().is_none() && it.slot() == Some(slot);
        self.unopened.get(&from).is_some_and(|it| it.contains_key(&slot))
            || self.waiting.iter().any(|it| it.from == from && is_it(&it.guess.short))
    }

    /// How many reports and proposals are new, wait for batches, and wait for their writer.
    pub fn summary(&self) -> String {
        let mut counts = [[0; 3]; 2];
        for it in &self.waiting {
            let stage = match it.stage {
                Stage::New | Stage::Unread | Stage::Corrected => 0,
                Stage::Fetching(_) => 1,
                Stage::Doubted(_) => 2,
            };
            counts[usize::from(it.guess.short.ballot().is_some())][stage] += 1;
        }
        let unopened: usize = self.unopened.values().map(BTreeMap::len).sum();
        format!("unopened={unopened} short_reports={:?} short_proposals={:?}", counts[0], counts[1])
    }

    pub fn next_timer(&self, now: Instant) -> Instant {
        let times = self.waiting.iter().map(|it| match it.stage {
            Stage::Fetching(until) | Stage::Doubted(until) => until,
            Stage::New | Stage::Unread | Stage::Corrected => now + FETCH_EVERY,
        });
        times.fold(if self.has_more { now } else { Instant::NEVER }, Instant::min)
    }
}

impl<S: Suite, D: Disk> Clerk<S, D> {
    pub(super) fn take_short(&mut self, from: NodeId, id: u32, short: Short, now: Now) {
        if self.is_passed(&short) {
            return;
        }
        let (slot, bytes) = (short.report().map(|it| it.sighting.slot), encode(&short).len());
        let unopened = Unopened { id, short, bytes };
        let Some(slot) = slot else {
            let opened = self.open_short(from, unopened, now);
            return self.shorthand.waiting.extend(opened);
        };
        let own = self.shorthand.unopened.entry(from).or_default();
        own.insert(slot, unopened);
        let mut bytes: usize = own.values().map(|it| it.bytes).sum();
        while own.len() > MOST_MESSAGES || bytes > MOST_UNREAD_BYTES {
            bytes -= own.pop_last().map_or(0, |it| it.1.bytes);
        }
    }

    /// A backlog is read the oldest slot first, and only as far as this clerk can soon use it. A new leader that read
    /// one clerk's whole page before the next one's would not have a quorum for its first block until its view had ended.
    fn open_reports(&mut self, now: Now) {
        let taped = slot::of(self.ledger.tip().end);
        self.shorthand.unopened.values_mut().for_each(|it| *it = it.split_off(&taped));
        let (first, ahead) = match self.proposes_from() {
            Some(first) => (first.max(taped), LEADER_READS),
            None if self.leaders(now.mono).contains(&self.me) => (taped, NEXT_LEADER_READS),
            None => (taped, 0),
        };
        // Fewer clerks have fewer reports on each slot, and views that are stretched cover more slots.
        let ahead =
            ahead * (MANY_CLERKS / self.links.peers().count().max(1)).max(1) * self.tempo.stretch() as usize;
        let mut due = Vec::new();
        for (&from, own) in &self.shorthand.unopened {
            if own.is_empty() || !self.gate.is_open(from, now.mono) {
                continue;
            }
            // A report may stand for a long stretch of slots before its own, so the distance counts in reports.
            let read = self.reports.tray.of(from).into_iter().flat_map(|it| it.from(first).take(ahead));
            let opened = self.shorthand.waiting.iter().filter(|it| it.from == from);
            let read = read.chain(opened.filter_map(|it| it.guess.short.report())).map(|it| it.sighting.slot);
            let mut slots = Vec::from_iter(read.chain(own.keys().copied()).filter(|&it| it >= first));
            slots.sort_unstable();
            slots.dedup();
            due.extend(slots.into_iter().take(ahead).filter(|it| own.contains_key(it)).map(|it| (it, from)));
        }
        due.sort_unstable();
        self.shorthand.has_more = due.len() > REPORTS_PER_TURN;
        for (slot, from) in due.into_iter().take(REPORTS_PER_TURN) {
            if self.gate.is_open(from, now.mono)
                && let Some(unopened) = self.shorthand.unopened.get_mut(&from).and_then(|it| it.remove(&slot))
                && let Some(mut opened) = self.open_short(from, unopened, now)
                && self.read_short(&mut opened, now)
            {
                self.shorthand.waiting.push(opened);
            }
        }
    }

    fn open_short(
        &mut self,
        from: NodeId,
        Unopened { id, short, bytes }: Unopened,
        now: Now,
    ) -> Option<Waiting> {
        // A message may come twice, and its writer answers only one doubt.
        let is_known = |it: &Report| self.reports.tray.of(from).is_some_and(|all| all.has_signed(it));
        if short.report().is_some_and(is_known)
            || self.shorthand.waiting.iter().any(|it| (it.from, it.id) == (from, id))
        {
            return None;
        }
        let most_reported = self.bench.as_ref().map_or(MOST_REPORTED_ROWS, most_rows);
        let factor = if short.ballot().is_some() { self.proposals_factor(from, now.mono) } else { 1 };
        let Some(guess) = Guess::new(short, most_reported) else {
            self.gate.penalize(from, now.mono);
            return None;
        };
        self.gate.charge(from, price::ROW * guess.weight() as u32 * factor, now.mono);
        let own = || self.shorthand.waiting.iter().filter(|it| it.from == from);
        let (rows, all_bytes) = own().fold((0, 0), |sum, it| (sum.0 + it.guess.rows(), sum.1 + it.bytes));
        let has_room = own().count() < MOST_MESSAGES && rows < MOST_ROWS && all_bytes < MOST_UNREAD_BYTES;
        has_room.then_some(Waiting { from, id, bytes, guess, stage: Stage::New })
    }

    /// The engine may still need a proposal that is final, but only a report's slot can pass.
    fn is_passed(&self, short: &Short) -> bool {
        short.ballot().is_none() && short.slot() < Some(slot::of(self.ledger.tip().end))
    }

    pub(super) fn read_shorts(&mut self, now: Now) {
        for (_, ask) in self.shorthand.asks.extract_if(.., |_, it| now.mono >= it.until) {
            if ask.is_writer {
                self.shelf.repute.note_failure(ask.holder, ask.since..now.mono);
            }
        }
        let mut waiting = std::mem::take(&mut self.shorthand.waiting);
        waiting.retain_mut(|it| !self.is_passed(&it.guess.short) && self.read_short(it, now));
        self.shorthand.waiting = waiting;
        self.open_reports(now);
    }

    /// False once it is done with.
    fn read_short(&mut self, waiting: &mut Waiting, now: Now) -> bool {
        let Waiting { from, id, ref mut guess, stage, .. } = *waiting;
        let errand = match guess.short.ballot() {
            Some(_) => Errand::LookingForProposals,
            None => Errand::LookingForReports,
        };
        // The price of its rows covers one look in each stage.
        let only_waits = match stage {
            Stage::New | Stage::Corrected => false,
            Stage::Unread => true,
            Stage::Fetching(until) | Stage::Doubted(until) => now.mono < until,
        };
        if only_waits {
            if !self.gate.allows(from, errand, now.mono) {
                return true;
            }
            let looks =
                guess.lacking().map(|it| price::LOOKS[usize::from(matches!(it, RowName::Printed { .. }))]);
            let in_runs = price::LOOKS[1] * guess.lacking_runs().len() as u32;
            self.gate.charge_errand(from, errand, looks.sum::<Duration>() + in_runs, now.mono);
        }
        let lacked = guess.lacking().len() + guess.lacking_runs().len();
        if let (None, Some(slot), Some(earlier)) =
            (guess.short.ballot(), guess.short.slot(), self.reports.tray.of(from))
        {
            guess.recall(earlier.late_before(slot));
        }
        guess.fill(&self.shorthand.index);
        let lacking = guess.lacking().len() + guess.lacking_runs().len();
        let is_doubted = matches!(stage, Stage::Doubted(_));
        if lacking == 0 && (lacked > 0 || !is_doubted) && self.take_whole(from, guess, stage, now) {
            return false;
        }
        // Its own node may have the batches, and be slow to read them.
        let unread = slot::open(self.unread.awaited_from(now.wall))..slot::open(now.wall);
        // Most of a report's late rows will not count, and their batches may be too old for a print to find.
        let lacks_late_row = || {
            guess.short.ballot().is_none() && guess.lacking().any(|it| matches!(it, RowName::Printed { .. }))
        };
        // Large batches are fetched by their rows, which any holder can be asked for in its turn.
        let lacks_little = || {
            let bytes = guess.lacking().map(|it| self.shelf.requests.batch_bytes(key_of(it).0));
            bytes.sum::<usize>() + self.shelf.requests.owed_by(from) <= REQUEST_BYTES
        };
        waiting.stage = match stage {
            Stage::Corrected => {
                self.gate.penalize(from, now.mono);
                return false;
            }
            Stage::Doubted(until) if now.mono < until => stage,
            Stage::Doubted(_) => {
                self.gate.charge(from, price::ROW * guess.rows() as u32 * price::UNANSWERED, now.mono);
                return false;
            }
            Stage::New | Stage::Unread
                if lacking > 0 && guess.short.slot().is_some_and(|it| unread.contains(&it)) =>
            {
                Stage::Unread
            }
            Stage::New | Stage::Unread
                if (1..=MOST_WANTED).contains(&lacking) && !lacks_late_row() && lacks_little() =>
            {
                Stage::Fetching(self.fetch_named(from, guess, now.mono))
            }
            Stage::Fetching(until) if lacking > 0 && now.mono < until => {
                if guess.lacking().any(|it| !self.shorthand.asks.contains_key(&key_of(it))) {
                    self.gate.charge_errand(from, errand, price::ROW * guess.weight() as u32, now.mono);
                    self.fetch_named(from, guess, now.mono);
                }
                stage
            }
            Stage::New | Stage::Unread | Stage::Fetching(_) => {
                let doubt = guess.doubt(self.shorthand.rng.random());
                self.links.send(from, Message::Doubt(id, doubt).encode(), now.mono);
                Stage::Doubted(now.mono + SILENCE * self.tempo.stretch())
            }
        };
        true
    }

    /// False if it is not what was signed.
    fn take_whole(&mut self, from: NodeId, guess: &Guess, stage: Stage, now: Now) -> bool {
        let may_lack = |at| stage == Stage::Corrected || !guess.was_found(at);
        match guess.whole() {
            None => false,
            Some(Whole::Report(report)) => self.take_report(from, report, may_lack, now.mono),
            Some(Whole::Proposal(proposal)) => {
                self.take_proposal(from, proposal, now.mono);
                true
            }
        }
    }

    /// Asks for the lacking batches that nobody has been asked for. Returns when all should have come.
    fn fetch_named(&mut self, writer: NodeId, guess: &Guess, now: Instant) -> Instant {
        let seats = self.bench.as_ref().map_or(&[][..], |it| it.seats());
        let (mut nearest, debt) = (self.links.nearest(now), |id| self.shelf.repute.debt(id, now));
        nearest.retain(|&id| self.is_quick(id, now));
        nearest.sort_by_key(|&id| debt(id));
        let nearest = nearest.into_iter().filter_map(|id| seats.iter().position(|it| it.id == id));
        let namers = guess.first_namers(&Vec::from_iter(nearest));
        let (mut by_holder, mut new, mut last) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new(), now);
        for (name, namer) in guess.lacking().zip(&namers) {
            let holder = namer.map_or(writer, |seat| seats[seat].id);
            // A false clerk whose report comes first must not keep an honest one from being asked.
            let is_as_good = |it: &&Ask| debt(it.holder) <= 2 * debt(holder);
            let ask =
                self.shorthand.asks.get(&key_of(name)).filter(is_as_good).map(|it| it.until).unwrap_or_else(
                    || {
                        let until =
                            now + self.links.answer_time(holder) + self.shelf.requests.backlog_at(holder);
                        let ask = new.entry(key_of(name)).or_insert(Ask {
                            holder,
                            batches: 0,
                            is_writer: holder == writer,
                            since: now,
                            until,
                        });
                        ask.batches += 1;
                        by_holder.entry(ask.holder).or_default().push(name);
                        ask.until
                    },
                );
            last = last.max(ask);
        }
        self.shorthand.asks.extend(new);
        let holders =
            namers[guess.lacking().len()..].iter().map(|it| it.map_or(writer, |seat| seats[seat].id));
        last = last.max(self.fetch_runs(Vec::from_iter(guess.lacking_runs().zip(holders)), now));
        for (holder, names) in by_holder {
            let bytes = names.iter().map(|&it| self.shelf.requests.batch_bytes(key_of(it).0)).sum();
            self.shelf.requests.note_sent(holder, bytes, now + self.links.answer_time(holder));
            self.links.send(holder, Message::WantNamed(names).encode(), now);
            self.fetched_at = now;
        }
        last
    }
}
