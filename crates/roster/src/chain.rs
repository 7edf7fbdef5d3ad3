//! A venue's rosters from the first to the newest, with the rotations that members have made since.

use std::collections::BTreeMap;

use evencast_types::Roster;
use serde::{Deserialize, Serialize};

use crate::amendment::Amendment;
use crate::change::{Change, Signers};
use crate::rotation::Rotation;
use crate::signature::{Digest, Key};
use crate::terms::Terms;

/// As JSON, with its signatures. It holds about 400 admissions, each with its subnet.
pub const MAX_AMENDMENT_BYTES: usize = 128 << 10;
/// For one member, between two amendments. Each costs every node a change of roster.
const MAX_ROTATION_STEPS: usize = 16;

/// Amendments and rotations as they are kept and sent, not yet checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub amendment: Vec<Amendment>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rotation: Vec<Rotation>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("roster {number} does not follow roster {newest} as it is here")]
    Detached { number: u32, newest: u32 },
    #[error("roster {number} has {signed} of the {threshold} signatures that it needs")]
    Incomplete { number: u32, signed: usize, threshold: u8 },
    #[error(
        "the signers have signed two rosters numbered {number}; this node keeps the one that it saw first, until it is \
         started without the rosters.toml in its data directory"
    )]
    Forked { number: u32 },
    #[error("roster {number} is not valid: {cause}")]
    Invalid { number: u32, cause: String },
    #[error("{0}")]
    Rotation(String),
    #[error(
        "node {0}'s key has signed two different rotations, so it may be stolen; the signers can replace it"
    )]
    TwoRotations(u16),
}

impl Refusal {
    /// Whether it proves that a signer or a member has done wrong. Anyone can send the other kinds.
    pub fn is_proof(&self) -> bool {
        matches!(self, Self::Forked { .. } | Self::TwoRotations(_))
    }
}

#[derive(Clone, Debug)]
pub struct Chain {
    founding: Terms,
    amendments: Vec<Amendment>,
    /// For each roster, its digest and who may sign the next.
    links: Vec<(Digest, Signers)>,
    /// As the newest roster has them.
    signed: Terms,
    rotations: BTreeMap<u16, Vec<Rotation>>,
    /// The same with the rotations.
    current: Terms,
}

impl Chain {
    pub fn found(founding: Terms) -> Self {
        Self {
            links: vec![(founding.founding_digest(), founding.signers().clone())],
            amendments: Vec::new(),
            signed: founding.clone(),
            rotations: BTreeMap::new(),
            current: founding.clone(),
            founding,
        }
    }

    pub fn founding(&self) -> &Terms {
        &self.founding
    }

    pub fn founding_digest(&self) -> Digest {
        self.links[0].0
    }

    pub fn number(&self) -> u32 {
        self.amendments.len() as u32
    }

    pub fn digest(&self) -> Digest {
        self.links[self.amendments.len()].0
    }

    /// The terms in force.
    pub fn terms(&self) -> &Terms {
        &self.current
    }

    pub fn amendments(&self) -> &[Amendment] {
        &self.amendments
    }

    /// Those that no amendment has yet made final, by member.
    pub fn rotations(&self) -> impl Iterator<Item = &Rotation> {
        self.rotations.values().flatten()
    }

    /// Every step that `member` has taken, the oldest first.
    pub(crate) fn rotations_of(&self, member: u16) -> impl Iterator<Item = &Rotation> {
        let made_final = self.amendments.iter().flat_map(|it| &it.change).filter_map(|change| match change {
            Change::Rotate { rotation } => Some(rotation),
            _ => None,
        });
        made_final.chain(self.rotations()).filter(move |it| it.member == member)
    }

    /// For each roster that removed a member or replaced a key, its number and the keys as they stood before it.
    pub fn before_withdrawals(&self) -> impl Iterator<Item = (u32, Roster)> {
        let (founding, mut terms) = (self.founding_digest(), self.founding.clone());
        self.amendments.iter().filter_map(move |Amendment { number, change, .. }| {
            let next = terms.amended(founding, *number, change).expect("the chain has taken it");
            let before = std::mem::replace(&mut terms, next);
            change.iter().find(|it| matches!(it, Change::Remove { .. } | Change::ReplaceKey { .. }))?;
            let rotations = change.iter().take_while(|it| matches!(it, Change::Rotate { .. })).count();
            Some((*number, before.amended(founding, *number, &change[..rotations]).ok()?.roster()))
        })
    }

    pub fn history(&self) -> History {
        History { amendment: self.amendments.clone(), rotation: self.rotations().copied().collect() }
    }

