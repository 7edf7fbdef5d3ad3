//! A false member that answers one replica as some bytes dictate. The quick test and the fuzz target `replica` share it.
//!
//! No move may take more memory or lookups than its bytes pay for, and the replica must still take the true tape.

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use evencast_batch::Production;
use evencast_batch::batch::Batch;
use evencast_replica::{Entry, Form, Note, Peer, Reader, Replica, Stream};
use evencast_tape::{Row, encode};
use evencast_types::{Instant, NodeId, Sequence};

use crate::venue::{STEP, Venue};

const LIAR: NodeId = NodeId(1);
const PIECE_BYTES: usize = 1180;
const WINDOW_PIECES: usize = 64;
const MOST_MOVES: usize = 6;
/// The heap that a move may take: so much for each byte, and so much more if its certificate is false or true.
const HEAP_PER_BYTE: u64 = 3;
const HEAP_SLACK: [u64; 2] = [1 << 20, 24 << 20];
/// What is held of an entry that nothing bears out, while its buffer doubles.
const MOST_HEAP: u64 = 100 << 20;
const MOST_LOOKUPS: [usize; 2] = [0, 4096];

#[derive(Clone, Copy, Debug)]
pub enum Lie {
    /// A block with so many changes of writers, which take five bytes each.
    Changes,
    BlankBlocks,
    /// The true blocks, and then junk for their batches.
    Batches,
    /// A brief that names one batch so often, by steps of zero.
    Repeats,
    /// A brief that names so many batches in a row.
    Steps,
    BriefChanges,
    /// A brief that is true but for so many openings of no bytes.
    Openings,
    /// A checkpoint with so many writers, over all firms.
    Writers,
}

pub const LIES: [Lie; 8] = {
    use Lie::*;
    [Changes, BlankBlocks, Batches, Repeats, Steps, BriefChanges, Openings, Writers]
};

#[derive(Clone, Copy, Debug)]
pub struct Move<'a> {
    pub lie: Lie,
    pub count: usize,
    /// It ends with the true certificate of the next block.
    pub is_signed: bool,
    /// It sends everything at once, and not as it is asked.
    pub floods: bool,
    /// It claims that the entry has every block.
    pub is_endless: bool,
    /// Written over some of the lie, and sent as a note too.
    pub noise: &'a [u8],
}

pub fn moves(data: &[u8]) -> impl Iterator<Item = Move<'_>> {
    data.chunks_exact(20).take(MOST_MOVES).map(|it| Move {
        lie: LIES[usize::from(it[0]) % LIES.len()],
        count: usize::from(it[1]) << (it[2] % 11),
        is_signed: it[3] & 1 > 0,
        floods: it[3] & 2 > 0,
        is_endless: it[3] & 4 > 0,
        noise: if it[3] & 8 > 0 { &it[4..] } else { &[] },
    })
}

/// A tape of ten blocks, none of which the replica has.
pub struct Truth {
    venue: Venue,
    entries: Vec<(Entry, Bytes)>,
    batches: Vec<Batch>,
}

impl Default for Truth {
    fn default() -> Self {
        let mut venue = Venue::new(3, 3);
        venue.run(100 * STEP);
        let entries = Vec::from_iter((0..10).map(|it| venue.nodes[0].reader.stored_entry(it).unwrap()));
        let batches =
            entries.iter().flat_map(|it| it.0.blocks()).flat_map(|it| it.1).map(|it| it.batch).collect();
        Self { venue, entries, batches }
    }
}

struct Log<'a>(&'a [Batch], Cell<usize>);

impl Stream for Log<'_> {
    fn batch_ending(&self, _: NodeId, end: Sequence) -> Option<Cow<'_, Batch>> {
        self.1.set(self.1.get() + 1);
        self.0.get(end.0.checked_sub(1)? as usize).map(Cow::Borrowed)
    }

    fn has_started(&self) -> bool {
        true
    }

    fn has_room(&self) -> bool {
        true
    }
}

pub struct Victim<'a> {
    truth: &'a Truth,
    replica: Replica<Production>,
    log: Log<'a>,
    now: Instant,
    /// It has been sent one, with a brief that it may keep and try again.
    has_true_certificate: bool,
    _dir: tempfile::TempDir,
}

