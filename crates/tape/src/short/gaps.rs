//! Rising numbers in few bits: a Rice code of the gaps between them. Dense ones so take one bit for each possible value.

use serde::{Deserialize, Serialize};

use crate::bundle::bits_at;

/// Each gap is its high part in zeros, a one, and its low `shift` bits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Gaps {
    shift: u8,
    bits: Vec<u8>,
}

impl Gaps {
    /// `values` must not fall.
    pub fn of(values: &[usize]) -> Self {
        let mean = values.last().map_or(0, |last| last / values.len());
        let (shift, mut bits, mut at, mut last) = (mean.checked_ilog2().unwrap_or(0), Vec::new(), 0, 0);
        for &value in values {
            let gap = value - std::mem::replace(&mut last, value);
            at += gap >> shift;
            bits.resize((at + 1 + shift as usize).div_ceil(8), 0);
            let word = ((gap & ((1 << shift) - 1)) << 1 | 1) << (at % 8);
            for (byte, part) in bits[at / 8..].iter_mut().zip(word.to_le_bytes()) {
                *byte |= part;
            }
            at += 1 + shift as usize;
        }
        Self { shift: shift as u8, bits }
    }

    /// None unless there are at most `most`, and all are under `limit`.
    pub fn values(&self, most: usize, limit: usize) -> Option<Vec<usize>> {
        let shift = Some(usize::from(self.shift)).filter(|&it| it < 32)?;
        // The bits from `at` on, of which at least 56 are true ones.
        let word = |at: usize| {
            let (rest, mut bytes) = (self.bits.get(at / 8..).unwrap_or_default(), [0; 8]);
            match rest.first_chunk() {
                Some(first) => bytes = *first,
                None => bytes[..rest.len()].copy_from_slice(rest),
            }
            u64::from_le_bytes(bytes) >> (at % 8)
        };
        let (length, mut values) = (8 * self.bits.len(), Vec::new());
        let (mut value, mut at) = (0, 0);
        while at < length {
            let zeros = word(at).trailing_zeros().min(56) as usize;
            (value, at) = (value + (zeros << shift), at + zeros);
            if zeros == 56 {
                continue;
            }
            value += word(at + 1) as usize & ((1 << shift) - 1);
            at += 1 + shift;
            if at > length {
                return None;
            }
            if values.len() == most || value >= limit {
                return None;
            }
            values.push(value);
        }
        Some(values)
    }
}

/// Some places of a list whose length both sides know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Subset {
    None,
    All,
    Only(Gaps),
    AllBut(Gaps),
}

impl Subset {
    /// `places` must rise.
    pub fn of(places: impl IntoIterator<Item = usize>, length: usize) -> Self {
        let places = Vec::from_iter(places);
        match places.len() {
            0 => Self::None,
            all if all == length => Self::All,
            few if few <= length / 2 => Self::Only(Gaps::of(&places)),
            _ => Self::AllBut(Gaps::of(&others(&places, length))),
        }
    }

    /// One bit for each place.
    pub fn bits(&self, length: usize) -> Option<Vec<u8>> {
        let (listed, is_inverse) = match self {
            Self::None | Self::All => (Vec::new(), *self == Self::All),
            Self::Only(gaps) => (listed(gaps, length)?, false),
            Self::AllBut(gaps) => (listed(gaps, length)?, true),
        };
        let mut bits = bits_at(listed.into_iter(), length);
        if is_inverse {
            for (at, byte) in bits.iter_mut().enumerate() {
                *byte ^= 0xff >> (8 * (at + 1)).saturating_sub(length);
            }
        }
        Some(bits)
    }

    /// In rising order.
    pub fn places(&self, length: usize) -> Option<Vec<usize>> {
        match self {
            Self::None => Some(Vec::new()),
            Self::All => Some((0..length).collect()),
            Self::Only(gaps) => listed(gaps, length),
            Self::AllBut(gaps) => Some(others(&listed(gaps, length)?, length)),
        }
    }
}

fn listed(gaps: &Gaps, length: usize) -> Option<Vec<usize>> {
    gaps.values(length, length).filter(|it| it.is_sorted_by(|a, b| a < b))
}

fn others(places: &[usize], length: usize) -> Vec<usize> {
    let (mut others, mut next) = (Vec::with_capacity(length - places.len()), 0);
    for &at in places.iter().chain([&length]) {
        others.extend(next..at);
        next = at + 1;
    }
    others
}
