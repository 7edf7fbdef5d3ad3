//! An engine's state after one block, and the orders in which firms attest it. See `journal/starting-an-engine-late.md`.

mod folder;
mod search;

use std::collections::BTreeSet;
use std::path::Path;
use std::{fmt, io};

use evencast_types::{NodeId, WriterName};
use hex::FromHex;
use sha2::{Digest, Sha256};

use self::folder::{Folder, Label};
pub use self::search::Attestations;
use self::search::MOST_SEARCHED;
use crate::{
    Block, BlockHash, Connection, Error, EvidenceError, Message, Request, TapeMessage, TapeOrder, Target,
    Wanted,
};

/// An engine's name follows the rules for a writer's.
pub type EngineName = WriterName;

/// Names a snapshot's bytes, and the file that has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotName {
    pub engine: EngineName,
    pub sha256: [u8; 32],
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", hex::encode(self.sha256), self.engine)
    }
}

/// A firm's word that its engine had this state after this block. It is published as an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attestation {
    pub block: u64,
    pub hash: BlockHash,
    pub name: SnapshotName,
}

impl Attestation {
    /// A node takes an order that begins so only from a token with the scope `attest`.
    pub const PREFIX: &str = "\0evencast snapshot ";

    pub fn to_order(&self) -> String {
        let SnapshotName { engine, sha256 } = self.name;
        format!("{}{engine} {} {} {}", Self::PREFIX, self.block, self.hash, hex::encode(sha256))
    }

    /// None unless the order counts, and is just as [`Self::to_order`] writes it.
    pub fn in_order(order: &TapeOrder) -> Option<Self> {
        let text = str::from_utf8(order.bytes.strip_prefix(Self::PREFIX.as_bytes())?).ok()?;
        let [engine, block, hash, sha256] = Vec::from_iter(text.split(' ')).try_into().ok()?;
        let name = SnapshotName { engine: engine.parse().ok()?, sha256: FromHex::from_hex(sha256).ok()? };
        let it = Self { block: block.parse().ok()?, hash: BlockHash(FromHex::from_hex(hash).ok()?), name };
        (order.void.is_none() && it.to_order() == order.bytes).then_some(it)
    }

    /// The members that attest, in this later block, another state of the same engine after the same block.
    pub fn disputed_in(&self, block: &Block) -> BTreeSet<NodeId> {
        let subject = |it: &Self| (it.name.engine, it.block, it.hash);
        let differs = |it: Self| subject(&it) == subject(self) && it != *self;
        block
            .orders
            .iter()
            .filter(|it| Self::in_order(it).is_some_and(differs))
            .map(|it| it.publisher)
            .collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub attestation: Attestation,
    pub bytes: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(transparent)]
    Node(#[from] Error),
    #[error(transparent)]
    Roster(#[from] EvidenceError),
    #[error(
        "the clerks attest a snapshot at block {0}, but no node that was asked has it; an engine must keep its snapshots \
         in the folder `snapshots` of the archive's data directory"
    )]
    NotKept(u64),
}

#[derive(Debug, thiserror::Error)]
pub enum PruneError {
    #[error(transparent)]
    Search(#[from] RestoreError),
    #[error(transparent)]
    Folder(#[from] io::Error),
}

impl Snapshot {
    /// `bytes` are the engine's state after the block with that number and hash. Every replica must make the same.
    pub fn new(engine: EngineName, block: u64, hash: BlockHash, bytes: Vec<u8>) -> Self {
        let name = SnapshotName { engine, sha256: Sha256::digest(&bytes).into() };
        Self { attestation: Attestation { block, hash, name }, bytes }
    }

    /// Writes it where an archive serves it from. Replicas may share the folder. It deletes only those of the engine's
    /// snapshots that are too old for [`restore`](Self::restore), so call [`prune`](Self::prune) next.
    pub fn keep(&self, folder: &Path) -> io::Result<()> {
        let (mut folder, block) = (Folder::open(folder, self.attestation)?, self.attestation.block);
        folder.add(self.attestation, &self.bytes)?;
        folder
            .remove(folder.old(block).into_iter().filter(|it| it.block < block.saturating_sub(MOST_SEARCHED)))
    }

    /// Of the engine's snapshots up to this one, leaves the last eight and the newest that the clerks attest.
    pub async fn prune(&self, folder: &Path, target: &Target) -> Result<(), PruneError> {
        let Attestation { block, name, .. } = self.attestation;
        let mut folder = Folder::open(folder, self.attestation)?;
        if folder.old(block).iter().all(|it| it.is_spared) {
            return Ok(());
        }
        let mut search = Attestations::begin(target, name.engine).await?;
        // The target's tape may be behind the engine's.
        let old = folder.old(block.min(search.unread.end));
        let Some(first) = old.iter().find(|it| !it.is_spared).map(|it| it.block) else { return Ok(()) };
        while search.unread.end > first && search.read_earlier().await.map_err(RestoreError::from)? {
            if let Some(newest) = search.trusted().into_iter().rfind(|it| folder.has(it.name)) {
                let spared = Label { block: newest.block, name: newest.name, is_spared: true };
                if old.iter().any(|it| it.name == spared.name) {
                    folder.label(spared)?;
                }
                return Ok(folder.remove(old.into_iter().filter(|&it| it != spared))?);
            }
        }
        Ok(folder.remove(old.into_iter().filter(|it| !it.is_spared && it.block >= search.unread.end))?)
    }

    /// The newest that over a third of the clerks attest, and that the target has. None if they attest none lately.
    pub async fn restore(target: &Target, engine: EngineName) -> Result<Option<Self>, RestoreError> {
        let (mut search, mut tried) = (Attestations::begin(target, engine).await?, BTreeSet::new());
        while search.read_earlier().await? {
            for attestation in search.trusted().into_iter().rev().filter(|&it| tried.insert(it)) {
                if let Some(snapshot) = Self::fetch(&search.target, attestation).await? {
                    return Ok(Some(snapshot));
                }
            }
        }
        // An endpoint that is down may have what the others lack.
        let failure = search.silence.map(RestoreError::from);
        failure.or(tried.last().map(|it| RestoreError::NotKept(it.block))).map_or(Ok(None), Err)
    }

    /// From the first node that has the right bytes. It fails only if none answers.
    async fn fetch(target: &Target, attestation: Attestation) -> Result<Option<Self>, Error> {
        let mut outcome = Err(Error::Ended);
        for node in target.each() {
            let Attestation { block, hash, name } = attestation;
            match download(&node, name)
                .await
                .map(|it| it.map(|bytes| Self::new(name.engine, block, hash, bytes)))
            {
                Ok(Some(snapshot)) if snapshot.attestation == attestation => return Ok(Some(snapshot)),
                other => outcome = outcome.or(other.map(|_| None)),
            }
        }
        outcome
    }
}

async fn download(node: &Target, name: SnapshotName) -> Result<Option<Vec<u8>>, Error> {
    let ((mut connection, _), mut whole) = (Connection::open(node).await?, Vec::new());
    connection.send(&Request::Copy(Wanted::Snapshot(name)));
    loop {
        match connection.receive().await? {
            Message::Tape(TapeMessage::Piece { more, bytes }) => {
                whole.extend_from_slice(&bytes);
                if !more {
                    return Ok(Some(whole));
                }
            }
            Message::Tape(TapeMessage::Unreadable { .. }) | Message::Invalid { .. } => return Ok(None),
            _ => {}
        }
    }
}
