//! One member's copy of the tape: it takes entries from its clerk and its peers, checks them, and keeps them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_proto::Suite;
use evencast_proto::batch::Batch;
use evencast_tape::{Certified, Evidence, Ledger, Rejection};
use evencast_types::{Instant, NodeId, Roster, Sequence};

use crate::archive::{Archive, FULL_PATIENCE, Reader, Resumed};
use crate::bearings::Bearings;
use crate::feeder::{Ask, Feeder};
use crate::follower::{Follower, Peer};
use crate::foresight::{Foresight, LEAP_BLOCKS};
use crate::mender::Tape;
use crate::note::{Form, Note, PRESENT};
use crate::repairs::Repairs;
use crate::roll_call::{Answer, RollCall};
use crate::second_copy::{SecondCopy, lone_signer};
use crate::transfer::{Piece, Transfer};
use crate::{Entry, Outbox};

/// How soon the next entry is due, after one with orders and after one without. An idle tape makes fewer blocks.
const BUSY_PATIENCE: Duration = Duration::from_millis(200);
const IDLE_PATIENCE: Duration = Duration::from_millis(650);
/// How long the stream has to bring a final batch, before the tape fetches it too.
const STREAM_PATIENCE: Duration = Duration::from_millis(100);
const LOOK_AGAIN: Duration = Duration::from_millis(10);
const DISK_REST: Duration = Duration::from_secs(1);
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(2);
const OTHERS_CALLED: usize = 8;
const ENTRIES_PER_TURN: usize = 64;

/// What the replica needs of the node's stream.
pub trait Stream {
    fn batch_ending(&self, publisher: NodeId, end: Sequence) -> Option<Batch>;

    /// It has met its peers since the node started.
    fn has_started(&self) -> bool;

    /// False while the node cannot keep up with the orders. Fetching them twice would only make that worse.
    fn has_room(&self) -> bool;
}

/// Why the tape does not grow here, though the clerks may be making blocks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("the disk does not take its blocks: {0}")]
    Disk(String),
    #[error("its next clerks were named by a roster that this node does not have yet")]
    RosterBehind,
    #[error(
        "the clerks have certified a block {0} that does not follow this node's last, so a third of them have lied or lost their disks"
    )]
    Fork(u64),
    #[error(
        "the signers have restarted it without this node's last blocks; if they mean to give those up, stop the node and delete its folder `tape`"
    )]
    GivenUp,
    #[error(
        "its clerks were named by another roster than this node has under that number; that roster must stand, so delete `rosters.toml` and start the node with a venue file that has it"
    )]
    OtherRoster,
}

impl Trouble {
    fn of(why: Rejection, wanted: u64) -> Option<Self> {
        match why {
            Rejection::Fork => Some(Self::Fork(wanted)),
            Rejection::RosterBehind => Some(Self::RosterBehind),
            Rejection::Astray => Some(Self::GivenUp),
            _ => None,
        }
    }
}

/// A checkpoint that is being fetched, and the offers that are left if it fails.
struct Jump {
    number: u64,
    transfer: Transfer,
    give_up_at: Instant,
    offers: Vec<(u64, Peer)>,
}

pub struct Replica<S> {
    me: NodeId,
    roster: Arc<Roster>,
    ledger: Ledger,
    archive: Archive,
    /// The committee of the last segment's base.
    base_committee: u32,
    follower: Follower,
    feeder: Feeder,
    second_copy: SecondCopy,
    bearings: Bearings,
    foresight: Foresight,
    foreseen: Option<Ledger>,
    roll_call: Option<RollCall>,
    jump: Option<Jump>,
    repairs: Repairs,
    is_caught_up: bool,
    /// It has asked for checkpoints since the tape last grew.
    has_tried_offers: bool,
    grown_at: Instant,
    is_fed_here: bool,
    has_jumped: bool,
    /// The feed has said since the start that it has no more.
    is_level_with_feed: bool,
    /// Since when the next entry has waited for the stream.
    lacking_since: Option<Instant>,
    /// Its brief while the whole entry is being fetched, with who gave it, and when to try it again.
    kept_brief: Option<(Bytes, NodeId, Instant)>,
    rest_until: Instant,
    full_since: Option<Instant>,
    hold_us: Option<u32>,
    trouble: Option<Trouble>,
    has_other_roster: bool,
    /// What its clerk has given, and the disk has yet to take. No peer may have it.
    unwritten: VecDeque<Entry>,
    appended: Vec<Arc<Certified>>,
    out: Outbox,
    suite: std::marker::PhantomData<S>,
}

