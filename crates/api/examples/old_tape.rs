//! Writes an archive's blocks as a venue of one clerk would have made them up to now, for `examples/book/late_start.py`.
//!
//! `old_tape VENUE_FILE KEY_FILE FOLDER SECONDS ORDERS_PER_S ATTESTATIONS_AGE_S SHA256` attests a snapshot of the engine
//! `book` with that hash, so long before the tape's end.

use std::error::Error;

use evencast_client::{Attestation, BlockHash, SnapshotName};
use evencast_proto::batch::{Batch, Draft, Header};
use evencast_proto::{Production, Suite};
use evencast_replica::{Entry, Vault};
use evencast_sys::host::clock;
use evencast_tape::{
    Bundle, Certificate, Certified, Links, Parent, Proposal, Report, Row, Sighting, Stance, Vote, slot,
};
use evencast_types::{Instant, OrderId};

const SLOTS_PER_S: u64 = 20;
const BATCH_ORDERS: u64 = 100;

struct Held(Vec<Batch>);

impl Links for Held {
    fn batch(&self, row: &Row) -> Option<&Batch> {
        self.0.iter().find(|it| it.header().end() == row.end)
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [venue, key, folder, seconds, rate, age, sha256] =
        Vec::from_iter(std::env::args().skip(1)).try_into().map_err(|_| "see the head of old_tape.rs")?;
    let (roster, key) =
        (evencast_config::read_venue_file(venue.as_ref())?.roster, evencast_config::read_key(key.as_ref())?);
    let (publisher, end) = (roster.ids()[0], slot::of(clock::now().wall));
    let [slots, attested] = [seconds.parse::<u64>()?, age.parse()?].map(|it| it * SLOTS_PER_S);
    let batches = rate.parse::<u64>()? / SLOTS_PER_S / BATCH_ORDERS;
    let name = SnapshotName { engine: "book".parse()?, sha256: hex::FromHex::from_hex(sha256)? };
    let mut vault = Vault::open(Instant::ZERO, folder.as_ref(), &roster)?;
    for slot in end - slots..end {
        let ledger = vault.ledger();
        let bench = ledger.bench(&roster).ok_or("the venue has no clerk")?;
        let mut previous = ledger.cut().head(publisher).unwrap_or_default();
        let held = Held(Vec::from_iter((0..batches).map(|nth| {
            let mut draft = Draft::default();
            for sequence in previous.end.0..previous.end.0 + BATCH_ORDERS {
                let side = ["buy", "sell"][sequence as usize % 2];
                draft.push(OrderId(sequence.into()), format!("{side} 1 at 9").as_bytes());
            }
            if slot + attested == end && nth == 0 {
                let it = Attestation { block: ledger.blocks() - 1, hash: BlockHash(ledger.tip().hash), name };
                draft.push(OrderId(u128::MAX), it.to_order().as_bytes());
            }
            let header =
                Header { publisher, previous, first: previous.end, count: 0, instant: slot::end(slot - 1) };
            let batch = draft.sign::<Production>(header, &key, roster.name());
            previous = batch.receipt().place();
            batch
        })));
        let late = vec![Row { publisher, end: previous.end, hash: previous.hash }];
        let sighting = Sighting { since: 0, slot, on_time: Vec::new(), late };
        let report = Report::sign::<Production>(sighting, Stance::default(), &bench, &key);
        let ballot = Proposal::opening(ledger, &bench);
        let parent = Parent { bench: &bench, ballot: &ballot, roster: &roster, cut: ledger.cut() };
        let proposal =
            Proposal::build(parent, &[Bundle::of(&[(0, &report)])], &[], &held).expect("all are held");
        let (blocks, ballot) = (proposal.blocks().cloned().collect(), proposal.ballot);
        let digest = Vote::Finalize { view: 1, parent_view: 0, ballot: ballot.digest() }
            .digest(&bench, ballot.tip.epoch);
        let signatures = [(0, Production::sign(&key, &digest).into())].into();
        let certificate = Certificate { ballot, view: 1, parent_view: 0, signatures };
        vault
            .append(Entry::new(Certified { blocks, certificate }, held.0).expect("all are held"), &roster)?;
    }
    Ok(())
}
