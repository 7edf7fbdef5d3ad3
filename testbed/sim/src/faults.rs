//! What can be done to a venue between steps: starts, kills, joins, and changes to the network.

use std::collections::BTreeMap;
use std::sync::Arc;

use evencast_colluders::Coalition;
use evencast_netmodel::mix;
use evencast_proto::crypto::{SecretKey, Suite};
use evencast_proto::{Core, Setup};
use evencast_types::{Instant, NodeId, Roster};
use evencast_world::{Action, Disk, Notary, PostFault, Venue};

use crate::damage::ReadFault;
use crate::host::{Host, State};
use crate::options::Config;
use crate::outbox::Step;
use crate::process::Process;
use crate::simulation::Simulation;

/// All that it takes to start a node.
struct Starter {
    venue: Arc<Venue>,
    config: Config,
    coalition: Option<Coalition>,
    roster: Arc<Roster>,
    revoked: Vec<usize>,
    reach: Option<std::time::Duration>,
    secrets: BTreeMap<NodeId, SecretKey>,
    old_rosters: BTreeMap<NodeId, Arc<Roster>>,
}

const VALID: &str = "the test network makes only rosters that signers could";

impl Starter {
    /// Does nothing unless the node is down, and a member.
    fn start<S: Suite>(&self, host: &mut Host<S>) {
        let me = host.machine.id();
        let (disk, saved) = match std::mem::replace(&mut host.state, State::Changing) {
            State::Down { disk, saved } if self.roster.member(me).is_some() => (*disk, saved),
            other => return host.state = other,
        };
        host.starts += 1;
        let seed =
            |purpose: &str| blake3::derive_key(purpose, &mix(host.machine.key, host.starts).to_le_bytes());
        let now = host.machine.core_now();
        let secret = self.secrets.get(&me).cloned().unwrap_or_else(|| self.venue.secret(me));
        // A daemon does not start on a roster that lacks its key.
        let old = self.old_rosters.get(&me).filter(|old| old.member_with_key(&secret.public()).is_some());
        let roster = Arc::clone(old.unwrap_or(&self.roster));
        let mut estimator = self.config.estimator.build(
            me,
            Arc::clone(&roster),
            seed("estimator"),
            now.mono,
            saved.as_deref(),
        );
        if let Some(coalition) = &self.coalition {
            estimator = coalition.estimator(me, estimator);
        }
        let (costs, route) = (self.config.costs.wire, self.config.route);
        let mut core = Core::new(
            Setup { me, secret, roster, seed: seed("core"), costs, route, estimator, store: disk },
            now,
        );
        if host.machine.now_ns == 0 && crate::tape::skips_first_openings(&self.venue) {
            core.skip_first_opening();
        }
        core.set_fleet(now, self.venue.fleet_of(me, &self.revoked));
        self.reach.into_iter().for_each(|reach| crate::tape::hold(&mut core, reach));
        core = self.config.without.into_iter().fold(core, Core::without);
        if let Some(conduct) = self.coalition.as_ref().and_then(|coalition| coalition.conduct::<S>(me)) {
            core.set_conduct(conduct);
        }
        host.state = State::Running(Box::new(Process::new(core, &host.machine, &self.config.costs)));
    }
}

impl<S: Suite> Host<S> {
    /// As a power cut, which is the worst that a kill can be.
    fn kill(&mut self) {
        self.state = match std::mem::replace(&mut self.state, State::Changing) {
            State::Running(process) | State::Paused { process, .. } => {
                let saved = Some(process.core.estimator().save());
                let mut disk = Box::new(process.core.into_store());
                disk.crash(mix(self.machine.key, self.machine.now_ns));
                State::Down { disk, saved }
            }
            down => down,
        };
    }

    fn swap_disk(&mut self, with: Disk) {
        let State::Down { disk, saved } = &mut self.state else { return };
        match with {
            Disk::Kept => {}
            Disk::RolledBack { by_ns } => disk.roll_back(self.machine.now_ns.saturating_sub(by_ns)),
            Disk::Wiped => {
                disk.wipe();
                *saved = None;
            }
        }
    }

    fn set_roster(&mut self, roster: &Arc<Roster>) {
        let (now_ns, now) = (self.machine.now_ns, self.machine.core_now());
        if let Some(process) = self.process_mut() {
            process.core.set_roster(now, Arc::clone(roster));
            process.poke(now_ns);
        }
        self.outpost.iter_mut().for_each(|outpost| outpost.post.set_roster(now, Arc::clone(roster)));
    }

    fn pause(&mut self) {
        self.state = match std::mem::replace(&mut self.state, State::Changing) {
            State::Running(process) => State::Paused { process, waiting: Vec::new() },
            other => other,
        };
    }

    fn resume(&mut self, step: &mut Step<S>) {
        match std::mem::replace(&mut self.state, State::Changing) {
            State::Paused { process, waiting } => {
                self.state = State::Running(process);
                self.resumed_ns = self.machine.now_ns;
                waiting.into_iter().for_each(|letter| self.deliver(letter, step));
            }
            other => self.state = other,
        }
    }

