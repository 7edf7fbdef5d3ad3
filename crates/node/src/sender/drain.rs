//! Finds out whether copies queue below the system call, and how fast the link is meanwhile.
//!
//! The kernel charges a packet to its socket until the link has taken it. While copies are seen to wait, the link is
//! busy, and what the host's interfaces carry in that time is its rate.

use std::time::Duration;

use evencast_types::Instant;

/// Between two looks at a queue, and between two spells of looking.
const LOOK_GAP: Duration = Duration::from_micros(250);
const REST: Duration = Duration::from_millis(50);
const LONGEST_SPELL: Duration = Duration::from_millis(250);
/// A burst has queued if it outlasts the last packet by this long, and shrinks meanwhile at so many looks. A driver
/// that frees its packets late frees them together.
const NOTICEABLE: Duration = Duration::from_millis(1);
const FEWEST_FALLS: u8 = 2;
/// A steady flow has queued if its least charge would fill the link for this long. A small packet is charged eight times its size.
const STANDING: Duration = Duration::from_millis(40);
/// The quickest of so many queues sets the rate, since a stall makes one look slow.
const QUEUES_TO_A_RATE: u8 = 3;
/// A link that is kept to its rate shows no queue, so a quicker one is found only by trying.
const DOUBLES_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct Look {
    pub at: Instant,
    /// What the sockets are charged, in the kernel's own measure.
    pub queued: u64,
    /// How many datagrams this process has sent so far.
    pub handed: u64,
}

/// All the bytes that the host had sent by a time.
type Reading = (Instant, u64);

struct Spell {
    began: Instant,
    last: Look,
    least: u64,
    /// Since nothing more was handed over.
    quiet_since: Instant,
    falls: u8,
    has_outlasted: bool,
    /// The first and the last. They are dear, so they wait for a sign of a queue.
    readings: Option<[Reading; 2]>,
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
    pub fn note_sent(&mut self, now: Instant) {
        if self.spell.is_none() && now >= self.rest_until {
            let last = Look { at: now, queued: 0, handed: 0 };
            let (falls, has_outlasted, readings) = Default::default();
            self.spell = Some(Spell {
                began: now,
                last,
                least: u64::MAX,
                quiet_since: now,
                falls,
                has_outlasted,
                readings,
            });
        }
    }

    /// When to look.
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

    /// `carried` reads how many bytes the host has sent, and `awaits_arp` whether packets may be held for that.
    pub fn handle(&mut self, look: Look, carried: impl Fn() -> Option<u64>, awaits_arp: impl Fn() -> bool) {
        self.rest_until = look.at + REST;
        let Some(spell) = &mut self.spell else { return };
        let is_full = look.at >= spell.began + LONGEST_SPELL;
        if look.queued > 0 {
            if look.handed != spell.last.handed {
                (spell.quiet_since, spell.falls) = (look.at, 0);
            } else if look.queued < spell.last.queued {
                spell.falls = spell.falls.saturating_add(1);
            }
            spell.has_outlasted |= spell.falls >= FEWEST_FALLS && look.at >= spell.quiet_since + NOTICEABLE;
            let has_fallen =
                spell.falls > 0 && look.queued < spell.last.queued && look.at > spell.quiet_since + LOOK_GAP;
            let has_stood = is_full || (spell.readings.is_none() && look.at >= spell.began + REST);
            if let Some(reading) = (has_fallen || has_stood).then(carried).flatten().map(|it| (look.at, it)) {
                spell.readings.get_or_insert([reading; 2])[1] = reading;
            }
            spell.least = spell.least.min(if spell.readings.is_some() { look.queued } else { u64::MAX });
            spell.last = look;
        }
        let Some(spell) = self.spell.take_if(|_| look.queued == 0 || is_full) else { return };
        let Some([first, last]) = spell.readings.filter(|it| it[1].1 > it[0].1) else { return };
        let (bytes, span_us) = (last.1 - first.1, (last.0 - first.0).as_micros() as u64);
        let stands = look.queued > 0 && spell.least * span_us >= bytes * STANDING.as_micros() as u64;
        if spell.has_outlasted || (stands && !awaits_arp()) {
            // A few packets give a rough figure, and the link has more than copies to carry.
            self.count_queue(look.at, u32::try_from(bytes * 8 * 3 / 4 / span_us).unwrap_or(u32::MAX).max(1));
        }
    }

    fn count_queue(&mut self, now: Instant, mbit_s: u32) {
        self.queues += 1;
        self.pending = (self.pending.0 + 1, self.pending.1.max(mbit_s));
        if self.pending.0 == QUEUES_TO_A_RATE {
            self.learnt = Some((std::mem::take(&mut self.pending).1, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_BYTES: u64 = 1_250;

    /// Each packet is handed over and freed at these microseconds into a spell.
    type Packets = Vec<(u64, u64)>;

    fn burst(gap_us: u64) -> Packets {
        (1..=8).map(|nth| (0, nth * gap_us)).collect()
    }

    /// Plays a spell each second, while other programs send `others_mbit_s`.
    fn after(spells: &[Packets], others_mbit_s: u64, awaits_arp: bool) -> (u64, u32) {
        let (mut drain, mut began) = (Drain::default(), Instant::ZERO);
        for packets in spells {
            began += Duration::from_secs(1);
            drain.note_sent(began);
            while drain.due() != Instant::NEVER {
                let (at, us) = (drain.due(), (drain.due() - began).as_micros() as u64);
                let handed = packets.iter().filter(|it| it.0 <= us).count() as u64;
                let freed = packets.iter().filter(|it| it.1 <= us).count() as u64;
                let look = Look { at, queued: 2 * PACKET_BYTES * (handed - freed), handed };
                drain.handle(look, || Some(PACKET_BYTES * freed + others_mbit_s * us / 8), || awaits_arp);
            }
        }
        let later = [0, 1, 99].map(|nth| drain.mbit_s(began + DOUBLES_AFTER * nth + Duration::from_secs(1)));
        assert_eq!(later[1..], [later[0].saturating_mul(2), u32::MAX]);
        (drain.queues, later[0])
    }

    #[test]
    fn the_quickest_of_three_queues_sets_a_rate_below_the_links() {
        assert_eq!(after(&vec![burst(1_000); 2], 0, false), (2, u32::MAX));
        assert_eq!(after(&vec![burst(1_000); 3], 0, false), (3, 7));
        assert_eq!(after(&[burst(1_000), burst(250), burst(1_000)], 0, false), (3, 30));
    }

    #[test]
    fn a_wait_behind_another_programs_packets_does_not_make_the_link_slow() {
        assert_eq!(after(&vec![burst(1_000); 3], 90, false), (3, 75));
    }

    #[test]
    fn a_steady_flow_that_never_lets_the_queue_empty_sets_the_rate() {
        let flow: Packets = (0..2_000).map(|nth| (nth * 200, (nth + 1) * 1_000)).collect();
        assert_eq!(after(&vec![flow; 3], 0, false), (3, 7));
    }

    #[test]
    fn packets_that_are_freed_late_or_wait_for_arp_are_no_queue() {
        let steady = || (0..2_000).map(|nth| (nth * 200, nth * 200 + 900));
        let held = steady().chain([(0, 3_000_000); 200]).collect();
        for (packets, awaits_arp) in [(vec![(0, 4_000); 8], false), (steady().collect(), false), (held, true)]
        {
            assert_eq!(after(&vec![packets; 3], 0, awaits_arp), (0, u32::MAX));
        }
    }
}
