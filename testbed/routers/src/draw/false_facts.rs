//! What a liar's application says in place of its provider's facts.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Anchor, PrefixNote};
use ipnet::Ipv4Net;

use super::Draw;
use crate::plan::SegmentId;
use crate::trick::{Move, Trick};

pub(super) const FALSE_FACTS: &[Move] =
    &[Move::FalseLength, Move::FalseSubnet, Move::AnchorOnLan, Move::AnchorBehindLink];
const EXCESS: Duration = Duration::from_millis(5);

pub(super) struct Application {
    pub trick: Trick,
    pub city: usize,
    pub lan: SegmentId,
    /// The subnet that the liar poses as, and that one's gateway.
    pub subnet: Ipv4Net,
    pub gateway: Ipv4Addr,
}

impl Draw {
    /// Call this once the true facts are there.
    pub(super) fn pass_false_facts(&mut self) {
        for Application { trick, city, lan, subnet, gateway } in std::mem::take(&mut self.applications) {
            let (prefix, router) = (self.world.plan[lan].prefix, self.world.plan[lan].router());
            let place = self.world.facts.iter().position(|it| it.prefix == prefix).expect("each LAN has one");
            let mut note = self.world.facts.remove(place);
            if trick.has(Move::FalseLength) {
                let lengths = note.anchors.iter_mut().map(|anchor| &mut anchor.length);
                lengths.chain(&mut note.last_link).for_each(|length| *length += EXCESS);
            }
            if trick.has(Move::FalseSubnet) {
                note = PrefixNote { prefix: subnet, gateway: Some(gateway), ..note };
                note.change_anchors(Vec::clear);
            }
            let mut anchor = trick.has(Move::AnchorOnLan).then(|| self.free_address(lan, prefix));
            if trick.has(Move::AnchorBehindLink) {
                let beside = self.lan(city, router, 29, None);
                let address = *anchor.insert(self.free_address(beside, self.world.plan[beside].prefix));
                self.host("anchor".into(), beside, vec![address]);
            }
            if let Some(anchor) = anchor {
                note = PrefixNote {
                    gateway: None,
                    anchors: vec![Anchor::beside(anchor)],
                    inlets: Vec::new(),
                    ..note
                };
            }
            self.world.facts.push(note);
        }
    }
}
