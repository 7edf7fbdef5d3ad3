//! One client's way through the tape, and the proof of a block.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use evencast_client::{Block, BlockHash, Message, TapeMessage, TapeOrder, Wanted};
use evencast_replica::{ReadError, Reader, STOPPED_AFTER};
use evencast_sys::host::clock;
use evencast_tape::{Judge, Placed};
use evencast_types::{Instant, NodeId, Now, WriterName};

use crate::context::Context;
use crate::http;
use crate::passages::{Form, Passage, Passages, pieces};
use crate::stall::Stall;
use crate::wire::Wire;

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

pub struct Reading {
    tape: Reader,
    /// None until the reader has been told where it starts.
    next: Option<u64>,
    from: Option<u64>,
    /// The firm and the name of the only writer that is shown.
    writer: Option<(NodeId, WriterName)>,
    parts: VecDeque<TapeMessage>,
    passages: Arc<Passages>,
    /// The entry that is being sent, and the block that it has come to.
    passage: Option<(Passage, u64)>,
    /// The reader is an archive, and gets entries as they are stored.
    is_copying: bool,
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
            parts: VecDeque::new(),
            is_copying: false,
            has_ended: false,
            is_held: false,
            stall: Stall::default(),
            began: clock::mono(),
        }
    }

    pub fn copying(wanted: Wanted, context: &Context) -> Self {
        let mut reading = Self { is_copying: true, ..Self::new(&context.passages, None) };
        let (number, bytes) = match wanted {
            Wanted::Entries { from } => return Self { next: Some(from), ..reading },
            Wanted::Checkpoint { after } => {
                (after, context.tape.base_after(after).and_then(|it| it.read().ok()))
            }
            Wanted::Rosters => (0, std::fs::read(&context.rosters_file).ok().map(Bytes::from)),
        };
        match bytes {
            Some(bytes) => reading.parts.extend(pieces(bytes)),
            None => reading.parts.push_back(TapeMessage::Unreadable { number }),
        }
        Self { has_ended: true, ..reading }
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
        !self.parts.is_empty()
            || self.passage.is_some()
            || !self.has_ended
                && !self.is_held
                && self.tape.is_open()
                && self.next.is_none_or(|next| self.tape.has_come(next))
    }

    /// Reads one entry at most, and sends one part's worth of it.
    pub fn feed(&mut self, wire: &mut Wire) {
        if self.parts.is_empty() && self.passage.is_none() {
            self.read();
        }
        let part = self.parts.pop_front().or_else(|| self.take_part());
        part.into_iter().for_each(|part| wire.send(&Message::Tape(part)));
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
            is_empty = block.more && block.lapsed.is_empty() && block.orders.is_empty();
            number += u64::from(!block.more);
        }
        self.passage = (!passage.is_over()).then_some((passage, number));
        (!is_empty).then_some(part)
    }

    fn read(&mut self) {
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
        match self.passages.open(form, next) {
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

/// A block as a client is shown it.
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
    Block {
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

/// The status and body of the answer, when the proof of this block cannot be had.
pub fn no_proof_page(tape: &Reader, number: u64, error: ReadError) -> (&'static str, String) {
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
    use evencast_client::binary;

    use super::*;
    use crate::stall::MOST_STUCK_TICKS;

    /// What a writer is told in so many ticks. Of a block, that is its number.
    fn told(reading: &mut Reading, ticks: u32) -> Vec<Result<u64, TapeMessage>> {
        let mut wire = Wire::default();
        for _ in 0..ticks {
            reading.handle_tick(&mut wire);
            while reading.can_be_fed() {
                reading.feed(&mut wire);
            }
        }
        let mut output = bytes::BytesMut::from(&wire.buffers.output[..]);
        let frames = std::iter::from_fn(|| binary::split_frame(&mut output).unwrap());
        let news = frames.filter_map(|it| match binary::decode_message(it).unwrap() {
            Message::Tape(TapeMessage::Block(block)) => Some(Ok(block.number)),
            Message::Tape(end @ (TapeMessage::TooOld { .. } | TapeMessage::Unreadable { .. })) => {
                Some(Err(end))
            }
            _ => None,
        });
        news.collect()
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
