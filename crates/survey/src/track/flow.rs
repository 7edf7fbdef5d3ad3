//! The ECMP branch that one peer's orders take.

use evencast_distance::Micros;
use evencast_distance::gauge::Gauge;

/// Samples of one peer's own addresses and ports, which take the branch that its orders do. Replies pick
/// a branch too, so one flow has two levels, and the lower is the one that counts.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Flow {
    least: Option<Micros>,
    has_varied: bool,
    pub samples: u8,
    /// Probes that did not expire at the anchor.
    pub strays: u8,
    pub misses: u8,
    /// The round trip to another router at the anchor's depth that answers plainly sooner, and whether the next hop
    /// has been asked since.
    pub prompter: Option<(Micros, bool)>,
}

impl Flow {
    const MOST_SAMPLES: u8 = 13;
    const MOST_SAMPLES_IF_CREDITED: u8 = 64;
    pub const MOST_STRAYS: u8 = 3;

    pub fn sample(&mut self, rtt: Micros) {
        self.prompter = None;
        self.has_varied |= self.least.is_some_and(|least| (least - rtt).abs() > Micros::NOISE);
        self.least = Some(self.least.map_or(rtt, |least| least.min(rtt)));
        self.samples = self.samples.saturating_add(1);
    }

    /// The orders pass a prompt spine beside the anchor, and not the anchor itself, which may only be slow.
    pub fn cap(&self) -> Option<Micros> {
        self.prompter.filter(|it| it.1).map(|it| it.0)
    }

    fn is_resolved(&self, anchor: &Gauge) -> bool {
        self.has_varied
            || self.samples >= Self::MOST_SAMPLES
            || self.least.is_some_and(|least| least < anchor.floor + Micros::NOISE || !anchor.is_uneven())
    }

    pub fn needs_probes(&self, anchor: &Gauge) -> bool {
        !self.is_resolved(anchor) && self.strays < Self::MOST_STRAYS && self.misses < Self::MOST_SAMPLES
    }

    /// Stalls, and bursts in this node's uplink, pass for a slow branch until a probe has missed them.
    pub fn may_be_overrated(&self, anchor: &Gauge) -> bool {
        self.branch(anchor) > Micros::ZERO
            && self.strays < Self::MOST_STRAYS
            && self.samples.saturating_add(self.misses) < Self::MOST_SAMPLES_IF_CREDITED
    }

    /// What the flow's branch adds to the anchor's floor: never more than blind probes have shown one can.
    pub fn branch(&self, anchor: &Gauge) -> Micros {
        match self.least.map(|least| least - anchor.floor).filter(|extra| extra.abs() > Micros::NOISE) {
            Some(extra) if extra < Micros::ZERO || self.is_resolved(anchor) => extra.min(anchor.width()),
            _ => Micros::ZERO,
        }
    }
}
