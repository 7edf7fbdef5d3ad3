//! A set of blocks' numbers.

use std::ops::Range;

/// Its ranges are in rising order, and none is empty or touches another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ranges(Vec<Range<u64>>);

impl Ranges {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One past the highest number, or zero.
    pub fn end(&self) -> u64 {
        self.0.last().map_or(0, |it| it.end)
    }

    /// The lowest number in the set from `number` on.
    pub fn next(&self, number: u64) -> Option<u64> {
        self.0.get(self.0.partition_point(|it| it.end <= number)).map(|it| it.start.max(number))
    }

    pub fn contains(&self, number: u64) -> bool {
        self.next(number) == Some(number)
    }

    pub fn insert(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let touched =
            self.0.partition_point(|it| it.end < new.start)..self.0.partition_point(|it| it.start <= new.end);
        let whole = self.0[touched.clone()].iter().fold(new, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.splice(touched, [whole]);
    }

    pub fn within(&self, bounds: Range<u64>) -> Self {
        self.iter().map(|it| it.start.max(bounds.start)..it.end.min(bounds.end)).collect()
    }

    pub fn without(&self, others: &Self) -> Self {
        let starts = std::iter::once(0).chain(others.iter().map(|it| it.end));
        let ends = others.iter().map(|it| it.start).chain([u64::MAX]);
        starts.zip(ends).flat_map(|(start, end)| self.within(start..end).0).collect()
    }
}

impl From<Range<u64>> for Ranges {
    fn from(range: Range<u64>) -> Self {
        Self::from_iter([range])
    }
}

impl FromIterator<Range<u64>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|it| set.insert(it));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_bits(bits: u8) -> Ranges {
        [3, 0, 7, 1, 5, 2, 6, 4].into_iter().filter(|it| bits >> it & 1 == 1).map(|it| it..it + 1).collect()
    }

    #[test]
    fn it_agrees_with_a_set_of_bits() {
        for (a, b) in (0..=u8::MAX).flat_map(|a| (0..=u8::MAX).map(move |b| (a, b))) {
            assert_eq!(of_bits(a).without(&of_bits(b)), of_bits(a & !b));
            assert_eq!(Ranges::from_iter(of_bits(a).iter().chain(of_bits(b).iter())), of_bits(a | b));
            assert_eq!(of_bits(a).contains(u64::from(b % 8)), a >> (b % 8) & 1 == 1);
        }
    }
}
