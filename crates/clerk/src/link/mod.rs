//! Carries messages of any size between clerks, in notes that each fit one datagram. Lost notes are sent again.
//! Messages may arrive out of order or twice, and those for a peer that has gone silent are dropped.
//!
//! A note is its number, the highest number received and a map of the 64 up to that, and then pieces of messages.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use evencast_tape::MOST_PROPOSAL_BYTES;
use evencast_types::{Instant, NodeId};

pub const MOST_NOTE_BYTES: usize = 1180;
const HEAD_BYTES: usize = 16;
const PIECE_HEAD_BYTES: usize = 10;
const PIECE_BYTES: usize = MOST_NOTE_BYTES - HEAD_BYTES - PIECE_HEAD_BYTES;
/// For each peer, both in the queue to it and in its unfinished messages.
const MOST_BYTES: usize = MOST_PROPOSAL_BYTES * 3 / 2;
/// The most notes to one peer that are not yet acknowledged.
const WINDOW: usize = 1024;
/// All peers together get so many notes in each step, which is about 1 Gbit/s.
pub const NOTES_PER_STEP: usize = 100;
pub const STEP: Duration = Duration::from_millis(1);
/// A clerk sends only at the end of a turn, so a long turn gets the notes of up to so many steps.
pub const MOST_STEPS: u32 = 50;
/// One peer gets a note each so often, which is about 9 MB/s, and this much ahead of that.
const PEER_PACE: Duration = Duration::from_micros(125);
const PEER_BURST: Duration = Duration::from_millis(50);
/// A peer for which so much is queued gets no answers to its requests.
const CONGESTED_BYTES: usize = 2 << 20;
/// An acknowledgement waits so long for a note to ride on, or until so many notes need one.
const ACK_DELAY: Duration = Duration::from_millis(30);
const ACK_EVERY: usize = 24;
/// A peer that leaves more notes than this unanswered is likely to be slow. It gets only a few of them again, and its
/// answer to those shows which others are lost.
const MOST_REPEATED: usize = 8;
const PROBES: usize = 3;
/// It stands in for one that has not been measured.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);
const ANSWER_DELAY: Duration = Duration::from_millis(50);
pub const SILENCE: Duration = Duration::from_millis(2500);
/// Two numbers that are further apart are from different runs of the sender.
const SAME_RUN: u32 = 1 << 20;

struct Queued {
    id: u32,
    bytes: Bytes,
    next_piece: usize,
}

struct InFlight {
    number: u32,
    pieces: Bytes,
    sent: Instant,
}

struct Unfinished {
    pieces: BTreeMap<u16, Bytes>,
    touched: Instant,
}

#[derive(Default)]
struct Peer {
    heard: Option<Instant>,
    next_number: u32,
    next_id: u32,
    /// When the notes so far would have left at its pace.
    paced: Instant,
    /// Messages of one piece go ahead of longer ones.
    short: VecDeque<Queued>,
    long: VecDeque<Queued>,
    queued_bytes: usize,
    in_flight: VecDeque<InFlight>,
    lost: VecDeque<Bytes>,
    round_trip: Option<Duration>,
    /// How often the timer has run out since the last acknowledgement.
    timeouts: u32,
    /// When it last ran out with too many notes in flight to send them all again.
    probed: Instant,
    received: (u32, u64),
    unacknowledged: usize,
    ack_due: Option<Instant>,
    acks: Vec<Bytes>,
    unfinished: BTreeMap<u32, Unfinished>,
    unfinished_bytes: usize,
    next_sweep: Instant,
}

pub struct Links {
    peers: BTreeMap<NodeId, Peer>,
    /// Drawn at each start, and moved on for each new peer, so that its numbers are not taken for earlier ones.
    first_number: u32,
    step: (Instant, usize),
    /// How many more notes the host's link has room for. Messages of one piece need none.
    room: usize,
    /// It gets the last turn at that room.
    last_served: NodeId,
}

impl Links {
    pub fn new(first_number: u32) -> Self {
        Self {
            peers: BTreeMap::new(),
            first_number,
            step: (Instant::ZERO, 0),
            room: usize::MAX,
            last_served: NodeId(0),
        }
    }

    pub fn set_room(&mut self, notes: usize) {
        self.room = notes;
    }

