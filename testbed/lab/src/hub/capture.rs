//! Copies of the datagrams that hosts were given, on their way from the hub to an observer.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use evencast_proto::crypto::TAG_BYTES;
use evencast_proto::wire::{self, hello::HELLO_BYTES};
use evencast_types::NodeId;

const CAPTURE_BYTES: usize = 256 * 1024;
const UDP: u8 = 17;
const UDP_HEADER_BYTES: usize = 8;

/// The parts of a UDP packet that could be one of the venue's own datagrams.
pub(super) struct Datagram<'a> {
    pub from: Ipv4Addr,
    pub to: SocketAddrV4,
    pub payload: &'a [u8],
}

impl<'a> Datagram<'a> {
    /// Probes use the venue's ports too, but are too short to hold a seal.
    pub fn parse(packet: &'a [u8]) -> Option<Self> {
        let header: &[u8; 20] = packet.first_chunk()?;
        let after_header = packet.get(usize::from(header[0] & 0xf) * 4..)?;
        let (udp, payload) = after_header.split_first_chunk::<UDP_HEADER_BYTES>()?;
        let source = Ipv4Addr::new(header[12], header[13], header[14], header[15]);
        let destination = Ipv4Addr::new(header[16], header[17], header[18], header[19]);
        (header[9] == UDP && payload.len() >= TAG_BYTES).then(|| Self {
            from: source,
            to: SocketAddrV4::new(destination, u16::from_be_bytes([udp[2], udp[3]])),
            payload,
        })
    }
}

/// One datagram at one host's interface.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub host: NodeId,
    pub from: Ipv4Addr,
    /// When the model wanted it there.
    pub due_ns: u64,
    /// When the kernel had taken it in.
    pub handed_ns: u64,
}

/// A run of arrivals, in order. All those of one host pass through one round.
pub(crate) struct Capture {
    arrivals: Vec<(Arrival, Range<usize>)>,
    payloads: Vec<u8>,
}

impl Capture {
    pub(super) fn new() -> Self {
        Self { arrivals: Vec::with_capacity(CAPTURE_BYTES / 64), payloads: Vec::with_capacity(CAPTURE_BYTES) }
    }

    pub(super) fn push(&mut self, arrival: Arrival, payload: &[u8]) {
        // A start's padding would fill the queue, and a tap that misses a hello opens nothing of its session.
        let is_hello = matches!(wire::Datagram::decode(payload), Some(wire::Datagram::Hello(_)));
        let payload = if is_hello { &payload[..HELLO_BYTES + TAG_BYTES] } else { payload };
        let start = self.payloads.len();
        self.payloads.extend_from_slice(payload);
        self.arrivals.push((arrival, start..self.payloads.len()));
    }

    pub(super) fn is_full(&self) -> bool {
        self.payloads.len() > CAPTURE_BYTES - 2048 || self.arrivals.len() == self.arrivals.capacity()
    }

    pub(super) fn oldest_ns(&self) -> Option<u64> {
        self.arrivals.first().map(|(arrival, _)| arrival.handed_ns)
    }

    pub(super) fn len(&self) -> usize {
        self.arrivals.len()
    }

    /// Shows each arrival to `observe`, and leaves the capture empty for its next use.
    pub fn drain(&mut self, mut observe: impl FnMut(Arrival, &[u8])) {
        for (arrival, range) in self.arrivals.drain(..) {
            observe(arrival, &self.payloads[range]);
        }
        self.payloads.clear();
    }
}
