//! Whole venues: starting, joining, restarting, and what the operator is told.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Cause, Estimator, Readiness};
use evencast_estimator::Distances;
use evencast_netmodel::{Behaviour, Change, HostId, Network, Profile};
use evencast_survey::Defence;
use evencast_types::{Instant, Member, NodeId, PrefixNote, Roster, Rules};

use crate::harness::{self, Venue, quantile};

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn started(network: Network, members: usize) -> Venue {
    ready(Venue::cold(network, members))
}

pub fn ready(mut venue: Venue) -> Venue {
    venue.run_until(seconds(1800), |venue| venue.all_fair()).expect("every node becomes fair");
    venue
}

#[track_caller]
pub fn assert_all_exact(venue: &Venue) {
    assert_errors_within(venue, -250, 250);
}

#[track_caller]
pub fn assert_errors_within(venue: &Venue, least_us: i64, most_us: i64) {
    for from in venue.running() {
        for &to in venue.roster.ids().iter().filter(|to| to.index() != from) {
            let error_us = venue.error_us(from, to.index());
            let verdict = || venue.node(from).verdict(to);
            assert!(
                (least_us..=most_us).contains(&error_us),
                "{from} to {to}: {error_us} us, {:?}",
                verdict()
            );
        }
    }
}

pub fn edited(roster: &Roster, edit: impl Fn(&mut Member), notes: Vec<PrefixNote>) -> Arc<Roster> {
    let mut members: Vec<_> = roster.members().cloned().collect();
    members.iter_mut().for_each(edit);
    Arc::new(Roster::new(roster.name().into(), *roster.seed(), roster.rules(), members, notes).unwrap())
}

#[test]
fn clean_venues_are_exact_as_soon_as_they_are_fair() {
    for (members, seed) in [(2, 1), (5, 2), (15, 3), (16, 4), (31, 1), (32, 4), (40, 1), (100, 1), (100, 2)] {
        let mut venue = Venue::cold(harness::network(Profile::CLEAN, members, seed), members);
        let limit = seconds(if members < 100 { 30 } else { 45 });
        assert!(venue.run_until(limit, |venue| venue.all_fair()).is_some(), "{members} members");
        assert_all_exact(&venue);
    }
}

#[test]
fn a_cold_start_keeps_to_the_probe_budget() {
    let mut venue = started(harness::network(Profile::CLEAN, 400, 1), 400);
    venue.run(seconds(30));
    assert_all_exact(&venue);
    assert!(venue.busiest_router_second() <= 100, "{}", venue.busiest_router_second());
    assert!(venue.busiest_node_second <= 500);
}

#[test]
fn prompt_last_hops_on_the_internet_are_found() {
    let mut venue = started(harness::network(Profile::INTERNET, 200, 1), 200);
    venue.run(seconds(120));
    let errors = venue.errors_us(|host| venue.network.answers_promptly(host));
    assert!(quantile(&errors, 0.05) >= -1000 && quantile(&errors, 0.999) <= 250);
}

#[test]
fn a_venue_on_loopback_is_fair_at_once_and_sends_no_probe() {
    let on_loopback =
        |member: &mut Member| member.address = SocketAddrV4::new([127, 0, 0, 1].into(), 7000 + member.id.0);
    let roster =
        edited(&harness::roster(&harness::network(Profile::CLEAN, 20, 1), 0..20), on_loopback, Vec::new());
    let mut node = Distances::new(NodeId(0), roster, [1; 32], None, Instant::ZERO);
    node.handle_timeout(Instant::ZERO + seconds(7200));
    assert_eq!((node.readiness(), node.one_way(NodeId(1))), (Readiness::Fair, Some(Duration::ZERO)));
    assert_eq!(node.poll_output(), None);
}

#[test]
fn a_node_surveys_alone_when_its_panels_are_down() {
    let network = harness::network(Profile::CLEAN, 40, 1);
    let roster = harness::roster(&network, 0..40);
    let mut venue = Venue::idle(network, roster);
    (0..3).for_each(|node| venue.start(node, None));
    venue.run_until(seconds(150), |venue| venue.all_fair()).unwrap();
    assert_all_exact(&venue);
}

#[test]
fn a_joiner_is_late_and_never_early_until_it_is_served_fairly() {
    let mut network = harness::network(Profile::CLEAN, 100, 1);
    let router = network.add_last_hop(network.city_of(HostId(7)), 2_000_000);
    let subnet = network.add_subnet(router);
    network.add_host(subnet, 150_000).unwrap();
    let mut venue = started(network, 100);
    // A new seed draws new panels, whose members vouch for what the old ones found.
    let grown = harness::roster(&venue.network, 0..101);
    let (members, notes) = (grown.members().cloned().collect(), grown.prefixes().to_vec());
    venue.set_roster(Arc::new(Roster::new("test".into(), [8; 32], grown.rules(), members, notes).unwrap()));
    venue.start(100, None);
    let served = venue.run_until(seconds(30), |venue| {
        let errors = venue.errors_us(|host| host == HostId(100));
        assert!(errors[errors.len() - 1] <= 250);
        errors[0] >= -250 && venue.all_fair()
    });
    assert!(served.is_some());
    assert_all_exact(&venue);
}

