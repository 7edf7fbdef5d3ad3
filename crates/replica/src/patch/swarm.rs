//! Fetches patches from whoever has them. When a whole venue needs megabytes, the few who have the block cannot give them
//! to everyone. So each member takes them in an order of its own, and mostly from others who are still fetching.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, Bytes};
use evencast_batch::Suite;
use evencast_batch::batch::Batch;
use evencast_tape::Hash;
use evencast_types::{Instant, NodeId, Roster, Sequence};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::layout::{MOST_SPOTS, Spot, decode_spot, encode_spot};
use crate::entry::next_part;
use crate::follower::Peer;
use crate::note::{MOST_WINDOWS, Note, PIECE_BYTES, PatchNote, WINDOW_BYTES};
use crate::transfer::WINDOW_EVERY;
use crate::{Outbox, Stream};

/// Beyond a round trip, how long an answer may take.
const ANSWER_TIME: Duration = Duration::from_millis(50);
/// A busy host answers later than that, and so many asks are still listened to.
const MOST_ASKS: usize = 64;
/// A peer can seem as far as it likes.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Every other draw is among so many of the nearest.
const NEAR: usize = 32;
/// How often the stream is looked at for a batch that it lacked.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const MOST_FETCHED_BYTES: usize = 64 << 20;
/// A batch in an answer follows its spot and its length.
pub(super) const FRAMING_BYTES: usize = 8;

pub(super) type Wants = BTreeMap<Spot, Want>;
pub(crate) type Fetched = BTreeMap<Spot, Batch>;

pub(super) fn answer_time(peer: Peer) -> Duration {
    peer.round_trip.min(LONGEST_ROUND_TRIP) + ANSWER_TIME
}

/// A batch of the tape, by the word of the peer that gave the brief.
pub(super) struct Want {
    pub place: (NodeId, Sequence),
    pub is_met: bool,
    hash: Hash,
    bytes: usize,
    /// When to see again whether the stream has it. None if that has another version.
    look_at: Option<Instant>,
    /// The ask that should bring it.
    ask: Option<u32>,
}

impl Want {
    pub fn new(place: (NodeId, Sequence), hash: Hash, bytes: usize, is_lacked: bool) -> Self {
        Self { place, is_met: false, hash, bytes, look_at: is_lacked.then_some(Instant::ZERO), ask: None }
    }

    fn look(&mut self, now: Instant, stream: &impl Stream) {
        if self.look_at.is_some_and(|it| it <= now) {
            let held = stream.batch_ending(self.place.0, self.place.1).map(|it| it.hash());
            (self.is_met, self.look_at) = (held == Some(self.hash), held.is_none().then(|| now + LOOK_EVERY));
        }
    }
}

/// One request, and what has come of its answer.
struct Ask {
    peer: NodeId,
    first: u64,
    /// None once that has passed, and others may be asked for the same.
    until: Option<Instant>,
    expected_bytes: usize,
    total: Option<u32>,
    pieces: BTreeMap<u32, Vec<u8>>,
}

impl Ask {
    fn is_answered(&self) -> bool {
        self.total.is_some_and(|it| self.pieces.len() >= (it as usize).div_ceil(PIECE_BYTES))
    }

    /// The batches before the first piece that has not come.
    fn batches(&self) -> impl Iterator<Item = (Spot, Batch)> {
        let pieces = self.pieces.iter().zip(0..).take_while(|((index, _), count)| *index == count);
        let mut bytes = Bytes::from_iter(pieces.flat_map(|it| it.0.1).copied());
        std::iter::from_fn(move || {
            let spot = decode_spot(self.first, bytes.try_get_u32_le().ok()?.to_le_bytes());
            // A slice would keep the whole answer in memory.
            Some((spot, Batch::decode(Bytes::copy_from_slice(&next_part(&mut bytes)?))?))
        })
    }
}

#[derive(Default)]
pub(super) struct Swarm {
    pub fetched: Fetched,
    fetched_bytes: usize,
    asks: BTreeMap<u32, Ask>,
    last_ask: u32,
    ask_at: Instant,
    /// The peer that gave the brief, and until when it is spared for having left an ask unanswered.
    source: (NodeId, Instant),
}

impl Swarm {
    pub fn forget_before(&mut self, block: u64) {
        self.asks.retain(|_, it| it.until.is_some() || it.first >= block);
        self.fetched = self.fetched.split_off(&(block, 0));
        self.fetched_bytes = self.fetched.values().map(|it| it.bytes().len()).sum();
    }

    pub fn fetched_for(&self, spot: Spot, want: &Want) -> Option<&Batch> {
        self.fetched.get(&spot).filter(|it| it.hash() == want.hash)
    }

