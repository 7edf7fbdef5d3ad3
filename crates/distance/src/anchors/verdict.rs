//! What an operator is told of a peer's anchor, and of this node's own.

use std::time::Duration;

use evencast_types::NodeId;

use super::Anchors;
use crate::panel::Status;
use crate::tree::Progress;
use crate::{Estimator, Proof, Readiness, Verdict};

/// A peer is told that it is late once this much of its distance earns no credit.
const NOTICEABLE: Duration = Duration::from_micros(500);
const LONG_LINK: &str = "its last link looks longer than the venue vouches for, as a slow or flooded router \
     would make it; if it really is that long, have the keeper run `evencast venue vouch` for its subnet";
/// Within a building, a host's own link and its router's take less than this.
const FAR_FROM_GATE: Duration = Duration::from_millis(1);
const PAST_GATE: &str = "by its own measure it sits over a millisecond past its gate, and no probe can tell that \
     from a lie; have the keeper run `evencast venue vouch` for its subnet";

impl Anchors {
    pub(super) fn is_far_from_gate(&self) -> bool {
        self.tree.own_way_to_gate().is_some_and(|way| way > FAR_FROM_GATE)
    }

    pub(super) fn explain(&self, peer: NodeId) -> Verdict {
        let one_way_us = self.one_way(peer).map(|delay| delay.as_micros() as u64);
        let told = || self.panels.told().filter(|_| peer == self.me).map(|finding| (finding, Status::Placed));
        let Some((finding, status)) = self.panels.finding(peer).or_else(told) else {
            let evidence = match peer == self.me && self.readiness != Readiness::Surveying {
                true => {
                    "no panel has reported on this node; run `evencast probe` on its address from another host"
                }
                false => "its survey has not ended",
            };
            let late_because = (peer != self.me).then(|| "its distance is not known yet; wait".into());
            return Verdict { one_way_us, anchor: None, evidence: evidence.into(), late_because };
        };
        let (anchor, is_as_found) = self.tree.anchor(peer).unzip();
        let late_because = match (finding.proof, is_as_found) {
            _ if self.tree.is_barred(peer) => {
                Some("the venue credits only pinned prefixes; have its subnet pinned in the venue file")
            }
            _ if status == Status::Disputed => {
                Some("its panel does not agree; pin the subnet's prefix or name a landmark in the venue file")
            }
            _ if self.tree.uncredited_link(peer) > NOTICEABLE => Some(LONG_LINK),
            (Proof::Gate { .. }, _) if self.past_gate.contains(&peer) => Some(PAST_GATE),
            (Proof::LastRouter(_) | Proof::Landmark(_) | Proof::Gate { .. }, None | Some(false))
                if peer != self.me =>
            {
                Some("its anchor does not answer; check the provider's ICMP limits, or name a landmark")
            }
            _ if matches!(self.tree.progress(peer), Progress::Waiting | Progress::Unsounded) => {
                Some("its anchor is still being timed; wait")
            }
            _ if self.tree.progress(peer) == Progress::Rough => {
                Some("it is credited the quickest ECMP branch until its own has been timed; wait")
            }
            (Proof::Unbacked { .. }, Some(true)) => None,
            (Proof::Unbacked { .. }, None) if peer == self.me => None,
            (proof, _) => proof.late_because(),
        };
        Verdict {
            one_way_us,
            anchor,
            evidence: finding.proof.evidence(),
            late_because: late_because.map(Into::into),
        }
    }
}
