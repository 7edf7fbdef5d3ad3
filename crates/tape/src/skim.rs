//! Checking what a peer has sent before it is decoded. See `journal/false-entries.md`.
//!
//! A certificate comes last in its encoding, and five bytes before it can stand for 170 in memory. So the bytes are first
//! **skimmed**, which keeps nothing but how much their lists would take.

use std::marker::PhantomData;

use evencast_batch::crypto::Hash;
use evencast_batch::{Closure, Suite};
use evencast_types::{NodeId, Roster, Sequence, WallTime};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::writers::{SkimmedChanges, SkimmedWriters};
use crate::{Block, Certificate, Certified, Entry, Ledger, Rejection, RosterMark, Row, Tip, block};

/// It has a signature and a welcome for each of up to 256 seats.
const MOST_CERTIFICATE_BYTES: usize = 24 << 10;
/// In memory. Former clerks can certify anything, and anybody can put a true certificate on a false checkpoint.
const MOST_BLOCKS_WEIGHT: usize = 128 << 20;
const MOST_LEDGER_WEIGHT: usize = 48 << 20;
/// A checkpoint may be of a later roster, but not of one that has admitted so many more. Each firm is a member.
const MOST_NEW_MEMBERS: usize = 10_000;
/// A brief cannot be checked until it has been expanded. For a longer one, the blocks themselves are asked for.
const MOST_BRIEF_WEIGHT: usize = 8 << 20;

/// About how many bytes the skimmed thing would take if it were decoded.
pub(crate) trait Weighed {
    fn weight(&self) -> usize;
}

/// An item that takes so many bytes, with no lists of its own.
#[derive(Deserialize)]
pub(crate) struct Taking<T, const BYTES: usize>(T);

impl<T, const BYTES: usize> Weighed for Taking<T, BYTES> {
    fn weight(&self) -> usize {
        BYTES
    }
}

/// A list or a map, whose items have been read and dropped.
pub(crate) struct List<T> {
    count: usize,
    weight: usize,
    item: PhantomData<T>,
}

impl<T> Weighed for List<T> {
    fn weight(&self) -> usize {
        self.weight
    }
}

/// A map's entry whose value is a list or a map, and so takes an allocation of its own.
impl<T> Weighed for (NodeId, List<T>) {
    fn weight(&self) -> usize {
        1024 + self.1.weight
    }
}

impl<'de, T: Deserialize<'de> + Weighed> Visitor<'de> for List<T> {
    type Value = Self;

    fn expecting(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element::<T>()? {
            (self.count, self.weight) = (self.count + 1, self.weight + item.weight());
        }
        Ok(self)
    }
}

impl<'de, T: Deserialize<'de> + Weighed> Deserialize<'de> for List<T> {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Self, D::Error> {
        bytes.deserialize_seq(Self { count: 0, weight: 0, item: PhantomData })
    }
}

/// The fields with which a block and its short form both end.
#[derive(Deserialize)]
struct Tail<'a> {
    inherited: List<Taking<Row, { size_of::<Row>() }>>,
    closed: List<Taking<(NodeId, Closure), 4>>,
    #[serde(borrow)]
    writers: SkimmedChanges<'a>,
}

impl Weighed for Tail<'_> {
    fn weight(&self) -> usize {
        size_of::<Block>() + self.inherited.weight + self.closed.weight + self.writers.weight()
    }
}

#[derive(Deserialize)]
struct SkimmedBlock<'a> {
    number: u64,
    _end: WallTime,
    parent: Hash,
    _roster_and_hold: (RosterMark, u32),
    entries: List<Taking<Entry, { size_of::<Entry>() }>>,
    #[serde(borrow)]
    tail: Tail<'a>,
}

impl Weighed for SkimmedBlock<'_> {
    fn weight(&self) -> usize {
        self.entries.weight + self.tail.weight()
    }
}

#[derive(Deserialize)]
struct SkimmedShortBlock<'a> {
    _head: (WallTime, Option<RosterMark>, u32),
    /// Two make an entry.
    steps: List<Taking<u64, { size_of::<u64>() + size_of::<Entry>() / 2 }>>,
    #[serde(borrow)]
    tail: Tail<'a>,
}

impl Weighed for SkimmedShortBlock<'_> {
    fn weight(&self) -> usize {
        self.steps.weight + self.tail.weight()
    }
}

#[derive(Deserialize)]
struct SkimmedCut<'a> {
    heads: List<Taking<(NodeId, Sequence, Hash), 128>>,
    inherited: List<Taking<NodeId, 8>>,
    closed: List<Taking<(NodeId, Closure), 8>>,
    seams: List<(NodeId, List<SkimmedSeam>)>,
    #[serde(borrow)]
    writers: SkimmedWriters<'a>,
}

type SkimmedSeam = Taking<(Sequence, Hash, Sequence), 48>;

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Rejection> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| Rejection::Uncertified)?;
    *bytes = rest;
    Ok(value)
}

