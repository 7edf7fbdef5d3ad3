//! What a connection may use during its turn.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use evencast_client::{Health, Welcome};
use evencast_store::Reader;
use evencast_types::{NodeId, Now, Roster};
use mio::Registry;

use crate::access::Gate;
use crate::acks::Watermarks;
use crate::counters::Tally;
use crate::early_openings::EarlyOpenings;
use crate::encoded::Encoded;
use crate::finality::FinalEnds;
use crate::mail::{Question, Submission};
use crate::old_orders::OldOrders;
use crate::outcomes::Outcomes;
use crate::rates::Rates;
use crate::room::Streams;
use crate::silence::Listener;
use crate::steps::Steps;
use crate::writer_facts::WriterFacts;

pub struct Context {
    pub tally: Arc<Tally>,
    pub gate: Arc<Gate>,
    pub log: Reader,
    pub is_archive: bool,
    pub rosters_file: PathBuf,
    pub tape: evencast_replica::Reader,
    pub passages: Arc<crate::passages::Passages>,
    pub pool: Arc<crate::pool::Pool>,
    pub venue_clock: crate::tape::VenueClock,
    pub old_orders: OldOrders,
    pub outcomes: Outcomes,
    pub silences: Listener,
    pub roster: Arc<ArcSwap<Roster>>,
    /// Subscriptions then wait until the node has caught up.
    pub may_lack_rosters: bool,
    /// Since the node started. Until then, neither its newest roster nor the end of its tape need be the venue's.
    pub has_caught_up: bool,
    /// When this process last went on after a pause.
    pub woke_at: Option<Instant>,
    pub writer_facts: Arc<WriterFacts>,
    pub final_ends: Arc<FinalEnds>,
    pub early_openings: Arc<EarlyOpenings>,
    pub encoded: Arc<Encoded>,
    pub registry: Registry,
    pub welcome: Welcome,
    pub health: Health,
    pub marks: Watermarks,
    pub now: Instant,
    /// As this turn began.
    pub clocks: Now,
    pub steps: Steps,
    /// For the core, once this turn ends.
    pub submissions: Vec<Submission>,
    pub questions: Vec<Question>,
    /// Submissions of all connections, closed ones included, that the core has yet to answer.
    pub unanswered: usize,
    pub streams: Streams,
    pub rates: Rates,
    pub budgets: crate::budget::Budgets,
    /// What this turn has left for TLS handshakes.
    pub handshake_time: Duration,
    pub subscribers_changed: bool,
    pub scratch: Box<[u8]>,
}

/// How long after a pause the tape is given to catch up. It may have stopped.
const WAKING_TIME: Duration = Duration::from_secs(5);

impl Context {
    /// Whether a reader can take the end of the tape for the present.
    pub fn has_the_present(&self) -> bool {
        let awake_for = self.woke_at.map(|it| self.now - it).filter(|&it| it < WAKING_TIME);
        self.has_caught_up
            && awake_for.is_none_or(|it| self.tape.lag(evencast_sys::host::clock::mono()) <= it)
    }

    /// The node's firm, by its newest roster.
    pub fn firm(&self) -> NodeId {
        let roster = self.roster.load();
        roster.firms().of(self.welcome.node, roster.number())
    }
}
