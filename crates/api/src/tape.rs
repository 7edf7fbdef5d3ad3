//! One client's way through the tape, and the proof of a block.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use evencast_client::{
    Block, BlockHash, ChangeKind, MemberChange, Message, Prefixes, Selection, TapeMessage, TapeOrder, Wanted,
};
use evencast_replica::{Bookmark, ReadError, Reader, STOPPED_AFTER};
use evencast_sys::host::clock;
use evencast_tape::{Judge, Placed};
use evencast_types::{Instant, NodeId, Now, Roster, WallTime, WriterName};

use crate::context::Context;
use crate::passages::{Form, Passage, Passages, piece_bytes, pieces};
use crate::pool::Urgency;
use crate::roster_before::{first_with_changes, roster_before};
use crate::seek::Seek;
use crate::snapshots::SnapshotFile;
use crate::stall::Stall;
use crate::wire::Wire;
use crate::{http, members};
use evencast_proto::Closure;

/// The node's tape, and the venue's time. That dates the orders, so it is the only time that clients are told.
#[derive(Clone)]
pub struct TapeView {
    pub reader: Reader,
    /// The newest venue file, which an archive needs in order to check the blocks.
    pub rosters_file: PathBuf,
    pub clock: VenueClock,
    /// The latest that it may be. Deadlines go by that.
    pub latest_clock: VenueClock,
}

pub type VenueClock = Arc<dyn Fn() -> Now + Send + Sync>;

impl TapeView {
    pub(crate) fn data_dir(&self) -> Option<&Path> {
        self.rosters_file.parent()
    }
}

impl Default for TapeView {
    /// A tape that never opens, and the host's clock.
    fn default() -> Self {
        Self {
            reader: Reader::new("".as_ref(), clock::mono()),
            rosters_file: PathBuf::new(),
            clock: Arc::new(clock::now),
            latest_clock: Arc::new(clock::now),
        }
    }
}

/// A reader that is at most so many blocks behind follows the present.
const LIVE_BLOCKS: u64 = 20;

/// All that an archive has asked for.
enum Document {
    Checkpoint { after: u64 },
    File(PathBuf),
}

pub struct Reading {
    tape: Reader,
    /// None until the reader has been told where it starts.
    next: Option<u64>,
    from: Option<u64>,
    /// The firm and the name of the only writer that is shown.
    writer: Option<(NodeId, WriterName)>,
    /// For a reader of orders, which is told of the members.
    roster: Option<Arc<ArcSwap<Roster>>>,
    prefixes: Prefixes,
    seek: Option<Seek>,
    /// A part of a block whose roster the node has yet to get.
    early: Option<Block>,
    /// That of the last part which has been sent, or of the block before the first.
    last_roster: Option<u32>,
    /// The first block's changes depend on the block before it, which is on its way.
    awaited: Option<u64>,
    snapshot: Option<SnapshotFile>,
    parts: VecDeque<TapeMessage>,
    passages: Arc<Passages>,
    /// The entry that is being sent, and the block that it has come to.
    passage: Option<(Passage, u64)>,
    /// The reader is an archive, and gets entries as they are stored.
    is_copying: bool,
    /// It has yet to be read.
    document: Option<Document>,
    bookmark: Bookmark,
    /// Nothing follows the parts.
    has_ended: bool,
    /// A writer's next block cannot be read. It is tried again at the next tick.
    is_held: bool,
    stall: Stall,
    began: Instant,
}

impl Reading {
    pub fn new(passages: &Arc<Passages>, from: Option<u64>) -> Self {
        Self {
            tape: passages.tape.clone(),
            passages: Arc::clone(passages),
            passage: None,
            next: None,
            from,
            writer: None,
            roster: None,
            prefixes: Prefixes::default(),
            seek: None,
            early: None,
            last_roster: None,
            awaited: None,
            snapshot: None,
            parts: VecDeque::new(),
            is_copying: false,
            document: None,
            bookmark: Bookmark::default(),
            has_ended: false,
            is_held: false,
            stall: Stall::default(),
            began: clock::mono(),
        }
    }

