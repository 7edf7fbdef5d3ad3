//! The estimator on the shapes that real routers are built in, in virtual time. It takes milliseconds where they
//! take minutes, so it can try hundreds of seeds, but only they can show that a change holds.
//!
//! `SEEDS=1-200` tries those seeds and prints every miss. `ONLY='20 Listed'` picks a size and the facts,
//! `WATCH=3` prints that member's probes, and `OBJECTIONS=1` prints what admission objects to.
//! `CUT=3-9` cuts every long link from the third second to the ninth. `LUCK=7` gives the nodes other dice and the
//! routers other ECMP branches, and `LOSS=10` loses ten replies in a thousand. `HELD=20` has routers hold back
//! twenty in a hundred and hosts stall, and `AFTER=10` judges a venue ten seconds after it is fair.

mod cables;
mod count;
mod dice;
mod network;
mod one_lan;
mod probe;
mod trials;
mod unlisted;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::net::SocketAddrV4;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use evencast_distance::listed::uplink::UNCHECKED;
use evencast_distance::packet::parse_reply;
use evencast_distance::{Cause, Estimator, Output, Readiness};
use evencast_estimator::Distances;
use evencast_review::{Admission, Application, admitted};
use evencast_routers::{
    Layout, MachineId, PORT, Plan, Reading, Recipe, World, asymmetry, path, signers, stated_link,
};
use evencast_survey::Defence;
use evencast_types::{Instant, Member, NodeId, PrefixNote, PublicKey, Roster, Rules};
use ipnet::Ipv4Net;
use network::{Fortune, Network};

const MARGIN_US: i64 = 500;
const START_LIMIT: Duration = Duration::from_secs(90);
/// As long as `evencast routers run` waits for every node to say `fair`.
const PATIENCE: Duration = Duration::from_secs(90);
/// A listed venue should be fair this soon.
const FAIR_AIM: Duration = Duration::from_secs(30);
const UNCUT: Range<u64> = 0..0;
const THREADS: usize = 4;
/// Between one member's orders, as in `evencast routers run`.
const ORDER_GAP: Duration = Duration::from_millis(167);
const NOTE_DELAY: Duration = Duration::from_millis(50);
/// A cut spares the routers that are within this round trip.
const NEARBY: Duration = Duration::from_millis(1);
/// A venue is judged no sooner after a cut.
const HEALING: Duration = Duration::from_secs(5);

