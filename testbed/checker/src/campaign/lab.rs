//! Campaigns on real daemons, disks, sockets and client libraries, in the lab.

use std::time::Duration;

use evencast_lab::{Entered, Lab, Pace, Script};
use evencast_netmodel::{Change, CityId, Detour, Place};
use evencast_types::NodeId;
use evencast_world::{Action, Disk, EstimatorName, ProfileName, RunOptions, Venue, Vouch};

use super::clients::{self, Clients};
use super::keeper::Keeper;
use super::plan::{self, Cue, Move, ROUND_MS, RosterChange};
use super::rosters::{self, Turnover};
use super::supervisor::Supervisor;
use super::{Interface, Memory};
use crate::record::{Note, TimedFact};

const READY_LIMIT: Duration = Duration::from_secs(300);
/// The last nodes are never killed, so that their memory shows the whole run.
const SPARED: usize = 2;
const AWAY_MS: u64 = 30_000;
const DETOUR: Detour = Detour { extra_ns: 20_000_000, extra_hop: true };

#[derive(Clone)]
pub struct Setup {
    pub interfaces: Vec<Interface>,
    /// They take the place of the traders and the subscribers.
    pub has_writers: bool,
    pub nodes: usize,
    pub rate_per_s: f64,
    pub seed: u64,
    pub estimator: EstimatorName,
    pub vouch: Vouch,
    /// With none, logs hold the whole run.
    pub retention_mib: Option<u32>,
    /// Each node has its own venue file, so nodes must pass the rosters to each other.
    pub has_own_files: bool,
    /// Half of the venue is in one city, and links are so thin that busy publishers need relays.
    pub has_relays: bool,
    /// In each round the nodes also restart one at a time, between two starts of a publisher whose clock goes back.
    pub is_rolling: bool,
    /// Each of the busiest publishers has posts in this many metros.
    pub posts: u8,
}

#[derive(Default)]
pub struct Outcome {
    pub record: Vec<TimedFact>,
    pub memory: Memory,
    /// What each daemon that stopped by itself wrote last.
    pub crashes: Vec<String>,
}

/// Rounds of every fault, for at least `length`. `progress` hears each second, and how many there are.
pub fn storm(
    entered: Entered,
    setup: Setup,
    length: Duration,
    has_roster_changes: bool,
    progress: &dyn Fn(u64, u64),
) -> anyhow::Result<Outcome> {
    let turnover = |venue: &Venue| {
        let room = if has_roster_changes { plan::most_fragile(venue) - 1 } else { 0 };
        Turnover::draw(setup.seed, &Vec::from_iter(venue.ids()), room)
    };
    let (lab, keeper, nodes) = start(entered, &setup, |venue| turnover(venue).joiner, |_| Vec::new())?;
    let (rounds, turnover) = ((length.as_millis() as u64).div_ceil(ROUND_MS).max(1), turnover(lab.venue()));
    let mut cues = plan::draw(
        lab.venue(),
        &nodes[nodes.len() - SPARED..],
        turnover.nodes().count(),
        rounds,
        setup.is_rolling,
    );
    if has_roster_changes {
        rosters::weave(&mut cues, setup.seed, turnover, 0, rounds);
    }
    plan::weave_posts(&mut cues, lab.venue(), rounds);
    if setup.retention_mib.is_some() {
        cues.insert(0, Cue { at_ms: 0, what: Move::Say(Note::ShortRetention) });
    }
    let clients = everywhere(&lab, &nodes, setup);
    play((lab, keeper), clients, cues, rounds * ROUND_MS, progress)
}

/// One node is cut off for 2 s. Later another is killed, and comes back after 30 s.
pub fn absence(entered: Entered, setup: Setup, progress: &dyn Fn(u64, u64)) -> anyhow::Result<Outcome> {
    let (lab, keeper, nodes) = start(entered, &setup, |_| None, |_| Vec::new())?;
    let [ref others @ .., lonely, away] = nodes[..] else { anyhow::bail!("the venue is too small") };
    let (cut_ms, killed_ms) = (2_000, 7_000);
    let returned_ms = killed_ms + AWAY_MS;
    let cues = [
        (cut_ms, Move::Do(Action::Network(Change::Partition { side: vec![lonely.into()], one_way: false }))),
        (cut_ms, Move::Say(Note::Isolated(lonely))),
        (cut_ms + 2_000, Move::Do(Action::Network(Change::Heal))),
        (killed_ms, Move::Do(Action::Kill(away))),
        (returned_ms, Move::Say(Note::Returned(away))),
        (returned_ms, Move::Do(Action::Restart { node: away, disk: Disk::Kept })),
    ];
    let clients = clients::Setup {
        publishers: others.iter().map(|&node| lab.target(node)).collect(),
        subscribers: vec![lab.target(lonely), lab.target(away)],
        interfaces: setup.interfaces,
        has_visitors: false,
        has_writers: setup.has_writers,
        rate_per_s: setup.rate_per_s,
        seed: setup.seed,
    };
    play(
        (lab, keeper),
        clients,
        cues.map(|(at_ms, what)| Cue { at_ms, what }).into(),
        returned_ms + 15_000,
        progress,
    )
}

