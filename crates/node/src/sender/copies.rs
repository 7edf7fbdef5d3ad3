//! What the sender needs of a burst.

use std::net::SocketAddrV4;

use evencast_proto::{Burst, BurstId, Departure, MAX_DATAGRAM_BYTES, Production};

pub type Datagram = [u8; MAX_DATAGRAM_BYTES];

/// Tests stand in for it to stall a thread.
pub trait Copies: Send + Sync + 'static {
    fn id(&self) -> BurstId;
    /// In order of time.
    fn departures(&self) -> &[Departure];
    fn departures_mut(&mut self) -> &mut [Departure];
    fn seal(&self, departure: &Departure, out: &mut Datagram) -> (SocketAddrV4, usize);

    fn source_port(&self, _: &Departure) -> Option<u16> {
        None
    }
}

impl Copies for Burst<Production> {
    fn id(&self) -> BurstId {
        self.id
    }

    fn departures(&self) -> &[Departure] {
        &self.departures
    }

    fn departures_mut(&mut self) -> &mut [Departure] {
        &mut self.departures
    }

    fn seal(&self, departure: &Departure, out: &mut Datagram) -> (SocketAddrV4, usize) {
        Burst::seal(self, departure, out)
    }

    fn source_port(&self, departure: &Departure) -> Option<u16> {
        Burst::source_port(self, departure)
    }
}
