//! The survey of `evencast probe`, on the answers of real Linux routers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use evencast_netns::in_isolation;
use evencast_routers::{Recording, Target, World, targets};
use evencast_survey::{Report, Survey};
use evencast_types::{Instant, NodeId};

use crate::MARGIN_US;
use crate::network::{Fortune, Network};

const TRACEROUTES_PORT: u16 = 33434;

fn survey(world: &World, mut network: Network, target: &Target) -> Report {
    let (prober, luck) = (&world.members[target.prober], network.fortune.luck);
    let ends = [(prober.address, 40_000 + luck), (target.at.host(), TRACEROUTES_PORT)];
    let [from, to] = ends.map(|(address, port)| SocketAddrV4::new(address, port));
    let (mut now, mut replies) = (Instant::from_nanos(1 << 40), BTreeMap::new());
    let mut survey = Survey::new(from, to, None, network.fortune.dice(NodeId(target.prober as u16)), now);
    loop {
        while let Some(probe) = survey.poll_probe() {
            survey.handle_probe_sent(probe.id, now);
            let reply = network.answer(now, prober.host, &probe.packet);
            replies.extend(reply.map(|(reply, after)| ((now + after, probe.id.0), reply)));
        }
        if let Some(report) = survey.report() {
            return report;
        }
        let first = replies.first_entry().filter(|first| first.key().0 <= survey.poll_timeout());
        now = now.max(first.as_ref().map_or(survey.poll_timeout(), |first| first.key().0));
        if let Some(reply) = first.map(|first| first.remove()).filter(|reply| network.has_sent(now, reply)) {
            survey.handle_icmp(now, &reply);
        }
        survey.handle_timeout(now);
    }
}

#[test]
fn honest_hosts_get_their_last_router_and_no_lie_is_credited() {
    if !in_isolation() {
        return;
    }
    let (targets, world) = targets();
    let linux = RefCell::new(Recording::begin(&world).unwrap());
    for (target, luck) in targets.iter().flat_map(|target| (0..8).map(move |luck| (target, luck))) {
        let network = Network::replaying(&world, Fortune { luck, ..Fortune::default() }, &linux);
        target.assert_found(&serde_json::to_value(survey(&world, network, target)).unwrap(), MARGIN_US);
    }
}