fn require(holds: bool) -> Result<(), Rejection> {
    holds.then_some(()).ok_or(Rejection::Uncertified)
}

/// A certificate that has passed [`Certificate::check`], which need not be done twice.
#[derive(Clone, Debug)]
pub struct Signed {
    certificate: Certificate,
    roster: u32,
}

impl Signed {
    /// Takes one from the start of `bytes`. It is stale if its committee is earlier than `least_committee`.
    fn take<S: Suite>(bytes: &mut &[u8], roster: &Roster, least_committee: u32) -> Result<Self, Rejection> {
        let first = &bytes[..bytes.len().min(MOST_CERTIFICATE_BYTES)];
        let mut rest = first;
        let certificate: Certificate = take(&mut rest)?;
        *bytes = &bytes[first.len() - rest.len()..];
        if certificate.tip().committee < least_committee {
            return Err(Rejection::Stale);
        }
        certificate.check::<S>(roster).map(|()| Self { certificate, roster: roster.number() })
    }

    pub fn tip(&self) -> &Tip {
        self.certificate.tip()
    }

    /// As [`Certified::check`].
    pub(crate) fn check<S: Suite>(&self, certified: &Certified, roster: &Roster) -> Result<(), Rejection> {
        match self.roster == roster.number() && self.certificate == certified.certificate {
            true => require(self.tip().ends(&certified.blocks)),
            false => certified.check::<S>(roster),
        }
    }
}

impl Certified {
    /// Decodes only what passes [`Self::check`], and is signed by `least_committee` or a later one.
    pub fn decode_signed<S: Suite>(
        bytes: &[u8],
        roster: &Roster,
        least_committee: u32,
    ) -> Result<(Self, Signed), Rejection> {
        let mut rest = bytes;
        let blocks: List<SkimmedBlock<'_>> = take(&mut rest)?;
        let signed = Signed::take::<S>(&mut rest, roster, least_committee)?;
        require(rest.is_empty() && blocks.weight <= MOST_BLOCKS_WEIGHT)?;
        let (mut rest, mut last) = (bytes, None);
        for _ in 0..take::<usize>(&mut rest)? {
            let start = rest;
            let SkimmedBlock { number, parent, .. } = take(&mut rest)?;
            require(last.is_none_or(|it| it == (number, parent)))?;
            last =
                Some((number.saturating_add(1), block::hash_of_encoded(&start[..start.len() - rest.len()])));
        }
        require(last == Some((signed.tip().blocks, signed.tip().hash)))?;
        Ok((Self::decode(bytes).ok_or(Rejection::Uncertified)?, signed))
    }
}

/// What is known of a [`Brief`](crate::Brief) that has not been decoded.
pub struct SkimmedBrief {
    pub signed: Signed,
    /// Whether it is short enough to expand on trust.
    pub is_light: bool,
}

impl SkimmedBrief {
    /// Of the brief that `bytes` begin with. Its blocks must be those from `first` up to its certificate.
    pub fn of<S: Suite>(
        mut bytes: &[u8],
        first: u64,
        roster: &Roster,
        least_committee: u32,
    ) -> Result<Self, Rejection> {
        let blocks: List<SkimmedShortBlock<'_>> = take(&mut bytes)?;
        let signed = Signed::take::<S>(&mut bytes, roster, least_committee)?;
        require(blocks.count > 0 && signed.tip().blocks.checked_sub(first) == Some(blocks.count as u64))?;
        Ok(Self { signed, is_light: blocks.weight <= MOST_BRIEF_WEIGHT })
    }
}

impl Ledger {
    /// What an encoded one says of itself, which nothing has checked.
    pub fn claimed_tip(bytes: &[u8]) -> Result<Tip, Rejection> {
        take(&mut &bytes[..bytes.len().min(MOST_CERTIFICATE_BYTES)])
    }

    /// Decodes only one whose certificate is sound, and whose cut is of a size that a venue can have.
    pub fn decode_signed<S: Suite>(bytes: &[u8], roster: &Roster) -> Result<Self, Rejection> {
        let mut rest = &bytes[..bytes.len().min(MOST_CERTIFICATE_BYTES)];
        let length = rest.len();
        let tip: Tip = take(&mut rest)?;
        rest = &bytes[length - rest.len()..];
        let SkimmedCut { heads, inherited, closed, seams, writers } = take(&mut rest)?;
        let weight = heads.weight + inherited.weight + closed.weight + seams.weight + writers.weight;
        let has_certificate: bool = take(&mut rest)?;
        require(has_certificate && weight <= MOST_LEDGER_WEIGHT)?;
        require(writers.count <= roster.ids().len() + roster.retired_ids().len() + MOST_NEW_MEMBERS)?;
        require(*Signed::take::<S>(&mut rest, roster, 0)?.tip() == tip)?;
        Self::decode(bytes).ok_or(Rejection::Uncertified)
    }
}
