//! The rule by which a clerk that has just started may vote in an epoch that is older than its start.
//! journal/tape-clerk-recovery.md says why each case is safe, and the tests try every state of up to five clerks.

use serde::{Deserialize, Serialize};

use crate::Standing;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// This disk has never voted.
    #[default]
    Fresh,
    Whole,
    /// It has lost votes, or may have.
    Forgetful,
}

/// Where the clerk's tape ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    NoBlock,
    /// The clerks in office have made none yet.
    NewCommittee,
    UnderWay,
}

/// All that the clerk knows.
#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub quorum: usize,
    pub third: usize,
    /// The other clerks that have their seats, and whether any has left.
    pub others: usize,
    pub has_vacancy: bool,
    pub stage: Stage,
    pub health: Health,
    /// How many of the others have answered, how many of those are [`Health::Whole`], and how many do not vote yet.
    pub answers: usize,
    pub witnesses: usize,
    pub waiting: usize,
    /// None of them has more blocks.
    pub is_level: bool,
    /// The tape has stopped, so it will bring no new epoch.
    pub is_stuck: bool,
    /// Each of the clerks that the roster names, or each member, has said that it has no more blocks.
    pub hears_named: bool,
    pub hears_members: bool,
    /// The tape has no block, and nobody has said that the venue is new.
    pub lacks_permit: bool,
}

impl Case {
    pub fn verdict(&self) -> Result<(), Standing> {
        let wait_if = |is_so: bool, standing| if is_so { Err(standing) } else { Ok(()) };
        let is_new = self.stage != Stage::UnderWay;
        let is_needed = self.others - self.waiting < self.quorum;
        wait_if(!(self.is_stuck || self.is_level && (is_needed || is_new)), Standing::AwaitingEpoch)?;

        let is_everyone = self.answers == self.others && self.is_level;
        // A quorum that has lost its disks looks just like one that has never run. Any other clerk may have a tape.
        wait_if(
            self.stage == Stage::NoBlock && !(is_everyone && self.hears_named),
            Standing::AwaitingFounders,
        )?;
        // So may a member that this roster does not list, if the roster is an old copy too.
        wait_if(self.lacks_permit, Standing::AwaitingPermit)?;
        if self.health == Health::Forgetful {
            wait_if(self.witnesses >= self.quorum, Standing::AwaitingEpoch)?;
            wait_if(!is_everyone, Standing::AwaitingEveryone)?;
        } else if !is_everyone {
            wait_if(1 + self.answers < self.quorum, Standing::AwaitingQuorum)?;
            wait_if(1 + self.witnesses < self.quorum && !is_new, Standing::AwaitingEveryone)?;
        }

        // One quorum may have signed a block, and another may have no clerk that remembers it. Any member could hold it, and
        // so could a clerk that has left, whom nobody can ask. With no other clerk, only a member can show that this disk is old.
        let forgetful = self.answers - self.witnesses + usize::from(self.health != Health::Whole);
        let are_few = forgetful + self.third > self.quorum && !(is_new && self.health == Health::Fresh);
        wait_if(are_few && self.has_vacancy, Standing::AwaitingSigners)?;
        wait_if((are_few || self.others == 0) && !self.hears_members, Standing::AwaitingMembers)
    }
}

#[cfg(test)]
mod tests;
