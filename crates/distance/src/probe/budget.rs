//! What a node's share of the probes rests on: its share of the orders, who has started, and what it lends its posts.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

/// An owner keeps enough to time its own peers.
const MOST_LENT: f64 = 0.95;
/// Until a venue runs, its flow is taken to be this many orders a second.
const EXPECTED_FLOW: f64 = 20_000.0;

/// Orders a second, counted in windows of a second or more.
#[derive(Clone, Copy, Default)]
struct Flow {
    counting: f64,
    latest: f64,
    mean: f64,
}

impl Flow {
    fn close_window(&mut self, seconds: f64) {
        self.latest = std::mem::take(&mut self.counting) / seconds;
        self.mean += (self.latest - self.mean) * (1.0 - (-seconds / 8.0).exp());
    }
}

pub struct Budget {
    members: usize,
    own: Flow,
    others: Flow,
    /// Falls slowly, so that an outage does not make every sender think itself the only one.
    others_peak: f64,
    /// Windows in which other members' orders arrived.
    live_windows: u8,
    window_start: Instant,
    said_fair: Vec<bool>,
    fair_peers: usize,
    pub fair: bool,
    pub lent: f64,
    /// A post's whole budget, in probes a second at one router.
    pub borrowed: Option<f64>,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self {
            members: 1,
            own: Flow::default(),
            others: Flow::default(),
            others_peak: 0.0,
            live_windows: 0,
            window_start: now,
            said_fair: Vec::new(),
            fair_peers: 0,
            fair: false,
            lent: 0.0,
            borrowed: None,
        }
    }

    pub fn set_members(&mut self, members: usize, id_limit: usize) {
        self.members = members.max(1);
        self.said_fair.resize(self.said_fair.len().max(id_limit), false);
    }

    pub fn count_own_order(&mut self) {
        self.own.counting += 1.0;
    }

    pub fn count_arrival(&mut self, orders: u16) {
        self.others.counting += f64::from(orders);
    }

    /// True if this is the report that makes half the venue fair.
    pub fn count_fair_peer(&mut self, peer: NodeId) -> bool {
        let is_new = self.said_fair.get_mut(peer.index()).is_some_and(|said| !std::mem::replace(said, true));
        self.fair_peers += usize::from(is_new);
        is_new && self.fair_peers == self.members.div_ceil(2)
    }

    /// True if the shares may have changed.
    pub fn tick(&mut self, now: Instant) -> bool {
        let window = now - self.window_start;
        if window < Duration::from_secs(1) {
            return false;
        }
        let seconds = window.as_secs_f64();
        self.window_start = now;
        self.own.close_window(seconds);
        self.others.close_window(seconds);
        self.live_windows = self.live_windows.saturating_add(u8::from(self.others.latest > 0.0));
        self.others_peak = self.others.mean.max(self.others_peak * (-seconds / 600.0).exp());
        true
    }

    /// Orders that are offered but not sent are invisible to the others, who might each claim it all.
    fn share(&self, own: f64) -> f64 {
        let is_running = self.fair && self.live_windows >= 2;
        own / (own + self.others_peak.max(self.others.latest)).max(if is_running {
            1.0
        } else {
            EXPECTED_FLOW
        })
    }

    /// This node's share of the venue's orders.
    pub fn flow_share(&self) -> f64 {
        self.share(self.own.mean.max((self.own.mean + self.own.latest) / 2.0))
    }

    /// Colluders and dead nodes say nothing, and one node in a hundred may join in a minute.
    pub fn newcomers(&self) -> f64 {
        let members = self.members as f64;
        (members - self.fair_peers as f64 / 0.8).max(members / 100.0).max(1.0)
    }

    /// Gives `share` of the budget to this node's posts.
    pub fn lend(&mut self, share: f64) {
        self.lent = share.clamp(0.0, MOST_LENT);
    }
}
