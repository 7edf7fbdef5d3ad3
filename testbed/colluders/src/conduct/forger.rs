//! `equivocate` and `stuff`: batches that a colluder signs behind its own node's back.

use std::sync::Arc;
use std::time::Duration;

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::wire::{Frame, Piece};
use evencast_proto::{Burst, Output, Payload, SecretKey, Suite};
use evencast_types::{Instant, NodeId, Now, OrderId, Roster};

use super::frames_in;

/// It stuffs at this many times the venue's rate, for three seconds in every thirty.
const OVER_RATE: f64 = 3.0;
const PULSE: Duration = Duration::from_secs(3);
const PULSE_EVERY: Duration = Duration::from_secs(30);

pub(super) struct Forger {
    secret: SecretKey,
    roster: Arc<Roster>,
    node: NodeId,
    /// The end of its chain, as its peers know it.
    tip: Place,
    pulse_began: Option<Instant>,
}

impl Forger {
    pub fn new(node: NodeId, secret: SecretKey, roster: Arc<Roster>) -> Self {
        Self { secret, roster, node, tip: Place::default(), pulse_began: None }
    }

    /// Returns the burst's batch, unless it goes by relays.
    pub fn handle_burst<S: Suite>(&mut self, burst: &Burst<S>) -> Option<Batch> {
        let frames = burst.payloads.iter().flat_map(|payload| frames_in(&payload.frames));
        let pieces = frames
            .filter_map(|frame| if let Frame::Copy { piece } = frame { Some(piece.bytes) } else { None });
        let batch = Batch::decode(pieces.collect::<Vec<_>>().concat().into())?;
        self.tip = batch.receipt().place();
        Some(batch)
    }

    /// Its node's opening is in no burst.
    pub fn handle_frames(&mut self, frames: &[u8]) {
        for frame in frames_in(frames).filter(|_| self.pulse_began.is_none()) {
            if let Frame::Offer { piece } = frame
                && piece.end > self.tip.end
                && let Some(batch) = Batch::decode(piece.bytes.to_vec().into())
            {
                self.tip = batch.receipt().place();
            }
        }
    }

    pub fn has_stuffed(&self) -> bool {
        self.pulse_began.is_some()
    }

    /// Gives the odd peers a batch with other orders for the same place in the chain.
    pub fn equivocate<S: Suite>(&self, batch: &Batch, burst: &mut Burst<S>) {
        let mut draft = Draft::default();
        for order in batch.orders() {
            draft.push(order.id, &order.bytes.iter().map(|byte| !byte).collect::<Vec<_>>());
        }
        let header = Header { instant: batch.header().instant + Duration::from_nanos(1), ..*batch.header() };
        let other = draft.sign::<S>(header, &self.secret, self.roster.name());
        let true_payloads = burst.payloads.len();
        let mut other_pieces = Piece::cut(&other);
        for index in 0..true_payloads {
            let payload = burst.payloads[index].clone();
            let is_copy = frames_in(&payload.frames).any(|frame| matches!(frame, Frame::Copy { .. }));
            let piece = is_copy.then(|| other_pieces.next()).flatten();
            let frames = piece.map_or(payload.frames, |piece| Frame::Copy { piece }.to_bytes());
            burst.payloads.push(Payload { frames, ..payload });
        }
        for departure in burst.departures.iter_mut().filter(|departure| departure.peer.0 % 2 == 1) {
            departure.payload += true_payloads as u16;
        }
    }

    /// Sends `victim` what `period` allows, in empty orders, which cost the colluder least.
    pub fn stuff<S: Suite>(&mut self, now: Now, victim: NodeId, period: Duration, out: &mut Vec<Output<S>>) {
        self.pulse_began.take_if(|began| now.mono - *began >= PULSE_EVERY);
        if now.mono - *self.pulse_began.get_or_insert(now.mono) >= PULSE {
            return;
        }
        let orders = f64::from(self.roster.rules().max_orders_per_s) * OVER_RATE * period.as_secs_f64();
        let previous = self.tip;
        let mut draft = Draft::default();
        while f64::from(draft.count()) < orders && draft.has_room(&[]) {
            draft.push(OrderId(u128::MAX - u128::from(previous.end.0) - u128::from(draft.count())), &[]);
        }
        let header =
            Header { previous, first: previous.end, instant: now.wall, publisher: self.node, count: 0 };
        let batch = draft.sign::<S>(header, &self.secret, self.roster.name());
        self.tip = batch.receipt().place();
        // It serves no repairs, so one lost piece would end the stuffing.
        out.extend(
            Piece::cut(&batch)
                .flat_map(|piece| [piece; 2])
                .map(|piece| Output::Frames { to: victim, frames: Frame::Copy { piece }.to_bytes() }),
        );
    }
}
