//! Reads one engine's attestations from the tape, from its end backwards.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use evencast_types::NodeId;
use tokio::time::timeout;

use super::{Attestation, EngineName, RestoreError};
use crate::endpoints::ANSWER_TIME;
use crate::evidence::fetch_page;
use crate::{Block, ChangeKind, Connection, Error, Membership, Prefixes, Selection, Tape, Target};

/// The search reads this many of the last blocks, and then twice as many before those, up to about two busy hours.
const FIRST_SEARCHED: u64 = 128;
pub(super) const MOST_SEARCHED: u64 = 1 << 17;
/// The search keeps so many of each member's attestations, by the highest blocks. Only the clerks' count.
const KEPT_OF_A_CLERK: usize = 1024;
const KEPT_OF_ANOTHER: usize = 16;

/// One committee's time in office, as far as the search has come.
struct Term {
    blocks: Range<u64>,
    clerks: Vec<NodeId>,
}

/// One engine's attestations, as far back as the tape has been read from its end.
pub struct Attestations {
    /// The endpoints that answer, and the error of one that has been left out.
    pub(super) target: Target,
    pub(super) silence: Option<Error>,
    prefixes: Prefixes,
    /// By the newest roster.
    pub clerks: Vec<NodeId>,
    /// By the roster that named each committee.
    terms: BTreeMap<u32, Term>,
    /// Who has attested each. One is dropped once the search has come to its block, and that has another hash.
    pub found: BTreeMap<Attestation, BTreeSet<NodeId>>,
    /// With the block in which the member attested it.
    by_member: BTreeMap<NodeId, BTreeMap<Attestation, u64>>,
    /// The last block that has revoked each member's key.
    revoked: BTreeMap<NodeId, u64>,
    /// The blocks that are yet to be read, and how many of them come next.
    pub(super) unread: Range<u64>,
    stride: u64,
}

/// The committees that made these blocks, of which there is at least one. A node of release 0.5.0 names none.
fn committees(target: &Target, blocks: Range<u64>) -> Vec<(u32, Range<u64>)> {
    let of = |block: u64| fetch_page(target, &format!("/v1/committee/{block}")).ok()?.trim().parse().ok();
    let (mut found, mut start) = (Vec::new(), blocks.start);
    while let Some(committee) = (start < blocks.end).then(|| of(start)).flatten() {
        // Most often it is still in office at the end.
        let (mut last, mut end, mut tried) = (start, blocks.end, blocks.end - 1);
        while last + 1 < end {
            (last, end) = if of(tried) == Some(committee) { (tried, end) } else { (last, tried) };
            tried = last.midpoint(end);
        }
        found.push((committee, start..end));
        start = end;
    }
    found
}

impl Attestations {
    pub async fn begin(target: &Target, engine: EngineName) -> Result<Self, RestoreError> {
        let (end, asked) = (Tape::connect(target.clone(), None).await?.cursor(), target.clone());
        let roster = tokio::task::spawn_blocking(move || Membership::fetch(&asked, None)).await;
        Ok(Self::new(target, engine, roster.map_err(|_| Error::Ended)??.clerks, end))
    }

    fn new(target: &Target, engine: EngineName, clerks: Vec<NodeId>, end: u64) -> Self {
        Self {
            target: target.clone(),
            silence: None,
            prefixes: Prefixes::new([format!("{}{engine} ", Attestation::PREFIX)]).expect("it is short"),
            clerks,
            terms: BTreeMap::new(),
            found: BTreeMap::new(),
            by_member: BTreeMap::new(),
            revoked: BTreeMap::new(),
            unread: end.saturating_sub(MOST_SEARCHED)..end,
            stride: FIRST_SEARCHED,
        }
    }

    /// False if nothing was left to read.
    pub async fn read_earlier(&mut self) -> Result<bool, Error> {
        while !self.unread.is_empty() {
            let from = self.unread.end.saturating_sub(self.stride).max(self.unread.start);
            match self.read(from).await {
                Err(Error::TooOld { first }) if first > from => self.unread.start = first,
                Ok(false) => {}
                outcome => {
                    (self.unread.end, self.stride) = (from, 2 * self.stride);
                    return outcome;
                }
            }
        }
        Ok(false)
    }

    /// False if it must begin again, without an endpoint that is down.
    async fn read(&mut self, from: u64) -> Result<bool, Error> {
        self.learn_terms(from..self.unread.end).await?;
        let selection = Selection { since: None, prefixes: self.prefixes.clone() };
        let mut tape = Tape::select(self.target.clone(), Some(from), selection).await?;
        let mut hashes = BTreeMap::new();
        while tape.cursor() < self.unread.end {
            match timeout(ANSWER_TIME, tape.next()).await {
                Ok(block) => {
                    let block = block?;
                    hashes.insert(block.number, block.hash);
                    self.take(&block);
                }
                Err(_) if self.leave_out_silent().await? => return Ok(false),
                Err(_) => {}
            }
        }
        // The signers may have given the attested block up, and the tape then has another of that number.
        self.found.retain(|it, _| hashes.get(&it.block).is_none_or(|hash| *hash == it.hash));
        for own in self.by_member.values_mut() {
            own.retain(|it, _| self.found.contains_key(it));
        }
        Ok(true)
    }

    /// A reader waits for an endpoint that is down, if the others lack its block. Says whether any was left out.
    async fn leave_out_silent(&mut self) -> Result<bool, Error> {
        let (mut answering, mut silence) = (Vec::new(), None);
        for node in self.target.each() {
            match Connection::open(&node).await {
                Ok(_) => answering.push(node),
                Err(error) => silence = Some(error),
            }
        }
        let Some(error) = silence else { return Ok(false) };
        let Some(rest) = answering.into_iter().reduce(Target::or) else { return Err(error) };
        (self.target, self.silence) = (rest, Some(error));
        Ok(true)
    }