    /// The unsigned amendment that leads to `target`. It also makes final as many rotations as fit.
    pub fn propose(&self, target: &Terms) -> Result<Amendment, Refusal> {
        let number = self.number() + 1;
        let wanted = self.current.changes_to(target).map_err(|cause| Refusal::Invalid { number, cause })?;
        let mut room = (MAX_AMENDMENT_BYTES * 3 / 4).saturating_sub(json_bytes(&wanted));
        let fits = |change: &Change| room.checked_sub(json_bytes(change)).map(|left| room = left).is_some();
        let rotations = self.rotations().map(|&rotation| Change::Rotate { rotation }).take_while(fits);
        let change = rotations.chain(wanted).collect();
        let amendment = Amendment { number, previous: self.digest(), change, signed: Vec::new() };
        self.preview(&amendment).map(|_| amendment)
    }

    /// The terms that the next roster would set, whoever has signed it so far.
    pub fn preview(&self, amendment: &Amendment) -> Result<Terms, Refusal> {
        let number = amendment.number;
        if number != self.number() + 1 || amendment.previous != self.digest() {
            return Err(Refusal::Detached { number, newest: self.number() });
        }
        if json_bytes(amendment) > MAX_AMENDMENT_BYTES {
            let cause = format!("it is over {} KiB; make its changes in two", MAX_AMENDMENT_BYTES >> 10);
            return Err(Refusal::Invalid { number, cause });
        }
        let terms = self.signed.amended(self.founding_digest(), number, &amendment.change);
        terms.map_err(|cause| Refusal::Invalid { number, cause })
    }

    /// Takes in what is new, and returns the first refusal, or a later one that is a proof. What came before a
    /// refused amendment stands, and so does every rotation that can.
    pub fn merge(&mut self, history: &History) -> Result<(), Refusal> {
        let mut outcome = history.amendment.iter().try_for_each(|amendment| self.amend(amendment));
        for rotation in &history.rotation {
            match self.rotate(rotation) {
                Err(refusal) if outcome.is_ok() || refusal.is_proof() => outcome = Err(refusal),
                _ => {}
            }
        }
        outcome
    }

    pub fn amend(&mut self, amendment: &Amendment) -> Result<(), Refusal> {
        let (number, digest) = (amendment.number, amendment.digest());
        let held = self.links.get(number as usize).map(|(held, _)| *held);
        if held == Some(digest) {
            return Ok(());
        }
        let before = (number as usize).checked_sub(1).and_then(|before| self.links.get(before));
        let Some((_, signers)) = before.filter(|(previous, _)| *previous == amendment.previous) else {
            return Err(Refusal::Detached { number, newest: self.number() });
        };
        let (keys, threshold) = (amendment.signed_by(signers), signers.threshold);
        if keys.len() < threshold.into() {
            return Err(Refusal::Incomplete { number, signed: keys.len(), threshold });
        }
        if held.is_some() {
            return Err(Refusal::Forked { number });
        }
        // Whoever passed it on may have padded it with signatures that count for nothing.
        let by = |key: &Key| amendment.signed.iter().find(|it| it.key == *key).copied();
        let amendment = Amendment { signed: keys.iter().filter_map(by).collect(), ..amendment.clone() };
        self.signed = self.preview(&amendment)?;
        self.links.push((digest, self.signed.signers().clone()));
        self.amendments.push(amendment);
        self.current = self.signed.clone();
        // Those that it has made final, or overruled, no longer apply.
        std::mem::take(&mut self.rotations)
            .values()
            .flatten()
            .for_each(|rotation| drop(self.rotate(rotation)));
        Ok(())
    }

    pub fn rotate(&mut self, rotation: &Rotation) -> Result<(), Refusal> {
        let (founding, member) = (self.founding_digest(), rotation.member);
        let earlier = self.rotations.get(&member).map_or(&[][..], Vec::as_slice);
        if earlier.iter().any(|it| it.step() == rotation.step()) {
            return Ok(());
        }
        let is_rival = |it: &Rotation| it.from == rotation.from && it.to != rotation.to;
        if !rotation.finishes() && earlier.iter().any(is_rival) && rotation.is_signed(founding) {
            return Err(Refusal::TwoRotations(member));
        }
        if earlier.len() >= MAX_ROTATION_STEPS {
            let most = MAX_ROTATION_STEPS / 2;
            return Err(Refusal::Rotation(format!(
                "node {member} has changed its key {most} times since the last roster"
            )));
        }
        self.current.rotate(founding, rotation).map_err(Refusal::Rotation)?;
        self.rotations.entry(member).or_default().push(*rotation);
        Ok(())
    }
}

pub(crate) fn json_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("every key is a string").len()
}
