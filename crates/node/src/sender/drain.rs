//! Finds out whether copies queue below the system call, and how fast that queue drains.
//!
//! The kernel charges a packet to its socket until the link has taken it. So a socket that was empty, and is not yet
//! empty again, shows that the link has carried less than was handed over meanwhile.

use std::time::Duration;

use evencast_types::Instant;

/// Between two looks at a queue, and between two spells of looking.
const LOOK_GAP: Duration = Duration::from_micros(250);
const REST: Duration = Duration::from_millis(50);
/// A queue counts if it outlasts the last packet by this long, and shrinks meanwhile at so many looks. A driver that
/// frees its packets late frees them together, and so does ARP.
const NOTICEABLE: Duration = Duration::from_millis(1);
const FEWEST_FALLS: u8 = 2;
const LONGEST_SPELL: Duration = Duration::from_millis(250);
/// The quickest of so many queues sets the rate, since a stall makes one look slow.
const QUEUES_TO_A_RATE: u8 = 3;
/// A link that is kept to its rate shows no queue, so a quicker one is found only by trying.
const DOUBLES_AFTER: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
pub struct Look {
    pub at: Instant,
    /// What the sockets are charged, in the kernel's own measure.
    pub queued: u64,
    /// All bytes so far.
    pub handed: u64,
}

struct Spell {
    first: Look,
    last: Look,
    /// Since nothing more was handed over.
    quiet_since: Instant,
    falls: u8,
    is_queue: bool,
}

#[derive(Default)]
pub struct Drain {
    spell: Option<Spell>,
    rest_until: Instant,
    pub queues: u64,
    /// Of the queues that have yet to set a rate: how many, and the quickest.
    pending: (u8, u32),
    learnt: Option<(u32, Instant)>,
}

impl Drain {
    /// Whether to look just before copies are sent.
    pub fn is_rested(&self, now: Instant) -> bool {
        self.spell.is_none() && now >= self.rest_until
    }

    /// When to look again, after they have been.
    pub fn due(&self) -> Instant {
        self.spell.as_ref().map_or(Instant::NEVER, |spell| spell.last.at + LOOK_GAP)
    }

    /// The most that the link is taken to carry.
    pub fn mbit_s(&self, now: Instant) -> u32 {
        self.learnt.map_or(u32::MAX, |(rate, at)| {
            let doublings = (now - at).as_secs() / DOUBLES_AFTER.as_secs();
            rate.saturating_mul(2_u32.saturating_pow(doublings as u32))
        })
    }

    pub fn handle(&mut self, look: Look) {
        self.rest_until = look.at + REST;
        let Some(spell) = &mut self.spell else {
            let spell = Spell { first: look, last: look, quiet_since: look.at, falls: 0, is_queue: false };
            return self.spell = (look.queued == 0).then_some(spell);
        };
        if look.queued == 0 || look.at > spell.first.at + LONGEST_SPELL {
            return self.spell.take().filter(|it| it.is_queue).into_iter().for_each(|it| self.conclude(&it));
        }
        if look.handed != spell.last.handed {
            (spell.quiet_since, spell.falls) = (look.at, 0);
        } else if look.queued < spell.last.queued {
            spell.falls = spell.falls.saturating_add(1);
        }
        spell.is_queue |= spell.falls >= FEWEST_FALLS && look.at >= spell.quiet_since + NOTICEABLE;
        spell.last = look;
    }

    fn conclude(&mut self, Spell { first, last, .. }: &Spell) {
        let bound = (last.handed - first.handed) * 8 / (last.at - first.at).as_micros() as u64;
        // The bound counts what was still queued, and what a shaper lets through at once.
        let rate = u32::try_from(bound * 3 / 4).unwrap_or(u32::MAX).max(1);
        self.queues += 1;
        self.pending = (self.pending.0 + 1, self.pending.1.max(rate));
        if self.pending.0 == QUEUES_TO_A_RATE {
            let quickest = std::mem::take(&mut self.pending).1;
            self.learnt = Some((quickest.min(self.mbit_s(last.at)), last.at));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_BYTES: u64 = 1_250;

    /// Hands over a burst each second. `leave` says how long after it each of its packets is freed.
    fn after_bursts(leave: &[&[u64]]) -> (Drain, Instant) {
        let (mut drain, mut handed, mut sent) = (Drain::default(), 0, Instant::ZERO);
        for freed_us in leave {
            sent += Duration::from_secs(1);
            assert!(drain.is_rested(sent));
            drain.handle(Look { at: sent, queued: 0, handed });
            handed += PACKET_BYTES * freed_us.len() as u64;
            while drain.due() != Instant::NEVER {
                let at = drain.due();
                let left = freed_us.iter().filter(|&&us| sent + Duration::from_micros(us) > at).count();
                drain.handle(Look { at, queued: 2 * PACKET_BYTES * left as u64, handed });
            }
        }
        (drain, sent)
    }

    const AT_10_MBIT_S: &[u64] = &[1_000, 2_000, 3_000, 4_000, 5_000, 6_000, 7_000, 8_000];
    const AT_40_MBIT_S: &[u64] = &[250, 500, 750, 1_000, 1_250, 1_500, 1_750, 2_000];

    #[test]
    fn three_queues_set_a_rate_below_the_links_until_a_quicker_one_is_tried() {
        let (drain, now) = after_bursts(&[AT_10_MBIT_S; 2]);
        assert_eq!((drain.queues, drain.mbit_s(now)), (2, u32::MAX));
        let (drain, now) = after_bursts(&[AT_10_MBIT_S; 3]);
        let rates = [0, 1, 2, 99].map(|nth| drain.mbit_s(now + DOUBLES_AFTER * nth + Duration::from_secs(1)));
        assert_eq!(rates, [7, 14, 28, u32::MAX]);
    }

    #[test]
    fn stalls_do_not_lower_the_rate() {
        let (drain, now) = after_bursts(&[AT_10_MBIT_S, AT_40_MBIT_S, AT_10_MBIT_S]);
        assert_eq!(drain.mbit_s(now), 33);
    }

    #[test]
    fn packets_that_are_freed_late_or_wait_for_arp_are_no_queue() {
        for freed_us in [&[4_000; 8][..], &[0, 0, 3_000_000], &[100, 300, 600, 900]] {
            let (drain, now) = after_bursts(&[freed_us; 9]);
            assert_eq!((drain.queues, drain.mbit_s(now)), (0, u32::MAX), "{freed_us:?}");
        }
    }
}
