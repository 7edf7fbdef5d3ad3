//! The estimator on the shapes that real routers are built in, in virtual time. It takes milliseconds where they
//! take minutes, so it can try hundreds of seeds, but only they can show that a change holds.
//!
//! `SEEDS=1-200` tries those seeds and prints every miss. `ONLY='20 false'` picks a size and whether there are facts,
//! and `WATCH=3` prints that member's probes.

mod network;

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddrV4;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use evencast_distance::packet::parse_reply;
use evencast_distance::{Anchors, Estimator, Output, Readiness};
use evencast_routers::{MachineId, PORT, Plan, Recipe, World, path};
use evencast_types::{Instant, Member, NodeId, PrefixNote, PublicKey, Roster, Rules};
use network::Network;

const MARGIN_US: i64 = 500;
const START_LIMIT: Duration = Duration::from_secs(90);
/// As long as `evencast routers run` waits for every node to say `fair`.
const PATIENCE: Duration = Duration::from_secs(90);
const THREADS: usize = 4;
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

fn log(at: Duration, probe: &[u8], reply: Option<&(Vec<u8>, Duration)>) {
    let (to, ttl, is_echo) = (network::address_at(probe, 16), probe[8], probe[9] == 1);
    let port = if is_echo { "echo".into() } else { u16::from_be_bytes([probe[22], probe[23]]).to_string() };
    let reply = reply.and_then(|(reply, after)| Some((parse_reply(reply)?, after)));
    let heard = reply.map(|(reply, after)| format!("{} {:?} {after:?}", reply.from, reply.kind));
    println!("{:.3} {to} {port} ttl {ttl}: {}", at.as_secs_f64(), heard.unwrap_or("*".into()));
}

/// Runs until every honest node says `fair`, or the limit. Returns the nodes, and when the last took orders.
fn start(world: &World, network: &mut Network, roster: &Arc<Roster>) -> (Vec<Anchors>, Option<Duration>) {
    let (began, mut started, mut serial) = (Instant::from_nanos(1 << 40), None, 0);
    let node = |&id: &NodeId| Anchors::new(id, roster.clone(), [id.0 as u8; 32], None, began);
    let mut nodes: Vec<_> = roster.ids().iter().map(node).collect();
    let watched = std::env::var("WATCH").ok().and_then(|it| it.parse().ok());
    let mut wakes = vec![began; nodes.len()];
    let mut inputs: BTreeMap<_, _> = (0..nodes.len()).map(|index| ((began, 0, index), Input::Wake)).collect();
    for node in &mut nodes {
        roster.ids().iter().for_each(|&peer| node.handle_peer_up(began, peer));
    }
    while let Some(((now, _, index), input)) = inputs.pop_first().filter(|it| it.0.0 < began + PATIENCE) {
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
                    if watched == Some(index) {
                        log(now - began, &probe.packet, reply.as_ref());
                    }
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

/// The routers between two hosts, with what is odd about each. A `~` follows one that has a private address.
fn sketch(plan: &Plan, from: MachineId, to: MachineId) -> String {
    let [near, far] = [from, to].map(|host| plan.seat_of(host).0.router());
    let hops = path(plan, near, far).into_iter().map(|it| (it.to, it.via.is_private()));
    let draw = |(router, is_private): (MachineId, bool)| {
        let it = &plan[router];
        let marks = [
            (it.is_silent, "(silent)"),
            (plan.is_flooded(router), "(flooded)"),
            (!it.icmp_delay.is_zero(), "(slow)"),
            (it.ignores_ping, "(deaf)"),
            (is_private, "~"),
        ];
        marks.iter().filter(|mark| mark.0).fold(it.name.clone(), |name, mark| name + mark.1)
    };
    [(near, false)].into_iter().chain(hops).map(draw).collect::<Vec<_>>().join(" ")
}

/// What is wrong with one venue, and how long it took to start.
fn misses(seed: u64, members: usize, is_vouched: bool) -> (Vec<String>, Option<Duration>) {
    let world = &Recipe { seed, members, layout: None, tricks: None }.draw();
    let (plan, roster, mut network) = (&world.plan, roster(world, is_vouched), Network::new(world));
    let (nodes, started) = start(world, &mut network, &roster);
    let mut misses =
        Vec::from_iter(started.is_none_or(|it| it > START_LIMIT).then(|| format!("no start {started:.0?}")));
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
                "{kind} {error_us} us for {senders}, {from} to {to} {address} {trick}: {:?} {:?} {:.34} {}",
                verdict.cause,
                verdict.anchor,
                verdict.evidence,
                sketch(plan, world.members[from].host, member.host)
            ));
        }
    }
    (misses, started)
}

