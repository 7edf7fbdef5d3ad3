//! When to tell a publisher that its relays fail this node, which then gets its shards directly.

use std::time::Duration;

use evencast_types::Instant;

/// How long a publisher honours one request.
pub(crate) const BYPASS_LIFE: Duration = Duration::from_secs(60);
/// A missed body counts this much and a whole one takes one off, so the score rises above 5% missed.
const MISS_WEIGHT: u32 = 20;
const MISSES_TO_BYPASS: u32 = 3 * MISS_WEIGHT;
/// Rarer misses still do harm if their repair is slow, so the waits of the batches are added up too.
/// Each batch forgives this much.
const WAIT_FORGIVEN: Duration = Duration::from_micros(100);
/// Several times what a stalled thread costs.
const WAIT_TO_BYPASS: Duration = Duration::from_millis(300);
/// Relays that did such harm would do it again, so the request is renewed for this long.
const DISTRUST: Duration = Duration::from_secs(1800);
/// One renewal may be lost.
const RENEW_EVERY: Duration = Duration::from_secs(BYPASS_LIFE.as_secs() * 2 / 5);

/// How one publisher's relays have served this node.
#[derive(Default)]
pub(crate) struct Relaying {
    misses: u32,
    waited: Duration,
    /// How many batches wait, from a missed body on.
    waiting: u32,
    /// The end that the last key named, and when it came.
    last_key: (u64, Instant),
    distrusted_until: Instant,
    renew_at: Instant,
}

impl Relaying {
    /// The key of the batch up to `end` has come, with the chain here at `head`, or None while this node
    /// starts. Returns whether to ask for a bypass.
    pub fn handle_key(&mut self, now: Instant, end: u64, head: Option<u64>, has_body: bool) -> bool {
        let (last_end, last_at) = std::mem::replace(&mut self.last_key, (end, now));
        if head.is_some_and(|head| head >= last_end) {
            // A node that is catching up waits for other reasons, so a wait counts only from a whole chain.
            self.waiting = u32::from(!has_body);
        } else if self.waiting > 0 {
            self.waited += (now - last_at).min(WAIT_TO_BYPASS) * self.waiting;
            self.waiting = self.waiting.saturating_add(1);
        }
        self.waited = self.waited.saturating_sub(WAIT_FORGIVEN);
        if self.waited >= WAIT_TO_BYPASS {
            (self.waited, self.distrusted_until) = (Duration::ZERO, now + DISTRUST);
        }
        self.misses = if has_body { self.misses.saturating_sub(1) } else { self.misses + MISS_WEIGHT };
        let asks = self.misses >= MISSES_TO_BYPASS || (self.renew_at..self.distrusted_until).contains(&now);
        if asks {
            (self.misses, self.renew_at) = (0, now + RENEW_EVERY);
        }
        asks
    }
}
