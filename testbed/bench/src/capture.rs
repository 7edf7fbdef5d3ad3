//! Everything that the subject sends, with the kernel's time for each packet.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use evencast_netns::{ETHERNET_HEADER_BYTES, Frame, FrameRing};
use evencast_proto::wire::{Datagram, Lane};
use evencast_sys::host::{PACKET_HEADER_BYTES, clock};
use evencast_types::{Instant, Now, WallTime};
use rustc_hash::FxHashMap;

use crate::peers::{FRAMING_BYTES, Peers, Request, Responder};

/// The rings are polled, since a sender would pay for waking a reader that blocked on them.
const POLL: Duration = Duration::from_micros(200);
const FRAMES_PER_RING: usize = 256;

#[derive(Default)]
pub struct Captured {
    /// By the low half of a timed datagram's counter, then by peer. Zero if it never came.
    pub timed: FxHashMap<u32, Vec<Instant>>,
    pub served: FxHashMap<Request, Instant>,
    /// Frames that found a ring full. They are this process's failure, and count as missing.
    pub dropped: u64,
}

#[derive(Default)]
pub struct Traffic {
    pub packets: AtomicU64,
    pub bytes: AtomicU64,
}

pub fn left_at(frame: &Frame<'_>, clocks: Now) -> Instant {
    let after_ns = WallTime::from_nanos(frame.wall_ns).nanos_after(clocks.wall);
    Instant::from_nanos(clocks.mono.as_nanos().saturating_add_signed(after_ns))
}

/// Records timed copies and has the peers answer the rest, until `stop`.
pub fn watch(
    rings: &mut [FrameRing],
    peers: &Peers<'_>,
    members: usize,
    traffic: &Traffic,
    stop: &AtomicBool,
) -> Captured {
    let (mut captured, mut responder) = (Captured::default(), Responder::new(peers));
    let (mut packets, mut bytes) = (0, 0);
    while !stop.load(Ordering::Relaxed) {
        let (clocks, before) = (clock::now(), packets);
        let mut take = |frame: Frame<'_>| {
            let packet = frame.bytes.get(ETHERNET_HEADER_BYTES..)?;
            let (header, datagram) = packet.split_first_chunk::<PACKET_HEADER_BYTES>()?;
            let packet_bytes = u16::from_be_bytes([header[2], header[3]]);
            (packets, bytes) = (packets + 1, bytes + u64::from(packet_bytes) + FRAMING_BYTES);
            let peer = peers.at(Ipv4Addr::new(header[16], header[17], header[18], header[19]))?;
            let (kind, left) = (Datagram::decode(datagram)?, left_at(&frame, clocks));
            if let Datagram::Sealed(envelope) = kind
                && envelope.lane == Lane::Timed
            {
                captured
                    .timed
                    .entry(envelope.counter as u32)
                    .or_insert_with(|| vec![Instant::ZERO; members])[peer.index()] = left;
            }
            responder.handle(left, peer, kind, datagram);
            Some(())
        };
        for ring in &mut *rings {
            std::iter::from_fn(|| ring.next(&mut take)).take(FRAMES_PER_RING).for_each(drop);
        }
        responder.send_due();
        traffic.packets.store(packets, Ordering::Relaxed);
        traffic.bytes.store(bytes, Ordering::Relaxed);
        if packets - before < FRAMES_PER_RING as u64 {
            clock::sleep_until(clock::mono() + POLL);
        }
    }
    captured.served = responder.served;
    captured.dropped = rings.iter().filter_map(|ring| ring.take_dropped().ok()).sum();
    captured
}
