//! Signs each change to a venue that has run, as its signers would.

use evencast_proto::SecretKey;
use evencast_roster::{Amendment, Chain, Change, Founding, Signers, Terms};
use evencast_types::Roster;

/// Its keys are fixed, so every machine of a lab makes the same rosters.
pub struct Notary {
    chain: Chain,
}

fn secrets() -> [SecretKey; 3] {
    [1, 2, 3].map(|byte| SecretKey::from_bytes([byte; 32]))
}

impl Notary {
    /// Names signers in a venue that has run on `first`. That makes roster 1, which changes nothing else.
    pub fn found(first: &Roster) -> anyhow::Result<Self> {
        let signers = Signers { threshold: 2, keys: secrets().map(|secret| secret.public().into()).into() };
        let mut this = Self { chain: Chain::found(Terms::new(first, signers, Founding::Signed)) };
        this.enact(Vec::new()).map(|()| this)
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn roster(&self) -> Roster {
        self.chain.terms().roster()
    }

    pub fn enact(&mut self, change: Vec<Change>) -> anyhow::Result<()> {
        let (number, previous) = (self.chain.number() + 1, self.chain.digest());
        let mut amendment = Amendment { number, previous, change, signed: Vec::new() };
        secrets()[..if self.chain.is_draft() { 3 } else { 2 }].iter().for_each(|it| amendment.sign(it));
        Ok(self.chain.amend(&amendment)?)
    }

    /// Enacts the roster that has the members and the sites of `next`.
    pub fn follow(&mut self, next: &Roster) -> anyhow::Result<()> {
        let terms = self.chain.terms();
        self.enact(terms.changes_to(&terms.with_members_of(next)).map_err(anyhow::Error::msg)?)
    }
}
