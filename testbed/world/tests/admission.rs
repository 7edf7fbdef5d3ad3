//! The product's admission against the model, whose providers state nothing of how their routers answer.

use std::time::Duration;

use evencast_netmodel::{Behaviour, Change, HostId, RouterId, packet};
use evencast_review::{Application, Fact, Outcome, Review, admitted};
use evencast_types::{Instant, NodeId, PrefixNote};
use evencast_world::signers::{Hosts, Sent, review_briefly_from, review_from};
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

#[test]
fn a_brief_review_of_4000_nodes_takes_under_ten_minutes_and_settles_most_facts() {
    for profile in [ProfileName::Clean, ProfileName::Internet, ProfileName::Routed] {
        let venue = listed(profile, 4000);
        let sites = [venue.applications(), Vec::new()];
        let found = review_briefly_from(&venue.network, venue.signers()[0], sites, [1; 32], &mut Linux);
        let findings = || found.reviews.iter().flat_map(|review| &review.findings);
        assert_eq!(findings().find(|it| it.outcome == Outcome::Contradicted), None, "{profile}");
        let agreed =
            findings().filter(|it| it.fact == Fact::Gateway && it.outcome == Outcome::Agrees).count();
        assert!(agreed * 10 > found.reviews.len() * 7, "{profile}: {agreed} of {}", found.reviews.len());
        assert!(found.seconds < 600.0 && found.busiest_second <= 100, "{profile}: {} s", found.seconds);
    }
}

/// These have busy routers on ECMP branches, filters on addresses that end in 255, and a slow hop before a short link.
#[test]
fn a_brief_review_takes_no_silence_or_slowness_for_a_contradiction() {
    for profile in [ProfileName::Internet, ProfileName::Routed] {
        let options = RunOptions {
            profile,
            nodes: 4000,
            seed: 2,
            vouch: Vouch::All,
            pin_subnets: true,
            ..RunOptions::default()
        };
        let venue = Venue::build(&options).unwrap();
        let sites = [venue.applications(), Vec::new()];
        let found = review_briefly_from(&venue.network, venue.signers()[0], sites, [1; 32], &mut Linux);
        let mut findings = found.reviews.iter().flat_map(|review| &review.findings);
        assert_eq!(findings.find(|it| it.outcome == Outcome::Contradicted), None, "{profile}");
    }
}

/// Makes one fact of a site false. The other site is in another city.
type Lie = fn(&mut Venue, &mut Application, &Application);

const LIES: [(&str, Lie); 5] = [
    ("a host as the gateway", |_, site, _| site.note.gateway = site.hosts.pop()),
    ("too wide a subnet", |_, site, _| site.note.prefix = site.note.prefix.supernet().unwrap()),
    ("too long a length", |_, site, _| {
        site.note.anchors.iter_mut().for_each(|it| it.length += Duration::from_millis(3))
    }),
    ("another city's anchors", |_, site, other| site.note.anchors.clone_from(&other.note.anchors)),
    ("an address that is routed elsewhere", |venue, site, other| {
        let [host, there] = [&*site, other].map(|it| venue.network.host_at(it.hosts[0]).unwrap());
        let router = venue.network.host(there).router;
        venue.network.apply(&Change::MoveAddress { host, router });
    }),
];

/// Plants each lie in twenty sites. Returns the applications, and the places of each lie's sites.
fn plant_lies(venue: &mut Venue) -> (Vec<Application>, Vec<Vec<usize>>) {
    let (mut sites, network) = (venue.applications(), &venue.network);
    let cities =
        Vec::from_iter(sites.iter().map(|it| network.city_of(network.host_at(it.hosts[0]).unwrap())));
    let home = network.city_of(venue.signers()[0]);
    let is_fit =
        |&at: &usize| cities[at] != home && sites[at].hosts.len() > 1 && !sites[at].note.anchors.is_empty();
    let fit = Vec::from_iter((0..sites.len()).filter(is_fit));
    let (true_sites, mut planted) = (sites.clone(), vec![Vec::new(); LIES.len()]);
    for (nth, &at) in fit.iter().step_by(fit.len() / 100).take(100).enumerate() {
        let other = fit.iter().cycle().skip(nth * 37).find(|&&it| cities[it] != cities[at]).unwrap();
        LIES[nth % LIES.len()].1(venue, &mut sites[at], &true_sites[*other]);
        planted[nth % LIES.len()].push(at);
    }
    (sites, planted)
}