    fn change_disk(&mut self, change: impl FnOnce(&mut crate::Disk)) {
        let now_ns = self.machine.now_ns;
        match &mut self.state {
            State::Running(process) | State::Paused { process, .. } => {
                change(process.core.store_mut());
                process.poke(now_ns);
            }
            State::Down { disk, .. } => change(disk),
            State::Changing => {}
        }
    }
}

impl<S: Suite> Simulation<S> {
    fn starter(&self) -> Starter {
        let Self { venue, config, coalition, roster, .. } = self;
        Starter {
            venue: venue.clone(),
            config: config.clone(),
            coalition: coalition.clone(),
            roster: roster.clone(),
            revoked: self.revoked.clone(),
            reach: self.reach,
            secrets: self.secrets.clone(),
            old_rosters: self.old_rosters.clone(),
        }
    }

    pub(crate) fn start_founders(&mut self) {
        let starter = self.starter();
        self.change_hosts(|host, _| starter.start(host));
        (0..self.venue.posts.len()).for_each(|post| self.apply_to_post(post, PostFault::Start));
    }

    /// Carries out `action`, now.
    pub fn apply(&mut self, action: &Action) {
        self.apply_all([action]);
    }

    /// Joins and leaves that come together make one new roster, which every node gets at once.
    pub fn apply_all<'a>(&mut self, actions: impl IntoIterator<Item = &'a Action>) {
        let (mut joiners, mut is_roster_stale) = (Vec::new(), false);
        for action in actions {
            match *action {
                Action::Network(ref change) => self.world.network.apply(change),
                Action::Attack(ref attack) => {
                    self.coalition.iter().for_each(|coalition| coalition.set_active(attack.is_some()))
                }
                Action::Join(node) => {
                    let member = self
                        .coalition
                        .iter()
                        .fold(self.venue.member(node), |member, coalition| coalition.register(member));
                    self.members.insert(node, member);
                    joiners.push(node);
                    is_roster_stale = true;
                }
                Action::Leave(node) => {
                    self.change_host(node, |host, _| host.kill());
                    self.members.remove(&node);
                    is_roster_stale = true;
                }
                Action::Kill(node) => self.change_host(node, |host, _| host.kill()),
                Action::Restart { node, disk } => self.restart(node, disk),
                Action::Pause(node) => self.change_host(node, |host, _| host.pause()),
                Action::Resume(node) => self.change_host(node, Host::resume),
                Action::DiskFull { node, full } => {
                    self.change_host(node, |host, _| host.change_disk(|disk| disk.full = full))
                }
                Action::ClockStep { node, by_ns } => {
                    self.change_host(node, |host, _| host.machine.clock.step_wall(by_ns, host.machine.now_ns))
                }
                Action::Post { post, fault } => self.apply_to_post(post, fault),
            }
        }
        if is_roster_stale {
            let mut notary = self.notary.take().map_or_else(|| Notary::found(&self.roster), Ok).expect(VALID);
            notary.follow(&self.venue.roster_of(self.members.values().cloned())).expect(VALID);
            self.set_roster(notary.roster());
            self.notary = Some(notary);
        }
        joiners.into_iter().for_each(|node| self.restart(node, Disk::Kept));
    }

    fn restart(&mut self, node: NodeId, disk: Disk) {
        let (starter, now_ns) = (self.starter(), self.now_ns());
        let tape = self.tape.as_mut().expect("no turn is under way");
        tape.handle_start(node);
        match disk {
            Disk::Kept => {}
            Disk::RolledBack { by_ns } => {
                tape.roll_back(node, Instant::from_nanos(now_ns.saturating_sub(by_ns)))
            }
            Disk::Wiped => tape.roll_back(node, Instant::ZERO),
        }
        self.change_host(node, |host, _| {
            host.kill();
            host.swap_disk(disk);
            starter.start(host);
        });
    }

    pub fn spoil_reads(&mut self, node: NodeId, fault: ReadFault) {
        self.change_host(node, |host, _| host.change_disk(|disk| disk.suffer(fault)));
    }

    /// The node holds this key from its next start.
    pub fn set_secret(&mut self, node: NodeId, secret: SecretKey) {
        self.secrets.insert(node, secret);
    }

    /// `node` gets no new roster, and starts on `old`, until [`Self::release_roster`].
    pub fn hold_roster(&mut self, node: NodeId, old: Arc<Roster>) {
        self.old_rosters.insert(node, old);
    }

    pub fn release_roster(&mut self, node: NodeId) {
        self.old_rosters.remove(&node);
        let roster = Arc::clone(&self.roster);
        self.change_host(node, |host, _| host.set_roster(&roster));
        self.hand_out_tape_terms();
    }

    /// Every node gets it at once, unless it is held on an old one.
    pub fn set_roster(&mut self, roster: Roster) {
        let roster = Arc::new(roster);
        self.roster = Arc::clone(&roster);
        let held = self.old_rosters.clone();
        self.change_hosts(|host, _| {
            if !held.contains_key(&host.machine.id()) {
                host.set_roster(&roster);
            }
        });
        self.hand_out_tape_terms();
    }
}
