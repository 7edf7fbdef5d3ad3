//! The estimator on the shapes that real routers are built in, in virtual time. It takes milliseconds where they
//! take minutes, so it can try hundreds of seeds, but only they can show that a change holds.
//!
//! `SEEDS=1-200` tries those seeds and prints every miss.

mod network;

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Anchors, Estimator, Output, Readiness};
use evencast_routers::{MachineId, PORT, Recipe, World, path};
use evencast_types::{Instant, Member, NodeId, PrefixNote, PublicKey, Roster, Rules};
use network::Network;

const MARGIN_US: i64 = 500;
const START_LIMIT: Duration = Duration::from_secs(90);
const NOTE_DELAY: Duration = Duration::from_millis(50);

enum Input {
    Wake,
    Icmp(Vec<u8>),
    Note(NodeId, Vec<u8>),
}

fn roster(world: &World, is_vouched: bool) -> Arc<Roster> {
    let members = world.members.iter().zip(0..).map(|(member, id)| Member {
        id: NodeId(id),
        name: id.to_string(),
        keys: vec![PublicKey([id as u8; 32])],
        address: SocketAddrV4::new(member.address, PORT),
        gateway: member.gateway,
    });
    let notes = world.facts.iter().filter(|_| is_vouched).map(|fact| PrefixNote {
        prefix: fact.prefix,
        pinned: true,
        last_link: Some(fact.last_link),
        landmarks: fact.landmark.into_iter().collect(),
    });
    Arc::new(
        Roster::new("rehearsal".into(), world.seed, Rules::default(), members.collect(), notes.collect())
            .unwrap(),
    )
}

/// Runs until every honest node says `fair`, or the limit. Returns the nodes, and when the last took orders.
fn start(world: &World, network: &mut Network, roster: &Arc<Roster>) -> (Vec<Anchors>, Option<Duration>) {
    let (began, mut started, mut serial) = (Instant::from_nanos(1 << 40), None, 0);
    let node = |&id: &NodeId| Anchors::new(id, roster.clone(), [id.0 as u8; 32], None, began);
    let mut nodes: Vec<_> = roster.ids().iter().map(node).collect();
    let mut wakes = vec![began; nodes.len()];
    let mut inputs: BTreeMap<_, _> = (0..nodes.len()).map(|index| ((began, 0, index), Input::Wake)).collect();
    for node in &mut nodes {
        roster.ids().iter().for_each(|&peer| node.handle_peer_up(began, peer));
    }
    while let Some(((now, _, index), input)) = inputs.pop_first().filter(|it| it.0.0 < began + START_LIMIT) {
        let node = &mut nodes[index];
        match input {
            Input::Wake if wakes[index] != now => continue,
            Input::Wake => (wakes[index], ()) = (Instant::NEVER, node.handle_timeout(now)),
            Input::Icmp(packet) => node.handle_icmp(now, &packet),
            Input::Note(from, note) => node.handle_note(now, from, &note),
        }
        while let Some(output) = node.poll_output() {
            serial += 1;
            match output {
                Output::Probe(probe) => {
                    let reply = network.answer(now, world.members[index].host, &probe.packet);
                    inputs.extend(
                        reply.map(|(reply, after)| ((now + after, serial, index), Input::Icmp(reply))),
                    );
                }
                Output::Note { to, bytes } => {
                    inputs.insert(
                        (now + NOTE_DELAY, serial, to.index()),
                        Input::Note(NodeId(index as u16), bytes),
                    );
                }
            }
        }
        if let Some(at) = node.poll_timeout().filter(|&at| at < wakes[index]) {
            (wakes[index], serial) = (at, serial + 1);
            inputs.insert((at, serial, index), Input::Wake);
        }
        let honest =
            || nodes.iter().zip(&world.members).filter(|it| it.1.trick.is_none()).map(|it| it.0.readiness());
        if honest().all(|it| it != Readiness::Surveying) {
            started.get_or_insert(now - began);
        }
        if honest().all(|it| it == Readiness::Fair) {
            break;
        }
    }
    (nodes, started)
}

