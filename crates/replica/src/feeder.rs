//! Gives a member's tape to the peers that ask for it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use evencast_tape::Ledger;
use evencast_types::{Instant, NodeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Outbox;
use crate::archive::{Audience, Found, ReadError, Reader};
use crate::note::{Form, MOST_WINDOWS, Note, PIECE_BYTES, PRESENT, WINDOW_BYTES, WINDOW_PIECES};
use crate::purse::{Purse, Reading};

/// A follower renews it three times as often.
pub(crate) const LEASE: Duration = Duration::from_millis(1500);
/// Those that are turned away follow other members, so the busiest clerks' load does not grow with the venue.
const MOST_FOLLOWERS: usize = 256;
/// Peers who ask for one old segment after another must leave the thread time for its own tape.
const SCAN_EVERY: Duration = Duration::from_millis(100);
/// Longer than a transfer of it takes.
const PRESENT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Feeder {
    /// By lot, so that colluders who come first get no more than their share of the places.
    followers: BTreeMap<(u64, NodeId), Instant>,
    seed: [u8; 32],
    purse: Purse,
    scans: Scans,
    /// Beyond it, long records go out unchecked.
    checks: Reading,
    present: Present,
}

/// Who last had an old file scanned, and when. It waits longer if another peer has been turned away since.
#[derive(Default)]
struct Scans {
    last: (NodeId, Instant),
    is_contested: bool,
}

impl Scans {
    fn admits(&mut self, now: Instant, peer: NodeId) -> bool {
        let is_last = peer == self.last.0;
        if now < self.last.1 + SCAN_EVERY * if is_last && self.is_contested { 5 } else { 1 } {
            self.is_contested |= !is_last;
            return false;
        }
        *self = Self { last: (peer, now), is_contested: false };
        true
    }
}

/// The ledger that is given as the present one.
#[derive(Default)]
struct Present {
    bytes: Vec<u8>,
    blocks: u64,
    until: Instant,
}

impl Present {
    fn pieces(&mut self, now: Instant, ledger: &Ledger, offset: u32) -> impl Iterator<Item = bytes::Bytes> {
        if now >= self.until && offset == 0 {
            *self = Self { bytes: ledger.encode(), blocks: ledger.blocks(), until: now + PRESENT_FOR };
        }
        let rest = self.bytes.get(offset as usize..).unwrap_or_default();
        pieces(self.blocks..self.blocks, Form::Start, self.bytes.len() as u32, offset, rest)
            .take(WINDOW_PIECES)
    }
}

pub(crate) struct Ask {
    pub number: u64,
    pub offset: u32,
    pub form: Form,
    pub follow: bool,
}

impl Feeder {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, ..Self::default() }
    }

    fn lot_of(&self, id: NodeId) -> u64 {
        let mut rng = ChaCha8Rng::from_seed(self.seed);
        rng.set_stream(1 + u64::from(id.0));
        rng.random()
    }

    fn has_place_for(&mut self, now: Instant, id: NodeId) -> bool {
        if self.followers.len() >= MOST_FOLLOWERS {
            self.followers.retain(|_, until| now < *until);
        }
        self.followers.len() < MOST_FOLLOWERS
            || self.followers.range((self.lot_of(id), id)..).next().is_some()
    }

    pub fn handle_ask(
        &mut self,
        now: Instant,
        (tape, ledger): (&Reader, &Ledger),
        members: usize,
        from: NodeId,
        ask: Ask,
        out: &mut Outbox,
    ) {
        let Some(account) = self.purse.open(now, from, members) else { return };
        if tape.needs_scan(ask.number) && !self.scans.admits(now, from) {
            return;
        }
        let (before, next, mut checked_bytes) = (out.len(), tape.offered_end(), 0);
        let is_sound = if (ask.form, ask.number) == (Form::Start, PRESENT) {
            if tape.serves_checkpoint(Audience::Peers, ledger.blocks()) {
                out.extend(self.present.pieces(now, ledger, ask.offset).map(|note| (from, note)));
            }
            true
        } else {
            answer(tape, from, &ask, (self.checks.is_earned(now), &mut checked_bytes), out).is_some()
        };
        account.charge(now, out.len() - before, checked_bytes);
        self.checks.charge(now, checked_bytes);
        if !is_sound {
            return;
        }
        let will_feed = ask.follow && self.has_place_for(now, from);
        // One that is far behind would only throw new entries away.
        if will_feed && out.len() - before < WINDOW_PIECES {
            self.followers.insert((self.lot_of(from), from), now + LEASE);
            if self.followers.len() > MOST_FOLLOWERS {
                self.followers.pop_last();
            }
        }
        out.push((from, Note::End { next, will_feed }.encode().into()));
    }

    /// A follower asks for whatever is beyond one window.
    pub fn handle_entry(&mut self, now: Instant, numbers: Range<u64>, bare: &[u8], out: &mut Outbox) {
        self.followers.retain(|_, until| now < *until);
        let window = &bare[..bare.len().min(WINDOW_PIECES * PIECE_BYTES)];
        let rest = (window.len() < bare.len())
            .then(|| Note::End { next: numbers.end, will_feed: true }.encode().into());
        for note in pieces(numbers, Form::Bare, bare.len() as u32, 0, window).chain(rest) {
            out.extend(self.followers.keys().map(|&(_, to)| (to, note.clone())));
        }
    }
}

