//! Entries of the tape, cut into parts for clients. All readers of a large entry share one copy, and the copies together
//! have a limit. Past it the one that was used longest ago is dropped, and read again if its readers ever go on.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use evencast_client::{Block, BlockProof, TapeMessage, TapeOrder};
use evencast_replica::{Bookmark, Proof, ReadError, Reader, Stamp};
use evencast_types::Lapse;

use crate::tape::client_block;

/// As JSON, whose worst escape takes six bytes for one, a part is still under the limit of a frame.
const PART_BYTES: usize = 96 * 1024;
/// What an order takes beyond its own bytes, in the same measure.
const ORDER_OVERHEAD_BYTES: usize = 48;
const PART_LAPSES: usize = 1024;
/// A reader keeps its own copy of an entry up to this size.
const MOST_OWN_BYTES: usize = 512 << 10;
const MOST_SHARED_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Orders,
    /// Only the batches that have a writer's orders.
    Writers,
    /// As it is on the disk, in pieces.
    Stored,
    /// The text of this block's proof, in pieces.
    Proof(u64),
    /// The number of the roster that named its clerks, as text.
    Committee,
}

type Parts = Arc<[TapeMessage]>;

/// What readers keep of an entry while its parts may be dropped.
#[derive(PartialEq, Eq)]
struct Outline {
    form: Form,
    numbers: Range<u64>,
    stamp: Stamp,
    /// The first part of each block, unless the entry is in pieces.
    starts: Vec<usize>,
    parts: usize,
    /// Of a shared entry. One that has been fetched again may have another certificate.
    hash: Option<blake3::Hash>,
}

struct Loaded {
    outline: Arc<Outline>,
    parts: Parts,
    bytes: usize,
}

pub struct Passages {
    pub tape: Reader,
    most_bytes: usize,
    /// The last was used last.
    shared: Mutex<Vec<Loaded>>,
}

/// One reader's way through one entry.
pub struct Passage {
    passages: Arc<Passages>,
    outline: Arc<Outline>,
    own: Option<Parts>,
    at: usize,
}

impl Passages {
    pub fn new(tape: Reader) -> Arc<Self> {
        Arc::new(Self { tape, most_bytes: MOST_SHARED_BYTES, shared: Mutex::default() })
    }

    /// The entry that has this block, from that block on.
    pub fn open(
        self: &Arc<Self>,
        form: Form,
        number: u64,
        bookmark: &mut Bookmark,
    ) -> Result<Passage, ReadError> {
        let has_it = |it: &&Arc<Outline>| {
            it.form == form && it.numbers.contains(&number) && self.tape.still_serves(&it.stamp)
        };
        let known = self.lock().iter().map(|it| &it.outline).find(has_it).cloned();
        let (outline, own) = match known {
            Some(outline) => (outline, None),
            None => match self.load(form, number, bookmark)? {
                small if small.bytes <= MOST_OWN_BYTES => (small.outline, Some(small.parts)),
                large => (self.share(large), None),
            },
        };
        let at = outline.starts.get((number - outline.numbers.start) as usize).copied().unwrap_or(0);
        Ok(Passage { passages: Arc::clone(self), outline, own, at })
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Loaded>> {
        self.shared.lock().expect("no thread panics with the lock")
    }

    /// Returns the outline that its readers have in common.
    fn share(&self, mut loaded: Loaded) -> Arc<Outline> {
        let mut shared = self.lock();
        // Another thread may have read it meanwhile, and its readers can use this copy.
        if let Some(at) = shared.iter().position(|it| it.outline == loaded.outline) {
            loaded.outline = shared.remove(at).outline;
        }
        let outline = Arc::clone(&loaded.outline);
        shared.push(loaded);
        while shared.len() > 1 && shared.iter().map(|it| it.bytes).sum::<usize>() > self.most_bytes {
            shared.remove(0);
        }
        outline
    }

    fn parts_of(&self, outline: &Arc<Outline>) -> Option<Parts> {
        let mut shared = self.lock();
        if let Some(at) = shared.iter().position(|it| it.outline == *outline) {
            shared[at..].rotate_left(1);
            return shared.last().map(|it| Arc::clone(&it.parts));
        }
        drop(shared);
        let again = self.load(outline.form, outline.numbers.end - 1, &mut Bookmark::default()).ok()?;
        let loaded = (again.outline == *outline).then(|| Loaded { outline: Arc::clone(outline), ..again })?;
        let parts = Arc::clone(&loaded.parts);
        self.share(loaded);
        Some(parts)
    }

    fn load(&self, form: Form, number: u64, bookmark: &mut Bookmark) -> Result<Loaded, ReadError> {
        let (entry, stored, stamp) = self.tape.next_entry(number, bookmark)?;
        let numbers = entry.numbers();
        let (mut parts, mut starts, mut bytes) = (Vec::new(), Vec::new(), stored.len());
        match form {
            Form::Stored => parts.extend(pieces(stored.clone())),
            Form::Committee => parts.extend(pieces(format!("{}\n", entry.certified.tip().committee).into())),
            Form::Proof(number) => {
                let proof = BlockProof(Proof::of(entry, number).ok_or(ReadError::NotYet)?.encode());
                let text = format!("{proof}\n");
                bytes = text.len();
                parts.extend(pieces(text.into()));
            }
            Form::Orders | Form::Writers => {
                for (block, mut batches) in entry.blocks() {
                    batches.retain(|it| form == Form::Orders || it.batch.has_writers());
                    let whole = client_block(block, &batches);
                    bytes += whole.orders.len() * size_of::<TapeOrder>();
                    starts.push(parts.len());
                    cut_block(whole, &mut parts);
                }
            }
        }
        let hash = (bytes > MOST_OWN_BYTES).then(|| blake3::hash(&stored));
        let outline = Arc::new(Outline { form, numbers, stamp, starts, parts: parts.len(), hash });
        Ok(Loaded { outline, parts: parts.into(), bytes })
    }
}

impl Passage {
    pub fn numbers(&self) -> Range<u64> {
        self.outline.numbers.clone()
    }