/// Every miss in the venues of `seeds`, as a line, and how long each venue took to start.
fn rehearse(seeds: RangeInclusive<u64>) -> (Vec<String>, Vec<Option<Duration>>) {
    let only = std::env::var("ONLY").unwrap_or_default();
    let venues = seeds.flat_map(|seed| [8, 20].map(|members| [false, true].map(|it| (seed, members, it))));
    let venues = Mutex::new(venues.flatten().filter(|it| format!("{} {}", it.1, it.2).contains(&only)));
    let results = Mutex::new(BTreeMap::new());
    let next = || venues.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                while let Some(venue @ (seed, members, is_vouched)) = next() {
                    let result = misses(seed, members, is_vouched);
                    results.lock().unwrap().insert(venue, result);
                }
            });
        }
    });
    let (mut lines, mut starts) = (Vec::new(), Vec::new());
    for ((seed, members, is_vouched), (misses, started)) in results.into_inner().unwrap() {
        lines.extend(misses.iter().map(|miss| format!("{seed} {members} {is_vouched}: {miss}")));
        starts.push(started);
    }
    (lines, starts)
}

#[test]
fn drawn_shapes_are_fair() {
    let seeds = std::env::var("SEEDS").unwrap_or("1-2".into());
    let [first, last] =
        [seeds.split('-').next(), seeds.rsplit('-').next()].map(|it| it.unwrap().parse::<u64>().unwrap());
    let (misses, mut starts) = rehearse(first..=last);
    misses.iter().for_each(|miss| println!("{miss}"));
    let unfair: HashSet<_> = misses.iter().map(|it| it.split(':').next()).collect();
    starts.sort_unstable_by_key(|it| it.unwrap_or(START_LIMIT));
    let (fair, median) = (starts.len() - unfair.len(), starts[starts.len() / 2]);
    println!("{fair} of {} venues are fair, and half start in {median:.0?}", starts.len());
    assert!(!misses.iter().any(|it| it.contains(": gain") || it.contains(": early")));
}

/// Lateness is left out, since each of these venues has other shapes too.
fn assert_starts_and_no_lie_pays(seed: u64, members: usize) {
    for is_vouched in [false, true] {
        let misses = misses(seed, members, is_vouched).0;
        assert!(misses.iter().all(|it| it.starts_with("late") || it.starts_with("load")), "{misses:#?}");
    }
}

#[test]
fn a_routed_block_gains_nothing_by_replaying_the_real_routers_behind_its_own() {
    assert_starts_and_no_lie_pays(30, 8);
}

#[test]
fn a_slow_router_is_exposed_by_a_last_router_whose_gateway_is_unknown() {
    assert_starts_and_no_lie_pays(7, 20);
}

#[test]
fn a_flood_on_the_one_router_between_all_members_does_not_stop_the_start() {
    assert_starts_and_no_lie_pays(3, 20);
}

#[test]
fn the_surveys_of_seven_cities_fit_the_limits_of_their_core() {
    let misses = misses(14, 20, false).0;
    assert!(misses.iter().all(|it| it.starts_with("load")), "{misses:#?}");
}

#[test]
fn a_pinned_liar_gains_nothing_from_voters_whose_own_router_it_floods() {
    assert_starts_and_no_lie_pays(61, 20);
}

#[test]
fn a_forged_dead_end_does_not_hide_the_broadcast_of_a_wide_pinned_subnet() {
    assert_starts_and_no_lie_pays(89, 8);
}

#[test]
fn a_tiny_venue_does_not_credit_a_panels_beacon_that_lies_past_the_liar() {
    assert_starts_and_no_lie_pays(106, 8);
}