    pub fn set_peers(&mut self, ids: &[NodeId]) {
        self.peers.retain(|id, _| ids.contains(id));
        for &id in ids {
            self.peers.entry(id).or_insert_with(|| {
                let first = self.first_number;
                self.first_number = first.wrapping_add(SAME_RUN * 2);
                Peer { next_number: first, next_id: first, ..Peer::default() }
            });
        }
    }

    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    pub fn has_peer(&self, id: NodeId) -> bool {
        self.peers.contains_key(&id)
    }

    pub fn is_live(&self, id: NodeId, now: Instant) -> bool {
        self.peers.get(&id).is_some_and(|it| it.is_live(now))
    }

    /// It is live, and owes no acknowledgement that is overdue.
    pub fn is_prompt(&self, id: NodeId, now: Instant) -> bool {
        let has_just_spoken = |it: &Peer| it.heard.is_some_and(|at| now < at + 2 * ACK_DELAY);
        self.peers.get(&id).is_some_and(|it| it.is_live(now) && (it.timeouts == 0 || has_just_spoken(it)))
    }

    /// The live peers, the nearest first.
    pub fn nearest(&self, now: Instant) -> Vec<NodeId> {
        let mut live: Vec<_> = self.peers.iter().filter(|it| it.1.is_live(now)).collect();
        live.sort_by_key(|it| it.1.round_trip.unwrap_or(Duration::MAX));
        live.into_iter().map(|it| *it.0).collect()
    }

    /// How long to wait for the peer's answer before another is asked.
    pub fn answer_time(&self, id: NodeId) -> Duration {
        let round_trip = self.peers.get(&id).and_then(|it| it.round_trip).unwrap_or(Duration::MAX);
        round_trip.min(LONGEST_ROUND_TRIP) * 3 / 2 + ANSWER_DELAY
    }

    pub fn is_congested(&self, id: NodeId) -> bool {
        self.peers.get(&id).is_some_and(|it| it.queued_bytes > CONGESTED_BYTES)
    }

    /// Whether any wait only for the pace.
    pub fn has_notes(&self) -> bool {
        self.peers.values().any(Peer::has_notes)
    }

    pub fn has_long_messages(&self) -> bool {
        self.peers.values().any(|it| !it.long.is_empty())
    }

    /// Only a live peer gets it, so that a dead one costs nothing.
    pub fn send(&mut self, to: NodeId, message: Bytes, now: Instant) {
        if self.is_live(to, now) {
            self.knock(to, message);
        }
    }

    /// Sends to a silent peer too, but then only once.
    pub fn knock(&mut self, to: NodeId, bytes: Bytes) {
        let Some(peer) = self.peers.get_mut(&to).filter(|it| it.queued_bytes + bytes.len() <= MOST_BYTES)
        else {
            return;
        };
        peer.queued_bytes += bytes.len();
        peer.next_id = peer.next_id.wrapping_add(1);
        let queue = if bytes.len() <= PIECE_BYTES { &mut peer.short } else { &mut peer.long };
        queue.push_back(Queued { id: peer.next_id, bytes, next_piece: 0 });
    }

    /// Returns the messages that the note completes.
    pub fn receive(&mut self, from: NodeId, mut note: Bytes, now: Instant) -> Vec<Bytes> {
        let Some(peer) = self.peers.get_mut(&from).filter(|_| note.len() >= HEAD_BYTES) else {
            return Vec::new();
        };
        let (number, highest, map) = (note.get_u32_le(), note.get_u32_le(), note.get_u64_le());
        peer.heard = Some(now);
        peer.acknowledged(highest, map, now);
        if !note.is_empty() {
            peer.note_received(number, now);
        }
        pieces(note).filter_map(|(id, place, piece)| peer.add_piece(id, place, piece, now)).collect()
    }

