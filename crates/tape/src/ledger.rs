//! How far one node's tape has got. Every certificate commits to the cut, so every ledger is also a checkpoint.

use evencast_proto::{Final, Link, Suite};
use evencast_types::{Roster, WallTime};
use serde::{Deserialize, Serialize};

use crate::bench::venue_of;
use crate::certificate::restarts;
use crate::codec::{decode, encode};
use crate::{Bench, Block, Certificate, Certified, Cut, RosterMark, Tip};

/// Why a stretch of blocks was not appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("blocks before these are missing")]
    Gap,
    #[error("their clerks were named by a roster that this node does not have yet")]
    RosterBehind,
    #[error("their certificate is not signed by a quorum of the clerks in office")]
    Uncertified,
    #[error("they are certified, but do not follow this node's last block")]
    Fork,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    tip: Tip,
    cut: Cut,
    certificate: Option<Certificate>,
}

impl Ledger {
    /// A tape with no blocks. Every roster of a venue gives the same.
    pub fn genesis(roster: &Roster) -> Self {
        let cut = Cut::default();
        let tip = Tip {
            epoch: 0,
            committee: roster.committees().first().map_or(0, |it| it.from),
            blocks: 0,
            hash: venue_of(roster),
            end: WallTime::ZERO,
            roster: RosterMark { number: 0, digest: roster.digest_of(0).unwrap_or_default() },
            cut: cut.hash(),
            next: None,
        };
        Self { tip, cut, certificate: None }
    }

    pub fn tip(&self) -> &Tip {
        &self.tip
    }

    /// The number of the next block.
    pub fn blocks(&self) -> u64 {
        self.tip.blocks
    }

    pub fn cut(&self) -> &Cut {
        &self.cut
    }

    /// What a core is told that goes on from here.
    pub fn as_final(&self) -> Final {
        let links = self.cut.heads().map(|(publisher, place)| Link { publisher, place, batch: None });
        Final {
            roster: self.tip.roster.number,
            blocks: self.tip.blocks,
            links: links.collect(),
            closed: self.cut.closed().collect(),
            seams: self.cut.seams().collect(),
        }
    }

    /// None before the first block.
    pub fn certificate(&self) -> Option<&Certificate> {
        self.certificate.as_ref()
    }

    /// The clerks who make the next block. None if `roster` is too old to name them, or restarts the tape elsewhere.
    pub fn bench(&self, roster: &Roster) -> Option<Bench> {
        match restarts(roster, self.tip.committee).next() {
            Some((committee, end)) => Bench::of(roster, committee).filter(|_| end == self.tip.place()),
            None => Bench::of(roster, self.tip.term().1),
        }
    }

    /// Checks the stretch and appends it. Returns the blocks that were new.
    pub fn append<'a, S: Suite>(
        &mut self,
        certified: &'a Certified,
        roster: &Roster,
    ) -> Result<&'a [Block], Rejection> {
        if self.unseen(certified)?.is_empty() {
            return Ok(&[]);
        }
        let tip = certified.tip();
        if tip.committee > roster.number() {
            return Err(Rejection::RosterBehind);
        }
        let is_in_office = tip.committee == self.tip.term().1
            || restarts(roster, self.tip.committee).any(|it| it == (tip.committee, self.tip.place()));
        let bench = Bench::of(roster, tip.committee).filter(|_| {
            is_in_office && tip.epoch == self.tip.epoch_of(tip.committee) && !tip.is_given_up(roster)
        });
        if !tip.ends(&certified.blocks)
            || !bench.is_some_and(|it| certified.certificate.is_signed_by::<S>(&it))
        {
            let is_other =
                self.unseen(certified)?[0].parent != self.tip.hash && certified.is_genuine::<S>(roster);
            return Err(if is_other { Rejection::Fork } else { Rejection::Uncertified });
        }
        self.replay(certified)
    }

    /// Appends a stretch whose certificate has been checked before, such as one from this node's own disk.
    pub fn replay<'a>(&mut self, certified: &'a Certified) -> Result<&'a [Block], Rejection> {
        let blocks = self.unseen(certified)?;
        let Some(first) = blocks.first() else { return Ok(blocks) };
        if first.parent != self.tip.hash {
            return Err(Rejection::Fork);
        }
        blocks.iter().for_each(|block| self.cut.advance(block));
        self.tip = certified.tip().clone();
        self.certificate = Some(certified.certificate.clone());
        Ok(blocks)
    }

    fn unseen<'a>(&self, certified: &'a Certified) -> Result<&'a [Block], Rejection> {
        let wanted = certified.tip().blocks.saturating_sub(self.tip.blocks);
        let first = (certified.blocks.len() as u64).checked_sub(wanted).ok_or(Rejection::Gap)?;
        Ok(&certified.blocks[first as usize..])
    }

    /// Whether a node with no tape may start from this checkpoint. The roster's present clerks are believed, and those who
    /// hand over to them. Of earlier ones a third must have signed with keys that still hold, since the rest may be in
    /// anybody's hands by now.
    pub fn is_genuine<S: Suite>(&self, roster: &Roster) -> bool {
        let is_recent = roster.committees().iter().rev().take(2).any(|it| it.from == self.tip.committee);
        let is_believed = |it: &Certificate| {
            it.is_genuine::<S>(roster) && (is_recent || it.is_signed_by_present_keys::<S>(roster))
        };
        self.own_certificate().is_some_and(is_believed)
    }

    /// See [`Certificate::is_plausible`].
    pub fn is_plausible<S: Suite>(&self, roster: &Roster) -> bool {
        self.own_certificate().is_some_and(|it| it.is_plausible::<S>(roster))
    }

    /// Its certificate, if that is of this very tip and cut.
    fn own_certificate(&self) -> Option<&Certificate> {
        self.certificate().filter(|it| *it.tip() == self.tip && self.cut.hash() == self.tip.cut)
    }

    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    /// Checks only the form.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        decode(bytes)
    }
}
