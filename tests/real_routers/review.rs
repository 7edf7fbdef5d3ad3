//! A signer's `evencast venue review`, of true facts and of false ones.
//!
//! Each case has a site and a signer of its own, so that the cases share no router's limit for one prober.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use evencast_colluders::{Fiction, ForgedHop};
use evencast_config::{generate_key, write_key};
use evencast_netns::in_isolation;
use evencast_routers::star::ACCESS;
use evencast_routers::{Block, Daemons, Flood, MachineId, Member, PORT, Plan, Rig, SegmentId, World};
use evencast_types::{Anchor, PrefixNote};
use ipnet::Ipv4Net;

const LIE: Duration = Duration::from_millis(30);

fn micros(us: u64) -> Duration {
    Duration::from_micros(us)
}

/// A site of three routers, 12 ms from the core, with a last link of 3 ms. Site `n` has 240.n.0.0/16 for hosts, and
/// 241.n.0.0/16 for links.
struct Site<'a> {
    plan: &'a mut Plan,
    number: u8,
    links: u8,
    core: MachineId,
    border: MachineId,
    metro: MachineId,
    last: MachineId,
    lan: SegmentId,
    /// The applicant comes first.
    members: Vec<Member>,
    /// The applicant's comes first, and is true until a case changes it.
    facts: Vec<PrefixNote>,
    /// The router behind which the signer sits. With none, it is in another city.
    signer_behind: Option<MachineId>,
    limited: Option<MachineId>,
}

impl<'a> Site<'a> {
    fn new(plan: &'a mut Plan, core: MachineId, number: u8) -> Self {
        let (at, link) =
            (|third, last| Ipv4Addr::new(240, number, third, last), |nth| Ipv4Addr::new(241, number, nth, 2));
        let [border, metro, last] = ["border", "metro", "last"].map(|role| plan.add_router(role, 0));
        for (nth, ends, us) in
            [(0, [core, border], 12_000), (1, [border, metro], 200), (2, [metro, last], 3000)]
        {
            plan.add_link(ends, Ipv4Net::new_assert(link(nth), 30).trunc(), micros(us));
        }
        plan.blocks.push(Block::Unused {
            prefix: Ipv4Net::new_assert(at(0, 0), 16),
            router: border,
            tells: true,
        });
        let prefix = Ipv4Net::new_assert(at(0, 0), 24);
        let (lan, host) = (plan.add_lan(last, prefix, at(0, 1)), plan.add_host("applicant"));
        plan.join(lan, host, vec![at(0, 10), at(0, 20)], ACCESS);
        let note = PrefixNote {
            pinned: true,
            gateway: Some(at(0, 1)),
            last_link: Some(micros(3000)),
            anchors: [(1, 3000), (0, 3200)]
                .map(|(nth, us)| Anchor { address: link(nth), length: micros(us) })
                .into(),
            last_router: Some(at(0, 1)),
            ..PrefixNote::on(prefix)
        };
        let members = vec![Member { host, address: at(0, 10), gateway: None, trick: None }];
        let (facts, signer_behind, limited) = (vec![note], None, None);
        Self {
            plan,
            number,
            links: 3,
            core,
            border,
            metro,
            last,
            lan,
            members,
            facts,
            signer_behind,
            limited,
        }
    }

    fn at(&self, third: u8, last: u8) -> Ipv4Addr {
        Ipv4Addr::new(240, self.number, third, last)
    }

    /// The lower end of a link: 0 is the border's uplink, 1 the metro router's and 2 the last router's.
    fn link(&self, nth: u8) -> Ipv4Addr {
        Ipv4Addr::new(241, self.number, nth, 2)
    }

    fn router_below(&mut self, above: MachineId, us: u64) -> MachineId {
        let router = self.plan.add_router("other", 0);
        self.plan.add_link(
            [above, router],
            Ipv4Net::new_assert(self.link(self.links), 30).trunc(),
            micros(us),
        );
        self.links += 1;
        router
    }

