//! A credit from a station's first sample, while the next is a sweep away.
//!
//! With ECMP, five samples may be needed before two agree, which in a large venue takes minutes. One sample can be too high
//! by a slow branch or a held reply. But this node's other routes show how far samples scatter, so it goes low by that.

use super::Listed;
use super::credit::credit;
use super::places::Place;
use super::standing::Progress;
use crate::Micros;

/// Hardly any sample scatters twice as far as eighty others have. The first twenty show a quarter as much, so until the
/// census is ample the margin is four times that.
const SCATTERS: [i32; 2] = [8, 2];

impl Listed {
    /// A sample has differed by this much from the least before it. True if that lowers the rough credits.
    pub(super) fn count_scatter(&mut self, scatter: Micros) -> bool {
        let is_news = !self.pace.is_small() && scatter > self.scatter + Micros::NOISE;
        self.scatter = if is_news { scatter } else { self.scatter };
        is_news
    }

    /// For a place that has never been timed in full. It goes on waiting, so this earns its sender no `fair`.
    pub(super) fn rough_credit(
        &self,
        place: &Place,
        progress: Progress,
        station: Option<Micros>,
    ) -> Option<Micros> {
        let is_first = place.standing.credit.is_none() || place.standing.is_rough;
        let is_wanted =
            progress == Progress::Waiting && is_first && self.me.is_some() && !self.pace.is_small();
        if !is_wanted || !self.census.is_taken() || !self.has_met_its_caps(place) {
            return None;
        }
        let evidence = self.heed_finding(place, self.evidence(place, station)?);
        let margin = (self.scatter + Micros::NOISE) * SCATTERS[usize::from(self.census.is_ample())];
        Some((credit(evidence) - margin).max(Micros::ZERO))
    }
}
