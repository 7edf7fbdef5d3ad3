//! When one machine's hosts read each order, packed for the first machine.
//!
//! The orders of a batch share one row, and a row holds differences, so a copy takes about four bytes.

use evencast_measure::Meter;
use evencast_types::{Instant, NodeId};
use evencast_world::{Order, Venue};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::hosted::Hosted;
use crate::hub::Loss;
use crate::sample::Sample;
use crate::spans::Spans;
use crate::taps::{Detour, Readings};
use crate::times::{TICK_NS, Times};

/// A lost batch holds up those behind it until it has been repaired, which takes less than this.
pub(crate) const LOSS_SHADOW_NS: u64 = 1_000_000_000;
/// Orders that nobody read look alike, but are not of one batch if they are farther apart than this.
const WIDEST_BATCH_NS: u64 = 100_000_000;

/// One order at one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reading {
    Never,
    /// The publisher's own subscriber had it, at a time that means nothing.
    AtHome,
    Read {
        /// Had the hub been exactly on time.
        punctual_ns: u64,
        at_ns: u64,
        /// The network had lost its timed copy.
        was_lost: bool,
    },
}

#[derive(Serialize, Deserialize)]
struct Row {
    /// When the last honest subscriber had it, or zero.
    last_handed_ticks: u64,
    /// The punctual time less the one before. Then the hub's lateness, above two bits for the kind.
    cells: Vec<(i64, u64)>,
    /// For each cell, one more than the hand-over of the row's first order, or zero if it had none.
    hand_overs: Vec<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sheet {
    pub hosted: Vec<NodeId>,
    /// Those of them that are timed.
    nodes: Vec<NodeId>,
    /// By order: the length of its row, or zero if that is the same as its publisher's last.
    pub lengths: Vec<u32>,
    rows: Vec<u8>,
}

impl Sheet {
    fn push(&mut self, readings: &[Reading], handed_ns: &[Option<u64>], last_handed_ns: u64) {
        let mut before = 0;
        let cell = |reading: &Reading| match *reading {
            Reading::Never => (0, 0),
            Reading::AtHome => (0, 1),
            Reading::Read { punctual_ns, at_ns, was_lost } => {
                let ticks = (punctual_ns / TICK_NS) as i64;
                let late_ticks = at_ns.saturating_sub(punctual_ns) / TICK_NS;
                (ticks - std::mem::replace(&mut before, ticks), late_ticks << 2 | (2 + u64::from(was_lost)))
            }
        };
        let hand_over = |(reading, handed_ns): (&Reading, &Option<u64>)| match (*reading, *handed_ns) {
            (Reading::Read { at_ns, .. }, Some(handed_ns)) => 1 + handed_ns.saturating_sub(at_ns) / TICK_NS,
            _ => 0,
        };
        let row = Row {
            last_handed_ticks: last_handed_ns / TICK_NS,
            cells: readings.iter().map(cell).collect(),
            hand_overs: readings.iter().zip(handed_ns).map(hand_over).collect(),
        };
        let start = self.rows.len();
        self.rows = postcard::to_extend(&row, std::mem::take(&mut self.rows)).expect("a vector grows");
        self.lengths.push((self.rows.len() - start) as u32);
    }

    /// Fills in this machine's part of `by_node` and `handed_ns` from the row at `offset`, and returns when its last
    /// honest subscriber had the order.
    pub fn read(&self, offset: usize, by_node: &mut [Reading], handed_ns: &mut [Option<u64>]) -> Option<u64> {
        self.nodes.first()?;
        let (row, mut ticks) =
            (postcard::from_bytes::<Row>(&self.rows[offset..]).expect("a row is whole"), 0);
        for ((node, (step, rest)), hand_over) in self.nodes.iter().zip(row.cells).zip(row.hand_overs) {
            ticks += step;
            let punctual_ns = ticks as u64 * TICK_NS;
            handed_ns[node.index()] =
                hand_over.checked_sub(1).map(|it| punctual_ns + ((rest >> 2) + it) * TICK_NS);
            by_node[node.index()] = match rest & 3 {
                0 => Reading::Never,
                1 => Reading::AtHome,
                kind => Reading::Read {
                    punctual_ns,
                    at_ns: punctual_ns + (rest >> 2) * TICK_NS,
                    was_lost: kind == 3,
                },
            };
        }
        Some(row.last_handed_ticks * TICK_NS).filter(|&ns| ns > 0)
    }
}

/// All that one machine saw of a run.
pub(crate) struct Evidence<'a> {
    pub venue: &'a Venue,
    pub hosted: &'a Hosted,
    pub sample: &'a Sample,
    pub start_ns: u64,
    pub readings: &'a Readings,
    pub handed: &'a Times,
    /// Sorted.
    pub losses: &'a [Loss],
    pub detours: &'a FxHashSet<Detour>,
}

