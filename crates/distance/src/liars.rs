//! How many of the members that were asked may be lying.

/// The share of the venue that may collude.
const PERCENT: usize = 15;

pub fn liars_among(members: usize) -> usize {
    members * PERCENT / 100
}

/// The most liars among `sample` members drawn at random from `members`, but for one draw in `odds`.
pub fn most_liars(sample: usize, members: usize, odds: u32) -> usize {
    let (in_venue, share) = (liars_among(members), PERCENT as f64 / 100.0);
    let mut exactly = (1.0 - share).powi(sample as i32);
    let (mut liars, mut more) = (0, 1.0 - exactly);
    while liars < in_venue.min(sample) && more * f64::from(odds) > 1.0 {
        exactly *= (sample - liars) as f64 / (liars + 1) as f64 * share / (1.0 - share);
        (liars, more) = (liars + 1, more - exactly);
    }
    liars
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_venue_has_its_share_and_a_sample_may_hold_more() {
        assert_eq!([3, 7, 20, 100].map(|members| most_liars(members - 1, members, 100_000)), [0, 1, 3, 15]);
        // By the binomial distribution, 4 of 7 comes in 1.2% of draws, 5 in 0.12%, and 6 in 0.007%.
        assert_eq!([50, 500, 5000].map(|odds| most_liars(7, 4000, odds)), [3, 4, 5]);
    }
}