    async fn learn_terms(&mut self, blocks: Range<u64>) -> Result<(), Error> {
        let (target, known) = (self.target.clone(), Vec::from_iter(self.terms.keys().copied()));
        let with_new_clerks = move || {
            let clerks_of = |it| Membership::fetch(&target, Some(it)).map(|it| it.clerks).unwrap_or_default();
            let found = committees(&target, blocks).into_iter();
            Vec::from_iter(
                found.map(|(it, blocks)| (it, blocks, (!known.contains(&it)).then(|| clerks_of(it)))),
            )
        };
        for (committee, blocks, clerks) in
            tokio::task::spawn_blocking(with_new_clerks).await.map_err(|_| Error::Ended)?
        {
            let new = Term { blocks: blocks.clone(), clerks: clerks.unwrap_or_default() };
            self.terms.entry(committee).or_insert(new).blocks.start = blocks.start;
        }
        Ok(())
    }

    fn take(&mut self, block: &Block) {
        for order in &block.orders {
            if let Some(attestation) = Attestation::in_order(order).filter(|it| it.block < block.number) {
                self.add(order.publisher, attestation, block.number);
            }
        }
        for change in block.changes.iter().flatten().filter(|it| it.kind == ChangeKind::Revoked) {
            let last = self.revoked.entry(change.member).or_default();
            *last = block.number.max(*last);
        }
    }

    /// The clerks that the newest roster names, whenever they attest, and each committee while it was in office.
    fn benches(&self) -> impl Iterator<Item = (&[NodeId], Range<u64>)> {
        let terms = self.terms.values().map(|it| (&it.clerks[..], it.blocks.clone()));
        terms.chain([(&self.clerks[..], 0..u64::MAX)])
    }

    fn add(&mut self, member: NodeId, attestation: Attestation, block: u64) {
        let is_clerk = self.benches().any(|it| it.0.contains(&member));
        let own = self.by_member.entry(member).or_default();
        own.entry(attestation).and_modify(|it| *it = block.min(*it)).or_insert(block);
        self.found.entry(attestation).or_default().insert(member);
        if own.len() > if is_clerk { KEPT_OF_A_CLERK } else { KEPT_OF_ANOTHER }
            && let Some(Entry::Occupied(mut by)) = own.pop_first().map(|oldest| self.found.entry(oldest.0))
        {
            by.get_mut().remove(&member);
            if by.get().is_empty() {
                by.remove();
            }
        }
    }

    /// How many clerks attest it, and of how many, in the committee that gives it the largest part. A key that was later
    /// revoked does not count.
    pub fn backing(&self, attestation: &Attestation) -> (usize, usize) {
        let attested_in = |member: &NodeId| {
            let block = self.by_member.get(member)?.get(attestation)?;
            (Some(block) > self.revoked.get(member)).then_some(block)
        };
        let count = |(clerks, blocks): (&[NodeId], Range<u64>)| {
            (clerks.iter().filter_map(attested_in).filter(|it| blocks.contains(it)).count(), clerks.len())
        };
        let counts = self.benches().map(count).filter(|it| it.1 > 0);
        counts.max_by(|a, b| (a.0 * b.1).cmp(&(b.0 * a.1))).unwrap_or_default()
    }

    pub fn clerks_for(&self, attestation: &Attestation) -> usize {
        self.backing(attestation).0
    }

    /// The oldest comes first. An honest clerk is among those that attest each. Two for one block show that honest
    /// engines differ, and neither is trusted then. So none is until the search has come back to its block.
    pub fn trusted(&self) -> Vec<Attestation> {
        let read = self.found.keys().filter(|it| it.block >= self.unread.end);
        let is_backed = |(attesting, all): (usize, usize)| 3 * attesting > all;
        let backed = Vec::from_iter(read.filter(|it| is_backed(self.backing(it))));
        backed.chunk_by(|a, b| a.block == b.block).filter(|it| it.len() == 1).map(|it| *it[0]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockHash, SnapshotName};

    fn after(block: u64) -> Attestation {
        let name = SnapshotName { engine: "book".parse().unwrap(), sha256: [1; 32] };
        Attestation { block, hash: BlockHash([2; 32]), name }
    }

    fn search() -> Attestations {
        let target = Target::new("unix:none".parse().unwrap());
        Attestations::new(&target, after(0).name.engine, (1..=4).map(NodeId).collect(), 0)
    }

    #[test]
    fn a_members_attestations_displace_only_its_own() {
        let mut search = search();
        for (member, blocks) in [(1, 1..2), (2, 1..2), (4, 1..9000), (5, 9000..20_000)] {
            for block in blocks {
                search.add(NodeId(member), after(block), block + 1);
            }
        }
        assert_eq!(
            (search.trusted(), search.found.len()),
            (vec![after(1)], 1 + KEPT_OF_A_CLERK + KEPT_OF_ANOTHER)
        );
    }

    /// 188.8.
    #[test]
    fn former_clerks_count_only_for_their_term_and_a_revoked_key_not_at_all() {
        let mut search = search();
        search.terms.insert(0, Term { blocks: 0..100, clerks: (5..=8).map(NodeId).collect() });
        search.revoked.insert(NodeId(2), 120);
        for (block, members, attested_in) in
            [(1, [5, 6], 99), (2, [5, 6], 100), (3, [1, 5], 50), (4, [1, 2], 120), (5, [1, 2], 121)]
        {
            members.iter().for_each(|&it| search.add(NodeId(it), after(block), attested_in));
        }
        assert_eq!(search.trusted(), [after(1), after(5)]);
    }
}
