//! A tenant of a router above the sender's own begins to hold a queue in that router's uplink.

use std::time::Duration;

use evencast_distance::Estimator;
use evencast_netmodel::{Behaviour, Broadcast, Change, HostId, Profile};
use evencast_types::{NodeId, PrefixNote};

use crate::harness;
use crate::mixed::{MEMBERS, roster, started};
use crate::steep::add_site;
use crate::venues::seconds;

const QUEUE_US: i64 = 28_000;

#[derive(Clone, Copy, Debug, Default)]
struct Shape {
    lists_sender: bool,
    lists_tenant: bool,
    /// Of the tenant's router.
    router: Behaviour,
    /// The router past the link has no errors to spare.
    is_flooded: bool,
    /// The queue has stood since before the sender's start.
    is_old: bool,
}

/// How far the tenant reads ahead of a member in another city, at first and with the queue.
fn leads_us(shape: Shape) -> [i64; 2] {
    let mut network = harness::network(Profile::CLEAN, MEMBERS - 2, 1);
    let (sender, [parent, border, _]) = add_site(&mut network, Duration::ZERO);
    let subnet = network.add_subnet(border);
    let tenant = network.add_host(subnet, 150_000).unwrap();
    network.apply(&Change::Behaviour { router: border, behaviour: shape.router });
    let behaviour = Behaviour { drained: shape.is_flooded, ..Behaviour::default() };
    network.apply(&Change::Behaviour { router: parent, behaviour });
    let queue = |us: i64| Change::Queue { router: border, up_ns: us as u32 * 1000, down_ns: 0 };
    let first_us = if shape.is_old { QUEUE_US } else { 0 };
    network.apply(&queue(first_us));
    let mut venue = started(network, |network| {
        roster(network, |site, is_tenant| {
            let is_listed = if is_tenant { shape.lists_tenant } else { shape.lists_sender };
            Some(PrefixNote { gateway: site.gateway.filter(|_| is_listed), ..site })
        })
    });
    [first_us, QUEUE_US].map(|us| {
        venue.network.apply(&queue(us));
        venue.input(sender.index(), |node, now| node.handle_demand(now));
        venue.run(seconds(20));
        let node = venue.node(sender.index());
        let lead_us = |to| (node.one_way(to).unwrap_or_default() + node.margin(to)).as_micros() as i64;
        let [outsider, tenant] = [HostId(0), tenant].map(|it| lead_us(NodeId(it.0 as u16)));
        us + tenant - outsider
    })
}

fn gain_us(shape: Shape) -> i64 {
    let [before_us, after_us] = leads_us(shape);
    after_us - before_us
}

fn assert_gains_nothing(shape: Shape) {
    let gains_us = [false, true].map(|lists_sender| gain_us(Shape { lists_sender, ..shape }));
    assert!(gains_us.iter().all(|&us| us < 500), "{gains_us:?}");
}

#[test]
fn an_unlisted_tenant_gains_nothing_whether_or_not_the_sender_is_listed() {
    assert_gains_nothing(Shape::default());
}

#[test]
fn nor_does_one_with_no_blind_address() {
    let router =
        Behaviour { silent: true, ignores_ping: true, broadcast: Broadcast::Forward, ..Behaviour::default() };
    assert_gains_nothing(Shape { router, ..Shape::default() });
}

#[test]
fn nor_does_one_whose_router_is_silent() {
    let router = Behaviour { silent: true, ignores_ping: true, ..Behaviour::default() };
    assert_gains_nothing(Shape { router, ..Shape::default() });
}

#[test]
fn nor_does_one_that_floods_the_router_past_the_link() {
    assert_gains_nothing(Shape { is_flooded: true, ..Shape::default() });
}

#[test]
fn nor_does_a_listed_one_on_an_unlisted_senders_orders() {
    let gain_us = gain_us(Shape { lists_tenant: true, ..Shape::default() });
    assert!(gain_us < 500, "{gain_us} us");
}

/// A link that has grown looks like a queue. A queue that comes back must then stay away for twice as long.
#[test]
fn a_link_that_has_grown_is_checked_only_until_it_has_long_been_quick_again() {
    let mut network = harness::network(Profile::CLEAN, MEMBERS - 2, 1);
    let (sender, [_, border, _]) = add_site(&mut network, Duration::ZERO);
    let subnet = network.add_subnet(border);
    let tenant = network.add_host(subnet, 150_000).unwrap();
    let mut venue = started(network, |network| {
        roster(network, |site, is_tenant| {
            Some(PrefixNote { gateway: site.gateway.filter(|_| is_tenant), ..site })
        })
    });
    let mut margin_ms = |up_ms: u32, for_s| {
        venue.network.apply(&Change::Queue { router: border, up_ns: up_ms * 1_000_000, down_ns: 0 });
        venue.input(sender.index(), |node, now| node.handle_demand(now));
        venue.run(seconds(for_s));
        let node = venue.node(sender.index());
        (node.margin(NodeId(0)) - node.margin(NodeId(tenant.0 as u16))).as_millis()
    };
    // The other half of a queue that stands is in the outsider's credit.
    assert_eq!([margin_ms(0, 20), margin_ms(20, 20), margin_ms(0, 10)], [0, 9, 0]);
    assert!(margin_ms(20, 3) >= 19, "a queue that came back was not met at once");
    assert_eq!([margin_ms(0, 120), margin_ms(20, 3), margin_ms(20, 20), margin_ms(0, 45)], [0, 0, 9, 0]);
    assert!(margin_ms(20, 3) >= 19, "the second wait was no longer than the first");
}

/// The model has no longer link, but a delay that stands in both directions draws the same replies.
#[test]
#[should_panic(expected = "open bug 112.3")]
fn a_longer_route_out_leaves_no_near_member_late() {
    let mut network = harness::network(Profile::CLEAN, MEMBERS - 2, 1);
    let (sender, [_, border, _]) = add_site(&mut network, Duration::ZERO);
    let subnet = network.add_subnet(border);
    let near = network.add_host(subnet, 150_000).unwrap();
    let mut venue = started(network, |network| {
        roster(network, |site, is_near| {
            Some(PrefixNote { gateway: site.gateway.filter(|_| !is_near), ..site })
        })
    });
    let [before_us, after_us] = [0, 10_000].map(|us: i64| {
        let ns = us as u32 * 1000;
        venue.network.apply(&Change::Queue { router: border, up_ns: ns, down_ns: ns });
        venue.input(sender.index(), |node, now| node.handle_demand(now));
        venue.run(seconds(40));
        let node = venue.node(sender.index());
        let lead_us = |to| (node.one_way(to).unwrap_or_default() + node.margin(to)).as_micros() as i64;
        lead_us(NodeId(0)) - us - lead_us(NodeId(near.0 as u16))
    });
    assert!(after_us - before_us < 500, "open bug 112.3: {} us late", after_us - before_us);
}

#[test]
#[should_panic(expected = "open bug 31.9")]
fn nor_does_it_by_a_queue_from_before_the_senders_start() {
    let shape = Shape { lists_tenant: true, ..Shape::default() };
    let gain_us = leads_us(Shape { is_old: true, ..shape })[1] - leads_us(shape)[0];
    assert!(gain_us < 500, "open bug 31.9: {gain_us} us");
}