enum Input {
    Wake,
    Icmp(Vec<u8>),
    Note(NodeId, Vec<u8>),
    Up(NodeId),
    /// The node publishes an order with this number.
    Order(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Mode {
    Open,
    /// Subnets and last links with no gateways, which are still surveyed.
    Pinned,
    Listed,
    /// The same, on a network that may have ECMP branches of unequal delay.
    Unequal,
}

/// The stated facts, as the signers' reviews admit them.
fn admit(world: &World) -> Vec<PrefixNote> {
    admit_by(world, || Network::new(world, Fortune::default()))
}

fn admit_by<'a>(world: &World, network: impl Fn() -> Network<'a>) -> Vec<PrefixNote> {
    let application = |note: &PrefixNote| {
        let hosts = world.members.iter().map(|it| it.address).filter(|it| note.prefix.contains(it));
        Application { hosts: hosts.collect(), note: note.clone() }
    };
    let review = |signer: usize| {
        let (member, mut network) = (&world.members[signer], network());
        let (mut now, mut replies, mut serial) = (Instant::from_nanos(1 << 40), BTreeMap::new(), 0);
        let (source, applications) =
            (SocketAddrV4::new(member.address, PORT), world.facts.iter().map(application));
        let mut admission = Admission::new(
            source,
            applications.collect(),
            Vec::new(),
            network.fortune.dice(NodeId(signer as u16)),
            now,
        );
        while let Some(timeout) = admission.poll_timeout() {
            while let Some(probe) = admission.poll_probe() {
                serial += 1;
                let reply = network.answer(now, member.host, &probe.packet);
                replies.extend(reply.map(|(reply, after)| ((now + after, serial), reply)));
            }
            match replies.first_entry().filter(|first| first.key().0 <= timeout) {
                Some(first) => {
                    let ((arrived, _), reply) = first.remove_entry();
                    now = arrived;
                    if network.has_sent(now, &reply) {
                        admission.handle_icmp(now, &reply);
                    }
                }
                None => (now, ()) = (timeout, admission.handle_timeout(timeout)),
            }
        }
        if std::env::var_os("OBJECTIONS").is_some() {
            println!("review of {} sites in {:.0?}", world.facts.len(), now - Instant::from_nanos(1 << 40));
        }
        admission.finish()
    };
    let reviews: Vec<_> = signers(world).into_iter().map(review).collect();
    let notes = world.facts.iter().enumerate().map(|(nth, note)| {
        let own: Vec<_> = reviews.iter().map(|reviews| &reviews[nth]).collect();
        for (review, signer) in
            own.iter().zip(signers(world)).filter(|_| std::env::var_os("OBJECTIONS").is_some())
        {
            let member = world
                .members
                .iter()
                .filter(|it| note.prefix.contains(&it.address))
                .max_by_key(|it| it.trick.is_some());
            for (finding, member) in
                review.findings.iter().filter(|it| it.objects()).zip(member.iter().cycle())
            {
                let (way, lies) =
                    (sketch(&world.plan, world.members[signer].host, member.host), member.trick.is_some());
                println!("objection, lies {lies}: {:?}: {} [{way}]", finding.outcome, finding.text);
            }
        }
        admitted(note, &own, |step| stated_link(&world.plan, note, step))
    });
    notes.collect()
}

fn roster(world: &World, mode: Mode) -> Arc<Roster> {
    let pin = |it: &PrefixNote| {
        let lan = world.plan.segments.iter().find(|lan| lan.prefix == it.prefix).unwrap();
        let last_link = world.plan.ways_into(lan.router()).into_iter().min();
        PrefixNote { pinned: true, last_link, ..PrefixNote::on(it.prefix) }
    };
    let notes = match mode {
        Mode::Open => Vec::new(),
        Mode::Pinned => world.facts.iter().map(pin).collect(),
        Mode::Listed | Mode::Unequal => admit(world),
    };
    roster_with(world, notes)
}

fn roster_with(world: &World, notes: Vec<PrefixNote>) -> Arc<Roster> {
    let members = world.members.iter().zip(0..).map(|(member, id)| Member {
        id: NodeId(id),
        name: id.to_string(),
        keys: vec![PublicKey([id as u8; 32])],
        address: SocketAddrV4::new(member.address, PORT),
        gateway: member.gateway,
    });
    let rules = Rules { pinned_only: !notes.is_empty(), ..Rules::default() };
    Arc::new(Roster::new("rehearsal".into(), world.seed, rules, members.collect(), notes).unwrap())
}

fn log(at: Duration, probe: &[u8], reply: Option<&(Vec<u8>, Duration)>) {
    let (to, ttl, is_echo) = (network::address_at(probe, 16), probe[8], probe[9] == 1);
    let port = if is_echo { "echo".into() } else { u16::from_be_bytes([probe[22], probe[23]]).to_string() };
    let reply = reply.and_then(|(reply, after)| Some((parse_reply(reply)?, after)));
    let heard = reply.map(|(reply, after)| format!("{} {:?} {after:?}", reply.from, reply.kind));
    println!("{:.3} {to} {port} ttl {ttl}: {}", at.as_secs_f64(), heard.unwrap_or("*".into()));
}

/// One run of a venue.
#[derive(Default)]
struct Take {
    fortune: Fortune,
    /// Nothing passes a long link during these seconds, and every other member's router says so.
    cut: Range<u64>,
    /// The route to this member's subnet is withdrawn until that second, and ends in silence past this round trip.
    /// The venue is then judged at the limit.
    withdrawn: Option<(usize, u64, Duration)>,
    /// It is judged this long after every honest node says `fair`.
    after: Duration,
    /// Each honest member then publishes this many, `fair` or not, and it is judged after the last.
    orders: u32,
    /// It has this much longer to say so.
    overtime: Duration,
    without: Option<Defence>,
    /// The first member's interface has this subnet, and its router answers ARP for the far parts.
    wide_subnet: Option<Ipv4Net>,
}

/// A venue at the end of its start.
struct Started {
    nodes: Vec<Distances>,
    /// The source port that each sender has picked for a peer.
    ports: HashMap<(usize, usize), u16>,
    /// When the last honest node took orders, and when they all said `fair`.
    started: Option<Duration>,
    fair: Option<Duration>,
    /// Every copy of every order, if it leaves when its sender's credit says.
    readings: Vec<Reading>,
}

/// Runs until the venue is judged, or the limit.
fn start(world: &World, network: &mut Network, roster: &Arc<Roster>, take: &Take) -> Started {
    let Take { ref cut, after, without, .. } = *take;
    let (began, mut serial) = (Instant::from_nanos(1 << 40), 0);
    let is_cut = |now: Instant| cut.contains(&(now - began).as_secs());
    let healed = if cut.is_empty() { began } else { began + Duration::from_secs(cut.end) + HEALING };
    let withdrawn = |now: Instant| take.withdrawn.filter(|it| (now - began).as_secs() < it.1);
    let (mut started, mut fair, mut ports) = (None, None, HashMap::new());
    let node = |&id: &NodeId| Distances::new(id, roster.clone(), network.fortune.dice(id), None, began);
    let mut nodes: Vec<_> =
        roster.ids().iter().map(node).map(|it| without.into_iter().fold(it, Distances::without)).collect();
    let watched = std::env::var("WATCH").ok().and_then(|it| it.parse().ok());
    let mut wakes = vec![began; nodes.len()];
    let mut inputs: BTreeMap<_, _> = (0..nodes.len()).map(|index| ((began, 0, index), Input::Wake)).collect();
    for (node, member) in nodes.iter_mut().zip(&world.members) {
        let wide = take.wide_subnet.filter(|_| member.host == world.members[0].host);
        let lan = wide.unwrap_or(world.plan.seat_of(member.host).0.prefix);
        if lan.contains(&member.address) {
            node.set_own_subnet(began, lan);
        }
        roster.ids().iter().for_each(|&peer| node.handle_peer_up(began, peer));
    }
    if let Some((member, second, _)) = take.withdrawn {
        let (back, others) =
            (began + Duration::from_secs(second), (0..nodes.len()).filter(|&it| it != member));
        inputs.extend(others.map(|index| ((back, 0, index), Input::Up(NodeId(member as u16)))));
    }
    let mut end = began + PATIENCE + take.overtime;
    let (mut orders, mut readings) = (0..take.orders, Vec::new());
    loop {
        if inputs.first_key_value().is_none_or(|it| it.0.0 > end) {
            let Some(order) = orders.next() else { break };
            (end, serial) = (end + ORDER_GAP, serial + 1);
            inputs.extend(world.honest().map(|index| ((end, serial, index), Input::Order(order))));
        }
        let ((now, _, index), input) = inputs.pop_first().expect("one is due");
        let node = &mut nodes[index];
        match input {
            Input::Wake if wakes[index] != now => continue,
            Input::Wake => (wakes[index], ()) = (Instant::NEVER, node.handle_timeout(now)),
            Input::Icmp(packet) if !network.has_sent(now, &packet) => continue,
            Input::Icmp(packet) => node.handle_icmp(now, &packet),
            Input::Note(from, note) => node.handle_note(now, from, &note),
            Input::Up(peer) => node.handle_peer_up(now, peer),
            Input::Order(order) => {
                node.handle_demand(now);
                let peers = || roster.ids().iter().copied().filter(|to| to.index() != index);
                // An order's instant is when the copies with the widest margin land, if they meet no queue.
                let widest = peers().map(|to| node.margin(to)).max().unwrap_or_default();
                for to in peers() {
                    let (reader, lead) = (to.index(), node.one_way(to).unwrap_or_default() + node.margin(to));
                    let way = network.one_way(index, *ports.get(&(index, reader)).unwrap_or(&PORT), reader);
                    let after_ns = (now + way + widest).nanos_after(now + lead);
                    readings.push(Reading { publisher: index, reader, sequence: order.into(), after_ns });
                }
            }
        }
        while let Some(output) = node.poll_output() {
            serial += 1;
            match output {
                Output::SourcePort { peer, port } => {
                    ports.insert((index, peer.index()), port.unwrap_or(PORT));
                }
                Output::NoteFrom { .. } | Output::Note { .. } if is_cut(now) => {}
                Output::Note { to, .. }
                    if withdrawn(now).is_some_and(|it| [index, to.index()].contains(&it.0)) => {}
                Output::NoteFrom { from, to, bytes } => {
                    let arrives = now + network.one_way(index, from.port(), to.index());
                    inputs.insert((arrives, serial, to.index()), Input::Note(NodeId(index as u16), bytes));
                }
                Output::Probe(probe) => {
                    let host = world.members[index].host;
                    let reply = match network.answer(now, host, &probe.packet) {
                        Some((_, after)) if is_cut(now) && after >= NEARBY => {
                            (index % 2 == 0).then(|| network.refuse(now, host, &probe.packet)).flatten()
                        }
                        reply => reply,
                    };
                    let is_lost = |after: Duration, (member, _, reach): (usize, u64, Duration)| {
                        let subnet = world.plan.seat_of(world.members[member].host).0.prefix;
                        after > reach
                            && (index == member || subnet.contains(&network::address_at(&probe.packet, 16)))
                    };
                    let reply = reply.filter(|reply| !withdrawn(now).is_some_and(|it| is_lost(reply.1, it)));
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
        let honest = || nodes.iter().zip(&world.members).filter(|it| it.1.trick.is_none());
        if honest().all(|it| it.0.readiness() != Readiness::Surveying) {
            started.get_or_insert(now - began);
        }
        if fair.is_none()
            && now >= healed
            && take.withdrawn.is_none()
            && honest().all(|(node, member)| is_as_fair_as_it_can_show(node, world, member.host))
        {
            (fair, end) = (Some(now - began), now + after);
        }
    }
    Started { nodes, ports, started, fair, readings }
}

/// A sender with a neighbour cannot show that its uplink is empty while the first router past its site is silent or
/// flooded. That must then be its only doubt.
fn is_as_fair_as_it_can_show(node: &Distances, world: &World, host: MachineId) -> bool {
    let (plan, own) = (&world.plan, world.plan.seat_of(host).0.router());
    let routers = || world.members.iter().map(|it| plan.seat_of(it.host).0.router());
    let is_hidden = |far| {
        let past = path(plan, own, far).into_iter().find(|step| routers().all(|it| it != step.to));
        past.is_some_and(|step| plan[step.to].is_silent || plan.is_flooded(step.to))
    };
    match node.readiness() {
        Readiness::Fair => true,
        Readiness::Degraded => node.trouble() == Some(UNCHECKED) && routers().any(is_hidden),
        Readiness::Surveying => false,
    }
}

/// The routers between two hosts, with what is odd about each. A `~` follows one that has a private address,
/// and a `=` one that is reached by two unequal links.
fn sketch(plan: &Plan, from: MachineId, to: MachineId) -> String {
    let [near, far] = [from, to].map(|host| plan.seat_of(host).0.router());
    let hops = path(plan, near, far).into_iter().map(|it| (it.to, it.via.is_private(), !it.slower.is_zero()));
    let draw = |(router, is_private, has_branch): (MachineId, bool, bool)| {
        let it = &plan[router];
        let marks = [
            (it.is_silent, "(silent)"),
            (plan.is_flooded(router), "(flooded)"),
            (!it.icmp_delay.is_zero(), "(slow)"),
            (it.ignores_ping, "(deaf)"),
            (is_private, "~"),
            (has_branch, "="),
        ];
        marks.iter().filter(|mark| mark.0).fold(it.name.clone(), |name, mark| name + mark.1)
    };
    [(near, false, false)].into_iter().chain(hops).map(draw).collect::<Vec<_>>().join(" ")
}

/// What is wrong with one venue, and how long it took to start.
fn misses(seed: u64, members: usize, mode: Mode) -> (Vec<String>, Option<Duration>) {
    let cut = std::env::var("CUT").map_or(UNCUT, |text| ends_of(&text).0..ends_of(&text).1);
    misses_in(&Recipe { has_equal_ecmp: mode != Mode::Unequal, ..drawn(seed, members) }.draw(), mode, &cut)
}

fn ends_of(range: &str) -> (u64, u64) {
    let (first, last) = range.split_once('-').unwrap_or((range, range));
    (first.parse().unwrap(), last.parse().unwrap())
}

fn misses_in(world: &World, mode: Mode, cut: &Range<u64>) -> (Vec<String>, Option<Duration>) {
    let number = |name| std::env::var(name).map_or(0, |it| it.parse().unwrap());
    let fortune = Fortune::asked(number("LUCK"));
    let after = Duration::from_secs(number("AFTER").into());
    misses_by(
        &Take { fortune, after, cut: cut.clone(), ..Take::default() },
        world,
        &roster(world, mode),
        mode,
    )
}

fn misses_by(
    take: &Take,
    world: &World,
    roster: &Arc<Roster>,
    mode: Mode,
) -> (Vec<String>, Option<Duration>) {
    let (plan, mut network) = (&world.plan, Network::new(world, take.fortune));
    let Started { nodes, ports, started, fair, .. } = start(world, &mut network, roster, take);
    let is_listed = mode >= Mode::Listed;
    let mut misses =
        Vec::from_iter(started.is_none_or(|it| it > START_LIMIT).then(|| format!("no start {started:.0?}")));
    if is_listed && fair.is_none_or(|it| it > FAIR_AIM + Duration::from_secs(take.cut.end)) {
        let honest = roster.ids().iter().filter(|id| world.members[id.index()].trick.is_none());
        let troubles: BTreeSet<_> = honest.filter_map(|id| nodes[id.index()].trouble()).collect();
        let pairs = nodes.iter().enumerate().flat_map(|from| roster.ids().iter().map(move |&to| (from, to)));
        let is_untimed = |node: &Distances, to| {
            node.one_way(to).is_none()
                || matches!(
                    node.verdict(to).cause,
                    Some(Cause::Waiting | Cause::AnchorSilent | Cause::Silent)
                )
        };
        let mut untimed = pairs.filter(|((from, node), to)| {
            *from != to.index() && world.members[*from].trick.is_none() && is_untimed(node, *to)
        });
        let untimed = untimed.next().map(|((from, node), to)| {
            let way = sketch(plan, world.members[from].host, world.members[to.index()].host);
            format!("{from} to {to} {} {:?} {way}", world.members[to.index()].address, node.verdict(to).cause)
        });
        misses.push(format!("slow {fair:.0?} {started:.0?} {troubles:?} {}", untimed.unwrap_or_default()));
    }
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
            let mut credit = nodes[from].one_way(to).unwrap_or_default();
            let mut branch = Duration::ZERO;
            if is_listed {
                let port = ports.get(&(from, to.index())).copied().unwrap_or(PORT);
                let quickest = links.clone().sum::<Duration>() + plan.seat_of(member.host).1.delay;
                branch = network.one_way(from, port, to.index()).saturating_sub(quickest);
                credit += nodes[from].margin(to);
            }
            let error_us = credit.as_micros() as i64 - (due + branch).as_micros() as i64;
            let error_us = error_us - error_us.clamp(0, asymmetry(&steps).as_micros() as i64);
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
                "{kind} {error_us} us for {senders}, {from} to {to} {address} {trick}: {:?} {:?} queue {:.1?} port {:?} fair {fair:.0?} {:.20} {}",
                verdict.cause,
                verdict.anchor,
                nodes[from].uplink_queue(),
                ports.get(&(from, to.index())),
                verdict.evidence,
                sketch(plan, world.members[from].host, member.host)
            ));
        }
    }
    (misses, started)
}