impl Evidence<'_> {
    pub fn sheet(&self) -> Sheet {
        let mut sheet = Sheet {
            hosted: self.hosted.nodes().collect(),
            nodes: self.timed().collect(),
            ..Sheet::default()
        };
        let honest: Vec<_> = self.timed().filter(|node| !self.venue.colludes[node.index()]).collect();
        let (mut last_rows, mut row) = (vec![(0, Vec::new()); self.venue.colludes.len()], Vec::new());
        for order in &self.venue.orders {
            let (last_ns, last_row) = &mut last_rows[order.publisher.index()];
            row.clear();
            row.extend(sheet.nodes.iter().map(|&node| self.reading(node, order)));
            if row.is_empty() || row == *last_row && order.at_ns < *last_ns + WIDEST_BATCH_NS {
                sheet.lengths.push(0);
            } else {
                let handed: Vec<_> = sheet.nodes.iter().map(|&node| self.handed.get(node, order)).collect();
                sheet.push(
                    &row,
                    &handed,
                    honest.iter().filter_map(|&node| self.handed.get(node, order)).max().unwrap_or(0),
                );
                *last_ns = order.at_ns;
                std::mem::swap(last_row, &mut row);
            }
        }
        sheet
    }

    fn timed(&self) -> impl Iterator<Item = NodeId> {
        self.hosted.nodes().filter(|&node| self.sample.is_timed(node))
    }

    /// A copy counts only if the host's subscriber was handed the order. Its time is the tap's, or the
    /// subscriber's own where there is none.
    fn reading(&self, node: NodeId, order: &Order) -> Reading {
        let (read_ns, handed_ns) = (self.readings.read.get(node, order), self.handed.get(node, order));
        // A colluder need not tell its subscriber what it has read.
        let counts = handed_ns.is_some() || self.venue.colludes[node.index()];
        match read_ns.or(handed_ns).filter(|_| counts) {
            None => Reading::Never,
            Some(_) if node == order.publisher => Reading::AtHome,
            Some(at_ns) => Reading::Read {
                punctual_ns: self
                    .readings
                    .read_if_punctual
                    .get(node, order)
                    .map_or(at_ns, |ns| ns.min(at_ns)),
                at_ns,
                was_lost: self.was_lost(order, node, at_ns),
            },
        }
    }

    /// The hub cannot see into the datagrams that it loses. So a copy counts as lost if it came by way of
    /// another peer, shortly after the hub had lost a datagram from its publisher to its host.
    fn was_lost(&self, order: &Order, to: NodeId, read_ns: u64) -> bool {
        let from = order.publisher;
        let lost_before = |sent_ns| self.losses.partition_point(|loss| *loss < Loss { from, to, sent_ns });
        let shadow_ns = (self.start_ns + order.at_ns).saturating_sub(LOSS_SHADOW_NS);
        self.detours.contains(&Detour { node: to, order: order.index })
            && lost_before(read_ns) > lost_before(shadow_ns)
    }

    /// The hand-overs to the subscribers that `meter` waits for, by phase, and how many copies reached a subscriber
    /// that no tap saw.
    pub fn hand_overs(&self, meter: &Meter) -> (Vec<Spans>, u64) {
        let phases = &self.venue.phases;
        let (mut spans, mut untapped) = (vec![Spans::default(); phases.len().max(1)], 0);
        for node in self.timed() {
            for order in self.venue.orders.iter().filter(|order| order.publisher != node) {
                let Some(handed_ns) = self.handed.get(node, order) else { continue };
                match self.readings.read.get(node, order) {
                    Some(read_ns) if meter.awaits(node, Instant::from_nanos(self.start_ns + order.at_ns)) => {
                        let begun = phases.partition_point(|phase| phase.from_ns <= order.at_ns);
                        spans[begun.saturating_sub(1)].add(handed_ns.saturating_sub(read_ns));
                    }
                    Some(_) => {}
                    None => untapped += u64::from(!self.venue.colludes[order.publisher.index()]),
                }
            }
        }
        (spans, untapped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_comes_back_as_it_went_in() {
        let read = |ticks: u64, late: u64, was_lost| Reading::Read {
            punctual_ns: ticks * TICK_NS,
            at_ns: (ticks + late) * TICK_NS,
            was_lost,
        };
        let row = [
            read(1 << 40, 0, false),
            Reading::Never,
            read(9, 1 << 33, true),
            Reading::AtHome,
            read(10, 1, false),
        ];
        let mut sheet = Sheet { nodes: (0..5).map(NodeId).collect(), ..Sheet::default() };
        let handed = [Some(TICK_NS << 40), None, None, None, Some(14 * TICK_NS)];
        sheet.push(&[Reading::Never; 5], &[None; 5], 0);
        sheet.push(&row, &handed, 5 * TICK_NS);
        let read = |offset| {
            let (mut back, mut handed) = ([Reading::AtHome; 5], [Some(1); 5]);
            (sheet.read(offset, &mut back, &mut handed), back, handed)
        };
        assert_eq!(read(0), (None, [Reading::Never; 5], [None; 5]));
        assert_eq!(read(sheet.lengths[0] as usize), (Some(5 * TICK_NS), row, handed));
    }
}
