//! The clerks of a venue in which the subject is none. They agree at once, sign with real keys, and feed it briefs.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use evencast_client::{BatchHash, Order};
use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::wire::Frame;
use evencast_proto::{Production, SecretKey, Suite};
use evencast_replica::{Form, Note};
use evencast_tape::{Ballot, Block, Brief, Certificate, Certified, Entry, Ledger, Tip, Vote, encode, slot};
use evencast_types::{NodeId, Sequence, WallTime};

use crate::cast::Cast;

/// With these, a block comes 400 to 550 ms after its orders, as in a worldwide venue.
const BLOCKS_PER_STRETCH: u64 = 3;
const LAG: Duration = Duration::from_millis(400);
const PIECE_BYTES: usize = 1180;

#[derive(Default)]
struct Desk {
    /// By instant. A brief carries an empty batch whole.
    seen: BTreeMap<(WallTime, NodeId, Sequence), (Place, Option<Batch>)>,
    /// The subject's last batch that has been seen.
    own_tip: Place,
    /// The orders that its subscriber has been shown since.
    own_orders: Vec<Order>,
}

#[derive(Default)]
struct Feed {
    /// The frames of each stretch, by its first block.
    stretches: BTreeMap<u64, Vec<Bytes>>,
    next: u64,
    peer: Option<NodeId>,
}

pub struct Clerks<'a> {
    cast: &'a Cast,
    keys: Vec<SecretKey>,
    desk: Mutex<Desk>,
    feed: Mutex<Feed>,
}

impl<'a> Clerks<'a> {
    /// None if the clerks are real.
    pub fn new(cast: &'a Cast) -> Option<Self> {
        let ids =
            Some(cast.roster.clerks()).filter(|it| cast.ensemble.is_none() && !it.contains(&cast.subject))?;
        let keys = ids.iter().map(|&id| cast.venue.secret(id)).collect();
        Some(Self { cast, keys, desk: Mutex::default(), feed: Mutex::default() })
    }

    pub fn see(&self, batch: &Batch) {
        let (header, place) = (batch.header(), batch.receipt().place());
        let mut desk = self.desk.lock().expect("no holder panics");
        if header.publisher == self.cast.subject {
            if place.end <= desk.own_tip.end {
                return;
            }
            desk.own_tip = place;
        }
        let whole = (header.count == 0).then(|| batch.clone());
        desk.seen.insert((header.instant, header.publisher, place.end), (place, whole));
    }

    pub fn see_own(&self, order: Order) {
        self.desk.lock().expect("no holder panics").own_orders.push(order);
    }

    /// The capture cuts the subject's copies short, so its batches are made again from what its subscriber was shown.
    /// A batch that is not yet whole has the wrong hash, and waits.
    fn rebuild_own(&self, before: WallTime) -> Option<()> {
        loop {
            let desk = self.desk.lock().expect("no holder panics");
            let first = desk.own_orders.first().filter(|it| it.instant < before)?;
            let (hash, publisher, instant, previous) =
                (first.batch, first.publisher, first.instant, desk.own_tip);
            let (mut draft, count) =
                (Draft::default(), desk.own_orders.iter().take_while(|it| it.batch == hash).count());
            for order in &desk.own_orders[..count] {
                draft.push(order.id, &order.bytes);
            }
            let header = Header { publisher, previous, first: Sequence(first.sequence), count: 0, instant };
            drop(desk);
            // A batch's hash does not cover its signature.
            let batch = draft.sign::<Production>(header, &self.keys[0], "");
            (Some(BatchHash::from(batch.receipt().hash())) == hash).then(|| self.see(&batch))?;
            self.desk.lock().expect("no holder panics").own_orders.drain(..count);
        }
    }

    /// What `peer` answers to a replica's question. It never has whole entries.
    pub fn answer(&self, peer: NodeId, number: u64, form: Form, follow: bool) -> Vec<Bytes> {
        let mut feed = self.feed.lock().expect("no holder panics");
        feed.peer = follow.then_some(peer).or(feed.peer);
        let stretches = feed.stretches.range(number..).filter(|_| form == Form::Bare).take(2);
        let end = frame(&Note::End { next: feed.next, will_feed: follow });
        stretches.flat_map(|(_, frames)| frames.iter().cloned()).chain([end]).collect()
    }