/// What `run` gives for each venue of `seeds` that `ONLY` picks.
fn in_each_venue<T: Send>(
    seeds: RangeInclusive<u64>,
    modes: &[Mode],
    run: impl Fn(u64, usize, Mode) -> T + Sync,
) -> BTreeMap<(u64, usize, Mode), T> {
    let only = std::env::var("ONLY").ok();
    let venues =
        seeds.flat_map(|seed| [8, 20].map(|members| modes.iter().map(move |&it| (seed, members, it))));
    let is_picked = |&(_, members, mode): &(u64, usize, Mode)| {
        only.as_ref().is_none_or(|only| format!("{members} {mode:?}").contains(only))
    };
    let venues = Mutex::new(venues.flatten().filter(is_picked));
    let results = Mutex::new(BTreeMap::new());
    let next = || venues.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                while let Some(venue @ (seed, members, mode)) = next() {
                    let result = run(seed, members, mode);
                    results.lock().unwrap().insert(venue, result);
                }
            });
        }
    });
    results.into_inner().unwrap()
}

/// Every miss in the venues of `seeds`, as a line, and how long each venue took to start.
fn rehearse(seeds: RangeInclusive<u64>) -> (Vec<String>, Vec<Option<Duration>>) {
    let (mut lines, mut starts) = (Vec::new(), Vec::new());
    let modes = [Mode::Open, Mode::Pinned, Mode::Listed, Mode::Unequal];
    for ((seed, members, mode), (misses, started)) in in_each_venue(seeds, &modes, misses) {
        lines.extend(misses.iter().map(|miss| format!("{seed} {members} {mode:?}: {miss}")));
        starts.push(started);
    }
    (lines, starts)
}

