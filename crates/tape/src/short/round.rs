//! The short form of one block of a proposal, with its bundle.

use evencast_batch::crypto::Hash;
use evencast_types::{MAX_CLERKS, WallTime};
use serde::{Deserialize, Serialize};

use super::MOST_SHORT_ROWS;
use super::gaps::Subset;
use super::listing::{Listing, Writer};
use crate::bundle::{Packed, Rows, ones};
use crate::proposal::Round;
use crate::slot::Slot;
use crate::{Block, Bundle, Cut, Entry, Row, Signature, Stance};

/// So many reports that name a row take as long to spell out as the row does.
const REPORTS_PER_ROW: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum ShortRows {
    Named { on_time: Subset, late: Subset },
    Later(Hash),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ShortPacked {
    seat: u8,
    /// How long before the round's slot it begins, and how long after that it ends.
    span: (Slot, Slot),
    /// None if it is that of the report before.
    stance: Option<Stance>,
    rows: ShortRows,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ShortRound {
    pub slot: Slot,
    /// The rows of the bundle and of the block together, and which are of each.
    pub rows: Listing,
    named: Subset,
    taped: Subset,
    /// The entries whose time is the block's end, and the others whose time is not their batch's instant.
    at_end: Subset,
    #[serde(deserialize_with = "crate::at_most::<_, _, MOST_SHORT_ROWS>")]
    retimed: Vec<(usize, WallTime)>,
    /// It has no entries.
    block: Block,
    #[serde(deserialize_with = "crate::at_most::<_, _, MAX_CLERKS>")]
    reports: Vec<ShortPacked>,
}

impl AsRef<Block> for ShortRound {
    fn as_ref(&self) -> &Block {
        &self.block
    }
}

impl ShortRound {
    /// As [`super::Guess::weight`], if its listing has so many `rows`. Each report may name them all in one byte, and
    /// take its stance from the one before.
    pub fn weight(&self, rows: usize) -> usize {
        let stances = self.reports.iter().filter_map(|it| it.stance.as_ref());
        let inherited = stances.map(|it| it.inherited.len()).max().unwrap_or(0);
        rows + self.reports.len() * (rows + 16 * inherited) / REPORTS_PER_ROW
    }

    /// A row that is not in the block, nor in those that led to the `cut`, may be known to few clerks.
    pub fn of(round: &Round, cut: &Cut, writer: &mut Writer<'_>) -> Self {
        let (bundle, block) = (round.bundle(), &round.block);
        let named = bundle.rows.iter().map(|&row| (row, None));
        let mut all = Vec::from_iter(named.chain(block.entries.iter().map(|it| (it.row(), Some(it.time)))));
        all.sort_by_key(|it| it.0);
        let same = Vec::from_iter(all.chunk_by(|a, b| a.0 == b.0));
        let time = |at: usize| same[at][same[at].len() - 1].1;
        let rows = Vec::from_iter(same.iter().map(|it| it[0].0));

        let (slot, first) = (bundle.slot(), writer.meaning.0.len());
        let listing = writer.list(
            &rows,
            slot,
            |at| time(at).is_some() || rows[at].end <= cut.end(rows[at].publisher),
            |at| time(at).is_some(),
        );
        let subset =
            |is_in: &dyn Fn(usize) -> bool| Subset::of((0..rows.len()).filter(|&at| is_in(at)), rows.len());
        let is_odd =
            |&(at, time): &(usize, WallTime)| time != block.end && time != writer.meaning.0[first + at].time;

        let mut last_stance = None;
        let reports = bundle.reports.iter().map(|report| ShortPacked {
            seat: report.seat,
            span: (slot.wrapping_sub(report.since), report.slot - slot),
            stance: (last_stance.replace(&report.stance) != Some(&report.stance))
                .then(|| report.stance.clone()),
            rows: match &report.rows {
                Rows::Later(hash) => ShortRows::Later(*hash),
                Rows::Named { on_time, late } => ShortRows::Named {
                    on_time: Subset::of(ones(on_time), bundle.rows.len()),
                    late: Subset::of(late.iter().map(|&at| at as usize), bundle.rows.len()),
                },
            },
            signature: report.signature,
        });
        Self {
            slot,
            rows: listing,
            named: subset(&|at| same[at][0].1.is_none()),
            taped: subset(&|at| time(at).is_some()),
            at_end: subset(&|at| time(at) == Some(block.end)),
            retimed: (0..rows.len()).filter_map(|at| Some((at, time(at)?))).filter(is_odd).collect(),
            block: Block { entries: Vec::new(), ..block.clone() },
            reports: reports.collect(),
        }
    }

    /// The places of the block's entries among the `length` rows of its listing.
    pub fn entries(&self, length: usize) -> Option<Vec<usize>> {
        self.taped.places(length)
    }

    /// `rows` are those of its listing, with their instants.
    pub fn whole(&self, rows: &[Entry]) -> Option<Round> {
        let mut rows = rows.to_vec();
        for at in self.at_end.places(rows.len())? {
            rows[at].time = self.block.end;
        }
        for &(at, time) in &self.retimed {
            rows.get_mut(at)?.time = time;
        }
        let entries = self.entries(rows.len())?.into_iter().map(|at| rows[at]).collect();
        let mut block = Block { entries, writers: Default::default(), ..self.block.clone() };
        block.sort();
        block.writers = self.block.writers.clone();

        let rows: Vec<Row> = self.named.places(rows.len())?.into_iter().map(|at| rows[at].row()).collect();
        let mut stance = None;
        let reports = self.reports.iter().map(|report| {
            stance = report.stance.as_ref().or(stance).filter(|it| it.is_sound());
            let named = match &report.rows {
                ShortRows::Later(hash) => Rows::Later(*hash),
                ShortRows::Named { on_time, late } => Rows::Named {
                    on_time: on_time.bits(rows.len())?,
                    late: late.places(rows.len())?.into_iter().map(|at| at as u32).collect(),
                },
            };
            Some(Packed {
                seat: report.seat,
                since: self.slot.wrapping_sub(report.span.0),
                slot: self.slot.wrapping_add(report.span.1),
                stance: stance?.clone(),
                rows: named,
                signature: report.signature,
            })
        });
        let reports = reports.collect::<Option<_>>()?;
        Some(Round::new(block, &Bundle { rows, reports }))
    }

    /// For each of the `length` rows of its listing, the first of `seats` whose report names it.
    pub fn first_namers(&self, length: usize, seats: &[usize]) -> Option<Vec<Option<usize>>> {
        let (named, mut namers) = (self.named.places(length)?, vec![None; length]);
        for &seat in seats.iter().rev() {
            let report = self.reports.iter().find(|it| usize::from(it.seat) == seat);
            if let Some(ShortRows::Named { on_time, late }) = report.map(|it| &it.rows) {
                for at in on_time.places(named.len())?.into_iter().chain(late.places(named.len())?) {
                    namers[named[at]] = Some(seat);
                }
            }
        }
        Some(namers)
    }
}
