//! A post pings every member, which costs no router anything and shows at once which post is near whom.
//!
//! A member can delay its answer, so an echo never earns credit and rules no post out. It only says which post
//! should time the member first, and which should serve it meanwhile.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_distance::probe::{Answer, Heard, Prober, Query};
use evencast_distance::{Probe, ProbeId};
use evencast_types::{Instant, NodeId, PrefixNote, Roster};

const PATIENCE: Duration = Duration::from_secs(1);
/// Members that are pinged at each pulse until all have been twice, and after that.
const PER_PULSE: [usize; 2] = [20, 1];
const QUICK_LAPS: u32 = 2;
/// The nearest member past this host's router is pinged at every pulse while there seems to be a queue.
const WITNESS_ECHOES: usize = 30;

pub(super) struct Echoes {
    address: SocketAddrV4,
    prober: Prober<NodeId>,
    /// By id, the round trips of this lap and of the one before.
    round_trips: Vec<[Option<Duration>; 2]>,
    /// A place among the roster's ids.
    next: usize,
    laps: u32,
    own_site: Option<PrefixNote>,
    witness: Option<(Duration, NodeId)>,
    /// Its latest round trips, less the last links on the way.
    witnessed: VecDeque<Duration>,
}

/// Whether every way into `other` passes `site`'s last router.
fn is_above(site: &PrefixNote, other: &PrefixNote) -> bool {
    other.anchors.iter().any(|anchor| Some(anchor.address) == site.last_router)
}

impl Echoes {
    pub fn new(address: SocketAddrV4, roster: &Roster, seed: &[u8; 32]) -> Self {
        let (round_trips, next, laps, own_site, witness, witnessed) = Default::default();
        let prober = Prober::new(address, seed);
        let mut echoes = Self { address, prober, round_trips, next, laps, own_site, witness, witnessed };
        echoes.set_roster(roster, roster);
        echoes
    }

    /// Members that are new, or have moved, are pinged soon.
    pub fn set_roster(&mut self, old: &Roster, roster: &Roster) {
        self.round_trips.resize(self.round_trips.len().max(roster.id_limit()), Default::default());
        for member in
            roster.members().filter(|it| old.member(it.id).is_none_or(|old| old.address != it.address))
        {
            self.round_trips[member.id.index()] = Default::default();
            (self.next, self.laps) = (0, self.laps.min(QUICK_LAPS - 1));
        }
        (self.own_site, self.witness) = (roster.site_at(*self.address.ip()).cloned(), None);
        roster.ids().iter().for_each(|&peer| self.consider_witness(roster, peer));
    }

    pub fn pulse(&mut self, now: Instant, roster: &Roster, doubts_a_queue: bool) {
        while let Some(Answer { purpose: peer, .. }) = self.prober.poll_expired(now) {
            // A witness must not be able to hide a queue by its silence.
            self.take_testimony(peer, Duration::MAX);
        }
        let ids = roster.ids();
        let mut due: Vec<_> =
            self.witness.filter(|_| doubts_a_queue).map(|(_, peer)| peer).into_iter().collect();
        if !doubts_a_queue {
            self.witnessed.clear();
        }
        for &peer in ids.iter().skip(self.next).take(PER_PULSE[usize::from(self.laps >= QUICK_LAPS)]) {
            let [latest, _] = self.round_trips[peer.index()];
            (self.round_trips[peer.index()], self.next) = ([None, latest], self.next + 1);
            due.push(peer);
        }
        if self.next >= ids.len() {
            (self.next, self.laps) = (0, self.laps.saturating_add(1));
        }
        for member in due.into_iter().filter_map(|peer| roster.member(peer)) {
            self.prober.send(now, Query::echo(*member.address.ip()), PATIENCE, member.id);
        }
    }

    /// Returns the member that has answered.
    pub fn handle_icmp(&mut self, arrived: Instant, roster: &Roster, packet: &[u8]) -> Option<NodeId> {
        let Answer { purpose: peer, heard, .. } = self.prober.handle_icmp(arrived, packet)?;
        let round_trip = heard.filter(Heard::arrived)?.rtt.whole();
        let latest = &mut self.round_trips[peer.index()][0];
        *latest = Some(latest.map_or(round_trip, |it| it.min(round_trip)));
        if let Some((own, site)) = self.own_site.as_ref().zip(roster.site(peer)) {
            // The way to a router above this host does not pass that router's own uplink.
            let links = own.last_link.into_iter().chain(site.last_link.filter(|_| !is_above(site, own)));
            self.take_testimony(peer, round_trip.saturating_sub(2 * links.sum::<Duration>()));
        }
        self.consider_witness(roster, peer);
        Some(peer)
    }