    pub fn copying(wanted: Wanted, context: &Context) -> Self {
        let reading = Self { is_copying: true, ..Self::new(&context.passages, None) };
        match wanted {
            Wanted::Entries { from } => Self { next: Some(from), ..reading },
            Wanted::Checkpoint { after } => {
                Self { document: Some(Document::Checkpoint { after }), ..reading }
            }
            Wanted::Snapshot(name) => {
                match context.rosters_file.parent().map(|it| SnapshotFile::open(it, name)) {
                    Some(Ok(file)) => Self { snapshot: Some(file), has_ended: true, ..reading },
                    _ => Self {
                        parts: [TapeMessage::Unreadable { number: 0 }].into(),
                        has_ended: true,
                        ..reading
                    },
                }
            }
            Wanted::Rosters => {
                Self { document: Some(Document::File(context.rosters_file.clone())), ..reading }
            }
        }
    }

    fn read_document(&mut self, document: Document) {
        let (number, bytes) = match document {
            Document::Checkpoint { after } => (after, self.tape.checkpoint_after(after)),
            Document::File(path) => (0, std::fs::read(path).ok().map(Bytes::from)),
        };
        match bytes {
            Some(bytes) => self.parts.extend(pieces(bytes)),
            None => self.parts.push_back(TapeMessage::Unreadable { number }),
        }
        self.has_ended = true;
    }

    pub fn urgency(&self) -> Urgency {
        let is_past = self.next.is_some_and(|next| next + LIVE_BLOCKS < self.tape.shown_end());
        if is_past { Urgency::Past } else { Urgency::Live }
    }

    pub fn of_orders(
        self,
        Selection { since, prefixes }: Selection,
        roster: &Arc<ArcSwap<Roster>>,
        now: WallTime,
    ) -> Self {
        let seek = since.filter(|_| self.from.is_none()).map(|it| Seek::new(it, now));
        Self { roster: Some(Arc::clone(roster)), prefixes, seek, ..self }
    }

    pub fn of_writer(self, firm: NodeId, name: WriterName) -> Self {
        Self { writer: Some((firm, name)), ..self }
    }

    /// The firm and the name of the only writer that it shows.
    pub fn writer(&self) -> Option<(NodeId, WriterName)> {
        self.writer
    }

    /// It is to start with the next block, whose number it has yet to tell.
    pub fn seeks_the_present(&self) -> bool {
        self.next.or(self.from).is_none() && !self.is_copying
    }

    pub fn can_be_fed(&self) -> bool {
        if let Some((block, roster)) = self.early.as_ref().zip(self.roster.as_ref()) {
            return block.roster <= roster.load().number();
        }
        !self.parts.is_empty()
            || self.snapshot.is_some()
            || self.passage.is_some()
            || self.document.is_some()
            || !self.has_ended
                && !self.is_held
                && self.tape.is_open()
                && self.seek.as_ref().is_none_or(|it| it.can_step(&self.tape))
                && self.next.into_iter().chain(self.awaited).all(|it| self.tape.has_come(it))
    }

    /// Reads one entry at most, and sends one part's worth of it.
    pub fn feed(&mut self, wire: &mut Wire) {
        if let Some(mut file) = self.snapshot.take() {
            let piece = file.next_piece();
            self.snapshot = matches!(piece, TapeMessage::Piece { more: true, .. }).then_some(file);
            return wire.send(&Message::Tape(piece));
        }
        if self.parts.is_empty() && self.passage.is_none() && self.early.is_none() {
            self.read();
        }
        let early = self.early.take().map(TapeMessage::Block);
        let part = match early.or_else(|| self.parts.pop_front()).or_else(|| self.take_part()) {
            Some(TapeMessage::Block(block)) => self.with_members(block).map(TapeMessage::Block),
            other => other,
        };
        if let Some(part) = part {
            wire.send(&Message::Tape(part));
        }
    }

