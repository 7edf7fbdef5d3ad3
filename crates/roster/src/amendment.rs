//! A roster after the first, and its signatures.

use evencast_proto::SecretKey;
use serde::{Deserialize, Serialize};

use crate::change::{Change, Signers};
use crate::signature::{Digest, Key, Signature};

/// One signer's signature on an amendment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    pub key: Key,
    signature: Signature,
}

/// A roster, as its difference from the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// The founding roster is number 0.
    pub number: u32,
    pub previous: Digest,
    pub change: Vec<Change>,
    #[serde(default)]
    pub signed: Vec<Endorsement>,
}

impl Amendment {
    /// It leaves out the signatures, so every set of signers makes the same roster.
    pub fn digest(&self) -> Digest {
        Digest::of("evencast roster amendment 1", &(self.number, self.previous, &self.change))
    }

    pub fn sign(&mut self, secret: &SecretKey) {
        let key = secret.public().into();
        self.signed.retain(|endorsement| endorsement.key != key);
        self.signed.push(Endorsement { key, signature: Signature::new(secret, self.digest()) });
    }

    /// Those of `signers` who have signed. It checks one signature for each of them at most.
    pub fn signed_by(&self, signers: &Signers) -> Vec<Key> {
        let digest = self.digest();
        let has_signed = |key: &Key| {
            self.signed.iter().find(|it| it.key == *key).is_some_and(|it| it.signature.holds(*key, digest))
        };
        signers.keys.iter().copied().filter(has_signed).collect()
    }
}
