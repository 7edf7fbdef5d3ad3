//! The product's admission against the model, whose providers state nothing of how their routers answer.

use std::time::Duration;

use evencast_netmodel::{Behaviour, Change, HostId, RouterId, packet};
use evencast_review::{Application, Fact, Outcome, admitted};
use evencast_types::{Instant, NodeId, PrefixNote};
use evencast_world::signers::{Hosts, Sent, review_from};
use evencast_world::{ProfileName, RunOptions, Venue, Vouch};

struct Linux;

impl Hosts for Linux {
    fn answer(&mut self, _: HostId, _: Instant, _: &[u8]) -> Option<Vec<Sent>> {
        None
    }
}

/// Every host answers 30 ms late.
struct Late;

impl Hosts for Late {
    fn answer(&mut self, _: HostId, at: Instant, packet: &[u8]) -> Option<Vec<Sent>> {
        Some(vec![(at + Duration::from_millis(30), packet::host_reply(packet)?)])
    }
}

fn listed(profile: ProfileName, nodes: usize) -> Venue {
    Venue::build(&RunOptions {
        profile,
        nodes,
        vouch: Vouch::All,
        pin_subnets: true,
        ..RunOptions::default()
    })
    .unwrap()
}

/// A member in a city with no signer, with its last router and those above it.
fn far_member(venue: &Venue) -> (NodeId, Vec<RouterId>) {
    let network = &venue.network;
    let is_far =
        |id: &NodeId| venue.signers().iter().all(|&it| network.city_of(it) != network.city_of((*id).into()));
    let member = venue.ids().find(is_far).unwrap();
    (
        member,
        std::iter::successors(Some(network.host(member.into()).router), |&it| network.router(it).parent)
            .collect(),
    )
}

#[test]
fn no_true_fact_is_contradicted_and_no_router_gets_over_100_probes_a_second() {
    for profile in [ProfileName::Clean, ProfileName::Internet, ProfileName::Routed] {
        let venue = listed(profile, 400);
        let found =
            review_from(&venue.network, venue.signers()[0], venue.applications(), [1; 32], &mut Linux);
        let findings = || found.reviews.iter().flat_map(|review| &review.findings);
        assert_eq!(findings().find(|it| it.outcome == Outcome::Contradicted), None, "{profile}");
        assert!(found.reviews.iter().all(|review| review.passed_over().next().is_none()), "{profile}");
        let inlets = |outcome| {
            findings().filter(|it| matches!(it.fact, Fact::Inlet(_)) && it.outcome == outcome).count()
        };
        let (seen, doubted) = (inlets(Outcome::Agrees), inlets(Outcome::Suspect));
        assert!(doubted * 50 < seen, "{profile}: {seen} inlets were seen, and {doubted} doubted");
        let agreed =
            findings().filter(|it| it.fact == Fact::Gateway && it.outcome == Outcome::Agrees).count();
        assert!(agreed * 10 > found.reviews.len() * 7, "{profile}: {agreed} of {}", found.reviews.len());
        assert!(found.busiest_second <= 100, "{profile}: {}", found.busiest_second);
    }
}

#[test]
fn sites_that_reuse_private_addresses_do_not_lose_anchors_by_each_others_routers() {
    let (profile, vouch) = (ProfileName::Routed, Vouch::All);
    let options =
        RunOptions { profile, nodes: 1000, seed: 4, vouch, pin_subnets: true, ..RunOptions::default() };
    let mut venue = Venue::build(&options).unwrap();
    let stated = venue.roster();
    venue.admit(|| Linux);
    for (stated, admitted) in stated.prefixes().iter().zip(venue.roster().prefixes()) {
        assert!(
            stated.anchors.iter().all(|it| admitted.anchors.contains(it)),
            "{stated:?} became {admitted:?}"
        );
    }
}

#[test]
fn a_slow_deaf_or_limited_anchor_leaves_the_roster_and_a_flooded_one_stays() {
    let stock = Behaviour::default();
    for (behaviour, stays) in [
        (Behaviour { slow_ns: 2_000_000, ..stock }, false),
        (Behaviour { ignores_ping: true, ..stock }, false),
        (Behaviour { limit_per_s: Some(10), ..stock }, false),
        (Behaviour { drained: true, ..stock }, true),
        (Behaviour { drained: true, muted: true, ..stock }, true),
    ] {
        let mut venue = listed(ProfileName::Clean, 60);
        let (member, routers) = far_member(&venue);
        venue.network.apply(&Change::Behaviour { router: routers[1], behaviour });
        let stated = venue.roster().site(member).unwrap().anchors.clone();
        venue.admit(|| Linux);
        assert_eq!(stated.len(), 2);
        assert_eq!(
            venue.roster().site(member).unwrap().anchors,
            stated[usize::from(!stays)..],
            "{behaviour:?}"
        );
    }
}