#[test]
fn a_member_that_moves_or_leaves_loses_its_credit_at_once() {
    let mut venue = started(harness::network(Profile::CLEAN, 41, 1), 40);
    let elsewhere = venue.network.host(HostId(40)).socket();
    let fewer = harness::roster(&venue.network, 0..39);
    let moved = |member: &mut Member| {
        if member.id == NodeId(1) {
            member.address = elsewhere;
        }
    };
    venue.set_roster(edited(&fewer, moved, fewer.prefixes().to_vec()));
    assert_eq!([1, 39].map(|id| venue.node(0).one_way(NodeId(id))), [None; 2]);
    venue.run(seconds(30));
    let credit_us = venue.node(0).one_way(NodeId(1)).unwrap().as_micros() as u64;
    assert!(credit_us.abs_diff(venue.network.last_router_ns(HostId(0), HostId(40)) / 1000) <= 250);
}

#[test]
fn a_restart_is_quick_with_its_disk_and_safe_with_a_damaged_one() {
    let mut venue = started(harness::network(Profile::CLEAN, 100, 1), 100);
    let mut saved = venue.node(0).save();
    venue.start(0, Some(&saved));
    assert!(venue.run_until(seconds(5), |venue| venue.all_fair()).is_some());
    assert_all_exact(&venue);

    // What release 0.1.0 saved is of another version, and is found afresh.
    let older = [&[3], &saved[1..]].concat();
    let node = Distances::new(NodeId(0), venue.roster.clone(), [1; 32], Some(&older), venue.now);
    assert_eq!(node.verdict(NodeId(1)).gateway, None);

    let middle = saved.len() / 2;
    saved[middle] ^= 1;
    venue.start(0, Some(&saved));
    assert_eq!(venue.node(0).readiness(), Readiness::Surveying);
    assert!(venue.run_until(seconds(30), |venue| venue.all_fair()).is_some());
    assert_all_exact(&venue);
}

/// The last of `members` sits `link_ns` behind a router that behaves so.
fn with_an_awkward_member(members: usize, link_ns: u32, behaviour: Behaviour) -> Venue {
    let mut network = harness::network(Profile::CLEAN, members - 1, 1);
    let router = network.add_last_hop(network.city_of(HostId(1)), link_ns);
    network.apply(&Change::Behaviour { router, behaviour });
    let subnet = network.add_subnet(router);
    network.add_host(subnet, 150_000).unwrap();
    let mut venue = started(network, members);
    venue.run(seconds(10));
    venue
}

#[test]
fn a_late_peer_and_its_senders_are_told_why() {
    for members in [8, 40] {
        let hidden = Behaviour { silent: true, ignores_ping: true, ..Behaviour::default() };
        let (mut venue, late) = (with_an_awkward_member(members, 2_000_000, hidden), members - 1);
        assert!(venue.error_us(0, late).abs() <= 250, "a link that is vouched for needs no answer");
        venue.set_roster(harness::bare_roster(&venue.network, 0..members));
        venue.run(seconds(90));
        for node in [0, late] {
            let cause = venue.node(node).verdict(NodeId(late as u16)).late_because;
            assert_eq!(cause.as_deref(), Some(Cause::Silent.advice()), "node {node} of {members}");
        }
        let is_near = |&peer: &usize| venue.error_us(late, peer) > -250;
        assert_eq!(
            venue.node(late).verdict(NodeId((0..late).find(is_near).unwrap() as u16)).late_because,
            None
        );
    }
}

#[test]
fn a_last_link_earns_only_what_is_vouched_for() {
    let slow = with_an_awkward_member(30, 100_000, Behaviour { slow_ns: 15_000_000, ..Behaviour::default() });
    assert!(slow.error_us(0, 29).abs() <= 250);

    let mut far = with_an_awkward_member(30, 20_000_000, Behaviour::default());
    assert_all_exact(&far);
    let subnet = far.network.subnet_of(HostId(29)).clone();
    let renote = |venue: &mut Venue, last_link, landmarks: Vec<_>| {
        let anchors = landmarks.into_iter().map(evencast_types::Anchor::beside).collect();
        let mut notes = venue.roster.prefixes().to_vec();
        let note = notes.iter_mut().find(|note| note.prefix == subnet.prefix).unwrap();
        *note = PrefixNote { last_link, anchors, ..note.clone() };
        venue.set_roster(edited(&venue.roster, |_| {}, notes));
        venue.run(seconds(30));
    };
    for (last_link, late_us) in [(None, 20_000), (Some(Duration::from_millis(15)), 5000)] {
        renote(&mut far, last_link, Vec::new());
        assert!((far.error_us(0, 29) + late_us).abs() <= 250);
        for node in [0, 29] {
            assert!(far.node(node).verdict(NodeId(29)).late_because.unwrap().contains("must vouch"));
        }
    }
    // Too long a figure earns an honest member nothing more.
    renote(&mut far, Some(Duration::from_millis(25)), Vec::new());
    assert_all_exact(&far);
    renote(&mut far, None, vec![subnet.gateway]);
    assert_all_exact(&far);
}

