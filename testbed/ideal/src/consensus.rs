//! Agreement with no messages: a leader is drawn, and makes final what the reports of a quorum within its reach say.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_proto::batch::Batch;
use evencast_proto::{SecretKey, Store};
use evencast_tape::{Bench, Certificate, Certified, Links, Parent, Proposal, Row, Series, Tray, slot};
use evencast_types::{Instant, NodeId, Roster};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clerk::Clerk;
use crate::copies::Copies;
use crate::reel::Reel;
use crate::{Habits, Venue, reaches};

const CHANGE_OF_LEADER: Duration = Duration::from_millis(1500);
/// Of each clerk's, for one proposal.
const MOST_REPORTS: usize = 64;

pub struct Consensus {
    habits: Habits,
    clerks: Clerks,
    proposal_at: Instant,
    key: SecretKey,
    rng: ChaCha8Rng,
}

/// Real clerks fetch each other's batches, so here all desks serve each.
#[derive(Default)]
struct Clerks(BTreeMap<NodeId, Clerk>);

impl Links for Clerks {
    fn batch(&self, row: &Row) -> Option<&Batch> {
        self.0.values().find_map(|clerk| clerk.desk.batch(row))
    }
}

impl Consensus {
    pub fn new(habits: Habits, seed: u64) -> Self {
        Self {
            habits,
            clerks: Clerks::default(),
            proposal_at: Instant::ZERO,
            key: SecretKey::from_bytes([0; 32]),
            rng: ChaCha8Rng::seed_from_u64(seed ^ u64::from_le_bytes(*b"the tape")),
        }
    }

    pub fn forget(&mut self, clerk: NodeId) {
        self.clerks.0.remove(&clerk);
    }

    /// Returns the clerks that have made a stretch final, if any have.
    pub fn step(
        &mut self,
        now: Instant,
        venue: &mut impl Venue,
        reel: &mut Reel,
        copies: &Copies,
    ) -> Vec<NodeId> {
        let Some(bench) = reel.ledger().bench(venue.roster()) else { return Vec::new() };
        self.clerks.0.retain(|&id, _| bench.ids().any(|it| it == id));
        let mut voters = Vec::new();
        for id in bench.ids() {
            if venue.core(id).is_none() {
                continue;
            }
            let observed = venue.observe(id);
            let (wall, core) = (observed.now, venue.core(id).expect("it is running"));
            let is_level = copies.is_level(id, reel);
            if is_level || self.clerks.0.contains_key(&id) {
                let clerk = self.clerks.0.entry(id).or_insert_with(|| Clerk::new(wall, core, reel.ledger()));
                if self.habits.inherits {
                    clerk.desk.inheritance =
                        reel.ledger().cut().to_inherit(core.roster(), |id| core.store().last(id));
                }
                clerk.see(observed);
                clerk.report(wall, core, (reel.ledger(), &bench), &self.key, venue.colludes(id));
            }
            voters.extend((is_level && core.store().has_room()).then_some(id));
        }
        if now < self.proposal_at {
            return Vec::new();
        }
        let Some(&leader) = voters.choose(&mut self.rng) else { return Vec::new() };
        voters.retain(|&id| reaches(venue, leader, id));
        let bench = if voters.len() < bench.quorum() { bench.short_handed() } else { bench };
        self.decide(now, (&bench, venue.roster()), &voters, reel).map_or_else(Vec::new, |()| voters)
    }

    /// None if the quorum that was drawn has nothing to decide.
    fn decide(
        &mut self,
        now: Instant,
        (bench, roster): (&Bench, &Roster),
        voters: &[NodeId],
        reel: &mut Reel,
    ) -> Option<()> {
        let (first, mut tray) = (slot::of(reel.ledger().tip().end), Tray::default());
        for &id in voters.iter().choose_multiple(&mut self.rng, bench.quorum()) {
            self.clerks.0[&id].reports.from(first).take(MOST_REPORTS).for_each(|it| tray.add(id, it.clone()));
        }
        let bundles = tray.bundles(
            bench,
            (NodeId(u16::MAX), &Series::default()),
            (first, evencast_tape::MOST_BLOCKS),
            true,
        );
        bundles.first()?;
        let ballot = Proposal::opening(reel.ledger(), bench);
        let parent = Parent { bench, roster, ballot: &ballot, cut: reel.ledger().cut() };
        let proposal = Proposal::build(parent, &bundles, &[], &self.clerks).ok()?;
        let certificate =
            Certificate { ballot: proposal.ballot.clone(), view: 0, parent_view: 0, signatures: Vec::new() };
        reel.append(now, Certified { blocks: proposal.blocks().cloned().collect(), certificate }, |entry| {
            let row = Row { publisher: entry.publisher, end: entry.end, hash: entry.hash };
            self.clerks.batch(&row).expect("the block was built from it").clone()
        });
        for clerk in self.clerks.0.values_mut() {
            proposal.blocks().for_each(|block| drop(clerk.desk.advance(block)));
            clerk.reports.forget_before(slot::of(reel.ledger().tip().end));
        }
        let is_slow = self.rng.random_bool(self.habits.slow_share);
        self.proposal_at =
            now + if is_slow { CHANGE_OF_LEADER } else { self.rng.random_range(self.habits.delay.clone()) };
        Some(())
    }
}