    pub fn is_over(&self) -> bool {
        self.at >= self.outline.parts
    }

    fn parts(&self) -> Option<Parts> {
        self.passages.tape.still_serves(&self.outline.stamp).then_some(())?;
        self.own.clone().or_else(|| self.passages.parts_of(&self.outline))
    }

    /// Of all its pieces.
    pub fn bytes(&self) -> usize {
        self.parts().map_or(0, |parts| parts.iter().map(|it| piece_bytes(it).len()).sum())
    }

    /// None if it is over, or the entry can no longer be read or has been given up.
    pub fn take_part(&mut self) -> Option<TapeMessage> {
        let part = self.parts()?.get(self.at)?.clone();
        self.at += 1;
        Some(part)
    }
}

impl Drop for Passage {
    fn drop(&mut self) {
        let has_other_readers = |it: &Loaded| {
            Arc::strong_count(&it.outline) > 1 + usize::from(Arc::ptr_eq(&it.outline, &self.outline))
        };
        self.passages.lock().retain(has_other_readers);
    }
}

pub fn piece_bytes(part: &TapeMessage) -> &[u8] {
    if let TapeMessage::Piece { bytes, .. } = part { bytes } else { &[] }
}

pub fn pieces(mut whole: Bytes) -> impl Iterator<Item = TapeMessage> {
    std::iter::from_fn(move || {
        let bytes = whole.split_to(whole.len().min(PART_BYTES));
        (!bytes.is_empty()).then_some(TapeMessage::Piece { more: !whole.is_empty(), bytes })
    })
}

fn cut_block(mut whole: Block, parts: &mut Vec<TapeMessage>) {
    let (lapsed, orders) = (std::mem::take(&mut whole.lapsed), std::mem::take(&mut whole.orders));
    let (first, changes) = (parts.len(), whole.changes.replace(Vec::new()));
    let with_lapses = |lapsed: &[Lapse]| Block { more: true, lapsed: lapsed.to_vec(), ..whole.clone() };
    let mut lapses = lapsed.chunks(PART_LAPSES);
    let (mut part, mut bytes) =
        (Block { more: false, ..with_lapses(lapses.next_back().unwrap_or_default()) }, 0);
    parts.extend(lapses.map(with_lapses).map(TapeMessage::Block));
    for order in orders {
        if bytes >= PART_BYTES {
            let full = std::mem::replace(&mut part, whole.clone());
            parts.push(TapeMessage::Block(Block { more: true, ..full }));
            bytes = 0;
        }
        // `columns` has an order with conditions twice.
        bytes += (order.bytes.len() + ORDER_OVERHEAD_BYTES) * if order.conditions.is_none() { 1 } else { 2 };
        part.orders.push(order);
    }
    parts.push(TapeMessage::Block(part));
    if let TapeMessage::Block(first) = &mut parts[first] {
        first.changes = changes;
    }
}

#[cfg(test)]
pub mod tests {
    use evencast_client::BlockHash;
    use evencast_proto::batch::{Batch, Draft, Header};
    use evencast_proto::{Production, SecretKey, Suite};
    use evencast_replica::{Entry, Vault};
    use evencast_tape::{
        Bundle, Certificate, Certified, Links, Parent, Proposal, Report, Row, Sighting, Stance, Vote,
    };
    use evencast_types::{Committee, Instant, Member, NodeId, OrderId, Roster, Rules, WallTime};

    use super::*;

    const ORDERS: usize = 280;

    struct Held(Vec<Batch>);

    impl Links for Held {
        fn batch(&self, row: &Row) -> Option<&Batch> {
            self.0.iter().find(|it| it.header().end() == row.end)
        }
    }

    fn key() -> SecretKey {
        SecretKey::from_bytes([1; 32])
    }

    fn roster() -> Roster {
        let (keys, address) = (vec![key().public()], "127.0.0.1:7400".parse().unwrap());
        let member = Member { id: NodeId(0), name: "m".into(), keys, address, gateway: None };
        Roster::new("v".into(), [0; 32], Rules::default(), vec![member], Vec::new()).unwrap()
    }