    /// A host at .10 of another /24, with its gateway at .1.
    fn host_behind(&mut self, router: MachineId, third: u8) -> Member {
        let lan = self.plan.add_lan(router, Ipv4Net::new_assert(self.at(third, 0), 24), self.at(third, 1));
        let (host, address) = (self.plan.add_host(format!("firm{third}")), self.at(third, 10));
        self.plan.join(lan, host, vec![address], ACCESS);
        Member { host, address, gateway: None, trick: None }
    }

    /// Lists the subnet of [`Self::host_behind`].
    fn list(&mut self, third: u8) -> &mut PrefixNote {
        let (prefix, gateway) = (Ipv4Net::new_assert(self.at(third, 0), 24), Some(self.at(third, 1)));
        self.facts.push_mut(PrefixNote {
            pinned: true,
            gateway,
            last_router: gateway,
            ..PrefixNote::on(prefix)
        })
    }

    fn member_behind(&mut self, router: MachineId, third: u8) {
        let member = self.host_behind(router, third);
        self.members.push(member);
        self.list(third);
    }

    fn anchor(&mut self, address: Ipv4Addr, us: u64) {
        self.facts[0].anchors = vec![Anchor { address, length: micros(us) }];
    }

    fn hold_a_queue(&mut self) {
        let (uplink, _) = self.plan.ports_of(self.last).next().unwrap();
        self.plan[uplink].ports[1].queue = LIE;
    }

    /// The applicant plays a router that is 15 ms away and serves `subnet`, and states that story.
    fn play(&mut self, hop: Ipv4Addr, subnet: Ipv4Net) {
        let [gateway, address] = [0, 9].map(|nth| subnet.hosts().nth(nth).unwrap());
        let (hops, behind) = (vec![ForgedHop { address: hop, behind: LIE }], LIE + ACCESS * 2);
        let gateway = Some(gateway);
        let fiction = Fiction { address, port: PORT, behind, hops, subnet, gateway, has_neighbours: true };
        self.plan[self.lan].ports[1].liar = Some(fiction);
        self.members[0].address = address;
        self.facts[0] =
            PrefixNote { pinned: true, gateway, last_link: Some(LIE / 2), ..PrefixNote::on(subnet) };
    }

    fn route_to_applicant(&mut self, third: u8) -> Ipv4Net {
        let prefix = Ipv4Net::new_assert(self.at(third, 0), 24);
        self.plan.blocks.push(Block::Routed { prefix, router: self.last, via: self.at(0, 20) });
        prefix
    }

    /// Routes one address of the subnet to a host that is 1 ms from the core, which replays the subnet's last routers.
    fn float(&mut self) {
        let (near, address) = (self.router_below(self.core, 1000), self.at(0, 77));
        let holder = self.host_behind(near, 9);
        self.plan.blocks.push(Block::Routed { prefix: address.into(), router: near, via: holder.address });
        let hops = [(1, 22_400), (2, 28_400)]
            .map(|(nth, us)| ForgedHop { address: self.link(nth), behind: micros(us) });
        let (hops, subnet, behind) = (hops.into(), address.into(), micros(28_600));
        let fiction =
            Fiction { address, port: PORT, behind, hops, subnet, gateway: None, has_neighbours: false };
        self.plan.segments.last_mut().unwrap().ports[1].liar = Some(fiction);
        self.members[0] = Member { address, ..holder };
    }
}