/// None if nothing more is to be said. It adds up the records that it has had to read in full.
fn answer(
    tape: &Reader,
    to: NodeId,
    ask: &Ask,
    (may_check, checked_bytes): (bool, &mut u32),
    out: &mut Outbox,
) -> Option<()> {
    let (mut number, mut offset, full) = (ask.number, ask.offset, out.len() + WINDOW_PIECES);
    if ask.form == Form::Start && tape.is_awaited(number) {
        return Some(());
    }
    while out.len() < full {
        let found =
            match if ask.form == Form::Start { checkpoint(tape, number) } else { tape.find_for_peer(number) }
            {
                Ok(found) => found,
                Err(ReadError::NotYet) => break,
                // The asker then learns where the tape ends, and can leap too.
                Err(_) if number > ask.number || tape.is_awaited(number) => break,
                Err(error) => {
                    let wants_start = ask.form != Form::Whole || ask.offset == u32::MAX;
                    let first = match error {
                        ReadError::TooOld { .. } if wants_start => tape.safe_start(),
                        _ => tape.next_held(number),
                    };
                    out.extend((first > number).then(|| (to, Note::TooOld { first }.encode().into())));
                    return None;
                }
            };
        // A roll call asks what would move a ledger. Only an entry that has no brief can be cut short.
        let may_be_short = offset == u32::MAX && ask.form == Form::Whole && found.place.bare_bytes == 0;
        if may_be_short {
            *checked_bytes = checked_bytes.saturating_add(found.place.whole_bytes);
        }
        if may_be_short && tape.whole_entry(number).is_none() {
            out.push((to, Note::TooOld { first: found.place.numbers.end }.encode().into()));
            return None;
        }
        // A brief means something only to one whose tape ends just before it.
        let has_brief = found.place.numbers.start == number && found.place.bare_bytes > 0;
        let form = if ask.form == Form::Bare && !has_brief { Form::Whole } else { ask.form };
        let total = if form == Form::Bare { found.place.bare_bytes } else { found.place.whole_bytes };
        // The peer checks what it gets. This only keeps it from being given the same damage until the scrubber comes by.
        let is_checked = offset == 0 && form == Form::Whole && (may_check || total <= WINDOW_BYTES);
        if is_checked {
            *checked_bytes = checked_bytes.saturating_add(total);
        }
        let room = ((full - out.len()) * PIECE_BYTES) as u32;
        let bytes =
            tape.part(&found, offset.min(total)..total.min(offset.saturating_add(room)), is_checked).ok()?;
        out.extend(pieces(found.place.numbers.clone(), form, total, offset, &bytes).map(|note| (to, note)));
        if form == Form::Start || offset == u32::MAX {
            break;
        }
        let beyond = offset.saturating_sub(total.next_multiple_of(PIECE_BYTES as u32));
        number = found.place.numbers.end;
        offset = if ask.form == Form::Whole { beyond.min(MOST_WINDOWS * WINDOW_BYTES) } else { 0 };
    }
    Some(())
}

/// Blocks that were fetched late have no checkpoint before them.
fn checkpoint(tape: &Reader, number: u64) -> Result<Found, ReadError> {
    let base = tape.base(number).or_else(|error| match error {
        ReadError::Unreadable(_) => tape.base_after(number).ok_or(error),
        _ => Err(error),
    })?;
    tape.serves_checkpoint(Audience::Peers, base.place.numbers.start).then_some(base).ok_or(ReadError::NotYet)
}

fn pieces(
    numbers: Range<u64>,
    form: Form,
    total: u32,
    offset: u32,
    bytes: &[u8],
) -> impl Iterator<Item = bytes::Bytes> {
    let (first, next) = (numbers.start, numbers.end);
    bytes.chunks(PIECE_BYTES).enumerate().map(move |(index, bytes)| {
        Note::Piece { first, next, form, total, offset: offset + (index * PIECE_BYTES) as u32, bytes }
            .encode()
            .into()
    })
}
