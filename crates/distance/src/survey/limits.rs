//! What this node's surveys have spent of each router's rate limit, taken to be Linux's.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::Instant;

/// A Linux router earns one more error for each prober in a second, and keeps up to six.
pub(super) const REFILL: Duration = Duration::from_millis(1020);
const BURST: u32 = 6;

struct Bucket {
    router: Ipv4Addr,
    depth: u8,
    full_at: Instant,
}

/// Surveys share one, since they may share routers.
#[derive(Default)]
pub(crate) struct Limits {
    buckets: Vec<Bucket>,
}

impl Limits {
    /// `router` answered a probe that left at `sent`.
    pub fn spend(&mut self, router: Ipv4Addr, depth: u8, sent: Instant) {
        self.buckets.retain(|bucket| bucket.full_at + REFILL * 2 > sent);
        match self.buckets.iter_mut().find(|bucket| bucket.router == router) {
            Some(bucket) => bucket.full_at = (bucket.full_at.max(sent) + REFILL).min(sent + REFILL * BURST),
            None => self.buckets.push(Bucket { router, depth, full_at: sent + REFILL }),
        }
    }

    /// Every trace needs a reply from this node's own routers. One that started sooner could lose to the
    /// others so often that it took a router for silent.
    pub fn next_trace_at(&self) -> Instant {
        self.token_at(None, 2).max(self.token_at(None, 3))
    }

    /// When a probe can next expect an answer from `router`, or from any at `depth` if it is not known.
    pub(super) fn token_at(&self, router: Option<Ipv4Addr>, depth: u8) -> Instant {
        let fits = |bucket: &&Bucket| router.map_or(bucket.depth == depth, |it| it == bucket.router);
        let buckets = self.buckets.iter().filter(fits);
        buckets.map(|bucket| bucket.full_at - REFILL * (BURST - 1)).max().unwrap_or(Instant::ZERO)
    }
}
