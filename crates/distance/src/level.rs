//! The one rule by which samples become an estimate.
//!
//! Nothing makes a reply early, so the least sample counts at once. A busy router or a stalled host makes one late, but
//! by another amount each time. A route, a branch or a queue adds the same again and again. So a sample above the least
//! counts only once it recurs, or once so many are late that chance cannot explain it. journal/odd-replies.md has the odds.

use crate::Micros;

/// How many of the latest samples are weighed.
pub const KEPT: usize = 16;
/// So many samples make a level.
pub const TO_RECUR: usize = 3;
/// Two samples of one level differ by less, as routers' times to make a reply do.
const ALIKE: Micros = Micros(200);

pub fn is_alike(one: Micros, other: Micros) -> bool {
    (one - other).abs() <= ALIKE
}

/// Whether `sample` is a level among `samples`, which include it.
pub fn recurs(sample: Micros, samples: &[Micros]) -> bool {
    samples.iter().filter(|&&it| is_alike(it, sample)).count() >= TO_RECUR
}

/// The `samples` that are of a level which lies wholly above `floor` and its noise.
pub fn all(samples: &[Micros], floor: Micros) -> impl Iterator<Item = Micros> {
    let top_of_floor =
        samples.iter().copied().filter(|&it| it <= floor + Micros::NOISE).fold(floor, Micros::max);
    let is_above = move |sample: Micros| sample > (floor + Micros::NOISE).max(top_of_floor + ALIKE);
    samples.iter().copied().filter(move |&it| is_above(it) && recurs(it, samples))
}

pub fn highest(samples: &[Micros], floor: Micros) -> Option<Micros> {
    all(samples, floor).max()
}
