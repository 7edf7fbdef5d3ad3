//! From evidence to credit. Everything that moves a copy earlier passes through [`credit`].
//!
//! Only three things add to a credit: the anchor's round trip, the peer's ECMP branch on the way there,
//! and a link that the venue file vouches for. No member can slow the first two or write the third.
//! Whatever a member can slow is a cap, and so can only take credit away.

use evencast_distance::Micros;

/// Two measures of one link differ by less than this, so a fact that is off by more is false.
const CONTRADICTION: Micros = Micros(1500);

/// What one sender knows of one peer. Every figure is a round trip.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Evidence {
    /// To the anchor, by the quickest branch that has been seen.
    pub anchor: Micros,
    /// How much quicker a branch that has not been seen may be.
    pub doubt: Micros,
    /// How much of `anchor` may be slow routers.
    pub rise: Micros,
    /// What the branch that the peer's orders take adds to `anchor`.
    pub branch: Micros,
    pub link: LastLinkFact,
    /// That link, as the peer's panel has measured it.
    pub seen_link: Option<Micros>,
    /// To the peer's last router.
    pub gateway: Option<Micros>,
    /// To the peer itself.
    pub own: Option<Micros>,
    /// To something else behind the anchor that has answered sooner than it, such as another subnet's gateway,
    /// or two members whose gateways are mute.
    /// That exposes a slow router, or a route that has shortened.
    pub beyond: Option<Micros>,
}

/// What the venue file says of the link into the peer's last router.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum LastLinkFact {
    #[default]
    Unvouched,
    /// It is at least this long.
    Vouched(Micros),
    /// Up to this much of what is measured may be credited.
    Allowed(Micros),
    /// The venue credits only what it lists, and does not list this peer.
    Barred,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Credit {
    pub round_trip: Micros,
    /// The venue file puts the peer farther away than it can be.
    pub contradicts_the_file: bool,
}

pub(crate) fn credit(evidence: Evidence) -> Credit {
    let Evidence { anchor, doubt, rise, branch, link, seen_link, gateway, own, beyond } = evidence;
    let anchor = beyond.into_iter().fold(anchor - doubt - rise, Micros::min);
    let claimed = match link {
        LastLinkFact::Barred => return Credit { round_trip: Micros::ZERO, contradicts_the_file: false },
        LastLinkFact::Vouched(link) => anchor + link,
        LastLinkFact::Allowed(link) if gateway.is_some() => anchor + link,
        LastLinkFact::Allowed(_) | LastLinkFact::Unvouched => anchor,
    };
    let capped = gateway.into_iter().chain(own).fold(claimed, Micros::min);
    // One sender's anchor may be slow, or answer by a long way round, which is no fault of the file's.
    let excess = match link {
        // Nor is a member's answer by a private line, where its gateway has answered.
        LastLinkFact::Vouched(link) => {
            (claimed - gateway.unwrap_or(capped)).min(seen_link.map_or(Micros::ZERO, |seen| link - seen))
        }
        _ => Micros::ZERO,
    };
    Credit { round_trip: (capped + branch).max(Micros::ZERO), contradicts_the_file: excess > CONTRADICTION }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn micros() -> impl Strategy<Value = Micros> {
        (0..300_000).prop_map(Micros)
    }

    proptest! {
        #[test]
        fn no_answer_that_a_member_can_slow_adds_credit(
            anchor in micros(), vouched in micros(), slowed in [micros(), micros(), micros()],
        ) {
            for (link, most) in [(LastLinkFact::Unvouched, anchor), (LastLinkFact::Vouched(vouched), anchor + vouched)] {
                let [gateway, own, beyond] = slowed.map(Some);
                let evidence = Evidence { anchor, link, gateway, own, beyond, ..Evidence::default() };
                prop_assert!(credit(evidence).round_trip <= most);
            }
        }
    }

    #[test]
    fn a_false_fact_is_capped_and_reported() {
        let evidence = Evidence {
            anchor: Micros(9_000),
            link: LastLinkFact::Vouched(Micros(50_000)),
            seen_link: Some(Micros(1000)),
            own: Some(Micros(10_000)),
            ..Evidence::default()
        };
        assert_eq!(credit(evidence), Credit { round_trip: Micros(10_000), contradicts_the_file: true });
    }
}
