//! Which roster was in force when, as far as this node's tape has ever shown it and a firm depends on it.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use evencast_types::{Firms, Roster, WallTime};
use serde::{Deserialize, Serialize};

use crate::blocks::Blocks;
use crate::kept_file::KeptFile;

/// The file's last sample is renewed so often, which is well within the time for which the tape keeps its blocks.
const KEEP_EVERY: Duration = Duration::from_secs(30);

/// Which roster was in force in one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub block: u64,
    pub end: WallTime,
    pub roster: u32,
}

#[derive(Clone, Default)]
pub struct RosterTimes {
    /// In order of block: the first that was held, the last that was read, and the nearest on both sides of each change
    /// and of the end of its notice.
    samples: Vec<Sample>,
    /// The blocks that the node was still fetching. None until its tape is open.
    awaited: Option<Range<u64>>,
    /// The last roster that has restarted the tape, or 0.
    restart: u32,
}

/// The samples on disk, since the log keeps an order for longer than the tape keeps the blocks around it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KeptTimes {
    /// The digest of the venue's first roster.
    venue: Option<[u8; 32]>,
    restart: u32,
    samples: Vec<Sample>,
}

impl KeptFile for KeptTimes {
    const NAME: &str = "firms";
    const HEADING: &str = "evencast firms 1";
}

/// What the tape shows of the roster at one instant.
pub struct Bounds {
    /// The firms are those of one of these rosters.
    pub rosters: RangeInclusive<u32>,
    /// What would narrow that down, if the node can expect it.
    pub lack: Option<Lack>,
}

/// Something that the node has yet to get. The number changes as long as the blocks are coming.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    /// The first block that has not been read.
    LaterBlocks(u64),
    /// How far apart the first and last awaited blocks are.
    EarlierBlocks(u64),
    /// A roster that the tape names.
    Roster,
    /// Time in touch with the venue, in which it would have heard of a roster.
    Contact,
}

impl RosterTimes {
    pub fn from_kept(KeptTimes { venue, restart, samples }: KeptTimes, roster: &Roster) -> Self {
        if venue == roster.digest_of(0) { Self { samples, awaited: None, restart } } else { Self::default() }
    }

    /// None if `kept` is recent enough, or if no firm has ever changed.
    pub fn to_keep(&self, kept: &KeptTimes, roster: &Roster) -> Option<KeptTimes> {
        let (last, earlier) = self.samples.split_last()?;
        let is_recent = kept.samples.split_last().is_some_and(|(kept_last, kept_earlier)| {
            (kept.restart, kept_earlier) == (self.restart, earlier) && last.end < kept_last.end + KEEP_EVERY
        });
        (!is_recent && may_differ(roster, 0, last.roster)).then(|| KeptTimes {
            venue: roster.digest_of(0),
            restart: self.restart,
            samples: self.samples.clone(),
        })
    }

    pub fn is_open(&self) -> bool {
        self.awaited.is_some()
    }

    pub fn last(&self) -> Option<Sample> {
        self.samples.last().copied()
    }

    pub fn unread(&self) -> u64 {
        self.last().map_or(0, |it| it.block + 1)
    }

    /// Reads the tape's ends if they have moved, and finds the blocks at which firms changed, by halving.
    pub fn follow(&mut self, tape: &impl Blocks, roster: &Roster) {
        // Read first, so that a block which comes meanwhile is not taken for lost.
        self.awaited = Some(tape.awaited());
        let end = tape.end();
        self.follow_restarts(roster);
        if end > self.unread() {
            self.samples.extend(sample(tape, end - 1..end));
        }
        // A node with a new disk fetches the earlier blocks last.
        if let Some(first) = self.samples.first().filter(|it| may_differ(roster, 0, it.roster)) {
            self.samples.splice(..0, sample(tape, tape.start()..first.block));
        }
        let mut at = 0;
        while let Some(&[low, high]) = self.samples.get(at..at + 2) {
            let has_change = self.may_change(roster, at, high);
            if let Some(middle) = has_change.then(|| middle(tape, low.block + 1..high.block)).flatten() {
                self.samples.insert(at + 1, middle);
            } else if at > 0 && !self.may_change(roster, at - 1, high) {
                self.samples.remove(at);
            } else {
                at += 1;
            }
        }
    }

