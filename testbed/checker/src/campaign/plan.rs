//! Draws the faults of a campaign from a seed. The simulator and the lab play the same plans.

use evencast_netmodel::{Change, Weather};
use evencast_sim::ReadFault;
use evencast_types::NodeId;
use evencast_world::{Action, Disk, PostFault, Venue};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::record::Note;

/// One node is cut off, then faults pile up, then all is put right.
pub const ROUND_MS: u64 = 45_000;
const MOST_FOUNDING_CLERKS: usize = 31;
pub(super) const STORM_FROM_MS: u64 = 5_000;
pub(super) const STORM_TO_MS: u64 = 25_000;
/// Every fault has ended by this time in its round.
pub const CALM_FROM_MS: u64 = 33_000;

#[derive(Clone, Debug)]
pub enum Move {
    Do(Action),
    /// A later roll-back returns to about here.
    BackUp(NodeId),
    Say(Note),
    Roster(NodeId, RosterChange),
    /// The signers restart the tape, if they have revoked so many clerks that the rest cannot hand over.
    TendTape,
    /// Only the simulator plays it.
    Reads(NodeId, ReadFault),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RosterChange {
    /// It has yet to join.
    Omit,
    Join,
    Remove,
    /// It gets a second key, which it holds from its next start.
    Rotate,
    FinishRotation,
    /// A new key takes the place of its keys, and it holds that from its next start.
    Revoke,
}

#[derive(Clone, Debug)]
pub struct Cue {
    pub at_ms: u64,
    pub what: Move,
}

/// A confirmed order is promised to outlive its publisher's disk, while colluders and other lost
/// disks make up under a third of the other clerks. This is the most lost disks that keep to that.
pub fn most_fragile(venue: &Venue) -> usize {
    let others = venue.ids().count().min(MOST_FOUNDING_CLERKS) - 1;
    others.div_ceil(3).saturating_sub(venue.colluders().len()).max(1)
}

/// The `spared` nodes suffer every fault but a kill, so that some processes and connections last.
/// `turnover` members join or leave meanwhile. If it `is_rolling`, each round also restarts the nodes in turn.
pub fn draw(venue: &Venue, spared: &[NodeId], turnover: usize, rounds: u64, is_rolling: bool) -> Vec<Cue> {
    let (seed, calm, nodes) = (venue.seed, venue.network.weather(), venue.ids().collect::<Vec<_>>());
    let mut plan = Plan {
        rng: ChaCha8Rng::seed_from_u64(seed ^ 0x706c_616e),
        mortal: nodes.iter().copied().filter(|node| !spared.contains(node)).collect(),
        nodes,
        most_fragile: most_fragile(venue) - turnover,
        fragile: Vec::new(),
        start_ms: 0,
        cues: Vec::new(),
    };
    let storm = Weather { loss: 0.05, reorder: 0.05, duplicate: 0.05, ..calm };
    plan.act(0, Action::Network(Change::Weather(storm)));
    for round in 0..rounds {
        plan.start_ms = round * ROUND_MS;
        plan.round();
        if is_rolling {
            plan.restart_in_turn();
        }
    }
    plan.act(CALM_FROM_MS, Action::Network(Change::Weather(calm)));
    plan.cues.sort_by_key(|cue| cue.at_ms);
    plan.cues
}

/// In each round, half of the posts die, pause, step their clocks or are revoked.
pub fn weave_posts(cues: &mut Vec<Cue>, venue: &Venue, rounds: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(venue.seed ^ 0x706f_7374);
    for (round, post) in (0..rounds).flat_map(|round| (0..venue.posts.len()).map(move |post| (round, post))) {
        let (at_ms, by_ns) =
            (rng.random_range(STORM_FROM_MS..STORM_TO_MS), rng.random_range(-50..50) * 1_000_000);
        let faults = match rng.random_range(0..16) {
            0..3 => [PostFault::Kill, PostFault::Start],
            3..6 => [PostFault::Pause, PostFault::Resume],
            6 => [by_ns, -by_ns].map(|by_ns| PostFault::ClockStep { by_ns }),
            7 => [true, false].map(PostFault::Revoke),
            _ => continue,
        };
        let times_ms = [at_ms, rng.random_range(at_ms..CALM_FROM_MS)].map(|it| round * ROUND_MS + it);
        let cue = |(at_ms, fault)| Cue { at_ms, what: Move::Do(Action::Post { post, fault }) };
        cues.extend(times_ms.into_iter().zip(faults).map(cue));
    }
    cues.sort_by_key(|cue| cue.at_ms);
}

/// In each round, some nodes' reads fail for a while, and one node's log is damaged a few times. Every old disk is a
/// copy that was taken from a running node.
pub fn weave_read_faults(cues: &mut Vec<Cue>, seed: u64, nodes: &[NodeId], rounds: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 0x7265_6164);
    for start_ms in (0..rounds).map(|round| round * ROUND_MS) {
        let damaged = *nodes.choose(rng).expect("a venue has nodes");
        for &node in nodes.choose_multiple(rng, 3) {
            let [failed_ms, damaged_ms] = [(); 2].map(|()| rng.random_range(STORM_FROM_MS..STORM_TO_MS));
            let faults = [
                (failed_ms, node, ReadFault::Failing(true)),
                (failed_ms + rng.random_range(100..6_000), node, ReadFault::Failing(false)),
                (damaged_ms, damaged, ReadFault::Damage { luck: rng.random() }),
            ];
            cues.extend(
                faults.map(|(ms, node, fault)| Cue { at_ms: start_ms + ms, what: Move::Reads(node, fault) }),
            );
        }
    }
    let tear = |cue: &Cue| match cue.what {
        Move::Do(Action::Restart { node, disk: Disk::RolledBack { .. } }) => {
            let fault = ReadFault::RunningCopy { luck: rng.random() };
            Some(Cue { at_ms: cue.at_ms, what: Move::Reads(node, fault) })
        }
        _ => None,
    };
    let tears: Vec<_> = cues.iter().filter_map(tear).collect();
    cues.extend(tears);
    cues.sort_by_key(|cue| cue.at_ms);
}

