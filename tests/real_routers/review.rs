//! A signer's `evencast venue review`, of true proposals and of false ones.

use std::path::Path;
use std::time::Duration;

use evencast_config::generate_key;
use evencast_routers::{Daemons, Rig};

use crate::probe::{liar, site};
use crate::rig::{Addresses, Site, in_isolation, star};

/// The address to admit, what else is said of it, its vouched link in microseconds, and what the review must say.
type Case = (&'static str, &'static str, Option<u32>, &'static str);

/// Site 0 has a 4 ms last link. Site 1 is far, site 2 is near, and site 3 is a liar that plays a 15 ms link.
const TRUE: &[Case] = &[
    ("240.0.0.10", "--subnet 240.0.0.0/24", Some(4000), "agrees a host answers there"),
    ("240.0.0.10", "--subnet 240.0.0.0/24 --landmark 240.0.0.1", None, "side by side"),
    ("240.0.0.10", "--subnet 240.0.0.0/24 --landmark 241.0.0.2", None, "side by side"),
];
const DOUBTFUL: &[Case] = &[
    ("240.0.0.11", "--subnet 240.0.0.0/24", None, "cannot settle nothing answers ping"),
    ("240.3.0.10", "--subnet 240.3.0.0/24", None, "1 hop past that may be forged"),
];
const FALSE: &[Case] = &[
    ("240.0.9.10", "--subnet 240.0.9.0/24", None, "CONTRADICTED a router has no route"),
    ("240.0.0.10", "--subnet 240.0.0.0/22", None, "240.0.0.0/22 is not one subnet"),
    ("240.0.0.10", "--subnet 240.0.0.0/24", Some(9000), "its last link takes at most 4000 us"),
    ("240.3.0.10", "--subnet 240.3.0.0/24", Some(15000), "its last link takes at most 300 us"),
    ("240.0.0.10", "--subnet 240.0.0.0/24 --landmark 240.1.0.1", None, "us farther than the member"),
    ("240.3.0.10", "--subnet 240.3.0.0/24 --landmark 240.1.0.1", None, "us farther than the member"),
    ("240.0.0.10", "--subnet 240.0.0.0/24 --landmark 240.2.0.1", None, "us off the way to the member"),
    ("240.0.0.10", "--subnet 240.0.0.0/24 --landmark 240.0.0.99", None, "does not answer ping"),
];

/// A measured length may be off by the rig's own error, which is up to 3 us.
fn says(said: &str, expected: &str) -> bool {
    let Some((claim, length)) = expected.split_once(" at most ") else { return said.contains(expected) };
    let us: u32 = length.trim_end_matches(" us").parse().unwrap();
    (us - 3..=us + 3).any(|us| said.contains(&format!("{claim} at most {us} us")))
}

#[test]
fn probes_tell_a_true_address_link_and_landmark_from_a_false_one() {
    if !in_isolation("review::probes_tell_a_true_address_link_and_landmark_from_a_false_one") {
        return;
    }
    let reached = [
        Site { uplink: Duration::from_millis(4), ..site(24) },
        Site { trunk: Duration::from_millis(15), ..site(24) },
        Site { trunk: Duration::from_millis(3), ..site(24) },
        liar(Addresses(3), 24, &[Addresses(3).in_subnet(77)]),
    ];
    let cases = [(TRUE, true), (DOUBTFUL, true), (FALSE, false)];
    let cases: Vec<_> =
        cases.iter().flat_map(|&(list, passes)| list.iter().map(move |it| (it, passes))).collect();
    // Each case has a signer of its own, so that they share no router's limit for one prober.
    let world = star(&[reached.to_vec(), vec![site(24); cases.len()]].concat());
    let rig = Rig::build(&world.plan).unwrap();
    let hosts = Daemons::prepare(Path::new(env!("CARGO_BIN_EXE_evencast")), &world, &rig, &[]).unwrap();
    let run = |line: String| hosts.output(0, &Vec::from_iter(line.split(' '))).expect(&line);
    run("venue new --venue signed.toml signed".into());
    run(format!("venue add --venue signed.toml first 240.2.0.10:7400 {}", generate_key().public()));
    run(format!("venue signers --venue signed.toml --threshold 1 {}", generate_key().public()));

    let review = |(nth, ((address, facts, link_us, _), _)): (usize, &(&Case, bool))| {
        let (files, key) = (format!("--venue signed.toml --out {nth}.proposal"), generate_key().public());
        run(format!("venue propose add new {address}:7400 {key} {facts} {files}"));
        let subnet = facts.split(' ').nth(1).unwrap();
        link_us.map(|us| run(format!("venue propose vouch {subnet} --last-link-us {us} {files}")));
        let line = format!("venue review --venue signed.toml {nth}.proposal");
        hosts.spawn(reached.len() + nth, &Vec::from_iter(line.split(' '))).unwrap()
    };
    let reviews: Vec<_> = cases.iter().enumerate().map(review).collect();
    for (review, (case, passes)) in reviews.into_iter().zip(cases) {
        let output = review.wait_with_output().unwrap();
        let said = Vec::from_iter(String::from_utf8_lossy(&output.stdout).split_whitespace()).join(" ");
        assert!(says(&said, case.3) && output.status.success() == passes, "{case:?}: {said}");
    }
}
