//! Whose blocks stand, once the signers have restarted the tape more than once.
//!
//! Each restart begins a **branch** at the block that it names. That block may be one which an earlier restart gave up, so
//! the tape that stands is the chain of branches that leads to the latest restart. A restart's parent branch is known from
//! the named block, or else from the roster. Where neither tells it, no block is shown that depends on the answer.

use std::collections::BTreeSet;
use std::ops::Range;

use evencast_types::{Committee, Roster, TapeEnd};

/// A branch goes by the number of the roster that began it. The first tape's is zero.
type Branch = u32;

#[derive(Default)]
pub(crate) struct Lineage {
    branches: Vec<Branch>,
    /// From the earliest restart to the latest, the branch whose blocks stand, if that is known.
    stretches: Vec<(Range<u64>, Option<Branch>)>,
}

impl Lineage {
    /// `era_of_named` gives the [era](crate::Entry::era) of the block that a restart names, if that is held.
    pub fn of(roster: &Roster, mut era_of_named: impl FnMut(TapeEnd) -> Option<u32>) -> Self {
        let restarts = Vec::from_iter(roster.committees().iter().filter_map(|it| Some((it, it.restart?))));
        let [_, .., (_, latest)] = restarts[..] else { return Self::default() };
        let mut lineage = Self { branches: restarts.iter().map(|it| it.0.from).collect(), ..Self::default() };

        // For each restart, the branches that it may go on from.
        let parents_of = |(at, &(committee, end)): (usize, &(&Committee, TapeEnd))| {
            let earlier = restarts[..at].iter().filter(|it| it.1.next < end.next).map(|it| it.0.from);
            let possible = Vec::from_iter(earlier.chain([0]));
            let told = (possible.len() > 1).then(|| era_of_named(end).or(committee.continues)).flatten();
            let known = told.map(|era| lineage.branch_of(era)).filter(|it| possible.contains(it));
            known.map_or(possible, |branch| vec![branch])
        };
        let parents = Vec::from_iter(restarts.iter().enumerate().map(parents_of));

        let places = BTreeSet::from_iter(restarts.iter().map(|it| it.1.next).filter(|&it| it <= latest.next));
        for (&start, &end) in places.iter().zip(places.iter().skip(1)) {
            let mut owners = BTreeSet::from_iter(lineage.branches.last().copied());
            for ((committee, place), parents) in restarts.iter().zip(&parents).rev() {
                if start < place.next && owners.remove(&committee.from) {
                    owners.extend(parents);
                }
            }
            lineage.stretches.push((start..end, owners.first().copied().filter(|_| owners.len() == 1)));
        }
        lineage
    }

    /// The stretches in which a block of the wrong branch can have a sound certificate, and whether the right one is known.
    pub fn stretches(&self) -> impl Iterator<Item = (Range<u64>, bool)> {
        self.stretches.iter().map(|(numbers, owner)| (numbers.clone(), owner.is_some()))
    }

    /// Where the last of those ends, or zero.
    pub fn end(&self) -> u64 {
        self.stretches.last().map_or(0, |it| it.0.end)
    }

    /// Whether the entry with these blocks and this [era](crate::Entry::era) is on the tape. None if that is not known.
    pub fn upholds(&self, numbers: &Range<u64>, era: u32) -> Option<bool> {
        let last = numbers.end.saturating_sub(1);
        let Some((_, owner)) = self.stretches.iter().find(|it| it.0.contains(&last)) else {
            return Some(true);
        };
        owner.map(|owner| owner == self.branch_of(era))
    }

    fn branch_of(&self, era: u32) -> Branch {
        self.branches.iter().copied().rfind(|&it| it <= era).unwrap_or(0)
    }
}