impl<S: Suite> Replica<S> {
    pub fn open(
        now: Instant,
        me: NodeId,
        reader: Reader,
        retention_bytes: u64,
        roster: Arc<Roster>,
        seed: [u8; 32],
    ) -> io::Result<Self> {
        reader.withhold(0);
        let mut archive = Archive::open(reader, retention_bytes, Arc::clone(&roster))?;
        let Resumed { ledger, base_committee, hold_us } = archive.resume(&roster)?;
        archive.keep_spare(&ledger);
        let mut replica = Self {
            follower: Follower::new(now, ledger.blocks(), seed),
            second_copy: SecondCopy::new(me, ledger.blocks()),
            has_other_roster: is_of_other_roster::<S>(&ledger, &roster),
            me,
            roster,
            ledger,
            archive,
            base_committee,
            feeder: Feeder::default(),
            bearings: Bearings::default(),
            foresight: Foresight::default(),
            foreseen: None,
            roll_call: None,
            jump: None,
            repairs: Repairs::new(now, me),
            is_caught_up: false,
            has_tried_offers: false,
            grown_at: now,
            is_fed_here: false,
            has_jumped: false,
            is_level_with_feed: false,
            lacking_since: None,
            kept_brief: None,
            rest_until: now,
            full_since: None,
            hold_us,
            trouble: None,
            unwritten: VecDeque::new(),
            appended: Vec::new(),
            out: Vec::new(),
            suite: std::marker::PhantomData,
        };
        replica.show(now);
        Ok(replica)
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The venue's reach, by the last block.
    pub fn reach(&self) -> Option<Duration> {
        self.hold_us.map(|us| Duration::from_micros(us.into()))
    }

    /// Since its start it has had every block that the members whom it could reach had.
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    pub fn trouble(&self) -> Option<&Trouble> {
        if self.ledger.tip().is_given_up(&self.roster) {
            Some(&Trouble::GivenUp)
        } else if self.has_other_roster {
            Some(&Trouble::OtherRoster)
        } else {
            self.trouble.as_ref()
        }
    }

    pub fn feed(&self) -> Option<NodeId> {
        self.follower.feed()
    }

    /// Whether [`Self::advance`] has work that no note will announce.
    pub fn is_waiting(&self) -> bool {
        self.lacking_since.is_some()
            || self.kept_brief.is_some()
            || !self.is_caught_up
            || self.repairs.is_busy()
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        if !Arc::ptr_eq(&self.roster, &roster) {
            self.has_other_roster = is_of_other_roster::<S>(&self.ledger, &roster);
        }
        self.archive.set_roster(Arc::clone(&roster));
        self.roster = roster;
    }

    /// The peers that have a session.
    pub fn set_peers(&mut self, peers: Vec<Peer>) {
        self.follower.set_peers(peers);
    }

    pub fn take_notes(&mut self) -> Outbox {
        std::mem::take(&mut self.out)
    }

    /// Whether it has taken a checkpoint since the last call. That is the last thing that [`Self::advance`] does.
    pub fn take_jump(&mut self) -> bool {
        std::mem::take(&mut self.has_jumped)
    }

    /// A certified ledger that the replica has yet to reach. The blocks of a lone clerk may be on one disk, so never its.
    pub fn take_foresight(&mut self) -> Option<Ledger> {
        self.foreseen
            .take()
            .filter(|it| it.blocks() > self.ledger.blocks() && lone_signer(it, &self.roster).is_none())
    }

    /// They are not yet synced.
    pub fn take_appended(&mut self) -> Vec<Arc<Certified>> {
        std::mem::take(&mut self.appended)
    }

    /// Whether blocks are kept from readers only because they are not synced.
    pub fn awaits_sync(&self) -> bool {
        self.second_copy.awaits_sync
    }

    /// For a node that is stopping.
    pub fn sync(&mut self) -> io::Result<()> {
        self.archive.sync()
    }

    /// Give it the result of each [`Reader::sync`].
    pub fn handle_synced(&mut self, next: u64) {
        self.second_copy.synced = self.second_copy.synced.max(next);
    }

    pub fn handle_note(&mut self, now: Instant, from: NodeId, note: Note<'_>) {
        let (wanted, out) = (self.ledger.blocks(), &mut self.out);
        let jump = self.jump.as_mut().filter(|it| it.transfer.peer == from);
        match note {
            Note::Ask { number, offset, form, follow } => {
                let (ask, members) = (Ask { number, offset, form, follow }, self.roster.ids().len());
                self.feeder.handle_ask(now, (self.archive.reader(), &self.ledger), members, from, ask, out);
            }
            Note::Piece { first, next, form, total, offset, bytes } => {
                let piece = Piece { numbers: first..next, form, total, offset, bytes };
                match jump {
                    Some(jump) if form == Form::Start => jump.transfer.handle_piece(0, piece),
                    _ if form != Form::Start => {
                        if form == Form::Whole && first < wanted {
                            self.repairs.handle_piece(from, piece.clone());
                        }
                        self.follower.handle_piece(from, piece)
                    }
                    _ => {
                        self.bearings.handle_piece(from, piece.clone());
                        self.foresight.handle_piece(from, piece)
                    }
                }
            }
            Note::End { next, will_feed } => {
                if let Some(jump) =
                    jump.filter(|it| it.transfer.has_progress && it.transfer.checkpoint().is_none())
                {
                    jump.transfer.ask(now, jump.number, Form::Start, false, out);
                }
                self.repairs.handle_end(from);
                self.foresight.handle_end(now, from, next, out);
                self.is_level_with_feed |= next <= wanted && self.follower.feed() == Some(from);
                self.follower.handle_end(now, from, next, will_feed, out);
                let called =
                    self.roll_call.as_mut().and_then(|it| it.handle_answer(from, Answer::EndsAt(next)));
                if let Some(peer) = called.filter(|_| next > wanted && self.follower.feed().is_none()) {
                    self.follower.try_peer(now, peer, out);
                }
            }
            Note::TooOld { first } if first <= wanted => self.repairs.handle_too_old(from, first),
            Note::TooOld { first } => {
                self.repairs.handle_too_old(from, first);
                if let Some(jump) = jump.filter(|it| it.number < first && it.number != PRESENT) {
                    jump.number = PRESENT;
                    jump.transfer.ask(now, PRESENT, Form::Start, false, out);
                }
                self.follower.drop_source(from);
                if self.is_caught_up && self.roll_call.is_none() && self.jump.is_none() {
                    self.roll_call = Some(RollCall::new(now, self.follower.sample(OTHERS_CALLED)));
                }
                self.roll_call.as_mut().and_then(|it| it.handle_answer(from, Answer::BeginsAt(first)));
            }
            Note::AskSynced => {
                let (next, awaited) = (self.second_copy.synced, self.archive.reader().awaited());
                out.push((
                    from,
                    Note::Synced { next, awaited: (awaited.start, awaited.end) }.encode().into(),
                ));
            }
            Note::Synced { next, awaited } => {
                self.second_copy.handle_synced(next.min(wanted), awaited.0..awaited.1)
            }
            Note::AskTime { .. } | Note::Time { .. } | Note::Reach { .. } => {}
        }
    }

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

    /// Call it after each group of notes, and at least twenty times a second. True if it has more to do at once.
    pub fn advance(&mut self, now: Instant, stream: &impl Stream) -> bool {
        self.archive.watch_disk(now);
        if now >= self.rest_until
            && let Err(error) = self.tend_segment()
        {
            self.fail(now, &error);
        }
        if !self.is_caught_up && self.bearings.are_lacking(&self.ledger, &self.roster) {
            self.take_bearings(now, stream);
            self.show(now);
            return false;
        }
        let has_more = now >= self.rest_until && (0..ENTRIES_PER_TURN).all(|_| self.take_next(now, stream));
        self.follower.handle_timeout(now, self.is_fed_here, &mut self.out);
        self.call_the_roll(now, stream);
        self.fetch_checkpoint(now);
        let tape = Tape { archive: &mut self.archive, ledger: &self.ledger, roster: &self.roster };
        self.repairs.advance::<S>(now, tape, || self.follower.sample(OTHERS_CALLED), &mut self.out);
        self.foresight.look(now, self.ledger.blocks(), || self.follower.pick(now), &mut self.out);
        match self.foresight.take::<S>(&self.ledger, &self.roster) {
            Some(end) if end.blocks() > self.ledger.blocks() + LEAP_BLOCKS && self.trouble().is_none() => {
                self.skip_to(now, end)
            }
            end => self.foreseen = end.or(self.foreseen.take()),
        }
        self.show(now);
        has_more
    }

    fn take_bearings(&mut self, now: Instant, stream: &impl Stream) {
        let tape = (&self.ledger, &*self.roster);
        if stream.has_started()
            && let Some(end) = self.bearings.take::<S>(now, tape, self.follower.sample(0), &mut self.out)
        {
            self.skip_to(now, end);
        }
    }

    fn show(&mut self, now: Instant) {
        let tape = (&self.ledger, &*self.roster);
        self.archive.reader().withhold(self.second_copy.withheld(
            now,
            tape,
            self.archive.reader().awaited(),
            &mut self.follower,
            &mut self.out,
        ));
    }

    /// Goes on from a ledger that is admitted, or where this node's own clerk remembers that the tape ended.
    pub fn skip_to(&mut self, now: Instant, ledger: Ledger) {
        if ledger.blocks() > self.ledger.blocks() {
            let begun = self.archive.leap(&ledger);
            self.repairs.handle_leap(now);
            self.land(now, ledger, begun);
        }
    }

    fn land(&mut self, now: Instant, ledger: Ledger, begun: io::Result<()>) {
        if let Err(error) = begun {
            return self.fail(now, &error);
        }
        self.base_committee = ledger.tip().committee;
        (self.is_caught_up, self.is_level_with_feed) = (false, false);
        self.has_jumped = true;
        self.handle_synced(ledger.blocks());
        self.appended.clear();
        self.move_to(now, ledger, None, Duration::ZERO);
    }

    /// True if the tape has grown.
    fn take_next(&mut self, now: Instant, stream: &impl Stream) -> bool {
        if self.take_unwritten(now) {
            return true;
        }
        // It lay behind a damaged block.
        if let Ok((entry, _)) = self.archive.reader().held_entry(self.ledger.blocks())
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
            match self.read_entry(form, bytes.clone(), stream) {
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
        if unread.is_none() {
            self.lacking_since = None;
        } else if now >= since + STREAM_PATIENCE && stream.has_room() {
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
        Ok(Entry::from_brief(&brief, &self.ledger, |publisher, end| stream.batch_ending(publisher, end)))
    }

    fn append(&mut self, now: Instant, mut entry: Entry, source: Option<NodeId>) -> bool {
        let (first, mut after) = (self.ledger.blocks(), self.ledger.clone());
        let trouble = match after.append::<S>(&entry.certified, &self.roster) {
            Ok([.., last]) => {
                let hold_us = last.hold_us;
                entry.start_at(first);
                match self.keep(now, &entry) {
                    Ok(()) => {
                        let is_idle = entry.certified.blocks.iter().all(|it| it.entries.is_empty());
                        (self.hold_us, self.is_fed_here) = (Some(hold_us), source.is_none());
                        self.appended.push(Arc::new(entry.certified));
                        self.move_to(now, after, source, if is_idle { IDLE_PATIENCE } else { BUSY_PATIENCE });
                        return true;
                    }
                    Err(error) => {
                        self.fail(now, &error);
                        return false;
                    }
                }
            }
            Ok([]) => None,
            Err(why) => Trouble::of(why, first),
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
        // A joiner believes only a checkpoint of recent clerks, so the last segment always begins with one.
        if self.archive.wants_segment() || self.base_committee != self.ledger.tip().committee {
            self.begin_segment()?;
        }
        let (numbers, (bytes, bare_bytes)) =
            (self.ledger.blocks()..entry.certified.tip().blocks, entry.encode_after(&self.ledger));
        self.archive.append(numbers.clone(), bare_bytes, &bytes)?;
        self.feeder.handle_entry(now, numbers, &bytes[..bare_bytes], &mut self.out);
        Ok(())
    }

    /// The last segment must not wait for the next block, since the clerks may be waiting for this node.
    fn tend_segment(&mut self) -> io::Result<()> {
        self.archive.recover()?;
        if self.archive.is_last_damaged() { self.begin_segment() } else { Ok(()) }
    }

    fn begin_segment(&mut self) -> io::Result<()> {
        self.archive.begin_segment(&self.ledger).map(|()| self.base_committee = self.ledger.tip().committee)
    }

    fn move_to(&mut self, now: Instant, ledger: Ledger, source: Option<NodeId>, patience: Duration) {
        self.follower.advance(now, ledger.blocks(), source, patience);
        (self.ledger, self.grown_at, self.kept_brief, self.has_tried_offers) = (ledger, now, None, false);
        (self.trouble, self.lacking_since, self.jump, self.full_since) = (None, None, None, None);
    }

    fn fail(&mut self, now: Instant, error: &io::Error) {
        if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
            && now >= *self.full_since.get_or_insert(now) + FULL_PATIENCE
        {
            let _ = self.archive.make_room(error);
        }
        (self.trouble, self.rest_until) = (Some(Trouble::Disk(error.to_string())), now + DISK_REST);
    }

    fn call_the_roll(&mut self, now: Instant, stream: &impl Stream) {
        // An entry may never fit on the disk, and the clerk's file cannot shrink until the tape has passed it.
        let is_refused = matches!(self.trouble, Some(Trouble::Disk(_)));
        if (is_refused || !self.is_caught_up)
            && self.roll_call.is_none()
            && self.jump.is_none()
            && stream.has_started()
        {
            let peers = self.follower.sample(OTHERS_CALLED);
            self.is_caught_up |= self.roster.ids() == [self.me];
            self.roll_call = (!peers.is_empty()).then(|| RollCall::new(now, peers));
        }
        let Some(roll_call) = &mut self.roll_call else { return };
        let wanted = self.ledger.blocks();
        roll_call.handle_timeout(now, wanted, &mut self.out);
        let is_stuck = match is_refused {
            true => roll_call.is_kept(wanted) || roll_call.offers(wanted).is_empty(),
            false => {
                self.lacking_since.is_some()
                    || self.trouble.as_ref().is_some_and(|it| *it != Trouble::RosterBehind)
            }
        };
        if roll_call.has_no_more(wanted)
            || (roll_call.is_old(now) && self.is_level_with_feed && now < self.grown_at + IDLE_PATIENCE)
        {
            (self.is_caught_up, self.roll_call) = (true, None);
        } else if roll_call.is_overdue(now, self.grown_at) && !is_stuck {
            let offers = roll_call.offers(wanted);
            let bench = self.ledger.bench(&self.roster);
            let is_level = bench.is_some_and(|it| roll_call.has_level_quorum(&it, self.me, wanted));
            // An offer that came to nothing may have been true. Only the clerks' word outweighs it.
            self.is_caught_up |= match offers.is_empty() {
                true => is_level || roll_call.has_most_answers(),
                false => std::mem::replace(&mut self.has_tried_offers, true) && is_level,
            };
            self.roll_call = None;
            self.try_offer(now, offers);
        } else if is_refused && roll_call.is_overdue(now, self.grown_at) {
            self.roll_call = None;
        }
    }

    /// The earliest checkpoint comes first, since it leaves least to fetch afterwards.
    fn try_offer(&mut self, now: Instant, mut offers: Vec<(u64, Peer)>) {
        self.jump = offers.pop().map(|(number, peer)| {
            let mut transfer = Transfer::new(peer.id, peer.round_trip);
            transfer.ask(now, number, Form::Start, false, &mut self.out);
            let give_up_at = now + CHECKPOINT_PATIENCE + 8 * peer.round_trip;
            Jump { number, transfer, give_up_at, offers }
        });
    }

    fn fetch_checkpoint(&mut self, now: Instant) {
        let Some(mut jump) = self.jump.take() else { return };
        let Some(bytes) = jump.transfer.checkpoint() else {
            if now >= jump.give_up_at {
                return self.try_offer(now, jump.offers);
            }
            if now >= jump.transfer.asked_at + jump.transfer.round_trip + BUSY_PATIENCE {
                jump.transfer.ask(now, jump.number, Form::Start, false, &mut self.out);
            }
            return self.jump = Some(jump);
        };
        let admitted = Ledger::decode(&bytes)
            .ok_or(Rejection::Uncertified)
            .and_then(|it| self.ledger.admit::<S>(Evidence::Checkpoint(&it), &self.roster).map(|()| it));
        match admitted {
            Ok(ledger) => self.skip_to(now, ledger),
            Err(why) => {
                self.trouble = Trouble::of(why, self.ledger.blocks())
                    .filter(|it| *it != Trouble::RosterBehind)
                    .or(self.trouble.take());
                // It may be of clerks who are no longer believed. The end of the peer's tape is not.
                let peer =
                    Peer { id: jump.transfer.peer, round_trip: jump.transfer.round_trip, is_clerk: false };
                jump.offers.splice(..0, (jump.number != PRESENT).then_some((PRESENT, peer)));
                self.try_offer(now, jump.offers);
            }
        }
    }
}

/// The signers have signed two rosters of one number, and the tape has taken the clerks of the other.
fn is_of_other_roster<S: Suite>(ledger: &Ledger, roster: &Roster) -> bool {
    ledger.blocks() > 0 && ledger.check::<S>(roster) == Err(Rejection::Uncertified)
}

struct Malformed;
