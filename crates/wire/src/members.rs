//! A set of members in about a third of the bytes that their ids would take.
//!
//! The gaps between the ids are Rice-coded: each one's high part in unary, and then its low bits.

use evencast_types::NodeId;

use crate::{Field, MAX_GROUP, MAX_WIDE_GROUP};

/// What a plain list of the largest group takes, so that either fits the same frames.
const MOST_BYTES: usize = 1 + 2 * MAX_GROUP;
const COUNT_BITS: u16 = 12;

/// In order of id, with none twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Members(pub Vec<NodeId>);

impl Members {
    /// How many are sure to fit a frame, whichever of the ids below `id_limit` they have.
    pub fn most(id_limit: usize) -> usize {
        let bits = |count: usize| count as f64 * ((id_limit.max(count) as f64 / count as f64).log2() + 2.0);
        let fits = |&count: &usize| bits(count) <= (8 * (MOST_BYTES - size_of::<u16>())) as f64;
        (MAX_GROUP..=MAX_WIDE_GROUP).rev().find(fits).unwrap_or(MAX_GROUP)
    }

    fn low_bits(&self) -> u32 {
        self.0.last().map_or(0, |last| ((last.index() + 1) / self.0.len()).max(1).ilog2().min(15))
    }
}

impl Field<'_> for Members {
    fn put(&self, out: &mut Vec<u8>) {
        let low_bits = self.low_bits();
        (self.0.len() as u16 | (low_bits as u16) << COUNT_BITS).put(out);
        let (mut written, mut next) = (0, 0);
        let mut write = |bit: bool| {
            out.extend((written % 8 == 0).then_some(0));
            *out.last_mut().expect("a byte has been begun") |= u8::from(bit) << (written % 8);
            written += 1;
        };
        for id in &self.0 {
            let gap = id.index() - std::mem::replace(&mut next, id.index() + 1);
            (0..=gap >> low_bits).rev().for_each(|left| write(left == 0));
            (0..low_bits).for_each(|bit| write(gap >> bit & 1 == 1));
        }
    }

    fn get(bytes: &mut &[u8]) -> Option<Self> {
        let head = u16::get(bytes)?;
        let (count, low_bits) = (usize::from(head % (1 << COUNT_BITS)), u32::from(head >> COUNT_BITS));
        let mut ids = (count <= MAX_WIDE_GROUP).then(|| Vec::with_capacity(count))?;
        // The bits that have been taken from `bytes` and not yet used.
        let (mut held, mut held_bits, mut next) = (0u32, 0, 0);
        for _ in 0..count {
            let mut high = 0;
            while held == 0 {
                (high, held, held_bits) = (high + held_bits, u8::get(bytes)?.into(), 8);
            }
            let zeros = held.trailing_zeros();
            (high, held, held_bits) = (high + zeros, held >> (zeros + 1), held_bits - zeros - 1);
            while held_bits < low_bits {
                (held, held_bits) = (held | u32::from(u8::get(bytes)?) << held_bits, held_bits + 8);
            }
            let id = next + (u64::from(high) << low_bits) + u64::from(held % (1 << low_bits));
            (held, held_bits, next) = (held >> low_bits, held_bits - low_bits, id + 1);
            ids.push(NodeId(id.try_into().ok()?));
        }
        Some(Self(ids)).filter(|members| held == 0 && members.low_bits() == low_bits)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::SeedableRng;

    use super::*;

    proptest! {
        #[test]
        fn the_most_members_of_any_venue_fit_and_come_back(id_limit in 1..=65_536usize, is_full: bool, seed: u64) {
            let count = if is_full { Members::most(id_limit) } else { seed as usize % MAX_GROUP };
            let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let drawn = rand::seq::index::sample(rng, id_limit, count.min(id_limit));
            let mut ids: Vec<_> = drawn.into_iter().map(|id| NodeId(id as u16)).collect();
            ids.sort_unstable();
            let (members, mut bytes) = (Members(ids), Vec::new());
            members.put(&mut bytes);
            prop_assert!(bytes.len() <= MOST_BYTES);
            let unread = &mut &bytes[..];
            prop_assert_eq!((Members::get(unread), unread.len()), (Some(members), 0));
        }

        #[test]
        fn whatever_decodes_is_in_order_and_has_one_encoding(count in 0..6u16, low_bits in 0..16u16, rest: [u8; 24]) {
            let bytes = [&(count | low_bits << COUNT_BITS).to_le_bytes()[..], &rest].concat();
            let (unread, mut again) = (&mut &bytes[..], Vec::new());
            if let Some(members) = Members::get(unread) {
                members.put(&mut again);
                prop_assert!(members.0.is_sorted_by(|a, b| a < b) && again == bytes[..bytes.len() - unread.len()]);
            }
        }
    }
}
