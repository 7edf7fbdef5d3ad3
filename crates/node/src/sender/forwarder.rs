//! Sends the shards that this node relays, by the quickest way that needs no transmit queue of its own.

use std::io;
use std::sync::Arc;

use evencast_proto::{Fanout, Production};
use evencast_sys::host::{LinkSocket, SendReport};

use super::outlet::{Fate, Outlet, Wire};

pub struct Forwarder(Outlet);

impl Forwarder {
    pub fn new(wire: Arc<Wire>) -> io::Result<Self> {
        let link = (!wire.queues.is_empty()).then(LinkSocket::open).transpose()?;
        // No queue and no twin has this rank.
        Ok(Self(Outlet::new(wire, usize::MAX, link)))
    }

    pub fn send(&mut self, fanout: Fanout<Production>) -> SendReport {
        let (Self(outlet), count) = (self, fanout.peers().len());
        let mut report = SendReport::default();
        for (place, peer) in fanout.peers().enumerate() {
            outlet.seal_one(peer, None, |out| fanout.seal(place, out));
            if outlet.room() == 0 || place + 1 == count {
                let flushed = outlet.flush();
                report.failed +=
                    flushed.fates[..flushed.count].iter().filter(|&&it| it == Fate::Refused).count();
            }
        }
        SendReport { sent: count - report.failed, ..report }
    }
}
