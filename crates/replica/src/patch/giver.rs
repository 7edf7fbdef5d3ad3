//! Answers the peers that are patching an entry.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::BufMut;
use evencast_batch::batch::Batch;
use evencast_types::{Instant, NodeId};

use super::layout::{MOST_SPOTS, Mark, PAGE_MARKS, PAGE_PLACES, decode_spot, print};
use super::swarm::{FRAMING_BYTES, Fetched};
use crate::Outbox;
use crate::archive::Reader;
use crate::foresight::LEAP_BLOCKS;
use crate::note::{Note, PIECE_BYTES, PatchNote, WINDOW_BYTES};
use crate::purse::{Purse, Reading};

const MOST_BYTES: usize = 64 << 20;
/// What a batch takes in memory beyond its bytes.
const OVERHEAD_BYTES: usize = 256;
const KEEP_FOR: Duration = Duration::from_secs(5);
/// One note has no further entry read once it has had so much.
const MOST_READ_BYTES: u32 = 1 << 20;
/// Looking up so many blocks costs a peer as much as a piece.
const LOOKS_PER_PIECE: usize = 4;

#[derive(Default)]
pub(crate) struct Giver {
    /// Each kind of note has its own, so that peers who fetch much cannot keep others from learning what to fetch.
    for_marks: Purse,
    for_batches: Purse,
    blocks: Blocks,
}

/// The batches of the blocks that peers have lately asked about, in order of publisher and sequence.
#[derive(Default)]
struct Blocks {
    by_number: BTreeMap<u64, Vec<Batch>>,
    bytes: usize,
    used_at: Instant,
    /// Blocks before this one may have been read before, so reading them has to be earned.
    dropped_before: u64,
    reading: Reading,
}

fn size(batches: &[Batch]) -> usize {
    batches.iter().map(|it| it.bytes().len() + OVERHEAD_BYTES).sum()
}

impl Blocks {
    /// It adds up what it has had to read.
    fn get(&mut self, now: Instant, tape: &Reader, number: u64, read_bytes: &mut u32) -> Option<&[Batch]> {
        if number.saturating_add(LEAP_BLOCKS) < tape.offered_end() || tape.needs_scan(number) {
            return None;
        }
        let found = tape.find_for_peer(number).ok()?;
        self.used_at = now;
        if !self.by_number.contains_key(&number) {
            let is_earned = number >= self.dropped_before || self.reading.is_earned(now);
            if !is_earned || *read_bytes >= MOST_READ_BYTES {
                return None;
            }
            *read_bytes = read_bytes.saturating_add(found.place.whole_bytes);
            self.reading.charge(now, found.place.whole_bytes);
            self.shrink_to(MOST_BYTES);
            for (block, placed) in tape.whole_entry(number)?.blocks() {
                let mut batches = Vec::from_iter(placed.into_iter().map(|it| it.batch));
                batches.sort_unstable_by_key(|it| (it.header().publisher, it.header().end()));
                self.bytes += size(&batches);
                self.bytes -= self.by_number.insert(block.number, batches).map_or(0, |it| size(&it));
            }
        }
        self.by_number.get(&number).map(Vec::as_slice)
    }

    fn shrink_to(&mut self, bytes: usize) {
        while self.bytes > bytes
            && let Some((number, batches)) = self.by_number.pop_first()
        {
            (self.bytes, self.dropped_before) =
                (self.bytes - size(&batches), self.dropped_before.max(number + 1));
        }
    }
}

impl Giver {
    pub fn tend(&mut self, now: Instant) {
        if !self.blocks.by_number.is_empty() && now >= self.blocks.used_at + KEEP_FOR {
            self.blocks.shrink_to(0);
            self.blocks.by_number.clear();
        }
    }

    /// A question from a peer. It gives only what is on its tape or what peers have given it, and nothing of its stream.
    pub fn handle_note(
        &mut self,
        now: Instant,
        (tape, fetched): (&Reader, &Fetched),
        members: usize,
        from: NodeId,
        note: PatchNote<'_>,
        out: &mut Outbox,
    ) {
        let is_comparison = matches!(note, PatchNote::Compare { .. });
        let purse = if is_comparison { &mut self.for_marks } else { &mut self.for_batches };
        let Some(account) = purse.open(now, from, members) else { return };
        let (before, mut read_bytes, mut looks) = (out.len(), 0, 0);
        let mut send = |note: PatchNote<'_>| out.push((from, Note::Patch(note).encode().into()));
        match note {
            PatchNote::Compare { block, from, salt, prints } => {
                let batches = self.blocks.get(now, tape, block, &mut read_bytes);
                if let Some(batches) = batches.and_then(|it| it.get(from as usize..)) {
                    compare((block, from), batches, salt, prints, send);
                }
            }
            PatchNote::AskBatches { ask, first, spots } => {
                let (mut answer, spots) = (Vec::new(), spots.as_chunks().0);
                let is_same_block = |a: &_, b: &_| decode_spot(first, *a).0 == decode_spot(first, *b).0;
                'blocks: for spots in spots[..spots.len().min(MOST_SPOTS)].chunk_by(is_same_block) {
                    let batches = self.blocks.get(now, tape, decode_spot(first, spots[0]).0, &mut read_bytes);
                    looks += 1;
                    for &bytes in spots {
                        let spot = decode_spot(first, bytes);
                        let batch = batches.map_or_else(|| fetched.get(&spot), |it| it.get(spot.1 as usize));
                        let Some(batch) = batch.map(Batch::bytes) else { continue };
                        if answer.len() + FRAMING_BYTES + batch.len() > WINDOW_BYTES as usize {
                            break 'blocks;
                        }
                        answer.put_slice(&bytes);
                        answer.put_u32_le(batch.len() as u32);
                        answer.put_slice(batch);
                    }
                }
                let total = answer.len() as u32;
                let pieces = answer.chunks(PIECE_BYTES).chain(answer.is_empty().then_some(&[][..]));
                for (offset, bytes) in (0..).step_by(PIECE_BYTES).zip(pieces) {
                    send(PatchNote::Batches { ask, total, offset, bytes });
                }
            }
            PatchNote::Differing { .. } | PatchNote::Batches { .. } => {}
        }
        account.charge(now, out.len() - before + looks / LOOKS_PER_PIECE, read_bytes);
    }
}

/// `batches` begin at that place of that block. Each note of the answer covers the places up to the next one's first mark.
fn compare(
    (block, from): (u64, u32),
    batches: &[Batch],
    salt: u128,
    prints: &[u8],
    mut send: impl FnMut(PatchNote<'_>),
) {
    let (mut start, mut end, mut marks, mut count) = (from, from, Vec::new(), 0);
    for (batch, told) in batches.iter().zip(prints.as_chunks().0).take(PAGE_PLACES) {
        if print(&batch.hash(), salt) != *told {
            if count == PAGE_MARKS {
                send(PatchNote::Differing {
                    block,
                    places: (start, end),
                    marks: &std::mem::take(&mut marks),
                });
                (start, count) = (end, 0);
            }
            let (offset, bytes) = ((end - start) as u16, batch.bytes().len() as u16);
            Mark { offset, bytes, hash: batch.hash() }.encode(&mut marks);
            count += 1;
        }
        end += 1;
    }
    send(PatchNote::Differing { block, places: (start, end), marks: &marks });
}