/// The busiest node is killed, its routes to other cities shorten, and it starts from its saved estimates.
/// Later it starts again with none.
pub fn reroute(entered: Entered, setup: Setup, progress: &dyn Fn(u64, u64)) -> anyhow::Result<Outcome> {
    let routes = |lab: &Lab, detour| {
        let city_of = |node: NodeId| lab.venue().network.city_of(node.into());
        let home = city_of(NodeId(0));
        let away = lab.venue().ids().map(city_of).filter(|&city| city != home);
        let place = |city: CityId| Place::Trunk(home.min(city), home.max(city));
        away.map(|city| Action::Network(Change::Route { place: place(city), detour })).collect::<Vec<_>>()
    };
    let (lab, keeper, nodes) = start(entered, &setup, |_| None, |lab| routes(lab, DETOUR))?;
    let node = nodes[0];
    let mut cues = vec![(5_000, Move::Do(Action::Kill(node)))];
    cues.extend(routes(&lab, Detour::default()).into_iter().map(|action| (6_000, Move::Do(action))));
    cues.extend([
        (6_000, Move::Say(Note::Rerouted(node))),
        (7_000, Move::Do(Action::Restart { node, disk: Disk::Kept })),
        (20_000, Move::Do(Action::Kill(node))),
        (21_000, Move::Say(Note::DiskLost(node))),
        (21_000, Move::Do(Action::Restart { node, disk: Disk::Wiped })),
    ]);
    let (clients, cues) = (everywhere(&lab, &nodes, setup), cues.into_iter());
    play((lab, keeper), clients, cues.map(|(at_ms, what)| Cue { at_ms, what }).collect(), ROUND_MS, progress)
}

/// A trader and a subscriber at each node. Those with posts get the most orders.
fn everywhere(
    lab: &Lab,
    nodes: &[NodeId],
    Setup { rate_per_s, seed, interfaces, has_writers, .. }: Setup,
) -> clients::Setup {
    let targets: Vec<_> = nodes.iter().map(|&node| lab.target(node)).collect();
    let mut publishers = nodes.to_vec();
    publishers.sort_by_key(|&node| lab.venue().posts.iter().all(|post| post.owner != node));
    clients::Setup {
        publishers: publishers.into_iter().map(|node| lab.target(node)).collect(),
        subscribers: targets,
        interfaces,
        has_visitors: true,
        has_writers,
        rate_per_s,
        seed,
    }
}

/// What `first` gives is done before any node has found a distance.
fn start(
    entered: Entered,
    setup: &Setup,
    joiner: impl Fn(&Venue) -> Option<NodeId>,
    first: impl Fn(&Lab) -> Vec<Action>,
) -> anyhow::Result<(Lab, Keeper, Vec<NodeId>)> {
    let Setup { nodes, seed, estimator, vouch, posts, .. } = *setup;
    anyhow::ensure!(nodes > SPARED + 1, "a campaign needs at least {} nodes", SPARED + 2);
    let profile = if setup.has_relays { ProfileName::Crowded } else { ProfileName::Clean };
    let options =
        RunOptions { nodes, seed, profile, estimator, vouch, posts, colluders: 0.0, ..RunOptions::default() };
    let lab_setup =
        evencast_lab::Setup { pace: Pace::Relaxed, ..evencast_lab::Setup::new(Script::single(options)) };
    let mut lab = Lab::start_without(entered, lab_setup, &joiner)?;
    first(&lab).iter().try_for_each(|action| lab.apply(action))?;
    let joiner = joiner(lab.venue());
    let keeper = Keeper::new(&lab, setup, joiner)?;
    let nodes: Vec<_> = lab.venue().ids().collect();
    if setup.retention_mib.is_some() || setup.has_own_files || setup.has_relays {
        let mut founders = nodes.iter().filter(|&&it| Some(it) != joiner);
        founders.try_for_each(|&node| lab.apply(&Action::Restart { node, disk: Disk::Kept }))?;
    }
    joiner.into_iter().try_for_each(|node| lab.apply(&Action::Restart { node, disk: Disk::Kept }))?;
    lab.await_ready(READY_LIMIT, &|_| ())?;
    Ok((lab, keeper, nodes))
}

fn play(
    (mut lab, mut keeper): (Lab, Keeper),
    clients: clients::Setup,
    cues: Vec<Cue>,
    length_ms: u64,
    progress: &dyn Fn(u64, u64),
) -> anyhow::Result<Outcome> {
    let clients = Clients::start(clients)?;
    let (clock, mut cues) = (lab.clock(), cues.into_iter().peekable());
    let origin_ns = clock.now_ns();
    let (mut outcome, mut supervisor) = (Outcome::default(), Supervisor::default());
    for second in 1..=length_ms / 1000 {
        while let Some(cue) = cues.next_if(|cue| cue.at_ms < second * 1000) {
            clock.sleep_until(origin_ns + cue.at_ms * 1_000_000);
            match cue.what {
                Move::Do(action) => supervisor.apply(&mut lab, &action)?,
                Move::BackUp(node) => lab.back_up_disk(node)?,
                Move::TendTape => keeper.tend_tape(&lab)?,
                Move::Reads(..) => anyhow::bail!("the lab cannot spoil a node's reads"),
                Move::Say(note) => {
                    if let Note::DiskLost(node) = note {
                        keeper.give_newest(node)?;
                    }
                    clients.note(note);
                }
                Move::Roster(node, change) => {
                    let is_replacement = change == RosterChange::Revoke;
                    if is_replacement {
                        clients.note(Note::KeyReplaced(node));
                    }
                    supervisor.follow_roster(&lab, node, change);
                    keeper.change(&lab, node, change)?;
                    if let Some(roster) = keeper.roster_number().filter(|_| is_replacement) {
                        clients.note(Note::ReplacedBy(node, roster));
                    }
                }
            }
        }
        clock.sleep_until(origin_ns + second * 1_000_000_000);
        lab.venue().ids().for_each(|node| outcome.memory.add(node, lab.resident_bytes(node)));
        let crashes = supervisor.revive(&mut lab)?;
        outcome.crashes.extend(crashes.into_iter().map(|crash| format!("at {second} s, {crash}")));
        progress(second, length_ms / 1000);
    }
    outcome.record = clients.finish()?;
    Ok(outcome)
}
