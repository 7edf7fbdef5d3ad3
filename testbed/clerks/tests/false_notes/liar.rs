//! One clerk of four sends another whatever some bytes describe. The fuzz target `clerk` shares this file.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use evencast_clerks::{Plan, Venue};
use evencast_tape::{Ballot, Report, Sighting, Stance, encode, slot};
use evencast_types::{NodeId, TapeRules};

pub const KINDS: u8 = 12;
const PUBLISHER: u16 = 5;
const PIECE_BYTES: usize = 1154;
const MOST_MOVES: usize = 16;
/// All the moves together take so long, and have so many notes in each millisecond.
const LASTS_MS: u64 = 2000;
const NOTES_PER_MS: usize = 20;

/// What the victim had to spend, with its usual work.
#[derive(Debug)]
pub struct Cost {
    bytes: usize,
    work: Duration,
    heap: usize,
}

impl Cost {
    /// The gate lets a peer run two seconds ahead, and a tenth of a core is then its share.
    pub fn assert_bounded(&self, slowness: u32) {
        let share = Duration::from_millis(LASTS_MS + 2000) / 10;
        assert!(self.work < (share + Duration::from_nanos(20 * self.bytes as u64)) * slowness, "{self:?}");
        assert!(self.heap < (64 << 20) + 4 * self.bytes, "{self:?}");
    }
}

/// It is repeated for its share of the time, with a pause after each.
struct Move<'a> {
    kind: u8,
    /// From 1 to about a million, evenly on a scale of logarithms.
    size: usize,
    pause_ms: u64,
    choice: u8,
    raw: &'a [u8],
}

fn moves(mut input: &[u8]) -> Vec<Move<'_>> {
    let next = || {
        let (&[kind, size, haste, choice, length], rest) = input.split_first_chunk()?;
        let raw;
        (raw, input) = rest.split_at(rest.len().min(usize::from(length % 64)));
        let size = 2f64.powf(f64::from(size) * 20.0 / 255.0) as usize;
        Some(Move { kind: kind % KINDS, size, pause_ms: u64::from(255 - haste), choice, raw })
    };
    std::iter::from_fn(next).take(MOST_MOVES).collect()
}

/// The listing of so many of one publisher's rows, each by a print that fits none.
fn listing(rows: usize) -> Vec<u8> {
    let first = usize::from(PUBLISHER);
    let mut bits = vec![0u8; (first + rows).div_ceil(8)];
    for at in first..first + rows {
        bits[at / 8] |= 1 << (at % 8);
    }
    encode(&((0u8, bits), (1u8, vec![[0u8; 2]; rows]), [0u8; 2]))
}

/// The same, each by its place in the slot.
fn bare_listing(rows: usize) -> Vec<u8> {
    encode(&((0u8, vec![255u8; rows.div_ceil(8)]), [0u8; 4]))
}

fn list(count: usize, item: &[u8]) -> Vec<u8> {
    [encode(&count), item.repeat(count)].concat()
}

/// A block with so many changes of writers, which take five bytes each.
fn block(changes: usize) -> Vec<u8> {
    [vec![0; 72], list(changes, &[0, 1, b'a', 0, 0])].concat()
}

struct Liar {
    next_id: u32,
    ballot: Ballot,
    slot: u64,
}