#[test]
fn a_site_that_hides_its_slow_anchors_behind_an_equally_slow_gateway_is_listed_with_their_slowness() {
    let mut venue = listed(ProfileName::Clean, 60);
    let (member, routers) = far_member(&venue);
    let others = venue
        .network
        .host_ids()
        .filter(|&it| venue.network.city_of(it) == venue.network.city_of(member.into()));
    let last_routers: Vec<_> = others.map(|host| venue.network.host(host).router).collect();
    for &router in last_routers.iter().chain(&routers[1..3]) {
        let behaviour = Behaviour { slow_ns: 30_000_000, ..Behaviour::default() };
        venue.network.apply(&Change::Behaviour { router, behaviour });
    }
    venue.admit(|| Late);
    let late_us = venue.roster().site(member).unwrap().slow_hop.unwrap().as_micros();
    assert!((29_900..30_600).contains(&late_us), "{late_us}");
}

#[test]
fn a_host_named_as_the_gateway_is_caught_through_a_flood() {
    let mut venue = listed(ProfileName::Clean, 60);
    let (member, routers) = far_member(&venue);
    let second = venue.network.rent_in(member.into(), venue.network.host(member.into()).subnet);
    for &router in &routers[..3] {
        venue.network.apply(&Change::Behaviour {
            router,
            behaviour: Behaviour { drained: true, ..Behaviour::default() },
        });
    }
    let mut applications = venue.applications();
    applications.retain(|it| it.hosts.contains(venue.member(member).address.ip()));
    applications[0].note.gateway = Some(venue.network.host(second).address);
    let found = review_from(&venue.network, venue.signers()[0], applications, [1; 32], &mut Linux);
    let gateway = found.reviews[0].findings.iter().find(|it| it.fact == Fact::Gateway).unwrap();
    assert_eq!(gateway.outcome, Outcome::Contradicted, "{}", gateway.text);
}

#[test]
fn a_long_last_link_that_a_signer_nearby_does_not_pass_stands_against_signing() {
    let venue = listed(ProfileName::Clean, 60);
    let (network, signer) = (&venue.network, venue.signers()[0]);
    let is_near = |id: &NodeId| {
        let host = HostId::from(*id);
        network.city_of(host) == network.city_of(signer)
            && network.host(host).router != network.host(signer).router
    };
    let member = venue.member(venue.ids().find(is_near).unwrap());
    let mut applications = venue.applications();
    applications.retain(|it| it.hosts.contains(member.address.ip()));
    applications[0].note.anchors.clear();
    applications[0].note.last_link = Some(Duration::from_millis(30));
    let found = review_from(network, signer, applications, [1; 32], &mut Linux);
    let link = found.reviews[0].findings.iter().find(|it| it.fact == Fact::LastLink).unwrap();
    assert_eq!(link.outcome, Outcome::Suspect, "{}", link.text);
}

#[test]
fn signers_list_only_an_inlet_that_they_have_seen_right_below_the_first_anchor() {
    let venue = listed(ProfileName::Clean, 60);
    let (member, _) = far_member(&venue);
    let stated = venue.roster().site(member).unwrap().clone();
    let review = |note: &PrefixNote| {
        let applications =
            vec![Application { hosts: vec![venue.network.host(member.into()).address], note: note.clone() }];
        review_from(&venue.network, venue.signers()[0], applications, [1; 32], &mut Linux).reviews.remove(0)
    };
    let judged = |note: PrefixNote| {
        let review = review(&note);
        let outcomes =
            review.findings.iter().filter(|it| matches!(it.fact, Fact::Inlet(_))).map(|it| it.outcome);
        (outcomes.collect::<Vec<_>>(), admitted(&note, &[&review], |_| None).inlets)
    };
    let (inlets, stranger) = (stated.inlets.clone(), "203.0.113.9".parse().unwrap());
    assert_eq!(judged(stated.clone()), (vec![Outcome::Agrees], inlets.clone()));
    let with_stranger = PrefixNote { inlets: vec![inlets[0], stranger], ..stated.clone() };
    assert_eq!(judged(with_stranger), (vec![Outcome::Agrees, Outcome::Suspect], inlets.clone()));
    let far_below = PrefixNote { anchors: stated.anchors[1..].to_vec(), ..stated.clone() };
    assert_eq!(judged(far_below), (vec![Outcome::Unsettled], Vec::new()));
    assert_eq!(review(&PrefixNote { inlets: Vec::new(), ..stated }).inlets, inlets);
}
