//! An engine's state after one block, and the orders in which firms attest it. See `journal/starting-an-engine-late.md`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;
use std::{fmt, fs};

use evencast_types::{NodeId, WriterName};
use hex::FromHex;
use sha2::{Digest, Sha256};

use crate::{
    Block, BlockHash, Connection, Error, EvidenceError, Membership, Message, Prefixes, Request, Selection,
    Tape, TapeMessage, TapeOrder, Target, Wanted,
};

/// An engine's name follows the rules for a writer's.
pub type EngineName = WriterName;

/// So many of an engine's newest snapshots stay in a folder.
const KEPT: usize = 8;
/// A draft of this age was left by a crash.
const DEAD_DRAFT: Duration = Duration::from_secs(3600);
/// The search reads this many of the last blocks, and then twice as many before those, up to about two busy hours.
const FIRST_SEARCHED: u64 = 128;
const MOST_SEARCHED: u64 = 1 << 17;
/// The search keeps so many of each member's attestations, by the highest blocks. Only the clerks' count.
const KEPT_OF_A_CLERK: usize = 1024;
const KEPT_OF_ANOTHER: usize = 16;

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

/// Another replica may have deleted the file.
fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl Snapshot {
    /// `bytes` are the engine's state after the block with that number and hash. Every replica must make the same.
    pub fn new(engine: EngineName, block: u64, hash: BlockHash, bytes: Vec<u8>) -> Self {
        let name = SnapshotName { engine, sha256: Sha256::digest(&bytes).into() };
        Self { attestation: Attestation { block, hash, name }, bytes }
    }

    /// Writes it where an archive serves it from, and deletes the engine's older ones. Replicas may share the folder.
    pub fn keep(&self, folder: &Path) -> io::Result<()> {
        let name = self.attestation.name;
        let draft = folder.join(format!("{}.{:016x}.draft", name.engine, rand::random::<u64>()));
        let mut file = fs::File::create(&draft)?;
        file.write_all(&self.bytes)
            .and_then(|()| file.sync_all())
            .and_then(|()| fs::rename(&draft, folder.join(name.to_string())))
            .inspect_err(|_| drop(fs::remove_file(&draft)))?;
        let (mut own, ending, beginning) =
            (Vec::new(), format!(".{}", name.engine), format!("{}.", name.engine));
        for entry in fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()? {
            let Ok(file_name) = entry.file_name().into_string() else { continue };
            let Some(modified) = unless_gone(entry.metadata().and_then(|it| it.modified()))? else {
                continue;
            };
            let is_a_draft = file_name.starts_with(&beginning) && file_name.ends_with(".draft");
            if file_name.get(64..) == Some(&ending) {
                own.push((modified, entry.path()));
            } else if is_a_draft && modified.elapsed().is_ok_and(|age| age > DEAD_DRAFT) {
                unless_gone(fs::remove_file(entry.path()))?;
            }
        }
        own.sort();
        own.iter().rev().skip(KEPT).try_for_each(|it| unless_gone(fs::remove_file(&it.1)).map(drop))
    }

    /// The newest that over a third of the clerks attest, and that the target has. None if they attest none lately.
    pub async fn restore(target: &Target, engine: EngineName) -> Result<Option<Self>, RestoreError> {
        let (mut search, mut tried) = (Attestations::begin(target, engine).await?, BTreeSet::new());
        while search.read_earlier().await? {
            for attestation in search.trusted().into_iter().rev().filter(|&it| tried.insert(it)) {
                if let Some(snapshot) = Self::fetch(target, attestation).await? {
                    return Ok(Some(snapshot));
                }
            }
        }
        tried.last().map_or(Ok(None), |it| Err(RestoreError::NotKept(it.block)))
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

/// One engine's attestations, as far back as the tape has been read from its end.
pub struct Attestations {
    target: Target,
    prefixes: Prefixes,
    /// By the newest roster.
    pub clerks: Vec<NodeId>,
    /// Who has attested each. One is dropped once the search has come to its block, and that has another hash.
    pub found: BTreeMap<Attestation, BTreeSet<NodeId>>,
    by_member: BTreeMap<NodeId, BTreeSet<Attestation>>,
    /// The blocks that are yet to be read, and how many of them come next.
    unread: std::ops::Range<u64>,
    stride: u64,
}

impl Attestations {
    pub async fn begin(target: &Target, engine: EngineName) -> Result<Self, RestoreError> {
        let (end, asked) = (Tape::connect(target.clone(), None).await?.cursor(), target.clone());
        let roster = tokio::task::spawn_blocking(move || Membership::fetch(&asked, None)).await;
        Ok(Self {
            target: target.clone(),
            prefixes: Prefixes::new([format!("{}{engine} ", Attestation::PREFIX)]).expect("it is short"),
            clerks: roster.map_err(|_| Error::Ended)??.clerks,
            found: BTreeMap::new(),
            by_member: BTreeMap::new(),
            unread: end.saturating_sub(MOST_SEARCHED)..end,
            stride: FIRST_SEARCHED,
        })
    }

    /// False if nothing was left to read.
    pub async fn read_earlier(&mut self) -> Result<bool, Error> {
        while !self.unread.is_empty() {
            let from = self.unread.end.saturating_sub(self.stride).max(self.unread.start);
            match self.read(from).await {
                Err(Error::TooOld { first }) if first > from => self.unread.start = first,
                outcome => {
                    (self.unread.end, self.stride) = (from, 2 * self.stride);
                    return outcome.map(|()| true);
                }
            }
        }
        Ok(false)
    }

    async fn read(&mut self, from: u64) -> Result<(), Error> {
        let selection = Selection { since: None, prefixes: self.prefixes.clone() };
        let mut tape = Tape::select(self.target.clone(), Some(from), selection).await?;
        let mut hashes = BTreeMap::new();
        while tape.cursor() < self.unread.end {
            let block = tape.next().await?;
            hashes.insert(block.number, block.hash);
            for order in block.orders {
                if let Some(attestation) = Attestation::in_order(&order).filter(|it| it.block < block.number)
                {
                    self.add(order.publisher, attestation);
                }
            }
        }
        // The signers may have given the attested block up, and the tape then has another of that number.
        self.found.retain(|it, _| hashes.get(&it.block).is_none_or(|hash| *hash == it.hash));
        for own in self.by_member.values_mut() {
            own.retain(|it| self.found.contains_key(it));
        }
        Ok(())
    }

    fn add(&mut self, member: NodeId, attestation: Attestation) {
        let most = if self.clerks.contains(&member) { KEPT_OF_A_CLERK } else { KEPT_OF_ANOTHER };
        let own = self.by_member.entry(member).or_default();
        own.insert(attestation);
        self.found.entry(attestation).or_default().insert(member);
        if own.len() > most
            && let Some(Entry::Occupied(mut by)) = own.pop_first().map(|oldest| self.found.entry(oldest))
        {
            by.get_mut().remove(&member);
            if by.get().is_empty() {
                by.remove();
            }
        }
    }

    pub fn clerks_for(&self, attestation: &Attestation) -> usize {
        self.found.get(attestation).map_or(0, |by| self.clerks.iter().filter(|it| by.contains(it)).count())
    }

    /// The oldest comes first. An honest clerk is among those that attest each. Two for one block show that honest
    /// engines differ, and neither is trusted then. So none is until the search has come back to its block.
    pub fn trusted(&self) -> Vec<Attestation> {
        let read = self.found.keys().filter(|it| it.block >= self.unread.end);
        let backed = Vec::from_iter(read.filter(|it| 3 * self.clerks_for(it) > self.clerks.len()));
        backed.chunk_by(|a, b| a.block == b.block).filter(|it| it.len() == 1).map(|it| *it[0]).collect()
    }
}

#[test]
fn a_members_attestations_displace_only_its_own() {
    let name = SnapshotName { engine: "book".parse().unwrap(), sha256: [1; 32] };
    let after = |block| Attestation { block, hash: BlockHash([2; 32]), name };
    let mut search = Attestations {
        target: Target::new("unix:none".parse().unwrap()),
        prefixes: Prefixes::default(),
        clerks: (1..=4).map(NodeId).collect(),
        found: BTreeMap::new(),
        by_member: BTreeMap::new(),
        unread: 0..0,
        stride: 0,
    };
    for (member, blocks) in [(1, 1..2), (2, 1..2), (4, 1..9000), (5, 9000..20_000)] {
        for block in blocks {
            search.add(NodeId(member), after(block));
        }
    }
    assert_eq!(
        (search.trusted(), search.found.len()),
        (vec![after(1)], 1 + KEPT_OF_A_CLERK + KEPT_OF_ANOTHER)
    );
}