    pub fn handle_piece(&mut self, from: NodeId, ask: u32, (total, offset): (u32, u32), bytes: &[u8]) {
        if let Some(ask) = self.asks.get_mut(&ask).filter(|it| it.peer == from)
            && offset <= total
            && total <= WINDOW_BYTES
            && bytes.len() <= PIECE_BYTES
        {
            ask.total = Some(total);
            ask.pieces.insert(offset / PIECE_BYTES as u32, bytes.to_vec());
        }
    }

    /// Ends the asks that are answered or overdue. True if they have brought anything that was wanted.
    pub fn collect<S: Suite>(&mut self, now: Instant, wants: &mut Wants, roster: &Roster) -> bool {
        let mut has_gained = false;
        let has_ended = |it: &&mut Ask| it.is_answered() || it.until.is_some_and(|until| until <= now);
        for ask in self.asks.values_mut().filter(has_ended) {
            ask.until = None;
            if ask.peer == self.source.0 && ask.total.is_none_or(|it| it == 0) {
                self.source.1 = now + ANSWER_TIME;
            }
            for (spot, batch) in ask.batches() {
                let Some(want) = wants.get_mut(&spot).filter(|it| !it.is_met) else { continue };
                // A batch's hash does not cover its signature.
                if batch.hash() != want.hash || !batch.receipt().was_signed::<S>(roster) {
                    break;
                }
                (want.is_met, has_gained) = (true, true);
                self.fetched_bytes += batch.bytes().len();
                self.fetched_bytes -= self.fetched.insert(spot, batch).map_or(0, |it| it.bytes().len());
            }
        }
        self.asks.retain(|_, it| !it.is_answered());
        has_gained
    }

    fn under_way(&self) -> impl Iterator<Item = &Ask> {
        self.asks.values().filter(|it| it.until.is_some())
    }

    /// Sends the next ask, if one is due. `source` surely has the batches, and is asked for one window at a time.
    pub fn ask(
        &mut self,
        now: Instant,
        wants: &mut Wants,
        (source, peers): (Peer, &[Peer]),
        stream: &impl Stream,
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) {
        if now < self.ask_at || self.under_way().count() >= MOST_WINDOWS as usize {
            return;
        }
        let mut open = self.open_spots(now, wants, stream);
        let Some(&(first, _)) = open.first().filter(|_| self.fetched_bytes < MOST_FETCHED_BYTES) else {
            return;
        };
        open.shuffle(rng);
        open.sort_by_key(|it| it.0);
        self.source.0 = source.id;
        let owed: usize =
            self.under_way().filter(|it| it.peer == source.id).map(|it| it.expected_bytes).sum();
        let among = if rng.random() { NEAR.min(peers.len()) } else { peers.len() };
        let drawn =
            peers[..among].choose(rng).filter(|_| 2 * owed > WINDOW_BYTES as usize || now < self.source.1);
        let peer = drawn.copied().unwrap_or(source);
        (self.last_ask, self.ask_at) = (self.last_ask.wrapping_add(1), now + WINDOW_EVERY);
        // Those beyond one window are listed too, for a peer that has only some.
        let (mut spots, mut listed_bytes, mut expected_bytes) = (Vec::new(), 0, 0);
        for (spot, bytes) in open.into_iter().map_while(|it| Some((it, encode_spot(first, it)?))) {
            let want = wants.get_mut(&spot).expect("it is open");
            listed_bytes += FRAMING_BYTES + want.bytes;
            if listed_bytes <= WINDOW_BYTES as usize {
                (want.ask, expected_bytes) = (Some(self.last_ask), listed_bytes);
            }
            spots.extend(bytes);
        }
        let (until, pieces) = (Some(now + answer_time(peer)), BTreeMap::new());
        if self.asks.len() >= MOST_ASKS {
            self.asks.pop_first();
        }
        self.asks
            .insert(self.last_ask, Ask { peer: peer.id, first, until, expected_bytes, total: None, pieces });
        let note = Note::Patch(PatchNote::AskBatches { ask: self.last_ask, first, spots: &spots });
        out.push((peer.id, note.encode().into()));
    }

    /// The first of those that have not come, and that no ask should bring.
    fn open_spots(&self, now: Instant, wants: &mut Wants, stream: &impl Stream) -> Vec<Spot> {
        let is_open = |(&spot, want): (&Spot, &mut Want)| {
            if want.is_met || want.ask.and_then(|it| self.asks.get(&it)?.until).is_some() {
                return None;
            }
            want.look(now, stream);
            want.is_met |= self.fetched_for(spot, want).is_some();
            // A stream that is behind may have the batch in its queue.
            let may_come = want.look_at.is_some() && !stream.has_room() && !stream.is_barred(want.place.0);
            (!want.is_met && !may_come).then_some(spot)
        };
        wants.iter_mut().filter_map(is_open).take(MOST_SPOTS).collect()
    }
}