#[test]
fn drawn_shapes_are_fair() {
    let (first, last) = ends_of(&std::env::var("SEEDS").unwrap_or("1-2".into()));
    let (misses, mut starts) = rehearse(first..=last);
    misses.iter().for_each(|miss| println!("{miss}"));
    let unfair: HashSet<_> = misses.iter().map(|it| it.split(':').next()).collect();
    starts.sort_unstable_by_key(|it| it.unwrap_or(START_LIMIT));
    let (fair, median) = (starts.len() - unfair.len(), starts[starts.len() / 2]);
    println!("{fair} of {} venues are fair, and half start in {median:.0?}", starts.len());
    let is_listed = |it: &str| it.contains("Listed:") || it.contains("Unequal:");
    let is_fault = |it: &String| {
        let is_late = it.contains(": late") || it.contains(": no start");
        it.contains(": gain") || it.contains(": early") || (is_listed(it) && is_late)
    };
    assert!(!misses.iter().any(is_fault));
}

fn assert_fair(recipe: &Recipe) {
    assert_fair_after(recipe, &UNCUT);
}

fn assert_fair_after(recipe: &Recipe, cut: &Range<u64>) {
    let mode = if recipe.has_equal_ecmp { Mode::Listed } else { Mode::Unequal };
    let misses = misses_in(&recipe.draw(), mode, cut).0;
    assert!(misses.iter().all(|it| it.starts_with("load")), "{recipe:?}, cut {cut:?}: {misses:#?}");
}

