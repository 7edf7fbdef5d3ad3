//! The network around the real daemons: it plays the script to each, answers for the played members, and carries what
//! one daemon sends another, after the model's delay.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use evencast_netns::{ETHERNET_HEADER_BYTES, Frame as Captured, FrameRing};
use evencast_proto::crypto::TAG_BYTES;
use evencast_proto::wire::{Datagram, Frame, Lane};
use evencast_replica::{ASK_EVERY, Form, Note, parts_among};
use evencast_sys::host::{PACKET_HEADER_BYTES, clock};
use evencast_types::{Instant, NodeId};

use crate::capture::Traffic;
use crate::cast::Cast;
use crate::peers::{FRAMING_BYTES, Peers, Responder};
use crate::script::Cue;

/// Nothing here spins, so packets are up to this late, and come in bunches.
const TICK: Duration = Duration::from_micros(150);
const FRAMES_PER_TURN: usize = 1024;
/// These follow the node's own habits.
const RENEW_EVERY: Duration = Duration::from_millis(500);
const REACH_US: u32 = 150_000;

/// One real daemon's link.
pub struct Port<'a> {
    pub cast: &'a Cast,
    pub peers: Peers<'a>,
    pub is_clerk: bool,
    pub sent: Traffic,
    /// Frames that found its ring full.
    pub dropped: AtomicU64,
}

/// Serves the ports at `own`, each with its ring, until `stop`. Each clerk has so many played `followers`.
pub fn route(ports: &[Port<'_>], own: Vec<(usize, FrameRing)>, followers: usize, stop: &AtomicBool) {
    let mut own = Vec::from_iter(
        own.into_iter().map(|(at, ring)| (&ports[at], ring, Responder::new(&ports[at].peers))),
    );
    let mut carried = BinaryHeap::<Reverse<(Instant, u64, usize, Vec<u8>)>>::new();
    let (began, mut count, mut chatted) = (clock::mono(), 0, [0; 2]);
    while !stop.load(Ordering::Relaxed) {
        let (now, before) = (clock::mono(), count);
        for (port, ring, responder) in &mut own {
            let mut take = |frame: Captured<'_>| {
                let packet = frame.bytes.get(ETHERNET_HEADER_BYTES..)?;
                let (header, datagram) = packet.split_first_chunk::<PACKET_HEADER_BYTES>()?;
                count += 1;
                port.sent.packets.fetch_add(1, Ordering::Relaxed);
                port.sent.bytes.fetch_add(packet.len() as u64 + FRAMING_BYTES, Ordering::Relaxed);
                let to = port.peers.at(Ipv4Addr::new(header[16], header[17], header[18], header[19]))?;
                if let Some(at) = ports.iter().position(|it| it.cast.subject == to) {
                    carried.push(Reverse((now + port.cast.round_trip(to) / 2, count, at, packet.to_vec())));
                } else {
                    let kind = Datagram::decode(datagram)?;
                    responder.handle(now, to, kind, &datagram[..datagram.len() - TAG_BYTES]);
                }
                Some(())
            };
            std::iter::from_fn(|| ring.next(&mut take)).take(FRAMES_PER_TURN).for_each(drop);
            responder.send_due();
        }
        while carried.peek().is_some_and(|it| it.0.0 <= clock::mono()) {
            let Reverse((_, _, at, packet)) = carried.pop().expect("it was there");
            ports[at].peers.send(&packet);
        }
        let due = [(ports[0].cast.nearest.len(), ASK_EVERY * parts(&ports[0])), (followers, RENEW_EVERY)]
            .map(|(many, every)| (many as f64 * (now - began).div_duration_f64(every)) as usize);
        for (port, ..) in own.iter().filter(|it| it.0.is_clerk) {
            chat(port, chatted[0]..due[0], chatted[1]..due[1], followers);
        }
        chatted = due;
        if count - before < FRAMES_PER_TURN as u64 {
            clock::sleep_until(clock::mono() + TICK);
        }
    }
    for (port, ring, _) in &own {
        port.dropped.store(ring.take_dropped().unwrap_or(0), Ordering::Relaxed);
    }
}

fn has_wire_5(port: &Port<'_>) -> bool {
    port.cast.roster.wire().has_wire_5(0)
}

/// Played members are always at rest.
fn parts(port: &Port<'_>) -> u32 {
    if has_wire_5(port) { parts_among(port.cast.roster.ids().len()) } else { 1 }
}

/// What members say to a clerk whatever the flow: the claims and the renewals of these numbers.
fn chat(port: &Port<'_>, claims: Range<usize>, renewals: Range<usize>, followers: usize) {
    let members = &port.cast.nearest;
    let say = |from: NodeId, note: Note<'_>| {
        let packet = port.peers.seal(from, Lane::Control, &Frame::Tape { note: &note.encode() }.to_bytes());
        port.peers.send_all(packet.as_slice());
    };
    for from in claims.map(|it| members[it % members.len()]) {
        say(from, Note::AskTime { asked: 0, reach_us: has_wire_5(port).then_some(REACH_US) });
        if !has_wire_5(port) {
            say(from, Note::Reach { micros: REACH_US, takes_short_handed: true });
        }
    }
    for from in renewals.map(|it| members[it % followers.min(members.len())]) {
        say(from, Note::Ask { number: u64::MAX / 2, offset: 0, form: Form::Bare, follow: true });
    }
}

/// Returns how late the latest cue was.
pub fn play(ports: &[&Port<'_>], cues: &[Cue]) -> Duration {
    let (mut latest, mut rest) = (Duration::ZERO, cues);
    while let Some(first) = rest.first() {
        clock::sleep_until(first.at.max(clock::mono() + TICK / 3));
        let now = clock::mono();
        latest = latest.max(now - first.at);
        let due = rest.split_off(..rest.partition_point(|it| it.at <= now)).expect("it is within");
        for port in ports {
            let packets = due.iter().filter(|it| port.is_clerk || !it.is_for_clerks).flat_map(|cue| {
                let feeders = cue.from.is_none().then(|| port.peers.feeders()).into_iter().flatten();
                let senders = cue.from.into_iter().chain(feeders);
                senders.filter_map(|from| port.peers.seal(from, cue.lane, &cue.frames))
            });
            port.peers.send_all(&Vec::from_iter(packets));
        }
    }
    latest
}
