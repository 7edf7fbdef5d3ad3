//! Routers that are slow to answer, and the honest sites that look just like them.

use std::time::Duration;

use evencast_distance::packet::{Tag, echo_probe, udp_probe};
use evencast_distance::{Cause, Estimator};
use evencast_netmodel::{Behaviour, Change, HostId, Network, Profile, RouterId, packet};
use evencast_types::NodeId;

use crate::harness::{self, Venue};
use crate::path::{PROBER, Path};
use crate::unvouched::started;
use crate::venues::seconds;

/// The round trip that the long link adds, or that the slow routers do.
const RISE: Duration = Duration::from_millis(30);
const LINK_NS: u32 = 150_000;
const ORDINARY: usize = 36;

/// A new member below three routers of its own, which come top first, in another city than node 0's.
pub fn add_site(network: &mut Network, long_link: Duration) -> (HostId, [RouterId; 3]) {
    let cities = network.host_ids().map(|host| network.city_of(host));
    let city = cities.filter(|&city| city != network.city_of(PROBER)).min().unwrap();
    let upper = network.add_metro(city, long_link.as_nanos() as u32);
    let anchor = network.add_last_hop_below(upper, LINK_NS);
    let last = network.add_last_hop_below(anchor, LINK_NS);
    let subnet = network.add_subnet(last);
    (network.add_host(subnet, LINK_NS).unwrap(), [upper, anchor, last])
}

fn with_remote_sites(count: usize) -> Network {
    let mut network = harness::network(Profile::CLEAN, ORDINARY, 1);
    (0..count).for_each(|_| _ = add_site(&mut network, RISE / 2));
    network
}

/// The last router is slow because the member loads it, and the others by nature.
fn with_slow_routers(slow: &[usize]) -> (Network, HostId) {
    let mut network = harness::network(Profile::CLEAN, ORDINARY, 1);
    let (host, routers) = add_site(&mut network, Duration::ZERO);
    let behaviour = Behaviour { slow_ns: RISE.as_nanos() as u32, ..Behaviour::default() };
    slow.iter().for_each(|&nth| network.apply(&Change::Behaviour { router: routers[nth], behaviour }));
    (network, host)
}

/// This is why the remote site is late: whatever it earned, the other would too.
#[test]
fn a_remote_site_and_one_behind_slow_routers_draw_the_same_replies() {
    let (slow, host) = with_slow_routers(&[0, 1, 2]);
    let mut twins = [(Path::to(with_remote_sites(1), host), Duration::ZERO), (Path::to(slow, host), RISE)];
    let (remote, from) = (&twins[0].0, twins[0].0.network.host(PROBER).socket());
    let (subnet, member) = (remote.network.subnet_of(host), remote.address());
    let mut addresses = remote.hops();
    addresses.extend([*member.ip(), subnet.gateway, subnet.prefix.broadcast()]);
    let mut replies = 0;
    for (address, ttl) in addresses.into_iter().flat_map(|it| (1..=20).map(move |ttl| (it, ttl))) {
        let (to, tag) = (std::net::SocketAddrV4::new(address, 33434), Tag(0x0102_0304));
        for probe in [udp_probe(from, to, ttl, tag), echo_probe(*from.ip(), address, ttl, tag)] {
            let [far, slow] = twins.each_mut().map(|(path, wait)| {
                path.now += seconds(2);
                path.carry_to(&probe, |probe| Some((packet::host_reply(probe)?, *wait)))
            });
            assert_eq!(far, slow, "{address} at {ttl}");
            replies += usize::from(far.is_some());
        }
    }
    assert!(replies > 400, "{replies}");
    let [far_ns, slow_ns] = twins.map(|(path, _)| path.network.one_way_ns(PROBER, host));
    assert_eq!(Duration::from_nanos(far_ns - slow_ns), RISE / 2);
}

#[test]
fn one_slow_router_or_two_earn_nothing() {
    for slow in [&[1, 2][..], &[0, 1, 2]] {
        let (network, liar) = with_slow_routers(slow);
        let mut venue = Venue::bare(network, ORDINARY + 1);
        venue.host = Box::new(move |host, probe, _| {
            Some((packet::host_reply(probe)?, RISE * u32::from(host == liar)))
        });
        venue.run_until(seconds(300), |venue| venue.all_fair()).unwrap();
        let errors = venue.errors_us(|host| host == liar);
        assert!(errors[0] > -1000 && errors[ORDINARY - 1] <= 50, "{slow:?}: {errors:?}");
    }
}

#[test]
fn a_few_remote_sites_are_late_by_their_long_link_and_are_told_why() {
    let venue = started(with_remote_sites(2), ORDINARY + 2);
    for from in [0, ORDINARY] {
        let (to, cause) = (NodeId(ORDINARY as u16), Some(Cause::Steep));
        assert_eq!(venue.node(from).verdict(to).cause, cause, "from {from}");
    }
    assert!((-15_500..-14_800).contains(&venue.error_us(0, ORDINARY)), "{}", venue.error_us(0, ORDINARY));
}

#[test]
fn where_remote_sites_are_common_their_links_are_credited() {
    let venue = started(with_remote_sites(18), ORDINARY + 18);
    let errors = venue.errors_us(|host| host.index() >= ORDINARY);
    assert!(errors[0] > -400 && errors[errors.len() - 1] <= 100, "{errors:?}");
}

/// Half of those could be colluders behind slow routers.
#[test]
fn rises_at_three_members_in_ten_are_not_credited() {
    let venue = started(with_remote_sites(15), ORDINARY + 15);
    assert!((ORDINARY..ORDINARY + 15).all(|site| venue.error_us(0, site) < -14_800));
}

#[test]
fn a_queue_above_a_tenant_of_the_senders_border_holds_back_only_that_site() {
    let mut network = harness::network(Profile::CLEAN, ORDINARY, 1);
    let (sender, [border, ..]) = add_site(&mut network, Duration::ZERO);
    let subnet = network.add_subnet(border);
    let tenant = NodeId(network.add_host(subnet, LINK_NS).unwrap().0 as u16);
    let mut queued = network.clone();
    queued.apply(&Change::Queue { router: border, up_ns: RISE.as_nanos() as u32, down_ns: 0 });
    for (network, margins_us) in [(network, 0..500), (queued, 14_600..15_500)] {
        let mut venue = started(network, ORDINARY + 2);
        venue.run(seconds(15));
        let [outside_us, inside_us] =
            [NodeId(0), tenant].map(|peer| venue.node(sender.index()).margin(peer).as_micros());
        assert!(margins_us.contains(&outside_us) && inside_us == 0, "{outside_us} and {inside_us} us");
    }
}

#[test]
fn a_slow_second_hop_is_not_taken_for_a_queue_in_the_senders_uplink() {
    let mut network = harness::network(Profile::CLEAN, ORDINARY, 1);
    let (sender, [_, second_hop, _]) = add_site(&mut network, Duration::ZERO);
    network.add_host(network.host(sender).subnet, LINK_NS).unwrap();
    let mut queued = network.clone();
    queued.apply(&Change::Queue {
        router: network.host(sender).router,
        up_ns: RISE.as_nanos() as u32,
        down_ns: 0,
    });
    let behaviour = Behaviour { slow_ns: RISE.as_nanos() as u32, ..Behaviour::default() };
    network.apply(&Change::Behaviour { router: second_hop, behaviour });
    let [slow_us, queued_us] = [network, queued]
        .map(|it| started(it, ORDINARY + 2).node(sender.index()).margin(NodeId(0)).as_micros());
    assert!(slow_us < 250 && queued_us > 14_600, "{slow_us} and {queued_us} us");
}
