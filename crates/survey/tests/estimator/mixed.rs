//! Venues that list some sites and survey the rest, and rosters that move members between the two.

use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Cause, Estimator, Readiness};
use evencast_estimator::is_surveyed;
use evencast_netmodel::{Behaviour, Change, HostId, Network, Profile};
use evencast_types::{NodeId, PrefixNote, Roster, Rules};

use crate::harness::{self, Venue};

pub const MEMBERS: usize = 40;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The last member has a subnet and a router to itself.
fn network() -> Network {
    let mut network = harness::network(Profile::CLEAN, MEMBERS - 1, 1);
    let far = network.host_ids().max_by_key(|&host| network.one_way_ns(HostId(0), host)).unwrap();
    let router = network.add_last_hop(network.city_of(far), 300_000);
    let subnet = network.add_subnet(router);
    network.add_host(subnet, 150_000).unwrap();
    network
}

const LONER: HostId = HostId(MEMBERS as u32 - 1);

/// It pins and vouches for every subnet, and `edit` may change each note or drop it.
pub fn roster(network: &Network, edit: impl Fn(PrefixNote, bool) -> Option<PrefixNote>) -> Arc<Roster> {
    let pinned = harness::roster(network, 0..MEMBERS);
    let list = |note: &PrefixNote| {
        let subnet = network.subnets().iter().find(|it| it.prefix == note.prefix).unwrap();
        let site = PrefixNote { gateway: Some(subnet.gateway), ..note.clone() };
        edit(site, note.prefix.contains(&network.host(LONER).address))
    };
    let (members, notes) = (pinned.members().cloned().collect(), pinned.prefixes().iter().filter_map(list));
    Arc::new(Roster::new("test".into(), [7; 32], Rules::default(), members, notes.collect()).unwrap())
}

fn all_listed(network: &Network) -> Arc<Roster> {
    roster(network, |site, _| Some(site))
}

fn all_but_the_loner(network: &Network) -> Arc<Roster> {
    roster(network, |site, is_loner| Some(PrefixNote { gateway: site.gateway.filter(|_| !is_loner), ..site }))
}

pub fn started(network: Network, roster: impl Fn(&Network) -> Arc<Roster>) -> Venue {
    let roster = roster(&network);
    let mut venue = Venue::idle(network, roster);
    venue.start_all(|node| node);
    venue.run_until(seconds(120), |venue| venue.all_fair()).expect("every node becomes fair");
    venue.run(seconds(15));
    venue
}

#[track_caller]
fn assert_exact(venue: &Venue, peers: impl Iterator<Item = usize>) {
    for to in peers.filter(|&to| to != 0) {
        let error_us = venue.error_us(0, to);
        assert!(error_us.abs() <= 250, "{to}: {error_us} us, {:?}", venue.node(0).verdict(NodeId(to as u16)));
    }
}

#[test]
fn a_venue_that_lists_every_site_casts_no_vote() {
    let venue = started(network(), all_listed);
    assert_exact(&venue, 0..MEMBERS);
    assert_eq!(venue.votes, 0);
}

#[test]
fn members_with_listed_sites_sit_on_the_panel_of_one_without() {
    let venue = started(network(), all_but_the_loner);
    assert_exact(&venue, 0..MEMBERS);
    let surveyed: Vec<_> = venue.roster.ids().iter().filter(|&&id| is_surveyed(&venue.roster, id)).collect();
    assert_eq!(surveyed, [&NodeId(LONER.0 as u16)]);
    assert!(venue.votes > 0);
}

#[test]
fn a_member_that_the_venue_leaves_out_starts_no_survey_and_is_told() {
    let venue = started(network(), |network| roster(network, |site, is_loner| (!is_loner).then_some(site)));
    let verdict = venue.node(0).verdict(NodeId(LONER.0 as u16));
    assert_eq!((verdict.one_way_us, verdict.cause, venue.votes), (Some(0), Some(Cause::NotPinned), 0));
}

#[test]
fn an_unlisted_sender_sets_a_listed_neighbour_back_by_a_queue() {
    let mut network = harness::network(Profile::CLEAN, MEMBERS - 2, 1);
    let router = network.add_last_hop(network.city_of(HostId(0)), 300_000);
    let [neighbour, sender] = [(); 2].map(|()| {
        let subnet = network.add_subnet(router);
        network.add_host(subnet, 150_000).unwrap()
    });
    assert_eq!(sender, LONER);
    let surveyed = network.host_ids().max_by_key(|&it| network.one_way_ns(sender, it)).unwrap();
    let listed = HostId(0);
    let address = network.host(surveyed).address;
    let mut venue = started(network, |network| {
        roster(network, |site, is_loner| {
            let is_listed = !is_loner && !site.prefix.contains(&address);
            Some(PrefixNote { gateway: site.gateway.filter(|_| is_listed), ..site })
        })
    });
    venue.network.apply(&Change::Queue { router, up_ns: 28_000_000, down_ns: 0 });
    venue.run(seconds(15));
    let margin_ms = |to: HostId| venue.node(sender.index()).margin(NodeId(to.0 as u16)).as_millis();
    assert_eq!([neighbour, listed, surveyed].map(margin_ms), [0, 28, 28]);
}

#[test]
fn one_hidden_member_does_not_stop_a_listed_venue() {
    let mut network = network();
    let behaviour = Behaviour { silent: true, ignores_ping: true, ..Behaviour::default() };
    network.apply(&Change::Behaviour { router: network.host(LONER).router, behaviour });
    assert_exact(&started(network, all_but_the_loner), 0..MEMBERS - 1);
}

#[test]
fn a_member_moves_between_the_two_and_no_node_refuses_orders_meanwhile() {
    let mut venue = started(network(), all_listed);
    for roster in [all_but_the_loner, all_listed] {
        let revision = venue.node(0).revision();
        venue.set_roster(roster(&venue.network));
        assert!(venue.node(0).revision() > revision);
        for _ in 0..300 {
            assert!(venue.running().into_iter().all(|it| venue.node(it).readiness() != Readiness::Surveying));
            assert!(venue.error_us(0, LONER.index()) <= 250);
            venue.run(Duration::from_millis(200));
        }
        assert_exact(&venue, 0..MEMBERS);
        assert_eq!(venue.node(0).readiness(), Readiness::Fair);
    }
}
