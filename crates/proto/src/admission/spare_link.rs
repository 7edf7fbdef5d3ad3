//! The one allowance of a node's link for all that it sends untimed and in bulk: repairs, its tape and its clerk's notes.
//! They come from three threads, and timed copies queue behind whatever the link cannot carry at once.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use evencast_types::Instant;

use crate::admission::pace::Pace;
use crate::publish::calendar::link_ns;
use crate::publish::link_use::LinkUse;
use crate::session::seal::sealed_bytes;

/// They take what this node's own batches leave of this share of the link.
const USABLE: f64 = 0.9;
/// They run no farther ahead of it than this.
pub(crate) const BURST: Duration = Duration::from_millis(1);
/// Each is sure of one part in this many, whatever the others ask for.
const SENDERS: u32 = 3;

#[derive(Clone, Copy)]
pub enum Traffic {
    /// Any member can ask for these.
    Answers,
    Clerk,
}

impl Traffic {
    /// The least and the most of the link that it may take. It must never stop.
    fn shares(self) -> (f64, f64) {
        match self {
            Self::Answers => (0.05, 0.5),
            Self::Clerk => (0.2, USABLE),
        }
    }
}

/// The core thread must never wait for another, so there is no lock. Times are in nanoseconds.
#[derive(Default)]
struct Common {
    mbit_s: u32,
    paid_at: AtomicU64,
    /// A [`LinkUse`]: its time and the bits of its share.
    used: (AtomicU64, AtomicU64),
}

/// One sender's hold on the allowance.
pub struct SpareLink {
    common: Arc<Common>,
    traffic: Traffic,
    assured: Pace,
}

impl SpareLink {
    pub fn new(mbit_s: u32) -> Self {
        let common = Arc::new(Common { mbit_s: mbit_s.max(1), ..Common::default() });
        Self { common, traffic: Traffic::Answers, assured: Pace::default() }
    }

    /// For another sender on the same link.
    pub fn share_with(&self, traffic: Traffic) -> Self {
        Self { common: Arc::clone(&self.common), traffic, assured: Pace::default() }
    }

    pub(crate) fn mbit_s(&self) -> u32 {
        self.common.mbit_s
    }

    pub(crate) fn set_use(&self, used: LinkUse) {
        self.common.used.0.store(used.at.as_nanos(), Relaxed);
        self.common.used.1.store(used.share.to_bits(), Relaxed);
    }

    /// How long it takes to earn a datagram with so many bytes of frames.
    pub fn price(&self, now: Instant, frames_bytes: usize) -> Duration {
        let (at, share) = (&self.common.used.0, f64::from_bits(self.common.used.1.load(Relaxed)));
        let used = LinkUse { at: Instant::from_nanos(at.load(Relaxed)), share, ..LinkUse::default() };
        let (least, most) = self.traffic.shares();
        let on_link = Duration::from_nanos(link_ns(sealed_bytes(frames_bytes), self.common.mbit_s).into());
        on_link.div_f64((USABLE - used.share(now)).clamp(least, most))
    }

    /// When all senders will have earned what they have sent.
    pub(crate) fn paid_at(&self) -> Instant {
        Instant::from_nanos(self.common.paid_at.load(Relaxed))
    }

    pub fn allows_at(&self) -> Instant {
        (self.paid_at() - BURST).min(self.assured.allows_at(BURST))
    }

    /// Sends a datagram, if that is allowed now.
    pub fn take(&mut self, now: Instant, frames_bytes: usize) -> bool {
        let is_allowed = self.allows_at() <= now;
        if is_allowed {
            self.charge(now, self.price(now, frames_bytes));
        }
        is_allowed
    }

    pub(crate) fn charge(&mut self, now: Instant, price: Duration) {
        if self.paid_at() > now + BURST {
            self.assured.charge(now, price * SENDERS);
        }
        self.charge_to_all(now, price);
    }

    /// For what has not waited its turn, and so must not use up the part of those who do.
    pub(crate) fn charge_to_all(&self, now: Instant, price: Duration) {
        self.common.paid_at.fetch_max(now.as_nanos(), Relaxed);
        self.common.paid_at.fetch_add(price.as_nanos() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 20 Mbit/s that each takes in a second, if all take what they can, the first first.
    fn shares<const N: usize>(senders: [Traffic; N], own_share: f64) -> [f64; N] {
        let (link, mut sent) = (SpareLink::new(20), [0.0; N]);
        let mut senders = senders.map(|it| link.share_with(it));
        for now in (0..10_000).map(|step| Instant::ZERO + Duration::from_secs(1) + BURST * step / 10) {
            link.set_use(LinkUse { at: now, share: own_share, ..LinkUse::default() });
            for (sender, sent) in senders.iter_mut().zip(&mut sent) {
                while sender.take(now, 1200) {
                    *sent += f64::from(link_ns(sealed_bytes(1200), 20)) / 1e9;
                }
            }
        }
        sent.map(|it| (it * 20.0).round() / 20.0)
    }

    #[test]
    fn a_sender_alone_takes_what_the_nodes_own_batches_leave() {
        assert_eq!([0.0, 0.6, 1.0].map(|own| shares([Traffic::Answers], own)[0]), [0.5, 0.3, 0.05]);
        assert_eq!([0.0, 0.6, 1.0].map(|own| shares([Traffic::Clerk], own)[0]), [0.9, 0.3, 0.2]);
    }

    #[test]
    fn together_they_take_no_more_and_none_starves_another() {
        assert_eq!(shares([Traffic::Answers, Traffic::Answers, Traffic::Clerk], 0.45), [0.15; 3]);
        assert_eq!(shares([Traffic::Clerk, Traffic::Answers], 0.45), [0.3, 0.15]);
    }
}