    /// None if the part must wait for its roster.
    fn with_members(&mut self, mut part: Block) -> Option<Block> {
        let Some(roster) = self.roster.as_ref().map(|it| it.load()) else {
            return Some(Block { changes: None, ..part });
        };
        if part.roster > roster.number() {
            self.early = Some(part);
            return None;
        }
        members::name_firms(&mut part, &roster);
        let before = self.last_roster.replace(part.roster);
        if let Some(changes) = part.changes.as_mut().filter(|_| before != Some(part.roster)) {
            changes.extend(members::changes(&roster, before, part.roster));
            changes.sort_unstable();
        }
        Some(part)
    }

    /// None if the passage's next part has nothing for this reader.
    fn take_part(&mut self) -> Option<TapeMessage> {
        let (mut passage, mut number) = self.passage.take()?;
        let Some(mut part) = passage.take_part() else {
            self.fail_at(number);
            return None;
        };
        let mut is_empty = false;
        if let TapeMessage::Block(block) = &mut part {
            if let Some((firm, name)) = self.writer {
                block.lapsed.retain(|it| (it.firm, it.name) == (firm, name));
                block.orders.retain(|it| {
                    it.firm == Some(firm) && it.conditions.writer.is_some_and(|it| it.name == name)
                });
            }
            block.orders.retain(|it| self.prefixes.select(&it.bytes));
            is_empty =
                self.writer.is_some() && block.more && block.lapsed.is_empty() && block.orders.is_empty();
            number += u64::from(!block.more);
        }
        self.passage = (!passage.is_over()).then_some((passage, number));
        (!is_empty).then_some(part)
    }

    fn read(&mut self) {
        if let Some(document) = self.document.take() {
            return self.read_document(document);
        }
        if let Some(mut seek) = self.seek.take() {
            self.from = seek.step(&self.tape);
            self.seek = self.from.is_none().then_some(seek);
            return;
        }
        let Some(next) = self.next else {
            // A lone clerk that has just started shows nothing yet.
            let present = Some(self.tape.shown_end()).filter(|&it| it > 0).unwrap_or(self.tape.numbers().end);
            let next = *self.next.insert(self.from.unwrap_or(present));
            return self.parts.push_back(TapeMessage::Taping { next });
        };
        let form = match self.writer {
            _ if self.is_copying => Form::Stored,
            Some(_) => Form::Writers,
            None => Form::Orders,
        };
        match self.open(form, next) {
            Ok(passage) => (self.next, self.passage) = (Some(passage.numbers().end), Some((passage, next))),
            Err(ReadError::NotYet) => {}
            Err(ReadError::TooOld { first }) => self.end_with(TapeMessage::TooOld { first }),
            // An archive is told where to go on, so that it gets the blocks after a hole too.
            Err(_) if self.is_copying && self.tape.next_held(next) > next => {
                self.end_with(TapeMessage::TooOld { first: self.tape.next_held(next) })
            }
            Err(_) => self.fail_at(next),
        }
    }

    /// A reader of orders is given no block whose changes the node cannot tell.
    fn open(&mut self, form: Form, number: u64) -> Result<Passage, ReadError> {
        let passage = match self.passages.open(form, number, &mut self.bookmark) {
            Err(ReadError::TooOld { first }) if form == Form::Orders => {
                return Err(ReadError::TooOld { first: first_with_changes(&self.tape, first) });
            }
            passage => passage?,
        };
        if form == Form::Orders && self.last_roster.is_none() {
            let before = roster_before(&self.tape, number);
            self.awaited = matches!(before, Err(ReadError::NotYet)).then(|| number - 1);
            self.last_roster = before?;
        }
        Ok(passage)
    }

    /// A writer's connection goes on taking orders, and only blocks give their outcomes.
    fn fail_at(&mut self, number: u64) {
        match self.writer {
            Some(_) => (self.next, self.is_held) = (Some(number), true),
            None => self.end_with(TapeMessage::Unreadable { number }),
        }
    }

