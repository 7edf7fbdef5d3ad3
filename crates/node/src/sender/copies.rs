//! What the sender needs of a burst.

use std::net::SocketAddrV4;

use evencast_proto::wire::Lane;
use evencast_proto::{Burst, BurstId, Departure, MAX_DATAGRAM_BYTES, Production};

pub type Datagram = [u8; MAX_DATAGRAM_BYTES];

/// Tests stand in for it to stall a thread.
pub trait Copies: Send + Sync + 'static {
    fn id(&self) -> BurstId;
    /// In order of time, until the sender has put the shards last.
    fn departures(&self) -> &[Departure];
    fn departures_mut(&mut self) -> &mut [Departure];
    fn seal(&self, departure: &Departure, out: &mut Datagram) -> (SocketAddrV4, usize);

    /// They are about to be sealed.
    fn read_ahead(&self, _: &[Departure]) {}

    /// Whether it is part of a sealed body, which tells nothing before its key comes.
    fn is_shard(&self, _: &Departure) -> bool {
        false
    }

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

    fn read_ahead(&self, departures: &[Departure]) {
        Burst::read_ahead(self, departures);
    }

    fn is_shard(&self, departure: &Departure) -> bool {
        self.payloads[usize::from(departure.payload)].lane == Lane::Body
    }

    fn source_port(&self, departure: &Departure) -> Option<u16> {
        Burst::source_port(self, departure)
    }
}
