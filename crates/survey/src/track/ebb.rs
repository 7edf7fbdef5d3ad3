//! A queue that has stood in this node's uplink since its start passes for a longer link, and is in every round trip.
//!
//! When it ends, the link and every anchor fall alike. Each anchor would show that only in its own turn, and until then its
//! peers would read before the others'. So all fall together, once one anchor has borne the link out. A second hop that
//! was only slow bears out nothing.

use std::time::Duration;

use evencast_distance::Micros;
use evencast_distance::gauge::Gauge;
use evencast_types::Instant;

use super::scouts::NEWS;
use super::{AnchorId, Tracker};

/// Two falls that are this close may have one cause.
const TOGETHER: Duration = Duration::from_secs(10);
const JUST_NOW: Duration = Duration::from_millis(500);

/// The recent falls, each with the time until which it counts.
#[derive(Default)]
pub(super) struct Ebb {
    link: Option<(Instant, Micros)>,
    anchors: Vec<(Instant, Micros, AnchorId)>,
}

impl Ebb {
    pub fn note_link(&mut self, now: Instant, fall: Micros) {
        self.link = (fall > NEWS).then_some((now + TOGETHER, fall)).or(self.link);
    }
}

impl Tracker {
    /// With no `fall` it has just been timed for the first time, which may have been after the queue.
    pub(super) fn note_fall(&mut self, now: Instant, id: AnchorId, fall: Option<Micros>) {
        if fall.is_none_or(|it| it > NEWS) {
            let until = now + if fall.is_some() { TOGETHER } else { JUST_NOW };
            self.uplink.ebb.anchors.push((until, fall.unwrap_or_default(), id));
            self.follow_ebb(now);
        }
    }

    /// An anchor that has not truly fallen rises again, and its peers are late meanwhile.
    pub(super) fn follow_ebb(&mut self, now: Instant) {
        let Ebb { link, anchors: fallen } = &mut self.uplink.ebb;
        fallen.retain(|it| now < it.0);
        let is_borne_out = |fall: Micros| fallen.iter().any(|it| (it.1 - fall).abs() <= NEWS);
        let Some((_, fall)) = link.take_if(|it| now < it.0 && is_borne_out(it.1)) else { return };
        let (fallen, exit_depth) = (std::mem::take(fallen), self.uplink.exit_depth());
        // One whose replies have been slower than its floor has never taken the queue in.
        let has_it = |gauge: &Gauge| {
            gauge.floor >= fall && (gauge.latest - gauge.floor).max(gauge.width()) + NEWS < fall
        };
        let others = self.anchors.keys().filter(|&&id| fallen.iter().all(|it| it.2 != id));
        for id in others.copied().collect::<Vec<_>>() {
            let anchor = self.anchor_mut(id);
            if let Some(gauge) = anchor.gauge.as_mut().filter(|it| anchor.depth > exit_depth && has_it(it)) {
                (gauge.floor, anchor.quickest) = (gauge.floor - fall, None);
                let address = anchor.address;
                self.forget_old_route(id, None);
                self.refresh_anchor(now, id);
                self.follow_up(now, address);
            }
        }
    }
}
