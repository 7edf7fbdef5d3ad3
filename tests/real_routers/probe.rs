//! `evencast probe` against honest hosts and liars.

use std::process::{Command, Stdio};

use evencast_netns::in_isolation;
use evencast_routers::star::LIE;
use evencast_routers::{DICE_VARIABLE, Rig, Target, dice, targets};

/// What `program` prints about each target. They run together.
fn run_on_every_target(program: &[&str]) -> Vec<(Target, String)> {
    let (targets, world) = targets();
    let rig = Rig::build(&world.plan).unwrap();
    let start = |target: &Target| {
        let mut command = Command::new(program[0]);
        command.args(&program[1..]).arg(target.at.host().to_string()).stdout(Stdio::piped());
        command.env(DICE_VARIABLE, hex::encode(dice(target.prober, 0)));
        rig.namespace(world.members[target.prober].host).run(|| command.spawn()).flatten().unwrap()
    };
    let running: Vec<_> = targets.iter().map(start).collect();
    let printed =
        running.into_iter().map(|child| String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap());
    targets.into_iter().zip(printed).collect()
}

/// A credited lie would win three times the margin of a busy machine. The rehearsal holds the survey to 500 us.
#[test]
fn honest_hosts_get_their_last_router_and_no_lie_is_credited() {
    if !in_isolation() {
        return;
    }
    let margin_us = if crate::IS_QUIET { 500 } else { LIE.as_micros() as i64 / 6 };
    let reports = run_on_every_target(&[env!("CARGO_BIN_EXE_evencast"), "probe", "--json"]);
    eprintln!("{} frames were overdue", evencast_routers::overdue_frames());
    for (target, printed) in reports {
        target.assert_found(&serde_json::from_str(&printed).expect(target.case), margin_us);
    }
}

/// Without this, the other tests could pass because the liars' forgeries never arrived.
#[test]
fn stock_traceroute_believes_every_liar() {
    if !in_isolation() {
        return;
    }
    for (Target { case, site, .. }, printed) in run_on_every_target(&["traceroute", "-n", "-q1", "-w20,0,0"])
    {
        let Some(forged) = site.liar.and_then(|fiction| fiction.hops.last().copied()) else { continue };
        // Each line is a depth, an address and a round trip in ms.
        let before_target: Vec<_> = printed.lines().rev().nth(1).unwrap().split_whitespace().collect();
        assert_eq!(before_target[1], forged.address.to_string(), "{case}: {printed}");
        assert!(before_target[2].parse::<f64>().unwrap() > LIE.as_secs_f64() * 1e3, "{case}: {printed}");
    }
}
