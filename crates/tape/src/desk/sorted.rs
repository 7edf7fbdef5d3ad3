//! A map for keys that mostly come in rising order, and leave in the same order. A publisher has only a few at a time, and
//! a tree's nodes would cost a desk more misses of the cache than all its other work.

use std::cmp::Ordering;
use std::collections::VecDeque;

use evencast_batch::crypto::Hash;
use evencast_types::{Sequence, WallTime};

/// The room that a backlog took is given back down to this.
const USUAL_ROOM: usize = 32;

/// A number that rises at a fairly even pace, so that it says about where its key is.
pub(super) trait Rank: Copy {
    fn rank(self) -> u64;
}

impl Rank for Sequence {
    fn rank(self) -> u64 {
        self.0
    }
}

impl Rank for WallTime {
    fn rank(self) -> u64 {
        self.as_nanos()
    }
}

#[inline]
fn compare<R: Rank>(a: &(R, Hash), b: &(R, Hash)) -> Ordering {
    a.0.rank().cmp(&b.0.rank()).then_with(|| if a.1 == b.1 { Ordering::Equal } else { a.1.cmp(&b.1) })
}

pub(super) struct Sorted<R, V>(VecDeque<((R, Hash), V)>);

impl<R, V> Default for Sorted<R, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<R: Rank, V> Sorted<R, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Where that rank would be if the keys rose evenly.
    fn guess(&self, rank: R) -> usize {
        let (Some(first), Some(last)) = (self.0.front(), self.0.back()) else { return 0 };
        let (first, last) = (first.0.0.rank(), last.0.0.rank());
        let part = (rank.rank().clamp(first, last) - first) as f32 / (last - first).max(1) as f32;
        (part * (self.0.len() - 1) as f32 + 0.5) as usize
    }

    /// The item at which a search for that rank begins.
    pub fn near(&self, rank: R) -> Option<&((R, Hash), V)> {
        self.0.get(self.guess(rank))
    }

    /// It goes out from a guess in steps that double. A backlog then costs no more misses of the cache than a few keys do.
    fn find(&self, key: &(R, Hash)) -> Result<usize, usize> {
        let (mut low, mut high) = match self.0.back().map(|it| compare(&it.0, key)) {
            None | Some(Ordering::Less) => return Err(self.0.len()),
            Some(Ordering::Equal) => return Ok(self.0.len() - 1),
            Some(Ordering::Greater) => (0, self.0.len() - 1),
        };
        let (mut at, mut step) = (self.guess(key.0), 1);
        while low < high {
            at = at.clamp(low, high - 1);
            match compare(&self.0[at].0, key) {
                Ordering::Equal => return Ok(at),
                Ordering::Less => (low, at) = (at + 1, (at + step).min(at.midpoint(high))),
                Ordering::Greater => (high, at) = (at, at.saturating_sub(step).max(at.midpoint(low))),
            }
            step = (2 * step).min(self.0.len());
        }
        Err(low)
    }

    pub fn get(&self, key: &(R, Hash)) -> Option<&V> {
        self.find(key).ok().map(|at| &self.0[at].1)
    }

    pub fn get_mut(&mut self, key: &(R, Hash)) -> Option<&mut V> {
        self.find(key).ok().map(|at| &mut self.0[at].1)
    }

    /// A key that is there already keeps its value.
    pub fn add(&mut self, key: (R, Hash), value: V) -> &mut V {
        let at = self.find(&key).unwrap_or_else(|at| {
            if at < self.0.len() {
                self.0.insert(at, (key, value))
            } else {
                self.0.push_back((key, value))
            }
            at
        });
        &mut self.0[at].1
    }

    pub fn remove(&mut self, key: &(R, Hash)) -> Option<V> {
        let at = if compare(self.first()?, key).is_eq() { 0 } else { self.find(key).ok()? };
        let (_, value) = if at == 0 { self.0.pop_front() } else { self.0.remove(at) }?;
        if self.0.is_empty() {
            // The next key then goes where this one was, which may still be in the cache.
            self.0.clear();
        }
        if self.0.capacity() > USUAL_ROOM.max(8 * self.0.len()) {
            self.0.shrink_to(self.0.capacity() / 2);
        }
        Some(value)
    }

    pub fn first(&self) -> Option<&(R, Hash)> {
        self.0.front().map(|it| &it.0)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &((R, Hash), V)> {
        self.0.iter()
    }

    pub fn from(&self, key: &(R, Hash)) -> impl Iterator<Item = &((R, Hash), V)> {
        self.0.range(self.find(key).unwrap_or_else(|at| at)..)
    }

    pub fn before(&self, key: &(R, Hash)) -> impl DoubleEndedIterator<Item = &((R, Hash), V)> {
        self.0.range(..self.find(key).unwrap_or_else(|at| at))
    }
}

#[test]
fn it_finds_what_a_plain_search_does_however_unevenly_the_keys_rise() {
    use rand::{Rng, SeedableRng};

    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for spread in [1, 4, 12, 63] {
        let (mut sorted, mut plain) = (Sorted::default(), Vec::new());
        for _ in 0..2000 {
            let key =
                (Sequence(rng.random::<u64>() >> (63 - rng.random_range(0..=spread))), [rng.random(); 32]);
            assert_eq!(sorted.find(&key), plain.binary_search(&key));
            match plain.binary_search(&key) {
                Ok(at) => assert_eq!((plain.remove(at), sorted.remove(&key)), (key, Some(()))),
                Err(at) => (plain.insert(at, key), *sorted.add(key, ())).0,
            }
        }
    }
}