/// A name, what differs from a true site, whether the review passes, and what it must say.
type Case = (&'static str, fn(&mut Site), bool, &'static [&'static str]);

const TRUE: &[Case] = &[
    (
        "from another city",
        |_| {},
        true,
        &["equally far", "its router swallows 240.0.0.255", "leaves room for 3000 us"],
    ),
    (
        "from behind its metro router",
        |it| it.signer_behind = Some(it.router_below(it.metro, 100)),
        true,
        &["leaves room for 3000 us"],
    ),
    ("from behind its border", |it| it.signer_behind = Some(it.router_below(it.border, 100)), true, &[]),
    (
        "from behind its last router",
        |it| it.signer_behind = Some(it.last),
        true,
        &["review from elsewhere too"],
    ),
    (
        "from below the router whose uplink it is",
        |it| (it.signer_behind, it.facts[0].anchors) = (Some(it.router_below(it.last, 100)), Vec::new()),
        true,
        &["may come in by another link"],
    ),
    ("with a silent last router", |it| it.plan[it.last].is_silent = true, true, &["its router is not heard"]),
    ("with a gateway that ignores ping", |it| it.plan[it.last].ignores_ping = true, true, &["equally far"]),
    ("with a mistyped address", |it| it.members[0].address = it.at(0, 11), true, &["it may be mistyped"]),
    (
        "beside another firm",
        |it| it.member_behind(it.last, 5),
        true,
        &["SHARED its last router also serves \"firm5\""],
    ),
    (
        "beside a post",
        |it| {
            it.host_behind(it.last, 5);
            it.list(5);
        },
        true,
        &["SHARED its last router also serves the listed subnet"],
    ),
];

const SUBNETS: &[Case] = &[
    (
        "a /24 pinned as a /26",
        |it| it.facts[0].prefix = Ipv4Net::new_assert(it.at(0, 0), 26),
        false,
        &["SUSPECT its router swallows 240.0.0.255 and not 240.0.0.63"],
    ),
    (
        "a /26 that the applicant plays, from a rented address",
        |it| {
            it.plan[it.lan].second_prefix = Some(Ipv4Net::new_assert(it.at(64, 1), 24));
            it.play(it.at(64, 6), Ipv4Net::new_assert(it.at(0, 64), 26));
        },
        false,
        &["SUSPECT", "as it would if 240.1.0.0/24 were one subnet"],
    ),
    (
        "a /24 pinned as a /22",
        |it| it.facts[0].prefix = Ipv4Net::new_assert(it.at(0, 0), 22),
        false,
        &["240.2.0.0/22 is not one subnet"],
    ),
    (
        "its second address as the gateway",
        |it| it.facts[0].gateway = Some(it.at(0, 20)),
        false,
        &["CONTRADICTED 240.3.0.20 is a host"],
    ),
    (
        "the same, behind a flooded router",
        |it| {
            it.facts[0].gateway = Some(it.at(0, 20));
            let (sources, toward) = (vec![it.at(99, 10)], it.link(0));
            it.plan.floods.push(Flood { router: it.last, sources, toward, gap: Duration::from_millis(100) });
        },
        false,
        &["CONTRADICTED 240.4.0.20 is a host"],
    ),
    (
        "the same, behind a router that it plays",
        |it| {
            it.plan[it.lan].second_prefix = Some(Ipv4Net::new_assert(it.at(64, 1), 24));
            it.play(it.at(64, 6), Ipv4Net::new_assert(it.at(0, 64), 26));
            it.facts[0].prefix = Ipv4Net::new_assert(it.at(0, 0), 24);
        },
        false,
        &["the blind address 240.5.0.255 stops at 241.5.2.2, and 240.5.0.65 lies past that router"],
    ),
    (
        "a routed prefix",
        |it| {
            let (prefix, addresses) = (it.route_to_applicant(8), [it.at(8, 1), it.at(8, 10)]);
            it.plan[it.lan].ports[1].addresses.extend(addresses);
            it.members[0].address = addresses[1];
            it.facts[0] = PrefixNote { pinned: true, gateway: Some(addresses[0]), ..PrefixNote::on(prefix) };
        },
        false,
        &["CONTRADICTED 240.6.8.1 is a host"],
    ),
    (
        "a routed prefix whose router it plays, which no probe can tell",
        |it| {
            let [prefix, _] = [8, 64].map(|third| it.route_to_applicant(third));
            it.play(it.at(64, 6), prefix);
        },
        true,
        &["ask Is 240.7.8.0/24 exactly one subnet on a router of yours", "not routed to a customer?"],
    ),
    (
        "an address routed out of its subnet",
        |it| it.float(),
        false,
        &["CONTRADICTED the way to 240.8.0.77 leaves the way"],
    ),
    (
        "an address with no route",
        |it| (it.members[0].address, it.facts) = (it.at(7, 10), Vec::new()),
        false,
        &["has no route to 240.9.7.10"],
    ),
    (
        "another site's last router",
        |it| {
            let far = it.router_below(it.core, 30_000);
            it.member_behind(far, 5);
            it.facts[0].last_router = Some(it.at(5, 1));
        },
        false,
        &["names the router 240.10.5.1 too, and is seen behind another"],
    ),
];

const LENGTHS: &[Case] = &[
    (
        "a long link",
        |it| (it.facts[0].last_link, it.facts[0].anchors) = (Some(micros(8000)), Vec::new()),
        false,
        &["CONTRADICTED the last link takes at most"],
    ),
    (
        "a long link behind a held queue, which no probe can tell",
        |it| {
            (it.facts[0].last_link, it.facts[0].anchors) = (Some(micros(8000)), Vec::new());
            it.hold_a_queue();
        },
        true,
        &["a held queue looks the same", "take at least 8000 us one way, with no queue in it?"],
    ),
    ("a long way from the anchor", |it| it.anchor(it.link(1), 8000), false, &["the length is too long"]),
    (
        "an anchor on the member's LAN",
        |it| {
            let (address, beside, host) = (it.at(64, 6), it.at(0, 40), it.plan.add_host("anchor"));
            it.plan[it.lan].second_prefix = Some(Ipv4Net::new_assert(it.at(64, 1), 24));
            it.plan.join(it.lan, host, vec![beside, address], ACCESS);
            it.anchor(address, 0);
        },
        false,
        &["CONTRADICTED 240.3.64.6 lies behind the member's own router"],
    ),
    (
        "the last router as its own anchor",
        |it| it.anchor(it.link(2), 0),
        false,
        &["is not above the last link"],
    ),
    (
        "an anchor that is another member's last router",
        |it| it.member_behind(it.metro, 5),
        false,
        &["CONTRADICTED 241.5.1.2 is at or behind", "agrees 241.5.0.2 is on the way"],
    ),
    (
        "a far anchor behind a held queue",
        |it| {
            it.router_below(it.core, 20_000);
            it.anchor(it.link(3), 0);
            it.hold_a_queue();
        },
        false,
        &["CONTRADICTED 241.6.3.2"],
    ),
    (
        "an anchor that the way does not pass",
        |it| {
            it.router_below(it.core, 11_000);
            it.anchor(it.link(3), 0);
        },
        false,
        &["241.7.3.2 is not on the way to the subnet"],
    ),
    (
        "a slow anchor",
        |it| it.plan[it.metro].icmp_delay = micros(4000),
        false,
        &["CONTRADICTED 241.8.1.2 and its length", "agrees 241.8.0.2 is on the way"],
    ),
    (
        "a slow anchor behind a held queue",
        |it| {
            it.plan[it.metro].icmp_delay = micros(4000);
            it.hold_a_queue();
        },
        false,
        &["SUSPECT 241.9.1.2 puts the subnet"],
    ),
    (
        "a deaf anchor",
        |it| it.plan[it.metro].ignores_ping = true,
        false,
        &["241.10.1.2 does not answer ping"],
    ),
    ("a rate-limited anchor", |it| it.limited = Some(it.metro), false, &["241.11.1.2 answers only"]),
    (
        "a slow hop and no anchor",
        |it| (it.plan[it.metro].icmp_delay, it.facts[0].anchors) = (micros(10_000), Vec::new()),
        false,
        &["senders would time 241.12.1.2", "as its `slow_hop_us`"],
    ),
    (
        "a member's router above it, under the name that its own site gives it",
        |it| {
            it.member_behind(it.border, 5);
            it.anchor(it.at(5, 1), 3200);
        },
        true,
        &["ask Does the way out of 240.13.0.0/24 pass the router 240.13.5.1"],
    ),
    (
        "another site's anchor as its last router",
        |it| {
            let router = it.router_below(it.metro, 100);
            it.member_behind(router, 5);
            it.facts[1].last_router = Some(it.link(1));
        },
        false,
        &["SUSPECT 241.14.1.2 is the anchor of 240.14.0.0/24"],
    ),
];

/// Builds every case's site, and gives each to `check` as a draft venue whose last member is the signer.
fn with_venues(cases: &[Case], check: impl Fn(&Case, &Daemons, usize) + Sync) {
    let mut plan = Plan::default();
    let (core, mut worlds, mut limited) = (plan.add_router("core", 0), Vec::new(), Vec::new());
    for (number, case) in (0..).zip(cases) {
        let mut site = Site::new(&mut plan, core, number);
        case.1(&mut site);
        let router = site.signer_behind.unwrap_or_else(|| {
            let metro = site.router_below(core, 2000);
            site.router_below(metro, 100)
        });
        let signer = site.host_behind(router, 99);
        site.members.push(signer);
        limited.extend(site.limited);
        worlds.push((site.members, site.facts));
    }
    let rig = Rig::build(&plan).unwrap();
    // Echo replies then share the limit of errors.
    limited.into_iter().for_each(|it| rig.namespace(it).set_sysctl("ipv4/icmp_ratemask", "6169").unwrap());
    std::thread::scope(|scope| {
        for (case, (members, facts)) in cases.iter().zip(worlds) {
            let (signer, world) =
                (members.len() - 1, World { plan: plan.clone(), members, ..World::default() });
            let hosts =
                Daemons::prepare(Path::new(env!("CARGO_BIN_EXE_evencast")), &world, &rig, &facts).unwrap();
            let key = generate_key();
            write_key(&hosts.file(signer, "signer"), &key).unwrap();
            hosts
                .output(
                    0,
                    &[
                        "venue",
                        "signers",
                        "--pinned-only",
                        "false",
                        "--threshold",
                        "1",
                        &key.public().to_string(),
                    ],
                )
                .expect(case.0);
            hosts.output(0, &["venue", "propose", "founding"]).expect(case.0);
            let check = &check;
            scope.spawn(move || check(case, &hosts, signer));
        }
    });
}

fn review(&(name, _, passes, expected): &Case, hosts: &Daemons, signer: usize) {
    let output = hosts.spawn(signer, &["venue", "review"]).unwrap().wait_with_output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    let said = Vec::from_iter(printed.split_whitespace()).join(" ");
    assert!(
        output.status.success() == passes && expected.iter().all(|it| said.contains(it)),
        "{name}, with {} frames overdue:\n{printed}",
        evencast_routers::overdue_frames()
    );

    if said.contains(" ask ") {
        let key = format!("{signer}.signer");
        assert_eq!(hosts.output(signer, &["venue", "sign", "--key", &key]), None, "{name}");
        assert!(
            hosts.output(signer, &["venue", "sign", "--key", &key, "--provider-asked"]).is_some(),
            "{name}"
        );
    }
}

#[test]
fn true_facts_pass_from_any_city_and_a_shared_router_is_flagged() {
    if in_isolation() {
        with_venues(TRUE, review);
    }
}

#[test]
fn a_false_subnet_gateway_or_address_is_caught_or_put_to_the_provider() {
    if in_isolation() {
        with_venues(SUBNETS, review);
    }
}

#[test]
fn a_false_length_or_an_unfit_anchor_is_caught_or_put_to_the_provider() {
    if in_isolation() {
        with_venues(LENGTHS, review);
    }
}

#[test]
fn a_missing_gateway_and_anchor_are_found() {
    if !in_isolation() {
        return;
    }
    fn unstate(it: &mut Site, gateway: u8) {
        it.plan[it.lan].ports[0].addresses[0] = it.at(0, gateway);
        it.facts[0] =
            PrefixNote { gateway: None, anchors: Vec::new(), last_router: None, ..it.facts[0].clone() };
    }
    let cases: &[Case] = &[
        ("at the bottom", |it| unstate(it, 1), true, &["240.0.0.1", "241.0.1.2"]),
        ("at the top", |it| unstate(it, 254), true, &["240.1.0.254", "241.1.1.2"]),
        ("in the middle", |it| unstate(it, 130), true, &["240.2.0.130", "241.2.1.2"]),
    ];
    with_venues(cases, |&(name, _, _, expected), hosts, signer| {
        let printed = hosts.output(signer, &["venue", "review", "--json"]).expect(name);
        let site = &serde_json::from_str::<serde_json::Value>(&printed).unwrap()[0];
        assert_eq!(
            [&site["gateway"], &site["anchor"]["address"]],
            [expected[0], expected[1]],
            "{name}: {printed}"
        );
    });
}