    /// Forgets the blocks that the signers may have given up. Those that stand are read again, if the tape has them.
    fn follow_restarts(&mut self, roster: &Roster) {
        let restarts = || roster.committees().iter().filter_map(|it| Some((it.from, it.restart?.next)));
        let Some((last, next)) = restarts().next_back() else { return };
        if last > self.restart {
            // A restart can take back the one before it.
            let first = restarts().filter(|it| it.0 >= self.restart).map(|it| it.1).fold(next, u64::min);
            self.samples.retain(|it| it.block < first);
            self.restart = last;
        }
        // The tape's thread may have taken up that roster later than this one.
        self.samples.retain(|it| it.block < next || it.roster >= last);
    }

    /// Whether a firm may be named, or a notice may end, after the sample at `low` and up to `high`.
    fn may_change(&self, roster: &Roster, low: usize, high: Sample) -> bool {
        let (until_low, low) = (&self.samples[..=low], self.samples[low]);
        let mut running = until_low.windows(2).rev().take_while(|it| it[1].end + Firms::NOTICE >= low.end);
        may_differ(roster, low.roster, high.roster)
            || running.any(|it| {
                it[1].end + Firms::NOTICE < high.end && may_differ(roster, it[0].roster, it[1].roster)
            })
    }

    /// The roster in force in that block, or an earlier one.
    pub fn in_block(&self, block: u64) -> u32 {
        self.samples.iter().rfind(|it| it.block <= block).map_or(0, |it| it.roster)
    }

    /// The roster whose firms held in that block, or an earlier one.
    pub fn firms_in_block(&self, block: u64, roster: &Roster) -> u32 {
        let Some(sample) = self.samples.iter().rfind(|it| it.block <= block) else { return 0 };
        let then = self.noticed_by(sample.end - Duration::from_nanos(1), roster.number());
        roster.firms().in_effect(*then.rosters.start(), sample.roster).min(roster.number())
    }

    /// The rosters whose firms may hold at that instant.
    pub fn at(&self, instant: WallTime, roster: &Roster) -> Bounds {
        let (now, then) =
            (self.in_force(instant, roster.number()), self.noticed_by(instant, roster.number()));
        let [low, high] = [RangeInclusive::start, RangeInclusive::end]
            .map(|bound| roster.firms().in_effect(*bound(&then.rosters), *bound(&now.rosters)));
        Bounds { rosters: low..=high, lack: now.lack.or(then.lack) }
    }

    /// The last roster whose notice has run by that instant. Those of the first block need none.
    pub fn noticed_by(&self, instant: WallTime, newest: u32) -> Bounds {
        let then = instant - Firms::NOTICE;
        let (before, after) = self.samples.split_at(self.samples.partition_point(|it| it.end <= then));
        match (before.last(), after.first()) {
            (Some(last), Some(next)) if next.block == last.block + 1 => {
                Bounds { rosters: last.roster.min(newest)..=last.roster.min(newest), lack: None }
            }
            _ => self.in_force(then, newest),
        }
    }

    /// The node's own roster is the `newest`.
    fn in_force(&self, instant: WallTime, newest: u32) -> Bounds {
        let (before, after) = self.samples.split_at(self.samples.partition_point(|it| it.end <= instant));
        let (unknown, low) = before.last().map_or((0, 0), |it| (it.block + 1, it.roster));
        let (low, high, lack) = match after.first() {
            None => (low, newest, Some(Lack::LaterBlocks(unknown))),
            Some(next) if next.block == unknown => (next.roster, next.roster, None),
            Some(next) => {
                let awaited = self.awaited.as_ref().filter(|it| it.start < next.block && unknown < it.end);
                (low, next.roster, awaited.map(|it| Lack::EarlierBlocks(it.end - it.start)))
            }
        };
        Bounds { rosters: low.min(newest)..=high.min(newest), lack }
    }
}

/// Any roster that the node lacks may name a firm.
fn may_differ(roster: &Roster, low: u32, high: u32) -> bool {
    roster.firms().change_between(low, high) || (low..high).contains(&roster.number())
}

/// Of the first of those blocks that the tape holds.
fn sample(tape: &impl Blocks, blocks: Range<u64>) -> Option<Sample> {
    let number = Some(tape.next_held(blocks.start)).filter(|it| blocks.contains(it))?;
    let block = tape.entry(number).ok()?.certified.blocks.into_iter().find(|it| it.number == number)?;
    Some(Sample { block: number, end: block.end, roster: block.roster.number })
}

/// Of one of those blocks, which is as near their middle as the tape's holes allow.
fn middle(tape: &impl Blocks, mut blocks: Range<u64>) -> Option<Sample> {
    while !blocks.is_empty() {
        let half = blocks.start.midpoint(blocks.end - 1);
        if let Some(sample) = sample(tape, half..blocks.end) {
            return Some(sample);
        }
        blocks.end = half;
    }
    None
}