    /// Sends what is due, and returns when to call again.
    pub fn flush(&mut self, now: Instant, send: &mut impl FnMut(NodeId, Bytes)) -> Instant {
        if now >= self.step.0 + STEP {
            let steps = ((now - self.step.0).as_nanos() / STEP.as_nanos()).min(MOST_STEPS.into());
            self.step = (now, NOTES_PER_STEP * steps as usize);
        }
        for (&id, peer) in &mut self.peers {
            peer.expire(now);
            peer.acks.drain(..).for_each(|ack| send(id, ack));
        }
        let mut is_busy = true;
        while self.step.1 > 0 && std::mem::take(&mut is_busy) {
            let last = self.last_served;
            for ids in [(Bound::Excluded(last), Bound::Unbounded), (Bound::Unbounded, Bound::Included(last))]
            {
                for (&id, peer) in self.peers.range_mut(ids) {
                    let Some(note) = peer.next_note(now, self.room > 0) else { continue };
                    send(id, note);
                    (self.step.1, is_busy) = (self.step.1.saturating_sub(1), true);
                    if self.room == 1 {
                        self.last_served = id;
                    }
                    self.room = self.room.saturating_sub(1);
                }
            }
        }
        let mut next = Instant::NEVER;
        for (&id, peer) in &mut self.peers {
            if peer.ack_due.is_some_and(|it| it <= now) {
                send(id, peer.head(0).freeze());
            }
            let paced = peer.has_notes().then_some(self.step.0 + STEP);
            next = [peer.ack_due, peer.timeout(), paced].into_iter().flatten().fold(next, Instant::min);
        }
        next
    }
}

impl Peer {
    fn is_live(&self, now: Instant) -> bool {
        self.heard.is_some_and(|it| now < it + SILENCE)
    }

    fn head(&mut self, number: u32) -> BytesMut {
        (self.unacknowledged, self.ack_due) = (0, None);
        let mut note = BytesMut::with_capacity(HEAD_BYTES);
        note.put_u32_le(number);
        note.put_u32_le(self.received.0);
        note.put_u64_le(self.received.1);
        note
    }

    fn has_notes(&self) -> bool {
        self.in_flight.len() < WINDOW
            && !(self.lost.is_empty() && self.short.is_empty() && self.long.is_empty())
    }

    fn next_note(&mut self, now: Instant, has_room: bool) -> Option<Bytes> {
        if !self.has_notes() || !has_room && self.short.is_empty() || self.paced > now + PEER_BURST {
            return None;
        }
        self.paced = self.paced.max(now) + PEER_PACE;
        self.next_number = self.next_number.wrapping_add(1);
        let mut note = self.head(self.next_number);
        match self.lost.pop_front_if(|_| has_room) {
            Some(pieces) => note.put_slice(&pieces),
            None => {
                for queue in [&mut self.short].into_iter().chain(has_room.then_some(&mut self.long)) {
                    self.queued_bytes -= fill(&mut note, queue);
                }
            }
        }
        let note = note.freeze();
        self.in_flight.push_back(InFlight {
            number: self.next_number,
            pieces: note.slice(HEAD_BYTES..),
            sent: now,
        });
        Some(note)
    }

    fn acknowledged(&mut self, highest: u32, map: u64, now: Instant) {
        let behind = |it: &InFlight| highest.wrapping_sub(it.number);
        let covered = self.in_flight.iter().take_while(|it| map != 0 && behind(it) < SAME_RUN).count();
        let mut undecided = Vec::new();
        for note in self.in_flight.drain(..covered) {
            match behind(&note) {
                0 => {
                    let sample = now - note.sent;
                    self.round_trip = Some(self.round_trip.map_or(sample, |it| (it * 7 + sample) / 8));
                    self.timeouts = 0;
                }
                behind @ ..64 if map >> behind & 1 == 1 => {}
                1 | 2 => undecided.push(note),
                _ => self.lost.push_back(note.pieces),
            }
        }
        undecided.into_iter().rev().for_each(|it| self.in_flight.push_front(it));
    }

    fn timeout(&self) -> Option<Instant> {
        let oldest = self.in_flight.front()?;
        let usual = self.round_trip.map_or(LONGEST_ROUND_TRIP, |it| it * 5 / 4) + ACK_DELAY * 3 / 2;
        Some(oldest.sent.max(self.probed) + usual * (1 << self.timeouts.min(3)))
    }

    fn expire(&mut self, now: Instant) {
        if self.timeout().is_none_or(|it| now < it) {
            return;
        }
        if self.in_flight.len() > MOST_REPEATED {
            self.lost.extend(self.in_flight.drain(..PROBES).map(|it| it.pieces));
            self.probed = now;
        }
        while self.timeout().is_some_and(|it| it <= now) {
            self.lost.extend(self.in_flight.pop_front().map(|it| it.pieces));
        }
        self.timeouts += 1;
        if !self.is_live(now) {
            // The latest knock stays, since it has not been sent.
            (self.in_flight, self.lost, self.long, self.timeouts) = Default::default();
            self.short.drain(..self.short.len().saturating_sub(1));
            self.queued_bytes = self.short.iter().map(|it| it.bytes.len()).sum();
        }
    }