/// Keeps some nodes, perhaps most, down for `away_ms` before `cues` begin. Returns how much later that makes them.
pub fn prepend_absence(cues: &mut Vec<Cue>, nodes: &[NodeId], away_ms: u64, rng: &mut impl Rng) -> u64 {
    let (killed_ms, count) = (2_000, rng.random_range(1..nodes.len()));
    let (returned_ms, later_ms) = (killed_ms + away_ms, killed_ms + away_ms + 10_000);
    cues.iter_mut().for_each(|cue| cue.at_ms += later_ms);
    for &node in nodes.choose_multiple(rng, count) {
        cues.push(Cue { at_ms: killed_ms, what: Move::Do(Action::Kill(node)) });
        cues.push(Cue { at_ms: returned_ms, what: Move::Do(Action::Restart { node, disk: Disk::Kept }) });
    }
    cues.sort_by_key(|cue| cue.at_ms);
    later_ms
}

fn cut_off(side: &[NodeId]) -> Action {
    let side = side.iter().map(|&node| node.into()).collect();
    Action::Network(Change::Partition { side, one_way: false })
}

struct Plan {
    rng: ChaCha8Rng,
    nodes: Vec<NodeId>,
    mortal: Vec<NodeId>,
    /// Those that may lose their disks in this round.
    fragile: Vec<NodeId>,
    most_fragile: usize,
    start_ms: u64,
    cues: Vec<Cue>,
}

impl Plan {
    fn cue(&mut self, at_ms: u64, what: Move) {
        self.cues.push(Cue { at_ms: self.start_ms + at_ms, what });
    }

    fn act(&mut self, at_ms: u64, action: Action) {
        self.cue(at_ms, Move::Do(action));
    }

    fn pick(&mut self, among: fn(&Self) -> &[NodeId]) -> NodeId {
        let among = among(self).to_vec();
        *among.choose(&mut self.rng).expect("a venue has nodes of each kind")
    }

    /// As likely to be under 0.3 s as over.
    fn span_ms(&mut self) -> u64 {
        2f64.powf(self.rng.random_range(4.0..12.5)) as u64
    }

    fn round(&mut self) {
        self.fragile = self.mortal.choose_multiple(&mut self.rng, self.most_fragile).copied().collect();
        self.fragile.clone().into_iter().for_each(|node| self.cue(0, Move::BackUp(node)));

        let (lonely, at_ms) = (self.pick(|plan| &plan.nodes), self.rng.random_range(1_000..2_000));
        self.partition(at_ms, 2_000, vec![lonely]);
        self.cue(at_ms, Move::Say(Note::Isolated(lonely)));

        let mean_gap_ms = self.rng.random_range(300..2_000);
        let mut at_ms = STORM_FROM_MS;
        while at_ms < STORM_TO_MS {
            self.fault(at_ms);
            at_ms += self.rng.random_range(0..2 * mean_gap_ms);
        }
    }

