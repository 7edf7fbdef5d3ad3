//! The one rule. Everything that moves a listed member's copy earlier passes through [`credit`].

use crate::Micros;

/// Routers take up to this long to make a reply, so a cap that is lower by less shows nothing.
pub(super) const TOLERANCE: Micros = Micros(200);

/// What one sender knows of one place. Every figure is a round trip.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    /// To the anchor, or else to the hop before the gateway. No member can see or slow that probe.
    pub router: Micros,
    /// What the roster vouches for from that router on.
    pub length: Micros,
    /// The least that any other router has shown the whole way to be. A member may be able to slow that one.
    pub cap: Option<Micros>,
}

pub(super) fn credit(Evidence { router, length, cap }: Evidence) -> Micros {
    let vouched = router + length;
    let excess = cap.map_or(Micros::ZERO, |cap| vouched - cap.min(vouched));
    // It counts in full from twice the tolerance. A step there would let jitter toss a credit by the whole of that.
    (vouched - ((excess - TOLERANCE) * 2).clamp(Micros::ZERO, excess)).max(Micros::ZERO)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_cap_only_takes_away(router in 0..300_000, length in 0..10_000, cap in 0..600_000) {
            let credit = credit(Evidence { router: Micros(router), length: Micros(length), cap: Some(Micros(cap)) });
            prop_assert!(credit <= Micros(router + length) && credit <= Micros(cap) + TOLERANCE);
        }

        #[test]
        fn jitter_in_a_cap_moves_a_credit_by_twice_as_much_at_most(cap in 9_500..10_000) {
            let by = |cap| credit(Evidence { router: Micros(9_600), length: Micros(400), cap: Some(Micros(cap)) });
            prop_assert!(by(cap + 20) - by(cap) <= Micros(40) && by(cap - 400) == Micros(cap - 400));
        }
    }
}