/// What is wrong with one venue, and how long it took to start.
fn misses(seed: u64, members: usize, is_vouched: bool) -> (Vec<String>, Option<Duration>) {
    let world = &Recipe { seed, members, layout: None, tricks: None }.draw();
    let (plan, roster, mut network) = (&world.plan, roster(world, is_vouched), Network::new(world));
    let (nodes, started) = start(world, &mut network, &roster);
    let mut misses = Vec::from_iter(started.is_none().then(|| "no start".to_string()));
    misses.extend(Some(network.busiest_second()).filter(|&it| it > 100).map(|it| format!("load {it}")));
    for (&to, member) in roster.ids().iter().zip(&world.members) {
        let is_vouched = roster.note_on(to).is_some();
        let is_mute = |router: MachineId| plan[router].is_silent || (!is_vouched && plan.is_flooded(router));
        let senders =
            world.members.iter().enumerate().filter(|it| it.1.trick.is_none() && it.0 != to.index());
        let errors = senders.map(|(from, sender)| {
            let ((near, out), far) = (plan.seat_of(sender.host), plan.seat_of(member.host).0);
            let steps = path(plan, near.router(), far.router());
            let links = [out.delay].into_iter().chain(steps.iter().map(|it| it.delay));
            let due: Duration = links.clone().take(steps.len() + usize::from(is_vouched)).sum();
            let error_us =
                nodes[from].one_way(to).unwrap_or_default().as_micros() as i64 - due.as_micros() as i64;
            // An honest member is early only if it reads before the instant.
            let spare_us = (links.sum::<Duration>() - due).as_micros() as i64;
            let error_us =
                if member.trick.is_none() && error_us > 0 { (error_us - spare_us).max(0) } else { error_us };
            let answers = !steps.iter().rev().map(|it| it.to).chain([near.router()]).take(2).any(is_mute);
            (if answers && member.trick.is_none() { error_us } else { error_us.max(0) }, from)
        });
        let errors: Vec<_> = errors.filter(|it| it.0.abs() >= MARGIN_US).collect();
        if let Some(&(error_us, from)) = errors.iter().max_by_key(|it| (it.0 > 0, it.0.abs())) {
            let verdict = nodes[from].verdict(to);
            let kind = [["late", "late"], ["early", "gain"]][usize::from(error_us > 0)]
                [usize::from(member.trick.is_some())];
            let trick = member.trick.as_ref().map(ToString::to_string).unwrap_or_default();
            let (senders, address) = (errors.len(), member.address);
            misses.push(format!(
                "{kind} {error_us} us for {senders}, {from} to {to} {address} {trick}: {:?} {:?} {:.34}",
                verdict.cause, verdict.anchor, verdict.evidence
            ));
        }
    }
    (misses, started)
}

#[test]
fn nobody_reads_early_in_drawn_shapes() {
    let seeds = std::env::var("SEEDS").unwrap_or("1-2".into());
    let [first, last] =
        [seeds.split('-').next(), seeds.rsplit('-').next()].map(|it| it.unwrap().parse::<u64>().unwrap());
    let (mut grave, mut fair, mut starts) = (0, 0, Vec::new());
    for (seed, members) in (first..=last).flat_map(|seed| [(seed, 8), (seed, 20)]) {
        for is_vouched in [false, true] {
            let (misses, started) = misses(seed, members, is_vouched);
            misses.iter().for_each(|miss| println!("{seed} {members} {is_vouched}: {miss}"));
            grave += misses.iter().filter(|it| it.starts_with("gain") || it.starts_with("early")).count();
            fair += usize::from(misses.is_empty());
            starts.push(started.unwrap_or(START_LIMIT));
        }
    }
    starts.sort_unstable();
    println!(
        "{fair} of {} venues are fair, and half start in {:.0?}",
        starts.len(),
        starts[starts.len() / 2]
    );
    assert_eq!(grave, 0);
}