    fn end_with(&mut self, last: TapeMessage) {
        self.has_ended = true;
        self.parts.push_back(last);
    }

    pub fn handle_tick(&mut self, wire: &mut Wire) {
        if let Some(next) = self.next.filter(|_| self.writer.is_some() && !self.has_ended)
            && self.stall.handle_tick(next, std::mem::take(&mut self.is_held), &self.tape)
        {
            self.end_with(TapeMessage::TooOld { first: self.tape.next_held(next + 1) });
        }
        let lag = self.tape.lag(clock::mono());
        // A writer has read the block before its next. If this tape has come past that time without it, it is another.
        let is_short = self.writer.is_some() && self.next > Some(self.tape.numbers().end);
        if is_short && !self.has_ended && lag + STOPPED_AFTER < clock::mono() - self.began {
            self.end_with(TapeMessage::TooOld { first: self.tape.numbers().start });
        }
        if lag > STOPPED_AFTER && self.tape.is_still(clock::mono()) && !self.has_ended && !self.can_be_fed() {
            wire.send(&Message::Tape(TapeMessage::TapeStopped { lag_ms: lag.as_millis() as u64 }));
        }
    }
}

/// A block as a client is shown it, but for what only the rosters say of its members.
pub fn client_block(block: &evencast_tape::Block, batches: &[Placed]) -> Block {
    let (mut judge, mut orders) = (Judge::of(block), Vec::new());
    for Placed { batch, time, late } in batches {
        let publisher = batch.header().publisher;
        orders.extend(batch.orders().map(|order| TapeOrder {
            publisher,
            sequence: order.sequence.0,
            id: order.id,
            instant: batch.header().instant,
            time: *time,
            late: *late,
            void: judge.next(batch.header(), *time, &order),
            firm: order.conditions.writer.map(|_| block.writers.firm_of(publisher)),
            conditions: order.conditions,
            bytes: batch.bytes().slice_ref(order.bytes),
        }));
    }
    let barred = block.closed.iter().filter(|it| it.1 == Closure::Barred);
    let barred = barred.map(|&(member, _)| MemberChange { member, kind: ChangeKind::Barred, firm: member });
    Block {
        changes: Some(barred.collect()),
        number: block.number,
        end: block.end,
        hash: BlockHash(block.hash()),
        parent: BlockHash(block.parent),
        roster: block.roster.number,
        more: false,
        lapsed: judge.lapses().collect(),
        orders,
    }
}

/// The HTTP answer that gives the proof of a block, or its committee.
pub struct Proving {
    passages: Arc<Passages>,
    form: Form,
    /// The block, until the answer's head is out.
    number: Option<u64>,
    wants_body: bool,
    body: Option<Passage>,
}

impl Proving {
    pub fn new(passages: &Arc<Passages>, form: Form, number: u64, wants_body: bool) -> Self {
        Self { passages: Arc::clone(passages), form, number: Some(number), wants_body, body: None }
    }

    pub fn is_over(&self) -> bool {
        self.number.is_none() && self.body.is_none()
    }

    /// If the block can no longer be read, the client sees that the answer was cut short.
    pub fn feed(&mut self, out: &mut Vec<u8>) {
        let Some(number) = self.number.take() else {
            let part = self.body.as_mut().and_then(Passage::take_part);
            self.body.take_if(|it| it.is_over() || part.is_none());
            return out.extend_from_slice(part.as_ref().map_or(&[], piece_bytes));
        };
        match self.passages.open(self.form, number, &mut Bookmark::default()) {
            Ok(proof) => {
                http::respond_with_head(out, http::OK, http::TEXT, proof.bytes());
                self.body = self.wants_body.then_some(proof);
            }
            Err(error) => {
                let (status, body) = no_proof_page(&self.passages.tape, number, error);
                http::respond(out, status, http::TEXT, &body, self.wants_body);
            }
        }
    }
}

