//! How much of the way to an anchor may be routers that are slow to answer.
//!
//! A slow router draws the same replies as a long link into it. Only an answer from behind it could show the
//! difference, and a member can slow all of those. So a round trip counts only as far as the anchor and the hops just
//! before it all show it. journal/slow-routers.md has the other rules that were tried.

use evencast_distance::probe::Heard;
use evencast_distance::{Micros, NOTICEABLE, Ttl};

use super::evidence::{Known, all};
use super::{Inquiry, Outcome};
use crate::Proof;

/// This many hops before the anchor must bear it out, so that many slow routers in a row earn nothing.
pub(super) const WITNESSES: u8 = 2;
const RETRIES: u8 = 3;

/// What is taken off the round trip to an anchor, given the least to a hop before it. Links within a site are spared.
fn rise(anchor: Micros, before: Micros) -> Micros {
    if anchor - before > NOTICEABLE { anchor - before - Micros::NOISE } else { Micros::ZERO }
}

impl Inquiry {
    /// The rise to the hop that senders will time, and the deepest silent hop that may have added to it.
    pub(super) fn rise(&mut self, outcome: &Outcome) -> Known<(Micros, Option<Ttl>)> {
        let Outcome { claim, anchor, real, cut, .. } = *outcome;
        let is_beacon =
            |&depth: &Ttl| claim.beacon.is_some() && self.evidence.known_hop(depth) == claim.beacon;
        let timed = match claim.proof {
            Proof::Blind(_) => Some(anchor),
            _ => Ttl::FIRST.to(anchor).rfind(is_beacon),
        };
        let Some((timed, mut quickest)) = timed.and_then(|it| Some((it, self.round_trip(it)?))) else {
            return Ok(Default::default());
        };
        // Hops that earn nothing, between the anchor and the last router, have put it that much farther up already.
        // With no blind address, the hop after the anchor is most often such a one.
        let is_followed = !matches!(claim.proof, Proof::Blind(_)) && real > anchor;
        let skipped = cut.max(real).hops_past(anchor + 1).max(is_followed.into());
        let (mut witnesses, mut depth) = (Vec::new(), anchor);
        for _ in skipped..WITNESSES {
            depth = self.last_expiry(self.flow().at(depth - 1))?.map_or(Ttl::ZERO, |it| it.0);
            witnesses.extend(self.round_trip(depth).map(|_| depth));
        }
        let mut least = witnesses.iter().filter_map(|&it| self.round_trip(it)).fold(quickest, Micros::min);
        // Any of those replies may have met a stall, or come back by a slow branch.
        for repeat in 1..=RETRIES {
            if rise(quickest, least) > Micros::ZERO && !self.is_hurried {
                let flow = self.flow().repeated(repeat);
                let replies =
                    all([timed].iter().chain(&witnesses).map(|&it| self.evidence.glance(flow.at(it))))?;
                let mut times = replies.into_iter().map(|it| it.filter(Heard::expired).map(|it| it.rtt));
                quickest = times.next().flatten().into_iter().fold(quickest, Micros::min);
                least = times.flatten().fold(least, Micros::min);
            }
        }
        let rise = rise(quickest, least);
        let is_silent = |&it: &Ttl| rise > Micros::ZERO && self.evidence.is_silent(self.flow().at(it));
        Ok((rise, (depth + 1).to(anchor).rfind(is_silent)))
    }
}
