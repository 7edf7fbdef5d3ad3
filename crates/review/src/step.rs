//! The link into the highest router that senders time for a site. A long one and a slow router draw the same replies.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::Micros;
use serde::{Deserialize, Serialize};

use super::Review;
use super::lengths::SLACK;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step {
    /// The hop before that router.
    pub from: Ipv4Addr,
    pub to: Ipv4Addr,
    /// One way.
    pub seems: Duration,
    /// The router's replies pass one router more than the hop's. Others may be late for coming a longer way.
    pub comes_back_alike: bool,
    /// The most that ECMP branches add on this signer's way there, and so may add to the router's replies.
    #[serde(default)]
    pub branches: Duration,
}

impl Step {
    /// Whether a link that takes at most so long could look like this.
    pub fn fits(self, link: Duration) -> bool {
        Self { seems: self.seems.saturating_sub(link), ..self }.question().is_none()
    }

    /// What to ask the provider, if the link looks long.
    pub fn question(self) -> Option<String> {
        let unexplained = self.seems.saturating_sub(self.branches / 2);
        let (from, to, us) = (self.from, self.to, unexplained.as_micros());
        (unexplained * 2 > SLACK.whole()).then(|| {
            format!(
                "If {to} is yours, how long is the link from {from} to it, one way? (If it is well under {us} us, and \
                 other signers find the same, {to} is slow. The site must then be listed with twice the difference \
                 as its `slow_hop_us`.)"
            )
        })
    }
}

/// How late the signers find that router, by its provider's word on the `link` into it.
///
/// Replies that come back a long way look slow to one signer, and seldom to two. The hop before, which is often another
/// provider's, comes back a longer way far more often than the router does, so the greatest figure is the likeliest, as
/// far as no ECMP branch explains it.
pub(super) fn hidden_slowness(
    reviews: &[&Review],
    link: impl Fn(Step) -> Option<Duration>,
) -> Option<Duration> {
    let excess = |step: Step| Some((Micros::of(step.seems) * 2 - Micros::of(link(step)?) * 2, step));
    let found: Vec<_> = reviews.iter().filter_map(|review| excess(review.step?)).collect();
    // No applicant can make a slow router look prompt to anyone.
    if found.iter().any(|it| it.1.comes_back_alike && it.0.abs() <= Micros::NOISE) {
        return None;
    }
    let slow = found.iter().filter(|it| it.0 > SLACK + Micros::of(it.1.branches));
    let sure = slow.clone().filter(|it| it.1.comes_back_alike);
    let beyond_branches = sure.clone().map(|it| it.0.whole() - it.1.branches).max();
    let least = sure.clone().map(|it| it.0.whole()).min();
    beyond_branches.max(least).filter(|_| sure.count() >= 2 || slow.count() == found.len().max(2))
}