    fn note_received(&mut self, number: u32, now: Instant) {
        let (highest, map) = self.received;
        let (ahead, behind) = (number.wrapping_sub(highest), highest.wrapping_sub(number));
        self.received = if ahead < SAME_RUN {
            (number, map.checked_shl(ahead).unwrap_or(0) | 1)
        } else if behind < u64::BITS && map != 0 {
            (highest, map | 1 << behind)
        } else {
            // It may be from a new run. If it was only overtaken, the next note puts that right.
            (number, 1)
        };
        self.unacknowledged += 1;
        self.ack_due.get_or_insert(now + ACK_DELAY);
        if self.unacknowledged >= ACK_EVERY {
            let ack = self.head(0).freeze();
            self.acks.push(ack);
        }
    }

    fn add_piece(
        &mut self,
        id: u32,
        (index, count): (u16, u16),
        piece: Bytes,
        now: Instant,
    ) -> Option<Bytes> {
        if count == 1 {
            return Some(piece);
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SILENCE / 5;
            self.unfinished.retain(|_, it| now < it.touched + SILENCE * 2);
            self.unfinished_bytes = self.unfinished.values().map(|it| it.pieces.len() * PIECE_BYTES).sum();
        }
        if self.unfinished_bytes > MOST_BYTES || self.unfinished.len() > WINDOW {
            (self.unfinished, self.unfinished_bytes) = Default::default();
        }
        let message =
            self.unfinished.entry(id).or_insert(Unfinished { pieces: BTreeMap::new(), touched: now });
        message.touched = now;
        if message.pieces.insert(index, piece).is_none() {
            self.unfinished_bytes += PIECE_BYTES;
        }
        if message.pieces.len() < usize::from(count) {
            return None;
        }
        let pieces: Vec<_> = self.unfinished.remove(&id)?.pieces.into_values().collect();
        self.unfinished_bytes -= pieces.len() * PIECE_BYTES;
        Some(pieces.concat().into())
    }
}

/// How many pieces a note has.
pub fn count_pieces(note: &Bytes) -> usize {
    pieces(note.slice(HEAD_BYTES.min(note.len())..)).count()
}

/// Each piece with its message's id, its index and their count, up to the first that no honest clerk would send.
fn pieces(mut rest: Bytes) -> impl Iterator<Item = (u32, (u16, u16), Bytes)> {
    std::iter::from_fn(move || {
        let mut head = (rest.len() >= PIECE_HEAD_BYTES).then(|| rest.split_to(PIECE_HEAD_BYTES))?;
        let (id, index, count) = (head.get_u32_le(), head.get_u16_le(), head.get_u16_le());
        let length = usize::from(head.get_u16_le());
        let is_sound = index < count && length <= rest.len() && (index + 1 == count || length == PIECE_BYTES);
        is_sound.then(|| (id, (index, count), rest.split_to(length)))
    })
}

/// Adds as many of the queue's next pieces as fit. Returns the size of the messages that this finished.
fn fill(note: &mut BytesMut, queue: &mut VecDeque<Queued>) -> usize {
    let mut finished = 0;
    while let Some(message) = queue.front_mut() {
        let rest = &message.bytes[message.next_piece * PIECE_BYTES..];
        let piece = &rest[..rest.len().min(PIECE_BYTES)];
        if note.len() + PIECE_HEAD_BYTES + piece.len() > MOST_NOTE_BYTES {
            break;
        }
        note.put_u32_le(message.id);
        note.put_u16_le(message.next_piece as u16);
        note.put_u16_le(message.bytes.len().div_ceil(PIECE_BYTES).max(1) as u16);
        note.put_u16_le(piece.len() as u16);
        note.put_slice(piece);
        message.next_piece += 1;
        if piece.len() == rest.len() {
            finished += message.bytes.len();
            queue.pop_front();
        }
    }
    finished
}

#[cfg(test)]
mod tests;
