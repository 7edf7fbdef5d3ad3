//! Replies to probes that come late though no link is slow.

use serde::Serialize;

use crate::luck::{Luck, Use, mix};

/// How often replies are held, and for how long at most. No packet that a router only forwards is ever held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Hiccups {
    /// The share of its own replies that each router holds back, as one with a busy CPU does.
    pub held: f64,
    /// The share of the time for which each host is stalled, so that every reply to it waits.
    pub stalled: f64,
    pub longest_ns: u32,
}

impl Hiccups {
    pub const NONE: Self = Self { held: 0.0, stalled: 0.0, longest_ns: 0 };
    pub const BUSY: Self = Self { held: 0.2, stalled: 0.01, longest_ns: 32_000_000 };

    /// Half of the routers hold replies one by one, by the `packet`'s luck. The others are busy in spells, so that two
    /// probes which come together are held alike.
    pub fn held_ns(self, router: u64, packet: u64, now_ns: u64) -> u64 {
        match Luck(mix(router, packet)) {
            _ if mix(router, 0) & 1 == 0 => self.rest_of_spell_ns(self.held, router, now_ns),
            luck if luck.strikes(Use::Held, self.held) => luck.between_ns(Use::Lag, (0, self.longest_ns)),
            _ => 0,
        }
    }

    /// How long a reply waits that comes to the `host` at `now_ns`.
    pub fn stalled_ns(self, host: u64, now_ns: u64) -> u64 {
        self.rest_of_spell_ns(self.stalled, !host, now_ns)
    }

    fn rest_of_spell_ns(self, share: f64, whose: u64, now_ns: u64) -> u64 {
        let span_ns = u64::from(self.longest_ns.max(1));
        let at_ns = now_ns + mix(whose, 1) % span_ns;
        let is_struck = share > 0.0 && Luck(mix(whose, at_ns / span_ns)).strikes(Use::Held, share);
        if is_struck { span_ns - at_ns % span_ns } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_router_holds_one_reply_in_five_and_every_host_stalls_one_in_a_hundred() {
        let percent = |wait_ns: &dyn Fn(u64) -> u64| {
            let waits: Vec<_> =
                (0..100_000).map(|nth| wait_ns(nth * 41_000_003)).filter(|&ns| ns > 0).collect();
            assert!((31_000_000..=32_000_000).contains(waits.iter().max().unwrap()));
            (waits.len() + 500) / 1000
        };
        for id in 0..8 {
            assert_eq!(percent(&|now_ns| Hiccups::BUSY.held_ns(id, now_ns, now_ns)), 20);
            assert_eq!(percent(&|now_ns| Hiccups::BUSY.stalled_ns(id, now_ns)), 1);
            assert_eq!(Hiccups::NONE.held_ns(id, 1, 1) + Hiccups::NONE.stalled_ns(id, 1), 0);
        }
    }
}