fn drawn(seed: u64, members: usize) -> Recipe {
    Recipe { seed, members, layout: None, tricks: None, has_equal_ecmp: true }
}

#[test]
fn listed_venues_with_slower_branches_are_fair() {
    for (seed, members) in [(1007, 20), (1021, 8), (1021, 20), (1030, 8), (1033, 8), (1041, 8)] {
        let recipe = Recipe { has_equal_ecmp: false, ..drawn(seed, members) };
        assert!(recipe.draw().shapes.contains(&"unequal ECMP"));
        assert_fair(&recipe);
    }
}

#[test]
#[should_panic(expected = "open bug 40.1")]
fn a_listed_venue_with_five_sites_behind_silent_hops_is_fair_in_half_a_minute() {
    let misses = misses(1030, 20, Mode::Listed).0;
    assert!(!misses.iter().any(|it| it.starts_with("slow")), "open bug 40.1: {misses:#?}");
}

#[test]
fn a_slow_second_hop_is_not_taken_for_a_queue() {
    assert_fair(&drawn(1024, 20));
    assert_fair(&drawn(1194, 8));
}

#[test]
fn a_flooded_hop_before_a_gateway_is_found() {
    assert_fair(&drawn(1009, 8));
    assert_fair(&drawn(1053, 8));
}