    /// Faults overlap freely, and each is undone in its own time.
    fn fault(&mut self, at_ms: u64) {
        let (node, span_ms) = (self.pick(|plan| &plan.nodes), self.span_ms());
        match self.rng.random_range(0..20) {
            0..4 => {
                let node = self.pick(|plan| &plan.mortal);
                self.crash(at_ms, span_ms, node, Disk::Kept);
            }
            4..6 => {
                self.act(at_ms, Action::Pause(node));
                self.act(at_ms + span_ms, Action::Resume(node));
            }
            6..9 => {
                let mut side = self.nodes.clone();
                side.shuffle(&mut self.rng);
                side.truncate(self.rng.random_range(1..=self.nodes.len() / 2));
                self.partition(at_ms, span_ms, side);
            }
            9..12 => {
                let node = self.pick(|plan| &plan.fragile);
                self.lose_disk(at_ms, span_ms, node);
            }
            12..15 => self.strand(at_ms),
            15..17 => {
                self.act(at_ms, Action::DiskFull { node, full: true });
                self.act(at_ms + span_ms, Action::DiskFull { node, full: false });
            }
            17..19 => {
                let size_ms = 2f64.powf(self.rng.random_range(4.0..22.0)) as i64;
                let by_ns = size_ms * if self.rng.random() { 1_000_000 } else { -1_000_000 };
                self.act(at_ms, Action::ClockStep { node, by_ns });
                let back_ms = self.rng.random_range(at_ms..CALM_FROM_MS);
                self.act(back_ms, Action::ClockStep { node, by_ns: -by_ns });
            }
            _ => {
                for node in self.mortal.clone() {
                    let span_ms = self.span_ms();
                    self.crash(at_ms, span_ms, node, Disk::Kept);
                }
            }
        }
    }

    /// Both ways, or so that `side` cannot be heard, or cannot hear.
    fn partition(&mut self, at_ms: u64, span_ms: u64, side: Vec<NodeId>) {
        let way = self.rng.random_range(0..3);
        let is_muted = |node: &&NodeId| side.contains(node) != (way == 2);
        let side = self.nodes.iter().filter(is_muted).map(|&node| node.into()).collect();
        self.act(at_ms, Action::Network(Change::Partition { side, one_way: way > 0 }));
        self.act(at_ms + span_ms, Action::Network(Change::Heal));
    }

    fn crash(&mut self, at_ms: u64, span_ms: u64, node: NodeId, disk: Disk) {
        self.act(at_ms, Action::Kill(node));
        if disk != Disk::Kept {
            self.cue(at_ms + span_ms, Move::Say(Note::DiskLost(node)));
        }
        self.act(at_ms + span_ms, Action::Restart { node, disk });
    }

    fn lose_disk(&mut self, at_ms: u64, span_ms: u64, node: NodeId) {
        let disk = if self.rng.random() {
            Disk::Wiped
        } else {
            let by_ms = self.span_ms().min(at_ms);
            self.cue(at_ms - by_ms, Move::BackUp(node));
            Disk::RolledBack { by_ns: (by_ms + span_ms) * 1_000_000 }
        };
        self.crash(at_ms, span_ms, node, disk);
    }

    /// A publisher opens an epoch by a fast clock, and is cut off with one peer at about that moment. The others
    /// restart one at a time. It then loses its disk and gets its clock right, so only their disks know its numbers.
    fn restart_in_turn(&mut self) {
        let (publisher, peer) = (self.pick(|plan| &plan.fragile), self.pick(|plan| &plan.nodes));
        let (mut at_ms, by_ns) =
            (self.rng.random_range(STORM_FROM_MS..STORM_TO_MS - 10_000), 200_000_000_000);
        self.act(at_ms, Action::ClockStep { node: publisher, by_ns });
        self.act(at_ms, cut_off(&[peer]));
        self.crash(at_ms, 20, publisher, Disk::Kept);
        at_ms += self.rng.random_range(500..3_000);
        self.act(at_ms, cut_off(&[publisher, peer]));
        let each_ms = self.rng.random_range(1_000..8_000) / self.mortal.len() as u64;
        for node in self.mortal.clone().into_iter().filter(|&node| node != publisher && node != peer) {
            self.crash(at_ms, each_ms / 4, node, Disk::Kept);
            at_ms += each_ms;
        }
        self.act(at_ms, Action::ClockStep { node: publisher, by_ns: -by_ns });
        self.crash(at_ms, 20, publisher, Disk::Wiped);
        self.act(at_ms + 10, cut_off(&[peer]));
        at_ms += self.rng.random_range(2_000..7_000);
        self.act(at_ms, Action::Network(Change::Heal));
    }

    /// The hardest case: a publisher's last orders reach one peer alone, and it loses its disk and
    /// starts again while that peer is still away. Sometimes it then loses the next disk too.
    fn strand(&mut self, at_ms: u64) {
        let (publisher, peer) = (self.pick(|plan| &plan.fragile), self.pick(|plan| &plan.nodes));
        let lost_ms = at_ms + self.rng.random_range(100..900);
        let healed_ms = lost_ms + self.rng.random_range(500..4_000);
        self.act(at_ms, cut_off(&[publisher, peer]));
        self.lose_disk(lost_ms, 20, publisher);
        self.act(lost_ms + 10, cut_off(&[peer]));
        self.act(healed_ms, Action::Network(Change::Heal));
        if self.rng.random_ratio(1, 3) {
            self.lose_disk(healed_ms, 20, publisher);
        }
    }
}
