//! What it costs to open letters. Anybody can send one, and none may crowd out those of another kind of writer.

use std::collections::BTreeMap;

use evencast_batch::crypto::Tag;
use evencast_batch::{Production, SecretKey, Suite};
use evencast_types::PublicKey;
use rand::Rng;

use super::Contact;
use crate::chain::Chain;

/// Letters that are read or served in a round, for known keys, for strangers, and for the answers to each recall.
const BUDGET: u32 = 256;

#[derive(Default)]
pub(super) struct Budget {
    spent: u32,
    /// The letters of this round, and of the last.
    came: u32,
    came_before: u32,
}

impl Budget {
    pub fn renew(&mut self) {
        *self = Self { came_before: self.came, ..Self::default() };
    }

    /// In a flood it draws lots, so that a letter has its chance however late in the round it comes.
    pub fn admits(&mut self, rng: &mut impl Rng) -> bool {
        self.came = self.came.saturating_add(1);
        let is_admitted =
            self.spent < BUDGET && (self.came_before <= BUDGET || rng.random_ratio(BUDGET, self.came_before));
        self.spent += u32::from(is_admitted);
        is_admitted
    }

    pub fn spend(&mut self) {
        self.spent += 1;
    }
}

/// This node's key, and the secrets that it has agreed with the keys that it knows.
pub(super) struct Secrets {
    own: SecretKey,
    /// Each is agreed when it is first needed.
    known: BTreeMap<PublicKey, Option<[u8; 32]>>,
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

    pub fn tag(&mut self, chain: &Chain, theirs: &PublicKey, text: &[u8]) -> Option<Tag> {
        let kept = self.known.get_mut(theirs);
        let secret = kept.as_deref().copied().flatten().or_else(|| {
            let shared = [Production::agree(&self.own, theirs)?, chain.founding_digest().0];
            Some(blake3::derive_key("evencast roster letter 1", shared.as_flattened()))
        })?;
        if let Some(kept) = kept {
            *kept = Some(secret);
        }
        blake3::keyed_hash(&secret, text).as_bytes().first_chunk().copied()
    }
}