#[test]
fn a_liar_alone_below_a_slow_router_gains_nothing_by_loading_its_own() {
    let tricks = Some(vec!["slow-anchor+slow-router+whole-subnet".parse().unwrap()]);
    for seed in [76, 86, 147] {
        assert_fair(&Recipe { layout: Some(Layout::Cities), tricks: tricks.clone(), ..drawn(seed, 8) });
    }
}

#[test]
fn anchors_that_a_cut_has_silenced_still_cap_a_slow_router_and_are_timed_again() {
    let tricks = ["slow-anchor+slow-router+whole-subnet", "pick-port"].map(|it| it.parse().unwrap());
    let recipe = Recipe { layout: Some(Layout::Cities), tricks: Some(tricks.into()), ..drawn(76, 8) };
    for cut in [0..2, 0..4, 0..20, 1..4, 3..9, 3..15, 10..50] {
        assert_fair_after(&recipe, &cut);
    }
}

fn assert_none_is_early(seed: u64, members: usize, cut: &Range<u64>) {
    let mut misses = misses_in(&drawn(seed, members).draw(), Mode::Listed, cut).0;
    misses.retain(|it| it.starts_with("gain") || it.starts_with("early"));
    assert_eq!(misses, [""; 0], "seed {seed}, cut {cut:?}");
}

