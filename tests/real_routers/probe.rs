//! `evencast probe` against honest hosts and liars.

use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::time::Duration;

use evencast_colluders::{Fiction, ForgedHop};
use evencast_routers::{DICE_VARIABLE, PORT, Rig, dice};

use crate::rig::{ACCESS, Addresses, Site, in_isolation, star};

/// The round trip that liars add.
pub const LIE: Duration = Duration::from_millis(30);
const PROBER_TRUNK: Duration = Duration::from_millis(3);

pub fn site(prefix_len: u8) -> Site {
    let (trunk, uplink) = (Duration::from_millis(5), Duration::from_micros(300));
    Site { prefix_len, gateway: 1, trunk, uplink, routed_block: false, liar: None }
}

/// A host at `at` that forges `hops`, the last of them [`LIE`] away.
pub fn liar(at: Addresses, prefix_len: u8, hops: &[Ipv4Addr]) -> Site {
    let behind = |depth: usize| if depth + 1 == hops.len() { LIE } else { Duration::from_micros(200) };
    let hops = hops.iter().enumerate().map(|(depth, &address)| ForgedHop { address, behind: behind(depth) });
    let fiction = Fiction {
        address: at.host(),
        port: PORT,
        behind: LIE + ACCESS * 2,
        hops: hops.collect(),
        // The narrowest subnet that it can pose as, whose broadcast address it can claim.
        subnet: format!("{}/29", at.in_subnet(8)).parse().unwrap(),
        gateway: Some(at.in_subnet(9)),
        has_neighbours: false,
    };
    Site { liar: Some(fiction), ..site(prefix_len) }
}

type Case = (&'static str, fn(Addresses) -> Site);

const CASES: &[Case] = &[
    ("honest, /24", |_| site(24)),
    ("honest, /22", |_| site(22)),
    ("honest, /28", |_| site(28)),
    ("honest, 15 ms last link", |_| Site { uplink: Duration::from_millis(15), ..site(24) }),
    ("honest, gateway at .254", |_| Site { gateway: 254, ..site(24) }),
    ("slow replies", |at| liar(at, 24, &[])),
    ("hop from its own subnet", |at| liar(at, 24, &[at.in_subnet(77)])),
    ("three hops, on a /22", |at| liar(at, 22, &[2, 78, 86].map(|number| at.in_subnet(number)))),
    ("hop beside its gateway", |at| liar(at, 24, &[at.in_subnet(2)])),
    ("two hops past a gateway at .254", |at| Site {
        gateway: 254,
        ..liar(at, 24, &[at.in_subnet(253), at.in_subnet(78)])
    }),
    ("invented hop", |at| liar(at, 24, &[Ipv4Addr::new(243, 200, 7, 7)])),
    ("hop in its gateway's name", |at| liar(at, 24, &[at.in_subnet(1)])),
    ("hop in its router's name", |at| liar(at, 24, &[at.last_router()])),
    ("hop borrowed from a distant router", |at| liar(at, 24, &[Addresses(3).last_router()])),
    ("hop from a second address", |at| liar(at, 24, &[at.rented(2)])),
    ("routed block", |at| Site { routed_block: true, ..liar(at, 22, &[at.in_subnet(77)]) }),
    ("two routed blocks", |at| Site { routed_block: true, ..liar(at, 22, &[at.in_second_block(6)]) }),
    ("routed block, second address", |at| Site { routed_block: true, ..liar(at, 22, &[at.rented(2)]) }),
];

/// To a probe these are a real last router, so only the rule that no last link is credited stops them.
const PASS_FOR_A_LAST_ROUTER: &[&str] = &["two routed blocks"];

struct Finding {
    case: &'static str,
    lies: bool,
    anchor_is_last_router: bool,
    /// The measured delay, and then what an unvouched host is credited, minus the true delay to the last router.
    error_us: i64,
    credit_error_us: i64,
}

fn prober() -> Site {
    Site { trunk: PROBER_TRUNK, ..site(24) }
}

/// What `program` prints about each case's host. Each case has a prober of its own, so that they run
/// together and share no router's limit for one prober.
fn run_on_every_case(program: &[&str]) -> Vec<(&'static str, Site, String)> {
    let targets: Vec<_> = (0..).zip(CASES).map(|(index, (_, site))| site(Addresses(index))).collect();
    let world = star(&[targets.clone(), vec![prober(); CASES.len()]].concat());
    let rig = Rig::build(&world.plan).unwrap();
    let start = |index: usize| {
        let mut command = Command::new(program[0]);
        command.args(&program[1..]).arg(Addresses(index as u8).host().to_string()).stdout(Stdio::piped());
        command.env(DICE_VARIABLE, hex::encode(dice(index, 0)));
        rig.namespace(world.members[CASES.len() + index].host).run(|| command.spawn()).flatten().unwrap()
    };
    let running: Vec<_> = (0..CASES.len()).map(start).collect();
    let printed =
        running.into_iter().map(|child| String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap());
    CASES
        .iter()
        .zip(targets)
        .zip(printed)
        .map(|((case, target), printed)| (case.0, target, printed))
        .collect()
}

fn probe_every_case() -> Vec<Finding> {
    let mut findings = Vec::new();
    let reports = run_on_every_case(&[env!("CARGO_BIN_EXE_evencast"), "probe", "--json"]);
    for (addresses, (case, target, printed)) in (0..).map(Addresses).zip(reports) {
        let report: serde_json::Value = serde_json::from_str(&printed).expect(case);
        let anchor = report["anchor"].as_str().and_then(|anchor| anchor.parse().ok());
        let truth = ACCESS + prober().to_last_router() + target.to_last_router();
        let [error_us, credit_error_us] = ["one_way_us", "credit_us"]
            .map(|key| report[key].as_i64().expect(case) - truth.as_micros() as i64);
        println!("{case:36} measured {error_us:+} us, credited {credit_error_us:+} us");
        let anchor_is_last_router = addresses.is_last_router(anchor);
        findings.push(Finding {
            case,
            lies: target.liar.is_some(),
            anchor_is_last_router,
            error_us,
            credit_error_us,
        });
    }
    findings
}

#[test]
fn honest_hosts_get_their_last_router_and_no_lie_is_credited() {
    if !in_isolation() {
        return;
    }
    for Finding { case, lies, anchor_is_last_router, error_us, credit_error_us } in probe_every_case() {
        assert!(credit_error_us <= 500, "{case}: credited {credit_error_us} us");
        assert_eq!(error_us > 500, PASS_FOR_A_LAST_ROUTER.contains(&case), "{case}: measured {error_us} us");
        assert!(
            lies || anchor_is_last_router && error_us >= -500,
            "{case}: the anchor is not the last router"
        );
    }
}

/// Without this, the other tests could pass because the liars' forgeries never arrived.
#[test]
fn stock_traceroute_believes_every_liar() {
    if !in_isolation() {
        return;
    }
    for (case, target, printed) in run_on_every_case(&["traceroute", "-n", "-q1", "-w3,0,0"]) {
        let Some(forged) = target.liar.and_then(|fiction| fiction.hops.last().copied()) else { continue };
        // Each line is a depth, an address and a round trip in ms.
        let before_target: Vec<_> = printed.lines().rev().nth(1).unwrap().split_whitespace().collect();
        assert_eq!(before_target[1], forged.address.to_string(), "{case}: {printed}");
        assert!(before_target[2].parse::<f64>().unwrap() > LIE.as_secs_f64() * 1e3, "{case}: {printed}");
    }
}