fn caught(reviews: &[Review], planted: &[Vec<usize>]) -> Vec<usize> {
    let is_caught = |at: &&usize| reviews[**at].findings.iter().any(|it| it.objects());
    planted.iter().map(|sites| sites.iter().filter(is_caught).count()).collect()
}

#[test]
fn a_brief_review_finds_false_facts_among_4000_nodes() {
    let mut venue = listed(ProfileName::Clean, 4000);
    let (sites, planted) = plant_lies(&mut venue);
    let found =
        review_briefly_from(&venue.network, venue.signers()[0], [sites, Vec::new()], [1; 32], &mut Linux);
    // A full review found 20, 10, 17, 16 and 19. Half of the wider prefixes end at the true broadcast address.
    for ((count, least), (lie, _)) in
        caught(&found.reviews, &planted).into_iter().zip([20, 8, 18, 16, 17]).zip(LIES)
    {
        assert!(count >= least, "{lie}: {count} of 20");
    }
}

#[test]
#[should_panic(expected = "open bug 157.1")]
fn a_large_review_contradicts_no_true_fact() {
    let listed = RunOptions { vouch: Vouch::All, pin_subnets: true, ..RunOptions::default() };
    let venue =
        Venue::build(&RunOptions { profile: ProfileName::Routed, nodes: 4000, seed: 5, ..listed }).unwrap();
    let sites = [venue.applications(), Vec::new()];
    let all = review_briefly_from(&venue.network, venue.signers()[0], sites, [1; 32], &mut Linux);
    let findings = all.reviews.iter().flat_map(|it| &it.findings);
    let contradictions = findings.filter(|it| it.objects() && it.outcome == Outcome::Contradicted).count();
    assert!(contradictions == 0, "open bug 157.1: {contradictions}");
}

#[test]
#[ignore = "prints the figures of journal/admitting-thousands.md"]
fn brief_and_full_reviews_compared() {
    for profile in [ProfileName::Clean, ProfileName::Internet, ProfileName::Routed] {
        for seed in 1..=10 {
            let options = RunOptions {
                profile,
                nodes: 4000,
                seed,
                vouch: Vouch::All,
                pin_subnets: true,
                ..RunOptions::default()
            };
            let mut venue = Venue::build(&options).unwrap();
            let signer = venue.signers()[0];
            let review = |venue: &Venue, sites| {
                review_briefly_from(&venue.network, signer, sites, [1; 32], &mut Linux)
            };
            let mut sites = venue.applications();
            let all = review(&venue, [sites.clone(), Vec::new()]);
            let objections = all.reviews.iter().flat_map(|it| &it.findings).filter(|it| it.objects());
            let contradictions = objections.clone().filter(|it| it.outcome == Outcome::Contradicted).count();
            objections.clone().for_each(|it| println!("  {:?} {:?}: {}", it.outcome, it.fact, it.text));
            let objections =
                format!("{} objections, of which {contradictions} contradict", objections.count());
            let few = review(&venue, [sites.split_off(sites.len() - 200), sites]);
            let (count, seconds, busiest) = (all.reviews.len(), all.seconds, all.busiest_second);
            println!(
                "{profile} {seed}: {count} sites in {seconds:.0} s, {busiest} a second at a router, {objections}"
            );
            let (sites, planted) = plant_lies(&mut venue);
            let brief = caught(&review(&venue, [sites.clone(), Vec::new()]).reviews, &planted);
            println!("  the last 200 in {:.0} s; of 20 sites with each lie it found {brief:?}", few.seconds);
            if seed == 1 {
                let full = review_from(&venue.network, signer, sites, [1; 32], &mut Linux);
                println!(
                    "  a full review found {:?} in {:.0} s",
                    caught(&full.reviews, &planted),
                    full.seconds
                );
            }
        }
    }
}