impl Liar {
    fn notes(&mut self, step: &Move<'_>) -> Vec<Bytes> {
        let &Move { kind, size, choice, raw, .. } = step;
        self.next_id += 1;
        let (id, tip) = (self.next_id, &self.ballot.tip);
        let short = |form: &[Vec<u8>]| [encode(&(6u8, id, u64::from(id))), form.concat()].concat();
        let engine = |channel: u8, bytes: Vec<u8>| encode(&(5u8, tip.epoch, tip.committee, channel, bytes));
        let report = |slot| {
            let sighting = Sighting { slot, ..Sighting::default() };
            encode(&(0u8, Report { sighting, stance: Stance::default(), signature: Default::default() }))
        };
        let message = match kind {
            0 => return vec![Bytes::copy_from_slice(raw); size.min(NOTES_PER_MS)],
            // Empty pieces, of which each begins a message. They are its first or its last.
            1 | 2 => {
                return (0..size.min(NOTES_PER_MS)).map(|_| self.empty_pieces(u16::from(kind - 1))).collect();
            }
            3 => [&[choice % 11], raw].concat(),
            4 => [vec![4], list(size * 8, &[0])].concat(),
            5 => [vec![7], list(size, &[0; 4])].concat(),
            6 => short(&[report(self.slot + u64::from(id % 8)), listing(size.min(1 << 14)), vec![0; 6]]),
            7 => short(&[report(u64::MAX / 2 + u64::from(id)), listing(size.min(1 << 16)), vec![0; 6]]),
            8 | 9 => {
                // Each report calls every row late, in one byte.
                let stance = encode(&Some(Stance::default()));
                let packed = [&[0, 0, 0][..], &stance, &[0, 1, 1], &[0; 64]].concat();
                let rows =
                    if kind == 8 { listing(size.min(1 << 16)) } else { bare_listing(size.min(1 << 16)) };
                let round =
                    [encode(&self.slot), rows, vec![1, 1, 0, 0], block(0), list(128, &packed)].concat();
                short(&[encode(&(1u8, &self.ballot)), list(1, &round)])
            }
            10 => {
                let round = [block(size.min(1 << 16)), vec![0; 3]].concat();
                let proposal = [encode(&self.ballot), list(1 + size / (1 << 15), &round)].concat();
                engine(3, encode(&proposal))
            }
            _ => engine(choice % 5, raw.repeat(size.min(1 << 12))),
        };
        let count = message.len().div_ceil(PIECE_BYTES) as u16;
        let note = |(index, piece): (u16, &[u8])| {
            let mut note = vec![0; 16];
            put_piece(&mut note, id, (index, count), piece);
            note.into()
        };
        (0..).zip(message.chunks(PIECE_BYTES)).map(note).collect()
    }

    fn empty_pieces(&mut self, index: u16) -> Bytes {
        let mut note = vec![0; 16];
        for _ in 0..116 {
            self.next_id += 1;
            put_piece(&mut note, self.next_id, (index, 2), &[]);
        }
        note.into()
    }
}

fn put_piece(note: &mut Vec<u8>, id: u32, (index, count): (u16, u16), piece: &[u8]) {
    note.put_u32_le(id);
    note.put_u16_le(index);
    note.put_u16_le(count);
    note.put_u16_le(piece.len() as u16);
    note.put_slice(piece);
}

/// The victim is the leader, and the liar is neither that nor the next one. Honest orders must still reach the tape.
pub fn play(input: &[u8]) -> Cost {
    let mut venue = Venue::new(Plan {
        seed: 1,
        members: 6,
        hosts: 4,
        clerks: 4,
        delay_ms: Box::new(|_, _| 2.0),
        hold_ms: 20,
        loss: 0.0,
        sync_ms: 1,
        real_signatures: true,
        terms: TapeRules::default(),
    });
    venue.set_publishers([(NodeId(PUBLISHER), 1.0)]);
    venue.start_all();
    venue.run(1000);
    venue.orders_per_s = 150.0;
    venue.run(1000);
    let victim = venue.status(0).and_then(|it| it.leader).expect("the clerks vote").index();
    let ballot = venue.hosts[victim].ledger.certificate().expect("the tape has begun").ballot.clone();
    let (mut liar, from) = (Liar { next_id: 0, ballot, slot: 0 }, NodeId((victim as u16 + 3) % 4));
    let (moves, mut bytes, before) = (moves(input), 0, venue.hosts[victim].cpu);
    let heap = allocation_counter::measure(|| {
        for step in &moves {
            let until = venue.now + LASTS_MS / moves.len() as u64;
            while venue.now < until {
                liar.slot = slot::of(venue.true_time().wall);
                for notes in liar.notes(step).chunks(NOTES_PER_MS) {
                    for note in notes {
                        bytes += note.len();
                        venue.inject(victim, from, note.clone());
                    }
                    venue.run(1);
                }
                venue.run(step.pause_ms.min(until.saturating_sub(venue.now)));
            }
        }
    });
    let (work, ended) = (venue.hosts[victim].cpu - before, venue.now);
    venue.run(500);
    assert_eq!(venue.untaped(ended), 0);
    Cost { bytes, work, heap: heap.bytes_max as usize }
}