    fn take_testimony(&mut self, peer: NodeId, round_trip: Duration) {
        if self.witness.is_some_and(|(_, witness)| witness == peer) {
            self.witnessed.truncate(WITNESS_ECHOES - 1);
            self.witnessed.push_front(round_trip);
        }
    }

    fn consider_witness(&mut self, roster: &Roster, peer: NodeId) {
        let is_outside = |(own, site): (&PrefixNote, &PrefixNote)| {
            let is_apart = own.prefix != site.prefix && own.last_router != site.last_router;
            is_apart && own.last_router.is_some() && !is_above(own, site)
        };
        if let Some(round_trip) = self.round_trip(peer)
            && self.own_site.as_ref().zip(roster.site(peer)).is_some_and(is_outside)
            && self.witness.is_none_or(|(least, _)| round_trip < least)
        {
            self.witness = Some((round_trip, peer));
        }
    }

    pub fn round_trip(&self, peer: NodeId) -> Option<Duration> {
        self.round_trips.get(peer.index())?.iter().flatten().copied().min()
    }

    /// A router that is slow to answer looks like a queue in the link before it. But a real one is in the way to
    /// every member outside, and no member can answer sooner than its echo has come.
    pub fn bears_out(&self, queue: Duration) -> bool {
        let slow = self.witnessed.iter().filter(|&&round_trip| round_trip >= queue).count();
        self.witness.is_none() || slow >= WITNESS_ECHOES / 10
    }

    pub fn poll_probe(&mut self) -> Option<Probe> {
        self.prober.poll_probe()
    }

    pub fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.prober.handle_sent(id, left);
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::{Member, PublicKey, Rules};

    use super::*;
    use crate::post::BEAT;

    const QUEUE: Duration = Duration::from_millis(30);

    /// The post's one neighbour has answered once, and then does so after `round_trip`, or never.
    fn is_borne_out(round_trip: Option<Duration>) -> bool {
        let address = |site, host| SocketAddrV4::new([240, 0, site, host].into(), 7400);
        let site = |site| PrefixNote {
            prefix: format!("240.0.{site}.0/24").parse().unwrap(),
            pinned: true,
            gateway: Some(*address(site, 1).ip()),
            last_router: Some(*address(9, site).ip()),
            ..PrefixNote::default()
        };
        let keys = vec![PublicKey([1; 32])];
        let member = Member { id: NodeId(0), name: "a".into(), keys, address: address(2, 7), gateway: None };
        let roster =
            Roster::new("test".into(), [0; 32], Rules::default(), vec![member], vec![site(1), site(2)])
                .unwrap();
        let mut echoes = Echoes::new(address(1, 7), &roster, &[0; 32]);
        for pulse in 0..60 {
            let now = Instant::ZERO + BEAT * pulse;
            echoes.pulse(now, &roster, true);
            while let Some(Probe { id, mut packet, .. }) = echoes.poll_probe() {
                echoes.handle_probe_sent(id, now);
                // An echo's reply has the addresses swapped, another type, and so another checksum.
                packet[12..20].rotate_left(4);
                let (sum, carry) = u16::from_be_bytes([packet[22], packet[23]]).overflowing_add(0x800);
                packet[20] = 0;
                packet[22..24].copy_from_slice(&(sum + u16::from(carry)).to_be_bytes());
                if let Some(round_trip) = round_trip.or((pulse == 0).then_some(Duration::ZERO)) {
                    echoes.handle_icmp(now + round_trip, &roster, &packet);
                }
            }
        }
        assert!(echoes.witness.is_some());
        echoes.bears_out(QUEUE)
    }

    #[test]
    fn only_quick_answers_show_that_a_queue_is_a_slow_router() {
        assert_eq!([Some(QUEUE / 10), Some(QUEUE), None].map(is_borne_out), [false, true, true]);
    }
}
