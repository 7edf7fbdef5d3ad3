//! The tape in virtual time. The clerks' desks and the rules that make blocks are the real ones. Consensus is ideal:
//! it always agrees, but an adversary picks each proposal's reports and how long it takes. Colluders report nothing.

use std::collections::BTreeMap;

use evencast_proto::batch::{Batch, Header};
use evencast_proto::crypto::Hash;
use evencast_proto::notice::Notice;
use evencast_proto::{Record, SecretKey, TapeNews};
use evencast_sim::StandIn;
use evencast_tape::{
    Bench, Certificate, Certified, Desk, Ledger, Links, Parent, Proposal, Report, RosterMark, Row, Series,
    Stance, Tray, Wish, most_rows, slot,
};
use evencast_types::NodeId;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use super::{Log, Nodes};
use crate::record::{Fact, Taped};

const USUAL_DELAY_MS: std::ops::Range<u64> = 20..400;
/// One proposal in so many takes as long as a change of leader.
const SLOW_ONE_IN: u32 = 20;
const SLOW_DELAY_MS: u64 = 1500;

struct Clerk {
    desk: Desk,
    reports: Series,
    records_read: usize,
}

/// Every batch that any clerk has had. Real clerks fetch them from each other.
#[derive(Default)]
struct Batches(FxHashMap<Hash, Batch>);

impl Links for Batches {
    fn header(&self, row: &Row) -> Option<Header> {
        self.0.get(&row.hash).map(|it| *it.header())
    }
}

pub(super) struct Clerks {
    ledger: Ledger,
    running: BTreeMap<NodeId, Clerk>,
    batches: Batches,
    proposal_ms: u64,
    /// Nobody checks the reports' signatures.
    key: SecretKey,
    rng: ChaCha8Rng,
}

impl Clerks {
    pub fn new(seed: u64, nodes: &Nodes, log: &mut Log) -> Self {
        log.add(Fact::Tape(0, Taped::From(0)));
        Self {
            ledger: Ledger::genesis(nodes.roster()),
            running: BTreeMap::new(),
            batches: Batches::default(),
            proposal_ms: 0,
            key: SecretKey::from_bytes([0; 32]),
            rng: ChaCha8Rng::seed_from_u64(seed ^ u64::from_le_bytes(*b"the tape")),
        }
    }

    pub fn handle_kill(&mut self, node: NodeId) {
        self.running.remove(&node);
    }

    pub fn step(&mut self, nodes: &mut Nodes, log: &mut Log) {
        let bench = self.ledger.bench(nodes.roster()).expect("the newest roster names every committee");
        self.running.retain(|&id, _| bench.seat_of(id).is_some());
        for id in bench.ids() {
            if nodes.is_running(id) {
                self.observe(id, &bench, nodes);
            }
        }
        if log.now_ms >= self.proposal_ms {
            let is_slow = self.rng.random_ratio(1, SLOW_ONE_IN);
            let delay_ms = if is_slow { SLOW_DELAY_MS } else { self.rng.random_range(USUAL_DELAY_MS) };
            if self.decide(&bench, nodes, log).is_some() {
                self.proposal_ms = log.now_ms + delay_ms;
            }
        }
    }

    fn observe(&mut self, id: NodeId, bench: &Bench, nodes: &mut Nodes) {
        let news = nodes.take_tape_news(id);
        let roster = nodes.core(id).expect("it is running").roster();
        let blank = || Clerk {
            desk: Desk::new(&self.ledger, roster.tape()),
            reports: Series::default(),
            records_read: 0,
        };
        let Clerk { desk, reports, records_read } = self.running.entry(id).or_insert_with(blank);
        for (arrived, news) in news {
            if let TapeNews::Notice(notice) = news {
                desk.notice(notice.publisher, notice.instant, notice.seal, arrived.wall);
            }
        }
        let records = nodes.disk(id).records();
        for record in &records[std::mem::replace(records_read, records.len())..] {
            if let Record::Batch { batch, arrived, .. } = record {
                let receipt = batch.receipt();
                self.batches.0.insert(receipt.hash(), batch.clone());
                desk.see(batch.clone(), receipt.hash(), Notice::seal_of(&receipt), *arrived);
            }
        }
        let committee = roster.committees().last().expect("a venue has clerks").from;
        let wish =
            (committee > bench.committee()).then(|| Wish { epoch: self.ledger.tip().term().0, committee });
        let stance = Stance {
            roster: RosterMark { number: roster.number(), digest: roster.digest() },
            hold_us: 0,
            wish,
        };
        while let Some(mut sighting) = desk.sighting(nodes.clocks(id).wall, most_rows(bench)) {
            if nodes.colludes(id) {
                (sighting.on_time, sighting.late) = Default::default();
            }
            reports.add(Report::sign::<StandIn>(sighting, stance, bench, &self.key));
        }
    }

    /// None if the quorum that was drawn has nothing to decide.
    fn decide(&mut self, bench: &Bench, nodes: &Nodes, log: &mut Log) -> Option<()> {
        let (first, mut tray) = (slot::of(self.ledger.tip().end), Tray::default());
        let awake = self.running.iter().filter(|(id, _)| nodes.is_running(**id));
        for (&id, clerk) in awake.choose_multiple(&mut self.rng, bench.quorum()) {
            clerk.reports.from(first).take(64).for_each(|report| tray.add(id, report.clone()));
        }
        let bundles = tray.bundles(bench, (NodeId(u16::MAX), &Series::default()), first, true);
        bundles.first()?;
        let ballot = Proposal::opening(&self.ledger, bench);
        let parent = Parent { bench, ballot: &ballot, cut: self.ledger.cut() };
        let proposal = Proposal::build(parent, &bundles, &[], &self.batches).ok()?;
        let certificate =
            Certificate { ballot: proposal.ballot.clone(), view: 0, parent_view: 0, signatures: Vec::new() };
        let certified = Certified { blocks: proposal.blocks().cloned().collect(), certificate };
        for block in self.ledger.replay(&certified).expect("a proposal follows its parent") {
            for clerk in self.running.values_mut() {
                clerk.desk.advance(block);
                clerk.reports.forget_before(slot::of(block.end));
            }
            let batches = block.arrange(block.entries.iter().map(|it| self.batches.0[&it.hash].clone()));
            let shown = evencast_api::client_block(block, &batches.expect("it was built from them"));
            log.add(Fact::Tape(0, Taped::of(&shown, |_| true)));
        }
        Some(())
    }
}
