//! Rising numbers in few bits: a Rice code of the gaps between them. Dense ones so take one bit for each possible value.

use serde::{Deserialize, Serialize};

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
        let bit = |at: usize| Some(usize::from(self.bits.get(at / 8)? >> (at % 8) & 1));
        let (mut values, mut value, mut at) = (Vec::new(), 0, 0);
        while let Some(zeros) = (at..).map_while(bit).position(|it| it == 1) {
            value += zeros << shift;
            at += zeros + 1;
            for place in 0..shift {
                value += bit(at + place)? << place;
            }
            at += shift;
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

    /// In rising order.
    pub fn places(&self, length: usize) -> Option<Vec<usize>> {
        let listed = |gaps: &Gaps| gaps.values(length, length).filter(|it| it.is_sorted_by(|a, b| a < b));
        match self {
            Self::None => Some(Vec::new()),
            Self::All => Some((0..length).collect()),
            Self::Only(gaps) => listed(gaps),
            Self::AllBut(gaps) => Some(others(&listed(gaps)?, length)),
        }
    }
}

fn others(places: &[usize], length: usize) -> Vec<usize> {
    let (mut others, mut next) = (Vec::with_capacity(length - places.len()), 0);
    for &at in places.iter().chain([&length]) {
        others.extend(next..at);
        next = at + 1;
    }
    others
}
