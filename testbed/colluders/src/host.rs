//! What a colluder can do below the protocol, with the packets that reach its host.

use evencast_types::{Instant, NodeId};

/// What becomes of a packet that a colluder has looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The host's ordinary network stack gets it.
    Pass,
    /// The colluder keeps it from the stack, and answers as it pleases.
    Taken,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HostOutput {
    /// An IPv4 packet, with any source address, that leaves this host now.
    Packet(Vec<u8>),
    /// For the private line. The driver hands it to `to` after the delay of straight fibre.
    Whisper { to: NodeId, packet: Vec<u8> },
}

/// A colluding host. It sees only packets that reach it, so it can answer no probe before that.
///
/// Every instant is on the test network's clock. Drain `poll_output` after each input, and when
/// `poll_timeout` is due.
pub trait Host: Send {
    /// `packet` starts at its IPv4 header, and has the TTL that it arrived with.
    fn handle_packet(&mut self, now: Instant, packet: &[u8]) -> Fate;

    fn handle_whisper(&mut self, now: Instant, packet: Vec<u8>);

    fn poll_timeout(&self) -> Option<Instant>;

    fn poll_output(&mut self, now: Instant) -> Option<HostOutput>;
}