/// The status and body of the answer, when the proof of this block cannot be had.
fn no_proof_page(tape: &Reader, number: u64, error: ReadError) -> (&'static str, String) {
    match error {
        ReadError::TooOld { first } => (
            http::NOT_FOUND,
            format!("That block is past this node's retention, which begins at block {first}.\n"),
        ),
        ReadError::NotYet if tape.numbers().contains(&number) => {
            (http::ACCEPTED, "This node is still fetching that block, or waits for its second copy.\n".into())
        }
        ReadError::NotYet => {
            (http::NOT_FOUND, format!("This node's tape has only come to block {}.\n", tape.numbers().end))
        }
        ReadError::Unreadable(_) => {
            (http::UNAVAILABLE, "This node cannot read that block from its disk. Ask another node.\n".into())
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use evencast_client::binary;

    use super::*;
    use crate::stall::MOST_STUCK_TICKS;

    fn messages(reading: &mut Reading, ticks: u32) -> Vec<Message> {
        let mut wire = Wire::default();
        for _ in 0..ticks {
            reading.handle_tick(&mut wire);
            while reading.can_be_fed() {
                reading.feed(&mut wire);
            }
        }
        let mut output = bytes::BytesMut::from(&wire.buffers.output[..]);
        let frames = std::iter::from_fn(|| binary::split_frame(&mut output).unwrap());
        frames.map(|it| binary::decode_message(it).unwrap()).collect()
    }

    /// What a writer is told in so many ticks. Of a block, that is its number.
    fn told(reading: &mut Reading, ticks: u32) -> Vec<Result<u64, TapeMessage>> {
        let news = messages(reading, ticks).into_iter().filter_map(|it| match it {
            Message::Tape(TapeMessage::Block(block)) => Some(Ok(block.number)),
            Message::Tape(end @ (TapeMessage::TooOld { .. } | TapeMessage::Unreadable { .. })) => {
                Some(Err(end))
            }
            _ => None,
        });
        news.collect()
    }

    /// 174.1.
    #[test]
    fn the_block_after_a_hole_comes_with_its_firms_and_changes() {
        let dir = tempfile::tempdir().unwrap();
        let vault = crate::passages::tests::tape(dir.path());
        let paths = std::fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path());
        let path = paths.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
        let file = std::fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(b"damage", path.metadata().unwrap().len() / 8 * 5).unwrap();
        assert!(vault.reader().entry(2).is_err());

        let roster = Arc::new(ArcSwap::from_pointee(crate::blocks::stand_in::roster()));
        let reading = Reading::new(&Passages::new(vault.reader().clone()), Some(3));
        let told = messages(&mut reading.of_orders(Selection::default(), &roster, WallTime::ZERO), 1);
        let first = told.iter().position(|it| matches!(it, Message::Tape(TapeMessage::Block(_)))).unwrap();
        assert!(matches!(told[first - 1], Message::Tape(TapeMessage::Members(_))), "{:?}", told[first - 1]);
    }

    fn writer(tape: Reader) -> Reading {
        Reading::new(&Passages::new(tape), Some(0)).of_writer(NodeId(0), "m".parse().unwrap())
    }

    #[test]
    fn a_writer_reads_on_after_a_short_failure_of_the_disk_and_ends_in_a_long_one() {
        let lapse = Err(TapeMessage::TooOld { first: 1 });
        for (ticks, expected) in [(3, Vec::from_iter((0..4).map(Ok))), (MOST_STUCK_TICKS + 2, vec![lapse])] {
            let dir = tempfile::tempdir().unwrap();
            let vault = crate::passages::tests::tape(dir.path());
            let paths = std::fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path());
            let files = Vec::from_iter(paths.map(|it| (std::fs::read(&it).unwrap(), it)));
            let mut reading = writer(vault.reader().clone());
            files.iter().for_each(|(_, path)| std::fs::write(path, []).unwrap());
            let meanwhile = told(&mut reading, ticks);
            files.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
            assert_eq!([meanwhile, told(&mut reading, 1)].concat(), expected);
        }
    }
}
