//! A venue's rosters from the first to the newest.

use serde::{Deserialize, Serialize};

use crate::amendment::Amendment;
use crate::change::{Change, MAX_SIGNERS, Signers};
use crate::rotation::Rotation;
use crate::signature::{Digest, Key};
use crate::site_faults::site_faults;
use crate::terms::{Fault, Founding, Terms};

/// As JSON, with its signatures. It holds 4,000 admissions, each with all that can be said of its site.
pub const MAX_AMENDMENT_BYTES: usize = 4 << 20;
/// Of all the old signers and all the new.
const MOST_SIGNATURE_BYTES: usize = 2 * MAX_SIGNERS * 256;

/// What follows the founding in a venue file, not yet checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub amendment: Vec<Amendment>,
    /// Changes of key that members made by themselves under release 0.2.0. They are read from files, and never sent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rotation: Vec<Rotation>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("roster {number} does not follow roster {newest} as it is here, which may have been edited")]
    Detached { number: u32, newest: u32 },
    #[error("roster {number} has {signed} of the {threshold} signatures that it needs")]
    Incomplete { number: u32, signed: usize, threshold: u8 },
    #[error("the new signer {key} must sign roster {number} too, to prove that somebody holds that key")]
    Unproven { number: u32, key: Key },
    #[error(
        "the signers have signed two rosters numbered {number}; this node keeps the one that it saw first, until it is \
         started without the rosters.toml in its data directory; but one whose clerks have made blocks must stand, \
         and so must the longer chain until the signers have made the other as long"
    )]
    Forked { number: u32 },
    #[error("roster {number} is not valid: {cause}")]
    Invalid {
        number: u32,
        /// The place of the change that is at fault, if it is one change.
        change: Option<usize>,
        cause: String,
    },
    #[error(
        "a peer offers roster {number}, but too few members answer for it; if it is the true one, put it in this \
         node's venue file"
    )]
    Unbacked { number: u32 },
    #[error("{0}")]
    Rotation(String),
}

impl Refusal {
    /// Whether it proves that signers have done wrong. Anyone can send the other kinds.
    pub fn is_proof(&self) -> bool {
        matches!(self, Self::Forked { .. })
    }

    /// Of the roster that was refused.
    pub fn number(&self) -> Option<u32> {
        match *self {
            Self::Detached { number, .. }
            | Self::Incomplete { number, .. }
            | Self::Unproven { number, .. }
            | Self::Forked { number }
            | Self::Invalid { number, .. }
            | Self::Unbacked { number } => Some(number),
            Self::Rotation(_) => None,
        }
    }

