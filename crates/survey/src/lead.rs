//! A post hears no watchers, so its owner's lead to a surveyed peer begins with the site that they have found.

use std::net::Ipv4Addr;

use evencast_distance::Micros;
use evencast_types::{Anchor, PrefixNote};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

pub(crate) const MAX_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
struct Site {
    prefix_len: u8,
    gateway: Option<Ipv4Addr>,
    anchors: Vec<Ipv4Addr>,
    last_link: Micros,
    slow_hop: Micros,
}

pub(crate) fn encode(site: &PrefixNote, rest: &[u8]) -> Vec<u8> {
    let [last_link, slow_hop] = [site.last_link, site.slow_hop].map(|it| Micros::of(it.unwrap_or_default()));
    let anchors = site.anchors.iter().map(|it| it.address).collect();
    let site =
        Site { prefix_len: site.prefix.prefix_len(), gateway: site.gateway, anchors, last_link, slow_hop };
    [&postcard::to_stdvec(&site).expect("a site is plain data"), rest].concat()
}

/// The site of the member at `address`, and the tracker's own part of the lead.
pub(crate) fn decode(address: Ipv4Addr, lead: &[u8]) -> Option<(PrefixNote, &[u8])> {
    let (Site { prefix_len, gateway, anchors, last_link, slow_hop }, rest) =
        postcard::take_from_bytes(lead).ok()?;
    let site = PrefixNote {
        pinned: true,
        last_link: Some(last_link.whole()),
        slow_hop: Some(slow_hop.whole()),
        gateway,
        anchors: anchors.into_iter().map(|address| Anchor { address, length: last_link.whole() }).collect(),
        ..PrefixNote::on(Ipv4Net::new(address, prefix_len).ok()?.trunc())
    };
    site.is_site().then_some((site, rest))
}