#[test]
fn a_cut_leaves_no_false_queue_in_a_senders_uplink() {
    for (seed, members, cut) in [(2001, 8, 0..4), (2013, 20, 10..40), (2019, 20, 0..4), (2030, 20, 3..9)] {
        assert_none_is_early(seed, members, &cut);
    }
}

#[test]
fn a_transit_customer_does_not_credit_a_silent_border_its_long_haul() {
    assert_none_is_early(2029, 20, &UNCUT);
}

#[test]
fn a_member_of_a_silent_border_is_credited_no_more_than_its_own_answer() {
    assert_none_is_early(3031, 20, &UNCUT);
}

#[test]
fn a_tenant_of_a_silent_border_gains_nothing_by_answering_late() {
    let mut world = drawn(3031, 20).draw();
    let host = world.members[14].host;
    let ports = world.plan.segments.iter_mut().flat_map(|it| &mut it.ports);
    ports.filter(|it| it.machine == host).for_each(|it| it.queue = Duration::from_millis(100));
    let mut misses = misses_in(&world, Mode::Listed, &UNCUT).0;
    misses.retain(|it| it.starts_with("gain") || it.starts_with("early"));
    assert_eq!(misses, [""; 0]);
}

#[test]
#[should_panic(expected = "open bug 5.10")]
fn a_flood_on_the_nearer_of_two_ways_out_is_not_taken_for_a_queue() {
    let world = drawn(9051, 20).draw();
    let (roster, take) =
        (roster(&world, Mode::Listed), |luck| Take { fortune: Fortune::asked(luck), ..Take::default() });
    let mut early: Vec<_> =
        (0..4).flat_map(|luck| misses_by(&take(luck), &world, &roster, Mode::Listed).0).collect();
    early.retain(|it| it.starts_with("early"));
    assert!(early.is_empty(), "open bug 5.10: {early:#?}");
}

#[test]
fn a_liar_that_floods_its_own_router_gains_nothing_by_a_slower_cable() {
    let mut gains = misses(9085, 20, Mode::Unequal).0;
    gains.retain(|it| it.starts_with("gain"));
    assert!(gains.is_empty(), "{gains:#?}");
}

/// Lateness is left out, since each of these venues has other shapes too.
fn unfairness(seed: u64, members: usize, mode: Mode) -> Vec<String> {
    let mut misses = misses(seed, members, mode).0;
    misses.retain(|it| !it.starts_with("late") && !it.starts_with("load"));
    misses
}

fn assert_starts_and_no_lie_pays(seed: u64, members: usize) {
    for mode in [Mode::Open, Mode::Pinned] {
        assert_eq!(unfairness(seed, members, mode), [""; 0], "{mode:?}");
    }
}

#[test]
fn a_routed_block_gains_nothing_by_replaying_the_real_routers_behind_its_own() {
    for mode in [Mode::Open, Mode::Pinned, Mode::Listed] {
        assert_eq!(unfairness(30, 8, mode), [""; 0], "{mode:?}");
    }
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

#[test]
fn a_listed_border_tenant_is_not_credited_its_long_haul_from_inside_its_site() {
    for (seed, members) in [(106, 8), (50, 8), (41, 20)] {
        let misses = misses(seed, members, Mode::Listed).0;
        let is_allowed = |it: &String| ["late", "load", "slow"].iter().any(|kind| it.starts_with(kind));
        assert!(misses.iter().all(is_allowed), "{misses:#?}");
    }
}