    /// A lone clerk's tape of four blocks, each of 1.1 MB.
    pub fn tape(dir: &std::path::Path) -> Vault {
        let mut vault = Vault::open(Instant::ZERO, dir, &roster()).unwrap();
        grow(&mut vault, &roster(), 100..104);
        vault
    }

    fn grow(vault: &mut Vault, roster: &Roster, slots: Range<u64>) {
        let (publisher, key) = (NodeId(0), key());
        for slot in slots {
            let ledger = vault.ledger();
            let (bench, mut previous) =
                (ledger.bench(roster).unwrap(), ledger.cut().head(publisher).unwrap_or_default());
            let held = Held(Vec::from_iter((0..ORDERS / 7).map(|_| {
                let mut draft = Draft::default();
                (0..7).for_each(|id| draft.push(OrderId(id), &[0; 4000]));
                let header =
                    Header { publisher, previous, first: previous.end, count: 0, instant: WallTime::ZERO };
                let batch = draft.sign::<Production>(header, &key, "v");
                previous = batch.receipt().place();
                batch
            })));
            let late = vec![Row { publisher, end: previous.end, hash: previous.hash }];
            let sighting = Sighting { since: 0, slot, on_time: Vec::new(), late };
            let report = Report::sign::<Production>(sighting, Stance::default(), &bench, &key);
            let ballot = Proposal::opening(ledger, &bench);
            let parent = Parent { bench: &bench, ballot: &ballot, roster, cut: ledger.cut() };
            let proposal = Proposal::build(parent, &[Bundle::of(&[(0, &report)])], &[], &held).unwrap();
            let (blocks, ballot) = (proposal.blocks().cloned().collect(), proposal.ballot);
            let digest = Vote::Finalize { view: 1, parent_view: 0, ballot: ballot.digest() }
                .digest(&bench, ballot.tip.epoch);
            let signatures = [(0, Production::sign(&key, &digest).into())].into();
            let certificate = Certificate { ballot, view: 1, parent_view: 0, signatures };
            vault.append(Entry::new(Certified { blocks, certificate }, held.0).unwrap(), roster).unwrap();
        }
    }

    fn orders(passage: &mut Passage) -> Vec<TapeOrder> {
        let Some(TapeMessage::Block(part)) = passage.take_part() else { panic!("no part") };
        part.orders
    }

    #[test]
    fn readers_of_a_large_block_share_one_copy_until_the_last_has_gone() {
        let dir = tempfile::tempdir().unwrap();
        let vault = tape(dir.path());
        let passages = Passages::new(vault.reader().clone());
        let mut readers = [0, 1].map(|_| passages.open(Form::Orders, 1, &mut Bookmark::default()).unwrap());
        let [one, other] = readers.each_mut().map(orders);
        assert_eq!(one[0].bytes.as_ptr(), other[0].bytes.as_ptr());
        drop(readers);
        assert!(passages.lock().is_empty());
    }

    /// 181.4.
    #[test]
    fn nobody_gets_a_given_up_block_from_memory() {
        let dir = tempfile::tempdir().unwrap();
        let (mut vault, first) = (tape(dir.path()), roster());
        let passages = Passages::new(vault.reader().clone());
        let open = |number| passages.open(Form::Orders, number, &mut Bookmark::default()).unwrap();
        let (mut standing, mut slow) = (open(1), open(2));
        let restart = Some(vault.reader().entry(1).unwrap().certified.tip().place());
        let committees = vec![
            first.committees()[0].clone(),
            Committee { from: 1, restart, ..first.committees()[0].clone() },
        ];
        let spans = first.all_key_spans().to_vec();
        let restarted = first.with_committees(committees).with_history(1, spans);
        vault.tend(&restarted).unwrap();
        grow(&mut vault, &restarted, 200..201);
        let Some(TapeMessage::Block(given)) = open(2).take_part() else { panic!("no part") };
        assert_eq!(given.hash, BlockHash(vault.ledger().tip().hash));
        assert!(slow.take_part().is_none() && standing.take_part().is_some());
    }

    #[test]
    fn readers_of_more_blocks_than_fit_each_get_every_order() {
        let (dir, most_bytes) = (tempfile::tempdir().unwrap(), 3 << 20);
        let vault = tape(dir.path());
        let passages =
            Arc::new(Passages { tape: vault.reader().clone(), most_bytes, shared: Mutex::default() });
        let mut readers = [0, 1, 2, 3]
            .map(|it| (passages.open(Form::Orders, it, &mut Bookmark::default()).unwrap(), Vec::new()));
        while !readers[0].0.is_over() {
            for (passage, got) in &mut readers {
                got.extend(orders(passage).iter().map(|it| it.sequence));
                assert!(passage.own.is_none() && passages.lock().len() == 2);
            }
        }
        assert!(readers.iter().flat_map(|it| it.1.iter().copied()).eq(0..4 * ORDERS as u64));
    }
}
