//! A desk names a row only while it can give the row's whole path, whatever one publisher sends it.

use evencast_types::TapeRules;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const CHEAT: u16 = 50;

fn block_of(entries: Vec<Entry>, slot: Slot) -> Block {
    let (parent, roster, inherited, closed, writers) = Default::default();
    Block { number: 0, end: slot::end(slot), parent, roster, hold_us: 0, entries, inherited, closed, writers }
}

/// One desk, a publisher that signs anything, and other clerks who may have any of its batches.
struct Play {
    rng: ChaCha8Rng,
    desk: Desk,
    rules: TapeRules,
    signed: Vec<Batch>,
    head: Place,
    /// The first slot that the tape has not decided, and the desk's reports from there on.
    taped: Slot,
    undecided: Vec<Sighting>,
}

impl Play {
    fn new(seed: u64) -> Self {
        let auction = Duration::from_millis(if seed.is_multiple_of(4) { 500 } else { 0 });
        let (mut desk, rules) =
            (desk(&mut Tape::new(1)), TapeRules { receipt_lead: LEAD, auction, ..Default::default() });
        desk.set_rules(rules);
        let (signed, head, undecided) = Default::default();
        Self { rng: ChaCha8Rng::seed_from_u64(seed), desk, rules, signed, head, taped: SLOT, undecided }
    }

    /// It builds on the head or on a recent batch, and is dated now, in the past, a little ahead or far ahead.
    fn sign(&mut self, ms: i64) {
        let recent = &self.signed[self.signed.len().saturating_sub(4)..];
        let parent = recent.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.7));
        let previous = parent.map_or(self.head, |it| it.receipt().place());
        let jump = *[0, 0, 0, 3, 1 << 20].choose(&mut self.rng).unwrap();
        let ahead = *[0, 20, 20, 20, 150, -900, 4000, 60_000].choose(&mut self.rng).unwrap();
        let mut draft = Draft::default();
        for _ in 0..self.rng.random_range(u8::from(jump == 0)..3) {
            draft.push(OrderId(self.rng.random()), b"");
        }
        let (publisher, instant) = (NodeId(CHEAT), self.rules.next_auction(at(ms + ahead)));
        let header = Header { publisher, previous, first: previous.end + jump, count: 0, instant };
        self.signed.push(draft.sign::<Production>(header, &key(CHEAT.into()), "venue"));
    }

    /// Mostly the newest batch reaches the desk, in any of the ways that one can.
    fn deliver(&mut self, ms: i64) {
        let back = *[1, 1, 1, 2, 8, 100].choose(&mut self.rng).unwrap();
        let batch = self.signed[self.signed.len().saturating_sub(back)..].choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..6) {
            0..3 => self.desk.offer(batch.clone(), batch.hash(), at(ms)),
            3 => self.desk.hold_proposed(batch.clone(), batch.hash(), at(ms)),
            _ => see(&mut self.desk, batch, ms),
        }
    }

    /// The next slot's block takes the chain a few batches further, along any branch.
    fn decide(&mut self) {
        let mut entries = Vec::new();
        while self.rng.random_bool(0.3) {
            let children = Vec::from_iter(self.signed.iter().filter(|it| it.header().previous == self.head));
            let Some(&child) = children.choose(&mut self.rng) else { break };
            let Row { publisher, end, hash } = row(child);
            entries.push(Entry { publisher, end, hash, time: slot::end(self.taped) });
            self.head = Place { end, hash };
        }
        self.desk.advance(&block_of(entries, self.taped));
        self.taped += 1;
        self.undecided.retain(|it| it.slot >= self.taped);
    }

    /// The first batch that another clerk needs to decide the row, and that the desk would not give it.
    fn withheld(&self, mut row: Row) -> Option<Row> {
        while row.end > self.head.end {
            let Some(batch) = self.desk.shown(&row) else { return Some(row) };
            Place { end: row.end, hash: row.hash } = batch.header().previous;
        }
        None
    }
}

#[test]
fn a_desk_gives_the_whole_path_of_each_row_that_an_undecided_report_names() {
    let mut named = 0;
    for seed in 0..60 {
        let mut play = Play::new(seed);
        let (pace, mut stalled_until) = (*[0.03, 0.2, 0.7].choose(&mut play.rng).unwrap(), 0);
        for slot in SLOT..SLOT + 300 {
            let ms = 50 * (slot - SLOT) as i64 + 25;
            while play.rng.random_bool(pace) {
                play.sign(ms);
                play.deliver(ms);
            }
            play.undecided.extend(sightings(&mut play.desk, slot..=slot));
            if play.rng.random_bool(0.01) {
                stalled_until = slot + play.rng.random_range(5..100);
            }
            while slot >= stalled_until && play.taped <= slot && play.rng.random_bool(0.6) {
                play.decide();
            }
            for &row in play.undecided.iter().flat_map(|it| it.on_time.iter().chain(&it.late)) {
                assert_eq!(play.withheld(row), None, "seed {seed}, slot {}, {row:?}", slot - SLOT);
                named += 1;
            }
        }
    }
    assert!(named > 10_000, "only {named} rows were tried");
}

/// Its parent lost its notice, and so waits for the next auction unless this batch proves it.
#[test]
fn a_timely_batch_keeps_its_place_behind_a_parent_that_came_late() {
    for (auction_ms, dated) in [(0, 45), (1000, 0)] {
        let mut desk = desk(&mut Tape::new(1));
        let auction = Duration::from_millis(auction_ms);
        desk.set_rules(TapeRules { receipt_lead: LEAD, auction, ..Default::default() });
        let parent = first(CHEAT, dated);
        let child = after(&parent, dated, "");
        notice(&mut desk, &child, -100);
        see(&mut desk, &parent, dated + 20);
        see(&mut desk, &child, dated + 20);
        assert_eq!(sightings(&mut desk, SLOT..=SLOT)[0].on_time, [row(&child)]);
        assert_eq!(desk.shown(&row(&parent)), Some(&parent));
    }
}

#[test]
fn two_batches_for_one_place_are_a_proof_and_an_opening_past_lost_orders_is_none() {
    let root = first(CHEAT, 0);
    let (buy, sell) = (after(&root, 1, "buy"), after(&root, 1, "sell"));
    let opening = sign(CHEAT, root.receipt().place(), 1000, 2, "");
    let next = after(&buy, 2, "");
    let cases = [(&buy, &sell, 1), (&next, &sell, 1), (&buy, &opening, 0), (&buy, &next, 0), (&buy, &buy, 0)];
    for (one, other, proofs) in cases {
        for pair in [[one, other], [other, one]] {
            let mut desk = desk(&mut Tape::new(1));
            for batch in [&root].into_iter().chain(pair) {
                desk.offer(batch.clone(), batch.hash(), at(0));
            }
            assert_eq!(desk.take_forks().count(), proofs);
        }
    }
}

#[test]
fn a_batch_finds_its_parent_behind_any_number_of_orphans() {
    let (mut desk, opening) = (desk(&mut Tape::new(1)), sign(CHEAT, Place::default(), 1 << 50, 0, ""));
    let child = after(&opening, 0, "");
    let between =
        (0..100).map(|it| sign(CHEAT, Place { end: opening.header().end(), hash: [it; 32] }, 0, 0, ""));
    let last = after(&child, 0, "");
    for batch in between.chain([last.clone(), child, opening.clone(), last.clone()]) {
        desk.offer(batch.clone(), batch.hash(), at(0));
    }
    assert!(sightings(&mut desk, SLOT..=SLOT)[0].late.contains(&row(&last)));
}
