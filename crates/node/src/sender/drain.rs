//! Finds out whether copies queue below the system call.
//!
//! The kernel charges a packet to its socket until the link has taken it.

use std::collections::{HashMap, HashSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::Instant;

/// Between two looks at a queue, and between two spells of looking.
const LOOK_GAP: Duration = Duration::from_micros(250);
const REST: Duration = Duration::from_millis(50);
/// Reading the host's counters is dear, so it waits until the sockets have not been empty for this long.
const LASTING: Duration = Duration::from_millis(50);
const LONGEST_SPELL: Duration = Duration::from_millis(250);
/// A burst has queued if it outlasts the last packet by this long, and shrinks meanwhile at so many looks. A driver
/// that frees its packets late frees them together.
const NOTICEABLE: Duration = Duration::from_millis(1);
const FEWEST_FALLS: u8 = 2;
/// A steady flow has queued if its least charge would fill the link for this long. A small packet is charged eight times its size.
const STANDING: Duration = Duration::from_millis(40);
/// Linux holds packets for an address for 3 s while it asks by ARP. By then, those for a dead member go by another socket.
const ARP_HOLDS: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub struct Look {
    pub at: Instant,
    /// What the sockets are charged, in the kernel's own measure.
    pub queued: u64,
    /// How many datagrams this process has sent so far.
    pub handed: u64,
}

struct Spell {
    began: Instant,
    last: Look,
    /// Since nothing more was handed over.
    quiet_since: Instant,
    falls: u8,
    /// When it had lasted, what the host had sent by then, and the least charge since.
    lasting: Option<(Instant, Option<u64>, u64)>,
}

#[derive(Default)]
pub struct Drain {
    spell: Option<Spell>,
    rest_until: Instant,
    /// Since when each address has been seen unresolved, and when they were last read.
    unresolved: (HashMap<Ipv4Addr, Instant>, Instant),
}

impl Drain {
    pub fn note_sent(&mut self, now: Instant) {
        if self.spell.is_none() && now >= self.rest_until {
            let last = Look { at: now, queued: 0, handed: 0 };
            self.spell = Some(Spell { began: now, last, quiet_since: now, falls: 0, lasting: None });
        }
    }

    /// When to look.
    pub fn due(&self) -> Instant {
        self.spell.as_ref().map_or(Instant::NEVER, |spell| spell.last.at + LOOK_GAP)
    }

    /// True if it ends a spell that has shown a queue. `carried` reads how many bytes the host has sent, and `unresolved`
    /// for which addresses ARP has had no answer.
    pub fn handle(
        &mut self,
        look: Look,
        carried: impl Fn() -> Option<u64>,
        unresolved: impl Fn() -> HashSet<Ipv4Addr>,
    ) -> bool {
        self.rest_until = look.at + REST;
        let Some(spell) = &mut self.spell else { return false };
        if look.handed != spell.last.handed {
            (spell.quiet_since, spell.falls) = (look.at, 0);
        } else if look.queued < spell.last.queued {
            spell.falls = spell.falls.saturating_add(1);
        }
        spell.last = look;
        let has_outlasted = spell.falls >= FEWEST_FALLS && look.at >= spell.quiet_since + NOTICEABLE;
        if look.queued == 0 || has_outlasted {
            self.spell = None;
            return look.queued > 0;
        }
        if look.at >= spell.began + LASTING {
            let (_, _, least) = spell.lasting.get_or_insert_with(|| (look.at, carried(), look.queued));
            *least = look.queued.min(*least);
        }
        let ended = self.spell.take_if(|spell| look.at >= spell.began + LONGEST_SPELL);
        let Some((since, Some(before), least)) = ended.and_then(|spell| spell.lasting) else { return false };
        let (bytes, span) = (carried().unwrap_or_default().saturating_sub(before), look.at - since);
        bytes > 0
            && u128::from(least) * span.as_micros() >= u128::from(bytes) * STANDING.as_micros()
            && !self.may_await_arp(look.at, unresolved())
    }

    fn may_await_arp(&mut self, now: Instant, addresses: HashSet<Ipv4Addr>) -> bool {
        let (known, read_at) = &self.unresolved;
        let since =
            |address| known.get(&address).copied().filter(|_| now < *read_at + ARP_HOLDS).unwrap_or(now);
        self.unresolved = (addresses.into_iter().map(|address| (address, since(address))).collect(), now);
        self.unresolved.0.values().any(|&since| now < since + ARP_HOLDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_BYTES: u64 = 1_250;
    const DEAD: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 7);

    /// Each packet is handed over and freed at these microseconds.
    fn is_queue(packets: impl IntoIterator<Item = (u64, u64)>, awaits_arp: bool) -> bool {
        let (packets, mut drain, mut has_queued) = (Vec::from_iter(packets), Drain::default(), false);
        drain.note_sent(Instant::ZERO);
        while drain.due() != Instant::NEVER {
            let (at, us) = (drain.due(), drain.due().as_nanos() / 1000);
            let handed = packets.iter().filter(|it| it.0 <= us).count() as u64;
            let freed = packets.iter().filter(|it| it.1 <= us).count() as u64;
            let look = Look { at, queued: 2 * PACKET_BYTES * (handed - freed), handed };
            has_queued |= drain.handle(
                look,
                || Some(PACKET_BYTES * freed),
                || HashSet::from_iter(awaits_arp.then_some(DEAD)),
            );
        }
        has_queued
    }

    #[test]
    fn a_neighbour_that_stays_dead_hides_a_queue_for_four_seconds_only() {
        let mut drain = Drain::default();
        let hides =
            (0..20).filter(|&s| drain.may_await_arp(Instant::ZERO + Duration::from_secs(s), [DEAD].into()));
        assert_eq!(Vec::from_iter(hides), [0, 1, 2, 3]);
    }

    #[test]
    fn a_burst_that_takes_milliseconds_to_leave_has_queued() {
        let queued = [50, 250, 1_000].map(|gap_us| is_queue((1..=8).map(|nth| (0, nth * gap_us)), false));
        assert_eq!(queued, [false, true, true]);
    }

    #[test]
    fn a_steady_flow_that_outruns_the_link_has_queued() {
        assert!(is_queue((0..2_000).map(|nth| (nth * 200, (nth + 1) * 1_000)), false));
    }

    #[test]
    fn packets_that_are_freed_late_or_wait_for_arp_are_no_queue() {
        let steady = || (0..2_000).map(|nth| (nth * 200, nth * 200 + 900));
        assert!(!is_queue([(0, 4_000); 8], false));
        assert!(!is_queue(steady(), false));
        assert!(!is_queue(steady().chain([(0, 3_000_000); 200]), true));
    }
}