    fn invalid(number: u32, fault: impl Into<Fault>) -> Self {
        let Fault { change, cause } = fault.into();
        Self::Invalid { number, change, cause }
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
    /// See [`History::rotation`]. The next proposal holds them.
    unnumbered: Vec<Rotation>,
    /// The same as `signed`, with those rotations.
    current: Terms,
}

impl Chain {
    pub fn found(founding: Terms) -> Self {
        Self {
            links: vec![(founding.founding_digest(), founding.signers().clone())],
            amendments: Vec::new(),
            signed: founding.clone(),
            unnumbered: Vec::new(),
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

    /// Its founding is yet to be signed, so no node may run it.
    pub fn is_draft(&self) -> bool {
        self.founding.founding() == Founding::Signed && self.amendments.is_empty()
    }

    pub fn number(&self) -> u32 {
        self.amendments.len() as u32
    }

    /// It covers every roster up to the newest.
    pub fn digest(&self) -> Digest {
        self.links[self.amendments.len()].0
    }

    pub(crate) fn digest_of(&self, number: u32) -> Option<Digest> {
        self.links.get(number as usize).map(|(digest, _)| *digest)
    }

    pub fn holds(&self, amendment: &Amendment) -> bool {
        self.digest_of(amendment.number) == Some(amendment.digest())
    }

    /// Whether it has every roster of `other`, and more.
    pub fn extends(&self, other: &Self) -> bool {
        other.number() < self.number() && self.digest_of(other.number()) == Some(other.digest())
    }

    /// It covers all that a node believes.
    pub fn fingerprint(&self) -> Digest {
        let mut steps: Vec<_> = self.unnumbered.iter().map(Rotation::step).collect();
        steps.sort_unstable();
        Digest::of("evencast fingerprint 1", &(self.digest(), steps))
    }

    /// The terms in force.
    pub fn terms(&self) -> &Terms {
        &self.current
    }

    pub fn amendments(&self) -> &[Amendment] {
        &self.amendments
    }

    pub fn history(&self) -> History {
        History { amendment: self.amendments.clone(), rotation: self.unnumbered.clone() }
    }

    /// The unsigned amendment that has the effect of these changes, with none that a later one undoes.
    pub fn propose(&self, changes: Vec<Change>) -> Result<Amendment, Refusal> {
        let number = self.number() + 1;
        let making = |change| Amendment { number, previous: self.digest(), change, signed: Vec::new() };
        let mut rotations: Vec<_> =
            self.unnumbered.iter().map(|&rotation| Change::Rotate { rotation }).collect();
        let (asked, others): (Vec<_>, _) =
            changes.into_iter().partition(|it| matches!(it, Change::Rotate { .. }));
        for change in asked {
            if !rotations.contains(&change) {
                rotations.push(change);
            }
        }
        let target = self.preview(&making([rotations.clone(), others].concat()))?;
        let rest = self.amended(&making(rotations.clone()))?.changes_to(&target);
        let amendment = making([rotations, rest.map_err(|cause| Refusal::invalid(number, cause))?].concat());
        check_size(&amendment, MAX_AMENDMENT_BYTES - MOST_SIGNATURE_BYTES)?;
        self.preview(&amendment).map(|_| amendment)
    }

    /// The terms that a proposal would set, whoever has signed it so far.
    pub fn preview(&self, amendment: &Amendment) -> Result<Terms, Refusal> {
        let terms = self.amended(amendment)?;
        // It is no rule of the terms, since a signed chain may hold such a change already.
        for (place, change) in amendment.change.iter().enumerate() {
            if let Some(key) = change.new_key().filter(|&key| terms.has_ended_before_founding(key)) {
                let cause = format!("the key {key} ended before the founding, and a key never comes back");
                return Err(Refusal::invalid(amendment.number, Fault { change: Some(place), cause }));
            }
        }
        let before = self.signed.roster();
        // A node that cannot read the roster would never learn of the switch that tells it to stop.
        for (place, change) in amendment.change.iter().enumerate() {
            if let Some(wire) = change.least_wire().filter(|&it| !before.wire().is_in_force(it, u64::MAX)) {
                let cause = format!(
                    "switch to wire {wire} in one roster, and list inlets or name providers or shares in a later one, once \
                     that wire is in force"
                );
                return Err(Refusal::invalid(amendment.number, Fault { change: Some(place), cause }));
            }
        }
        let old = site_faults(&before);
        match site_faults(&terms.roster()).into_iter().find(|fault| !old.contains(fault)) {
            Some(fault) => Err(Refusal::invalid(amendment.number, fault.cause)),
            None => Ok(terms),
        }
    }

    /// All that a signature on the amendment answers for. For a founding, that is the whole first roster.
    pub fn under_review(&self, amendment: &Amendment) -> Amendment {
        let mut founding = if self.is_draft() { self.founding.as_changes() } else { Vec::new() };
        let reseeds = |change: &Change| matches!(change, Change::Reseed { .. });
        founding.retain(|change| !reseeds(change) || !amendment.change.iter().any(reseeds));
        Amendment { change: [founding, amendment.change.clone()].concat(), ..amendment.clone() }
    }

    /// The signers that a proposal names for the first time. Each must sign it, or one mistyped key could freeze the venue.
    pub fn new_signers(&self, amendment: &Amendment) -> Vec<Key> {
        let present = &self.signed.signers().keys;
        let named = amendment.change.iter().rev().find_map(|change| match change {
            Change::SetSigners { signers } => Some(&signers.keys),
            _ => None,
        });
        let named = named.unwrap_or(present).iter().copied();
        named.filter(|key| self.is_draft() || !present.contains(key)).collect()
    }

    /// As `amend`, for a roster that is being made now. It is held to the rules that release 0.2.0 lacked, whenever
    /// the venue was founded.
    pub fn enact(&mut self, amendment: &Amendment) -> Result<(), Refusal> {
        let amendment = &amendment.cleaned();
        self.preview(amendment)?;
        self.endorsers(amendment)?;
        self.check_new_signers(amendment)?;
        self.check_nothing_disowned(amendment)?;
        self.amend(amendment)
    }

    /// Takes in what is new, and returns the first refusal. What came before it stands.
    pub fn merge(&mut self, history: &History) -> Result<(), Refusal> {
        self.extend(&history.amendment)?;
        let outcomes: Vec<_> = history.rotation.iter().map(|it| self.take_unnumbered(it)).collect();
        outcomes.into_iter().collect()
    }

    /// As `amend` for each. Building a roster takes long in a large venue, so only the last is built, unless that fails.
    pub fn extend(&mut self, amendments: &[Amendment]) -> Result<(), Refusal> {
        let Some((last, earlier)) = amendments.split_last() else { return Ok(()) };
        if last.number > self.number().saturating_add(1) && earlier.iter().all(|it| it.number < last.number) {
            let mut quick = self.clone();
            if earlier
                .iter()
                .try_for_each(|it| quick.pass_through(it))
                .and_then(|()| quick.amend(last))
                .is_ok()
            {
                *self = quick;
                return Ok(());
            }
        }
        amendments.iter().try_for_each(|amendment| self.amend(amendment))
    }

    /// It leaves the chain unfit for use, until `amend` has taken a later roster.
    fn pass_through(&mut self, amendment: &Amendment) -> Result<(), Refusal> {
        let Some(amendment) = self.endorsed(amendment)? else { return Ok(()) };
        self.check_form(&amendment)?;
        let (founding, number) = (self.founding_digest(), amendment.number);
        self.signed.apply_all(founding, &amendment).map_err(|it| Refusal::invalid(number, it))?;
        self.link(amendment);
        Ok(())
    }

    pub fn amend(&mut self, amendment: &Amendment) -> Result<(), Refusal> {
        let Some(amendment) = self.endorsed(amendment)? else { return Ok(()) };
        self.signed = self.amended(&amendment)?;
        self.link(amendment);
        self.current = self.signed.clone();
        // Those that it holds, or has overruled, no longer apply.
        std::mem::take(&mut self.unnumbered).iter().for_each(|it| drop(self.take_unnumbered(it)));
        Ok(())
    }

    fn link(&mut self, amendment: Amendment) {
        self.links.push((amendment.digest(), self.signed.signers().clone()));
        self.amendments.push(amendment);
    }

    /// The amendment with only the signatures that count, if they are enough. None if the chain has it already.
    fn endorsed(&self, amendment: &Amendment) -> Result<Option<Amendment>, Refusal> {
        if self.holds(amendment) {
            return Ok(None);
        }
        let mut keys = self.endorsers(amendment)?;
        if self.founding.founding() == Founding::Signed {
            self.check_new_signers(amendment)?;
        }
        keys.extend(amendment.signed_by(&self.new_signers(amendment)));
        keys.sort_unstable();
        keys.dedup();
        // Whoever passed it on may have padded it with signatures that count for nothing.
        let signed = keys.iter().filter_map(|key| amendment.endorsement(key).copied()).collect();
        Ok(Some(Amendment { signed, ..amendment.clone() }))
    }

    /// The signers who have signed it, if they are enough to make it the next roster.
    pub(crate) fn endorsers(&self, amendment: &Amendment) -> Result<Vec<Key>, Refusal> {
        let number = amendment.number;
        let before = (number as usize).checked_sub(1).and_then(|before| self.links.get(before));
        let Some((_, signers)) = before.filter(|(previous, _)| *previous == amendment.previous) else {
            return Err(Refusal::Detached { number, newest: self.number() });
        };
        let (keys, threshold) = (amendment.cleanly_signed_by(&signers.keys), signers.threshold);
        if keys.len() < threshold.into() {
            return Err(Refusal::Incomplete { number, signed: keys.len(), threshold });
        }
        if number <= self.number() { Err(Refusal::Forked { number }) } else { Ok(keys) }
    }

    /// A key that a member took by itself has signed orders. If no roster ever lists it, they are evidence of nothing.
    fn check_nothing_disowned(&self, amendment: &Amendment) -> Result<(), Refusal> {
        let is_overruled = |rotation: &&Rotation| {
            let holds = |it: &Change| matches!(it, Change::Rotate { rotation: held } if held.step() == rotation.step());
            let ends = |it: &Change| matches!(*it, Change::Remove { id } | Change::ReplaceKey { id, .. } if id == rotation.member);
            amendment.change.iter().any(ends) && !amendment.change.iter().any(holds)
        };
        self.unnumbered.iter().find(is_overruled).map_or(Ok(()), |Rotation { member, .. }| {
            let cause =
                format!("node {member} has changed its key since this was proposed; propose it again");
            Err(Refusal::invalid(amendment.number, cause))
        })
    }

    fn check_new_signers(&self, amendment: &Amendment) -> Result<(), Refusal> {
        let new = self.new_signers(amendment);
        let proven = amendment.signed_by(&new);
        let unproven = new.into_iter().find(|key| !proven.contains(key));
        unproven.map_or(Ok(()), |key| Err(Refusal::Unproven { number: amendment.number, key }))
    }

    fn amended(&self, amendment: &Amendment) -> Result<Terms, Refusal> {
        self.check_form(amendment)?;
        let terms = self.signed.amended(self.founding_digest(), amendment);
        terms.map_err(|fault| Refusal::invalid(amendment.number, fault))
    }

    fn check_form(&self, amendment: &Amendment) -> Result<(), Refusal> {
        let number = amendment.number;
        if number != self.number() + 1 || amendment.previous != self.digest() {
            return Err(Refusal::Detached { number, newest: self.number() });
        }
        check_size(amendment, MAX_AMENDMENT_BYTES)
    }

    fn take_unnumbered(&mut self, rotation: &Rotation) -> Result<(), Refusal> {
        if self.founding.founding() == Founding::Signed {
            return Err(Refusal::Rotation("in this venue only the signers can change a key".into()));
        }
        if self.unnumbered.iter().all(|it| it.step() != rotation.step()) {
            let (founding, number) = (self.founding_digest(), self.number() + 1);
            self.current.rotate(founding, number, rotation).map_err(Refusal::Rotation)?;
            self.unnumbered.push(*rotation);
        }
        Ok(())
    }
}

fn check_size(amendment: &Amendment, most_bytes: usize) -> Result<(), Refusal> {
    if amendment.to_json().len() <= most_bytes {
        return Ok(());
    }
    let cause =
        format!("with its signatures it is over {} MiB; make its changes in two", MAX_AMENDMENT_BYTES >> 20);
    Err(Refusal::invalid(amendment.number, cause))
}