    /// Makes the next stretch if it is due, and returns its frames with the peer that the subject follows.
    pub fn step(&self, ledger: &mut Ledger, now: WallTime) -> Option<(NodeId, Vec<Bytes>)> {
        self.rebuild_own(now - LAG / 2);
        let end = slot::of(now - LAG);
        let first = if ledger.blocks() == 0 { end - BLOCKS_PER_STRETCH } else { slot::of(ledger.tip().end) };
        let slots = Some(first..first + BLOCKS_PER_STRETCH).filter(|it| it.end <= end)?;
        let (mut cut, mut tip) = (ledger.cut().clone(), ledger.tip().clone());
        let (mut blocks, mut instants, mut empty) = (Vec::new(), BTreeMap::new(), Vec::new());
        let hold_us = self.cast.one_way_ns.iter().max().map_or(0, |ns| (ns / 1000) as u32);
        for end in slots.map(slot::end) {
            let mut desk = self.desk.lock().expect("no holder panics");
            let later = desk.seen.split_off(&(end, NodeId(0), Sequence::ZERO));
            let due = std::mem::replace(&mut desk.seen, later);
            drop(desk);
            let entry = |((instant, publisher, _), (place, whole)): (_, (Place, Option<Batch>))| {
                instants.insert(place.hash, instant);
                empty.extend(whole.map(|it| it.bytes().to_vec()));
                let time = if instant < tip.end { end } else { instant };
                Entry { publisher, end: place.end, hash: place.hash, time }
            };
            let (entries, (inherited, closed, writers)) =
                (due.into_iter().map(entry).collect(), Default::default());
            let (number, parent, roster) = (tip.blocks, tip.hash, tip.roster);
            let mut block =
                Block { number, end, parent, roster, hold_us, entries, inherited, closed, writers };
            block.sort();
            cut.advance(&block);
            tip = Tip { blocks: number + 1, hash: block.hash(), end, ..tip };
            blocks.push(block);
        }
        let certified = Certified { blocks, certificate: self.sign(ledger, Tip { cut: cut.hash(), ..tip }) };
        let brief = encode(&(Brief::of(&certified, ledger, |it| instants[&it.hash]), empty));
        let (first, next, mut bytes) = (ledger.blocks(), certified.tip().blocks, Vec::new());
        ledger.replay(&certified).expect("it follows");
        bytes.put_u32_le(brief.len() as u32);
        bytes.put_slice(&brief);
        let (form, total) = (Form::Bare, bytes.len() as u32);
        let pieces = bytes.chunks(PIECE_BYTES).zip((0..).step_by(PIECE_BYTES));
        let frames: Vec<_> = pieces
            .map(|(bytes, offset)| frame(&Note::Piece { first, next, form, total, offset, bytes }))
            .collect();
        let mut feed = self.feed.lock().expect("no holder panics");
        feed.stretches.insert(first, frames.clone());
        feed.next = next;
        Some((feed.peer?, frames))
    }

    fn sign(&self, ledger: &Ledger, tip: Tip) -> Certificate {
        let bench = ledger.bench(&self.cast.roster).expect("the roster names them");
        let (view, epoch) = (tip.blocks, tip.epoch);
        let ballot = Ballot { height: view, parent: [0; 32], grounds: [0; 32], tip };
        let digest = Vote::Finalize { view, parent_view: 0, ballot: ballot.digest() }.digest(&bench, epoch);
        let signers = (0..).zip(&self.keys).take(bench.quorum());
        let signatures = signers.map(|(seat, key)| (seat, Production::sign(key, &digest).into())).collect();
        Certificate { ballot, view, parent_view: 0, signatures }
    }
}

fn frame(note: &Note<'_>) -> Bytes {
    Frame::Tape { note: &note.encode() }.to_bytes()
}
