//! How a proposal waits for its signers without taking a roster's number. See `journal/admitting-thousands.md`.
//!
//! A signature binds its signer to one roster of its number, so a half-signed change would hold up a revocation. An
//! approval binds nobody. Signers sign only once enough have approved, and none then has anything left to check.

use evencast_batch::SecretKey;
use serde::{Deserialize, Serialize};

use crate::amendment::Amendment;
use crate::chain::Chain;
use crate::change::Change;
use crate::signature::{Digest, Key, Signature};

/// One signer's word that it has reviewed some changes, and will sign them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub key: Key,
    /// The roster against which they were reviewed.
    after: Digest,
    signature: Signature,
}

impl Approval {
    pub fn new(amendment: &Amendment, secret: &SecretKey) -> Self {
        let signature = Signature::new(secret, digest(amendment.previous, &amendment.change));
        Self { key: secret.public().into(), after: amendment.previous, signature }
    }
}

fn digest(after: Digest, changes: &[Change]) -> Digest {
    Digest::of("evencast approval 1", &(after, changes))
}

impl Amendment {
    /// Whether it only revokes keys. Such a roster waits for no approvals.
    pub fn is_urgent(&self) -> bool {
        !self.change.is_empty() && self.change.iter().all(|it| matches!(it, Change::ReplaceKey { .. }))
    }
}

impl Change {
    /// The member that it removes, or whose key it revokes.
    fn expels(&self) -> Option<u16> {
        if let Self::Remove { id } | Self::ReplaceKey { id, .. } = *self { Some(id) } else { None }
    }

    fn names(&self, member: u16) -> bool {
        match self {
            Self::Move { id, .. } | Self::SetShare { id, .. } => *id == member,
            Self::Rotate { rotation } => rotation.member == member,
            Self::SetFirm { ids } | Self::SetClerks { ids } | Self::SetLenders { ids } => {
                ids.contains(&member)
            }
            _ => false,
        }
    }

    /// Whether a review of this change still holds once `other` has come before it.
    fn can_follow(&self, other: &Self) -> bool {
        match (self.expels(), other.expels()) {
            (Some(member), expelled) => expelled != Some(member),
            // The thief of a key may have asked for the change. And the tape may have gone on without that member.
            (None, Some(expelled)) => !self.names(expelled) && !matches!(self, Self::RestartTape { .. }),
            (None, None) => false,
        }
    }
}

impl Chain {
    /// The present signers whose approval of the amendment's changes still holds. A signature counts as one.
    pub fn approvers(&self, amendment: &Amendment, approvals: &[Approval]) -> Vec<Key> {
        let holds = |it: &Approval| {
            self.can_follow_all_since(it.after, &amendment.change)
                && it.signature.holds(it.key, digest(it.after, &amendment.change))
        };
        let signers = self.terms().signers().keys.iter().copied();
        let signed = amendment.signed_by(&self.terms().signers().keys);
        signers
            .filter(|key| signed.contains(key) || approvals.iter().any(|it| it.key == *key && holds(it)))
            .collect()
    }

    /// The number of the roster that has made just the amendment's changes since it was proposed, under its own number
    /// or [a later one](Self::renumbered).
    pub fn enacted_as(&self, amendment: &Amendment) -> Option<u32> {
        let before =
            amendment.number.checked_sub(1).filter(|&it| self.digest_of(it) == Some(amendment.previous))?;
        self.amendments()[before as usize..]
            .iter()
            .find(|it| it.change == amendment.change)
            .map(|it| it.number)
    }

    /// A proposal that a revocation or a removal has overtaken, or one of those that any roster has, as the next roster.
    /// It has no signatures.
    pub fn renumbered(&self, amendment: &Amendment) -> Option<Amendment> {
        let is_overtaken = amendment.previous != self.digest()
            && !amendment.change.is_empty()
            && self.enacted_as(amendment).is_none();
        // One that has all its signatures shows a fork.
        let is_fork = matches!(self.endorsers(amendment), Err(crate::Refusal::Forked { .. }));
        (is_overtaken && !is_fork && self.can_follow_all_since(amendment.previous, &amendment.change)).then(
            || {
                let (number, previous) = (self.number() + 1, self.digest());
                Amendment { number, previous, change: amendment.change.clone(), signed: Vec::new() }
            },
        )
    }

    fn can_follow_all_since(&self, roster: Digest, changes: &[Change]) -> bool {
        let number = (0..=self.number()).rfind(|&it| self.digest_of(it) == Some(roster));
        number.is_some_and(|number| {
            self.amendments()[number as usize..].iter().all(|since| {
                !since.change.is_empty()
                    && since.change.iter().all(|other| changes.iter().all(|it| it.can_follow(other)))
            })
        })
    }
}
