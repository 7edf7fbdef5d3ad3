//! The gaps that this log has taken. No batch names the last one before a gap, so without this note the log could not
//! tell damage there from more of the gap. It is kept in the file `gaps`. Without that, peers must agree on the batch.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use evencast_proto::batch::{Header, Place};
use evencast_types::{NodeId, Sequence};

use crate::entry::Salt;
use crate::index::{Chain, Index};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The last batch before it, and its position. They are the default if the chain began with the gap.
    before: Place,
    before_position: u64,
    end: Sequence,
    /// The position of the batch that was taken after it.
    next_position: u64,
}

impl Gap {
    fn holds(&self, end: Sequence) -> bool {
        self.before.end < end && end <= self.end
    }

    /// The last batch before the gap, if it ends after `after` and belongs in a log that begins at `start`.
    pub fn last_after(&self, after: Sequence, start: u64) -> Option<Place> {
        (self.before.end > after && self.before_position >= start).then_some(self.before)
    }
}

#[derive(Default)]
pub struct Gaps {
    all: BTreeMap<NodeId, Vec<Gap>>,
    pub is_unsaved: bool,
}

impl Gaps {
    /// The gap in which the batch with this end lies.
    pub fn around(&self, publisher: NodeId, end: Sequence) -> Option<Gap> {
        self.all.get(&publisher)?.iter().copied().find(|gap| gap.holds(end))
    }

    /// The batch with this header is about to become the head of its chain, at `position`.
    pub fn handle_head(&mut self, index: &Index, header: &Header, position: u64) {
        let (chain, end) = (index.chains.get(&header.publisher), header.previous.end);
        let reached = chain.map_or(Sequence::ZERO, Chain::standing_end);
        // A crash, an old copy of the segments or a fork has taken the chain back from the later ones.
        if let Some(gaps) = self.all.get_mut(&header.publisher) {
            self.is_unsaved |= gaps.extract_if(.., |gap| gap.end > reached.min(end)).count() > 0;
        }
        if reached < end && chain.is_none_or(|chain| chain.rewind.is_none()) {
            let (before, before_position) =
                chain.map(|chain| (chain.last().receipt().place(), chain.head.position)).unwrap_or_default();
            let gap = Gap { before, before_position, end, next_position: position };
            self.all.entry(header.publisher).or_default().push(gap);
            self.is_unsaved = true;
        }
    }

    /// A peer has given the batch with this header. If it is from inside a gap, that now ends before it.
    pub fn handle_mend(&mut self, header: &Header) {
        let mut gaps = self.all.get_mut(&header.publisher).into_iter().flatten();
        if let Some(gap) = gaps.find(|gap| gap.holds(header.end())) {
            (gap.end, self.is_unsaved) = (header.previous.end, true);
        }
    }

    /// The file's bytes, if it is out of date. Gaps that retention has passed are forgotten.
    pub fn take_unsaved(&mut self, salt: Salt, start: u64) -> Option<Vec<u8>> {
        std::mem::take(&mut self.is_unsaved).then(|| {
            let mut out = Vec::new();
            for (publisher, gaps) in &mut self.all {
                gaps.retain(|gap| gap.next_position >= start);
                for gap in gaps {
                    out.put_u16_le(publisher.0);
                    let numbers = [gap.before.end.0, gap.before_position, gap.end.0, gap.next_position];
                    numbers.into_iter().for_each(|it| out.put_u64_le(it));
                    out.put_slice(&gap.before.hash);
                }
            }
            out.put_u32_le(salt.checksum(0, &out));
            out
        })
    }

    pub fn decode(salt: Salt, bytes: &[u8]) -> Option<Self> {
        let (mut bytes, mut gaps) = (salt.checked(bytes)?, Self::default());
        while let Ok(publisher) = bytes.try_get_u16_le() {
            let mut number = || bytes.try_get_u64_le().ok();
            let [before_end, before_position, end, next_position] =
                [number()?, number()?, number()?, number()?];
            let mut before = Place { end: Sequence(before_end), ..Place::default() };
            bytes.try_copy_to_slice(&mut before.hash).ok()?;
            let gap = Gap { before, before_position, end: Sequence(end), next_position };
            gaps.all.entry(NodeId(publisher)).or_default().push(gap);
        }
        Some(gaps)
    }
}