fn part(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

fn list(count: usize, item: &[u8]) -> Vec<u8> {
    [encode(&count), item.repeat(count)].concat()
}

impl<'a> Victim<'a> {
    pub fn new(truth: &'a Truth) -> Self {
        let (dir, now, roster) =
            (tempfile::tempdir().unwrap(), truth.venue.now(), Arc::clone(&truth.venue.roster));
        let mut replica =
            Replica::open(now, NodeId(2), Reader::new(dir.path(), now), 1 << 30, roster, [0; 32]).unwrap();
        replica.set_peers(vec![Peer { id: LIAR, round_trip: STEP, is_clerk: true }]);
        Self {
            truth,
            replica,
            log: Log(&truth.batches, Cell::new(0)),
            now,
            has_true_certificate: false,
            _dir: dir,
        }
    }

    fn bytes_of(&self, step: Move<'_>) -> (Form, Vec<u8>) {
        let (Move { count, .. }, (entry, stored)) = (step, &self.truth.entries[self.next().min(9) as usize]);
        let mut certificate = entry.certified.certificate.clone();
        certificate.view += u64::from(!step.is_signed);
        let (tip, signed) = (encode(certificate.tip()), encode(&certificate));
        let changes = || list(count, &[0, 1, b'a', 0, 0]);
        let whole = |blocks: &[&[u8]]| {
            (Form::Whole, [part(&[]), part(&[&blocks.concat(), &signed[..]].concat())].concat())
        };
        // Its end, no roster, its hold, its steps, what it inherits, what it closes, and its firms.
        let brief = |steps: &[u8], changes: &[u8], openings: &[u8]| {
            let inherited =
                encode(&[Row { publisher: NodeId(0), end: Sequence(1), hash: [0; 32] }].as_slice());
            (
                Form::Bare,
                part(&[&[1, 0, 0, 0], steps, &inherited, &[0, 0], changes, &signed, openings].concat()),
            )
        };
        let steps = |pair: [u8; 2]| [encode(&(2 * count)), pair.repeat(count)].concat();
        let (form, mut bytes) = match step.lie {
            Lie::Changes => whole(&[&[1], &[0; 72], &changes()]),
            Lie::BlankBlocks => whole(&[&list(count, &[0; 73])]),
            Lie::Batches if step.is_signed => {
                (Form::Whole, [&stored[..stored.len() - 1], &part(&[7; 60]).repeat(count)].concat())
            }
            Lie::Batches => whole(&[&encode(&entry.certified.blocks)]),
            Lie::Repeats => brief(&steps([0, 0]), &[0], &[0]),
            Lie::Steps => brief(&steps([0, 4]), &[0], &[0]),
            Lie::BriefChanges => brief(&[0], &changes(), &[0]),
            Lie::Openings => brief(&[0], &[0], &list(count, &[0])),
            Lie::Writers => {
                let firm = |at: usize| [encode(&(at as u16)), vec![1, 1, b'a', 0, 0, 0, 0, 0]].concat();
                let firms = Vec::from_iter((0..count).flat_map(firm));
                (Form::Start, [&tip[..], &[0; 4], &encode(&count), &firms, &[1], &signed].concat())
            }
        };
        if let [low, high, noise @ ..] = step.noise {
            let at = usize::from(u16::from_le_bytes([*low, *high])) % bytes.len();
            bytes[at..].iter_mut().zip(noise).for_each(|(byte, noise)| *byte = *noise);
        }
        (form, bytes)
    }

    fn next(&self) -> u64 {
        self.replica.ledger().blocks()
    }

    /// Takes a turn, and returns the forms and offsets that the replica has asked that peer for.
    fn turn(&mut self, peer: NodeId) -> Vec<(u64, Form, u32)> {
        self.now += STEP;
        self.replica.advance(self.now, &self.log);
        let asked = |(to, note): (NodeId, Bytes)| match Note::decode(&note)? {
            Note::Ask { number, offset, form, .. } if to == peer => Some((number, form, offset)),
            _ => None,
        };
        self.replica.take_notes().into_iter().filter_map(asked).collect()
    }

    /// Returns the offset that it has come to.
    fn send(
        &mut self,
        from: NodeId,
        (first, next, form): (u64, u64, Form),
        all: &[u8],
        offset: u32,
        pieces: usize,
    ) -> usize {
        let (total, mut at) = (all.len() as u32, offset);
        for bytes in all.get(offset as usize..).unwrap_or_default().chunks(PIECE_BYTES).take(pieces) {
            self.replica.handle_note(
                self.now,
                from,
                Note::Piece { first, next, form, total, offset: at, bytes },
            );
            at += bytes.len() as u32;
        }
        at as usize
    }

    /// Answers whatever is asked with the lie, until it has gone out or is no longer asked for. Returns how much has.
    fn tell(&mut self, step: Move<'_>, form: Form, bytes: &[u8]) -> usize {
        let first = if step.is_endless && form != Form::Bare { 0 } else { self.next() };
        let claim = (first, if step.is_endless { u64::MAX } else { first + 1 }, form);
        // Only a replica that seems far behind asks for a checkpoint.
        let end = Note::End { next: if form == Form::Start { 5000 } else { first + 1 }, will_feed: true };
        let (mut sent, mut idle) = (0, 0);
        while idle < 60 && sent < bytes.len() {
            idle += 1;
            for (_, asked, offset) in self.turn(LIAR) {
                if (asked, form) == (Form::Bare, Form::Whole) && !step.floods {
                    // The true brief, whose batches are kept back, makes it ask for the whole entry.
                    let stored = &self.truth.entries[self.next().min(9) as usize].1;
                    let brief = &stored[..4 + u32::from_le_bytes(*stored.first_chunk().unwrap()) as usize];
                    (self.log.0, self.has_true_certificate) = (&[], true);
                    self.send(LIAR, (self.next(), self.next() + 1, Form::Bare), brief, 0, 1);
                } else if (asked == Form::Start) == (form == Form::Start) && offset < u32::MAX {
                    let pieces = if step.floods { usize::MAX } else { WINDOW_PIECES };
                    let reached = self.send(LIAR, claim, bytes, offset, pieces);
                    (sent, idle) = (sent.max(reached), if reached > sent { 0 } else { idle });
                }
                self.replica.handle_note(self.now, LIAR, end);
            }
        }
        (0..4).for_each(|_| drop(self.turn(LIAR)));
        sent.min(bytes.len())
    }

    /// Returns how many bytes were sent, and the most heap that they took.
    pub fn suffer(&mut self, step: Move<'_>) -> (usize, u64) {
        // Whoever was shunned is tried again.
        self.now += 4000 * STEP;
        let (form, bytes) = self.bytes_of(step);
        let (mut sent, was_signed) = (0, self.has_true_certificate);
        self.log = Log(&self.truth.batches, Cell::new(0));
        self.has_true_certificate |= step.is_signed;
        let heap = allocation_counter::measure(|| {
            Note::decode(step.noise).into_iter().for_each(|it| self.replica.handle_note(self.now, LIAR, it));
            sent = self.tell(step, form, &bytes);
        });
        let (is_signed, lookups) = (usize::from(step.is_signed || was_signed), self.log.1.get());
        let most_heap = (HEAP_PER_BYTE * sent as u64 + HEAP_SLACK[is_signed]).min(MOST_HEAP);
        assert!(heap.bytes_max <= most_heap, "{step:?}: {sent} bytes took {}", heap.bytes_max);
        assert!(
            lookups <= MOST_LOOKUPS[usize::from(self.has_true_certificate)],
            "{step:?}: {sent} bytes took {lookups} lookups"
        );
        (sent, heap.bytes_max)
    }

    /// An honest peer comes up, and must bring the whole tape within 4 s. True if the liar is asked after that.
    pub fn recover(&mut self) -> bool {
        let honest = NodeId(0);
        self.replica
            .set_peers([honest, LIAR].map(|id| Peer { id, round_trip: STEP, is_clerk: id == honest }).into());
        for _ in 0..800 {
            for (number, ..) in self.turn(honest).into_iter().filter(|it| it.1 != Form::Start && it.2 == 0) {
                if let Some((_, stored)) = self.truth.entries.get(number as usize) {
                    self.send(honest, (number, number + 1, Form::Whole), stored, 0, WINDOW_PIECES);
                }
                self.replica.handle_note(self.now, honest, Note::End { next: 10, will_feed: false });
            }
        }
        assert_eq!(self.replica.ledger().tip(), self.truth.entries[9].0.certified.tip());
        (0..600).any(|_| self.turn(LIAR).iter().any(|it| it.1 != Form::Start && it.2 < u32::MAX))
    }
}

pub fn play(truth: &Truth, data: &[u8]) {
    let mut victim = Victim::new(truth);
    for step in moves(data) {
        victim.suffer(step);
    }
    victim.recover();
}
