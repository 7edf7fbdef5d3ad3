//! What it costs to open letters. Anybody can send one, and none may crowd out those of another kind of writer.

use std::collections::BTreeMap;

use evencast_batch::crypto::Tag;
use evencast_batch::{Production, SecretKey, Suite};
use evencast_types::PublicKey;
use rand::Rng;

use super::Contact;
use crate::chain::Chain;

/// Letters that are read in a round, for known keys and for strangers, and pieces that are served. Each key that a recall
/// has written to may answer as often.
const BUDGET: u32 = 256;

#[derive(Default)]
pub(super) struct Budget {
    spent: u32,
    /// What was asked for in this round, and in the last.
    came: u32,
    came_before: u32,
    /// The same by key, and how many keys asked in the last round.
    by_key: BTreeMap<PublicKey, u32>,
    keys_before: u32,
}

impl Budget {
    pub fn renew(&mut self) {
        *self = Self { came_before: self.came, keys_before: self.by_key.len() as u32, ..Self::default() };
    }

    /// In a flood it draws lots, so that a letter has its chance however late in the round it comes.
    pub fn admits(&mut self, cost: u32, rng: &mut impl Rng) -> bool {
        self.came = self.came.saturating_add(cost);
        let is_admitted =
            self.spent < BUDGET && (self.came_before <= BUDGET || rng.random_ratio(BUDGET, self.came_before));
        self.spent += if is_admitted { cost } else { 0 };
        is_admitted
    }

    /// The same for a key that has been proved. It has only its equal part of the lots.
    pub fn admits_from(&mut self, key: PublicKey, cost: u32, rng: &mut impl Rng) -> bool {
        let own = self.by_key.entry(key).or_default();
        let is_within_part = *own < BUDGET.div_ceil(self.keys_before.max(1));
        *own = own.saturating_add(cost);
        is_within_part && self.admits(cost, rng)
    }
}

pub(super) type Secret = [u8; 32];

pub(super) fn tag(secret: &Secret, text: &[u8]) -> Tag {
    *blake3::keyed_hash(secret, text).as_bytes().first_chunk().expect("a tag is shorter")
}

/// This node's key, and the secrets that it has agreed with the keys that it knows.
pub(super) struct Secrets {
    own: SecretKey,
    /// Each is agreed when it is first needed.
    known: BTreeMap<PublicKey, Option<Secret>>,
}

impl Secrets {
    pub fn new(own: SecretKey) -> Self {
        Self { own, known: BTreeMap::new() }
    }

    pub fn own_key(&self) -> PublicKey {
        self.own.public()
    }

    pub fn follow(&mut self, chain: &Chain, posts: &[Contact]) {
        let keys = chain.terms().members().flat_map(|it| &it.keys).chain(posts.iter().map(|it| &it.key));
        self.known = keys.map(|key| (*key, self.known.get(key).copied().flatten())).collect();
    }

    pub fn knows(&self, key: &PublicKey) -> bool {
        self.known.contains_key(key)
    }

    pub fn with(&mut self, chain: &Chain, theirs: &PublicKey) -> Option<Secret> {
        let kept = self.known.get_mut(theirs);
        let secret = kept.as_deref().copied().flatten().or_else(|| {
            let shared = [Production::agree(&self.own, theirs)?, chain.founding_digest().0];
            Some(blake3::derive_key("evencast roster letter 1", shared.as_flattened()))
        })?;
        if let Some(kept) = kept {
            *kept = Some(secret);
        }
        Some(secret)
    }
}
