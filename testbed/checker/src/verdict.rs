//! What the judge finds.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// Of each promise, since one fault tends to break it many times over.
const EXAMPLES_KEPT: u64 = 3;

/// `docs/guarantees.md` words each under the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Confirmed,
    Accepted,
    Refused,
    Once,
    Unaltered,
    InSequence,
    Numbers,
    Retry,
    Expiry,
    Turns,
    Fence,
    Agreement,
    Proof,
    Retention,
    Innocence,
    CutOff,
    CatchUp,
    Recovery,
    NeverEarly,
    Surveying,
    NewHolder,
    OneTape,
    TapeOrder,
    Taped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

/// What a record held. A clean verdict says little unless these are large.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub orders: u64,
    pub confirmed: u64,
    pub refused: u64,
    /// Those of `refused` whose reason was that the node did not know its peers' distances.
    pub refused_surveying: u64,
    pub unknown: u64,
    pub retries: u64,
    pub deliveries: u64,
    pub resumptions: u64,
    pub lost_disks: u64,
    /// Removals, rotations and revocations.
    pub roster_changes: u64,
    /// `key_replaced` events.
    pub announcements: u64,
    /// Deliveries that were later withdrawn.
    pub abandoned: u64,
    pub forks: u64,
    pub gaps: u64,
    pub isolations: u64,
    pub slowest_cut_off_ms: Option<u64>,
    pub slowest_catch_up_ms: Option<u64>,
    /// Deliveries of orders that a node took after its routes had changed.
    pub rerouted: u64,
    /// The earliest of those, if it was over a millisecond early.
    pub earliest_us: Option<u64>,
    pub blocks: u64,
    /// The orders in those, and how many of them are marked late.
    pub taped: u64,
    pub taped_late: u64,
    pub expired: u64,
    /// Of writers, with their orders that count.
    pub openings: u64,
    pub lapses: u64,
    pub counted: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verdict {
    pub tally: Tally,
    /// How often each promise was broken.
    pub broken: BTreeMap<Promise, u64>,
    pub examples: Vec<Violation>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.broken.is_empty()
    }

    /// Sums up two records.
    pub fn add(&mut self, other: &Self) {
        self.tally.add(&other.tally);
        for (&promise, count) in &other.broken {
            *self.broken.entry(promise).or_default() += count;
        }
        self.examples.extend_from_slice(&other.examples);
    }

    pub(crate) fn blame(&mut self, promise: Promise, detail: fmt::Arguments) {
        let count = self.broken.entry(promise).or_default();
        *count += 1;
        if *count <= EXAMPLES_KEPT {
            self.examples.push(Violation { promise, detail: detail.to_string() });
        }
    }
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        self.orders += other.orders;
        self.confirmed += other.confirmed;
        self.refused += other.refused;
        self.refused_surveying += other.refused_surveying;
        self.rerouted += other.rerouted;
        self.earliest_us = self.earliest_us.max(other.earliest_us);
        self.unknown += other.unknown;
        self.retries += other.retries;
        self.deliveries += other.deliveries;
        self.resumptions += other.resumptions;
        self.lost_disks += other.lost_disks;
        self.roster_changes += other.roster_changes;
        self.announcements += other.announcements;
        self.abandoned += other.abandoned;
        self.forks += other.forks;
        self.gaps += other.gaps;
        self.blocks += other.blocks;
        self.taped += other.taped;
        self.taped_late += other.taped_late;
        self.expired += other.expired;
        self.openings += other.openings;
        self.lapses += other.lapses;
        self.counted += other.counted;
        self.isolations += other.isolations;
        self.slowest_cut_off_ms = self.slowest_cut_off_ms.max(other.slowest_cut_off_ms);
        self.slowest_catch_up_ms = self.slowest_catch_up_ms.max(other.slowest_catch_up_ms);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { orders, confirmed, refused, unknown, retries, .. } = self;
        writeln!(
            f,
            "{orders} orders: {confirmed} confirmed, {refused} refused, {unknown} unknown; {retries} retries"
        )?;
        if self.refused_surveying > 0 {
            writeln!(f, "{} of the refusals came from a node that was surveying", self.refused_surveying)?;
        }
        let Self { deliveries, resumptions, lost_disks, abandoned, forks, gaps, .. } = self;
        writeln!(f, "{deliveries} deliveries, {resumptions} resumptions by cursor")?;
        writeln!(
            f,
            "{lost_disks} lost disks, {abandoned} deliveries abandoned, {forks} fork events, {gaps} gaps"
        )?;
        let Self { blocks, taped, taped_late, .. } = self;
        if *blocks > 0 {
            writeln!(f, "{blocks} blocks of the tape with {taped} orders, {taped_late} of them late")?;
        }
        let Self { openings, lapses, counted, expired, .. } = self;
        if *openings > 0 {
            writeln!(
                f,
                "{openings} writers, of which {lapses} lapsed: {counted} orders count, {expired} expired"
            )?;
        }
        if self.roster_changes > 0 {
            writeln!(f, "{} removals, rotations and revocations", self.roster_changes)?;
        }
        if self.announcements > 0 {
            writeln!(f, "{} announcements of a new holder", self.announcements)?;
        }
        if let Some(ms) = self.slowest_cut_off_ms {
            writeln!(f, "{} nodes cut off; the slowest told its traders after {ms} ms", self.isolations)?;
        }
        if self.rerouted > 0 {
            let earliest = self.earliest_us.map_or("under 1000".into(), |us| us.to_string());
            writeln!(f, "{} deliveries after a change of route, {earliest} us early at most", self.rerouted)?;
        }
        self.slowest_catch_up_ms.map_or(Ok(()), |ms| writeln!(f, "caught up after {ms} ms"))
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, count) in &self.broken {
            writeln!(f, "BROKEN: {promise:?} ({count})")?;
            for example in self.examples.iter().filter(|example| example.promise == *promise) {
                writeln!(f, "  {}", example.detail)?;
            }
        }
        Ok(())
    }
}