#[test]
fn a_false_anchor_is_capped_and_the_node_does_not_say_fair() {
    let mut venue = started(harness::network(Profile::CLEAN, 40, 1), 40);
    let distance = |host: &HostId| venue.network.one_way_ns(HostId(0), *host);
    let far = venue.network.host_ids().max_by_key(distance).unwrap();
    let near = venue.network.host_ids().filter(|it| distance(it) > 1_000_000).min_by_key(distance).unwrap();
    let mut notes = venue.roster.prefixes().to_vec();
    let note = notes.iter_mut().find(|it| it.prefix == venue.network.subnet_of(near).prefix).unwrap();
    note.anchors = vec![evencast_types::Anchor::beside(venue.network.subnet_of(far).gateway)];
    venue.set_roster(edited(&venue.roster, |_| {}, notes));
    for _ in 0..100 {
        venue.run(Duration::from_millis(200));
        assert!(venue.error_us(0, near.index()) <= 250);
    }
    assert_eq!(venue.node(0).verdict(NodeId(near.0 as u16)).cause, Some(Cause::FalseLink));
    assert_eq!(venue.node(0).readiness(), Readiness::Degraded);
}

#[test]
fn a_venue_can_credit_pinned_prefixes_alone() {
    let mut venue = started(harness::network(Profile::CLEAN, 40, 1), 40);
    let is_far = |&peer: &usize| venue.network.one_way_ns(HostId(0), HostId(peer as u32)) > 5_000_000;
    let pinned = (1..40).find(is_far).unwrap();
    let prefix = venue.network.subnet_of(HostId(pinned as u32)).prefix;
    let is_outside = |peer: &usize| !prefix.contains(&venue.network.host(HostId(*peer as u32)).address);
    let other = NodeId((1..40).filter(is_far).find(is_outside).unwrap() as u16);

    let rules = Rules { pinned_only: true, ..Rules::default() };
    let members = venue.roster.members().cloned().collect();
    let pin = venue.roster.note_on(NodeId(pinned as u16)).unwrap().clone();
    venue.set_roster(Arc::new(Roster::new("test".into(), [7; 32], rules, members, vec![pin]).unwrap()));
    assert_eq!(venue.node(0).one_way(other).unwrap_or_default(), Duration::ZERO);
    venue.run(seconds(30));
    assert_eq!(venue.node(0).one_way(other), Some(Duration::ZERO));
    assert!(venue.node(0).verdict(other).late_because.unwrap().contains("must pin"));
    assert!(venue.error_us(0, pinned).abs() <= 250);
}

#[test]
fn a_node_that_hears_no_icmp_is_not_fair_until_it_does() {
    for members in [2, 40] {
        let mut venue = Venue::cold(harness::network(Profile::CLEAN, members, 1), members);
        venue.deaf[0] = true;
        venue.run(seconds(300));
        assert_eq!(venue.node(0).readiness(), Readiness::Surveying);
        venue.deaf[0] = false;
        venue.run(seconds(90));
        assert_eq!(venue.node(0).readiness(), Readiness::Fair);
        assert_all_exact(&venue);
    }
}

#[test]
fn each_peer_is_credited_the_branch_that_its_orders_take() {
    let errors_us = |without: Option<Defence>| {
        let network = harness::network(Profile { ecmp: 0.6, short_quote: 0.5, ..Profile::CLEAN }, 40, 1);
        let roster = harness::roster(&network, 0..40);
        let mut venue = Venue::idle(network, roster);
        venue.start_all(|anchors| without.into_iter().fold(anchors, Distances::without));
        venue.run(seconds(400));
        venue.errors_us(|_| true)
    };
    let errors = errors_us(None);
    assert!(quantile(&errors, 0.01) >= -250 && quantile(&errors, 0.998) <= 250, "{errors:?}");
    assert!(quantile(&errors_us(Some(Defence::OwnFlow)), 0.1) < -1000);
}

#[test]
fn a_renumbered_gateway_is_found_by_the_next_review() {
    let mut venue = started(harness::network(Profile::CLEAN, 16, 1), 16);
    let subnet = venue.network.host(HostId(1)).subnet;
    let top = venue.network.subnet(subnet).prefix.hosts().next_back().unwrap();
    venue.network.set_gateway(subnet, top);
    venue.run(seconds(2 * 3600 + 120));
    let verdict = venue.node(0).verdict(NodeId(1));
    assert!(verdict.late_because.is_none() && verdict.gateway == Some(top), "{verdict:?}");
    assert_all_exact(&venue);
}
