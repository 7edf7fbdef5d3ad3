//! What a subscription reads. Any thread may use it.

use std::sync::Arc;

use arc_swap::ArcSwap;
use evencast_store::Reader;
use evencast_types::Roster;

use crate::context::Context;
use crate::counters::Tally;
use crate::early_openings::EarlyOpenings;
use crate::encoded::Encoded;
use crate::finality::FinalEnds;
use crate::tape::VenueClock;
use crate::writer_facts::WriterFacts;

pub struct Sources {
    pub log: Reader,
    pub tape: evencast_replica::Reader,
    pub tally: Arc<Tally>,
    pub roster: Arc<ArcSwap<Roster>>,
    pub venue_clock: VenueClock,
    pub writer_facts: Arc<WriterFacts>,
    pub final_ends: Arc<FinalEnds>,
    pub early_openings: Arc<EarlyOpenings>,
    pub encoded: Arc<Encoded>,
}

impl Sources {
    pub fn of(context: &Context) -> Self {
        Self {
            log: context.log.clone(),
            tape: context.tape.clone(),
            tally: Arc::clone(&context.tally),
            roster: Arc::clone(&context.roster),
            venue_clock: Arc::clone(&context.venue_clock),
            writer_facts: Arc::clone(&context.writer_facts),
            final_ends: Arc::clone(&context.final_ends),
            early_openings: Arc::clone(&context.early_openings),
            encoded: Arc::clone(&context.encoded),
        }
    }
}
