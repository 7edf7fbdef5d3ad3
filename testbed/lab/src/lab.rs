//! A running lab: its hub, its hosts and their processes, and all that can be done to them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use evencast_client::Target;
use evencast_config::write_chain;
use evencast_netns::{self as sys, HostLink, Inlet, Namespace, Netlink, Spawner};
use evencast_types::{NodeId, Roster};
use evencast_world::{Action, Disk, Notary, Venue};

use crate::clock::Clock;
use crate::cores::{Cores, Couriers, Pace};
use crate::directory::{self, ListedNode, Listing};
use crate::files::Files;
use crate::host::Cue;
use crate::hosted::Hosted;
use crate::hub::{Attachment, CaptureFeed, Hub, Record};
use crate::machines::{Machines, Underway};
use crate::member::Member;
use crate::reckon::subject;
use crate::run::{Patience, Progress, Recording};
use crate::sample::Sample;
use crate::script::{Cast, Script};
use crate::times::Times;
use crate::timesheet::Timesheet;
use crate::traders::Traders;

/// Each host takes a namespace, a pipe to its process, perhaps an inlet, and up to two clients' sockets.
const DESCRIPTORS_PER_NODE: u64 = 5;
const SPARE_DESCRIPTORS: u64 = 256;
/// A daemon would start a sending thread for each core, as if it had the machine to itself. One sends, and the
/// other takes over when the first is stalled.
const SENDERS_ON_SHARED_MACHINE: u32 = 2;
/// Hosts' wall clocks are kept this close to the common clock.
const WALL_SKEW_NS: u64 = 20_000;

/// Proof that this process has left the machine's network. See [`enter`].
#[derive(Clone, Copy, Debug)]
pub struct Entered(());

#[derive(Debug, thiserror::Error)]
#[error("the lab needs user namespaces, and this machine refuses to make one: {0}")]
pub struct Unavailable(std::io::Error);

/// Cuts this process off from the machine's network, for good. Call it before starting any thread.
pub fn enter() -> Result<Entered, Unavailable> {
    // Some systems allow the user namespace but give it no rights, which shows at the first use.
    sys::isolate().and_then(|()| Namespace::create()).map(|_| Entered(())).map_err(Unavailable)
}

#[derive(Clone)]
pub struct Setup {
    pub script: Script,
    pub pace: Pace,
    /// A program and its arguments, to run on every host in place of the daemon. It is given
    /// `--config FILE`, and must serve the client protocol.
    pub peer: Option<Vec<OsString>>,
    /// With none, the lab makes one of its own. Either way it is removed at the end.
    pub directory: Option<PathBuf>,
    /// Where a run keeps its converged estimates, and finds those of the last.
    pub state: Option<PathBuf>,
    /// The script's options must seat the hosts in as many districts.
    pub machines: Arc<Machines>,
    /// The daemons keep to this many cores, which nothing else of the lab uses.
    pub daemon_cores: Option<usize>,
    /// Threads that hand packets to hosts. With none, the number follows the cores.
    pub couriers: Option<usize>,
    /// What the daemons are told of their links. The model's links stay as they are.
    pub link_mbit_s: Option<u32>,
    pub recording: Option<Recording>,
    /// Only one honest node in so many is timed.
    pub sample: usize,
    /// Where the first machine writes how the run spent its time. All machines must give one, or none.
    pub timesheet: Option<PathBuf>,
    /// Which of its twin runs this is.
    pub run: u8,
}

impl Setup {
    pub fn new(script: Script) -> Self {
        let machines = Arc::new(Machines::alone());
        Self {
            script,
            pace: Pace::Exact,
            peer: None,
            directory: None,
            state: None,
            machines,
            couriers: None,
            daemon_cores: None,
            link_mbit_s: None,
            recording: None,
            sample: 1,
            timesheet: None,
            run: 0,
        }
    }
}

/// Dropping it ends every process and removes every file, and so does the death of this process.
pub struct Lab {
    cast: Cast,
    clock: Clock,
    pub(crate) peer: Option<Vec<OsString>>,
    pub(crate) files: Files,
    pub(crate) machines: Arc<Machines>,
    pub(crate) hosted: Hosted,
    pub(crate) sample: Sample,
    pub(crate) run: u8,
    pub(crate) timesheet: Option<Timesheet>,
    pub(crate) returned_to: Option<Underway>,
    /// It came back, and found its nodes' disks.
    pub(crate) kept_disks: bool,
    /// Those of this machine.
    members: BTreeMap<NodeId, Member>,
    /// By id: who is in the venue file.
    pub(crate) listed: Vec<bool>,
    /// Present from the first join or leave.
    notary: Option<Notary>,
    wall_skew_ns: i64,
    spawner: Spawner,
    pub(crate) cores: Cores,
    hub: Option<Hub>,
    /// The hub keeps copies of datagrams only while somebody holds these.
    feeds: Vec<CaptureFeed>,
    _hub_namespace: Namespace,
    _lock: File,
}

impl Lab {
    /// Builds the network and starts the founders, without waiting for them. The hosts run this same
    /// executable, which must answer `lab host` with [`crate::run_host`].
    pub fn start(entered: Entered, setup: Setup) -> anyhow::Result<Self> {
        Self::start_without(entered, setup, |_| None)
    }

    /// As `start`, but the node that `joiner` picks is neither listed nor started.
    pub fn start_without(
        entered: Entered,
        setup: Setup,
        joiner: impl Fn(&Venue) -> Option<NodeId>,
    ) -> anyhow::Result<Self> {
        let mut lab = Self::build(entered, setup)?;
        joiner(lab.venue()).into_iter().for_each(|node| lab.listed[node.index()] = false);
        lab.feeds.clear();
        lab.start_founders()?;
        Ok(lab)
    }

    pub(crate) fn build(_: Entered, setup: Setup) -> anyhow::Result<Self> {
        let (mut cast, machines) = (setup.script.cast()?, setup.machines);
        ensure!(setup.peer.is_none() || cast.venue.posts.is_empty(), "another program has no posts");
        if machines.count() == 1 {
            cast.venue.machines.fill(0);
        }
        let hosted = Hosted::new(&cast.venue, machines.place());
        let sample = Sample::of(&cast.venue, setup.sample);
        let returned_to = machines.returned_to().filter(|underway| underway.run == setup.run);
        let (nodes, allowed) = (hosted.len(), sys::descriptor_limit()?);
        let needed = hosted.hosts().count() as u64 * DESCRIPTORS_PER_NODE + SPARE_DESCRIPTORS;
        ensure!(
            needed <= allowed,
            "{nodes} nodes need {needed} open files, and `ulimit -Hn` allows {allowed}"
        );

        let is_load_known = setup.peer.is_none() && cast.coalition.is_none();
        let reads_per_s = (cast.venue.orders.len() * nodes) as f64 * 1e9 / cast.venue.duration_ns as f64;
        let for_load = Couriers::ForReads(if is_load_known { reads_per_s } else { f64::INFINITY });
        let couriers = setup.couriers.map_or(for_load, Couriers::Exactly);
        let mut cores = Cores::share(setup.pace, machines.turn_on_computer(), couriers)?;
        setup.daemon_cores.map_or(Ok(()), |count| cores.set_apart(count))?;
        cores.is_flat = machines.count() > 1;
        let files = Files::new(std::path::absolute(setup.directory.unwrap_or_else(fresh_directory))?);
        let (lock, kept_disks) = directory::claim(files.root(), returned_to.is_some())?;
        let spawner = cores.on_nodes(|| {
            cores.keep_daemons_below_hub(nodes, machines.count() > 1 && machines.turn_on_computer().1 == 1);
            Spawner::start(files.root())
        });
        let spawner = spawner.context("starting the lab's keeper")?;
        std::fs::write(files.script(), serde_json::to_vec(&setup.script)?)?;

        let hub_namespace = Namespace::create().context("making the hub's namespace")?;
        let netlink = Netlink::open(&hub_namespace)?;
        let wall_skew_ns = machines.wall_skew_ns();
        let threads = (machines.count() > 1).then_some(SENDERS_ON_SHARED_MACHINE);
        let sender =
            evencast_config::SenderConfig { threads, link_mbit_s: setup.link_mbit_s, ..Default::default() };
        let (mut members, mut attachments) = (BTreeMap::new(), Vec::new());
        for node in hosted.hosts() {
            let (network, venue) = (&cast.venue.network, &cast.venue);
            let (address, subnet) = (network.host(node.into()).address, network.subnet_of(node.into()));
            let host = HostLink { address, prefix_len: subnet.prefix.prefix_len(), gateway: subnet.gateway };
            let attached = sys::attach_host(&netlink, &format!("host{node}"), host);
            let (namespace, link) = attached.with_context(|| format!("making the host of node {node}"))?;
            let post = venue.post_at(node);
            let colluder =
                cast.coalition.as_ref().filter(|_| post.is_none()).and_then(|coalition| coalition.host(node));
            let is_timed = sample.is_timed(node);
            let inlet =
                (setup.pace == Pace::Stamped || !is_timed).then(|| Inlet::open(&namespace)).transpose()?;
            attachments.push(Attachment { link, inlet, is_timed, colluder });
            let wall_step_ns = wall_skew_ns + venue.kept_clock_error_ns(node.into()).unwrap_or(0);
            let withholds = cast.coalition.is_some() && venue.traitors().contains(&venue.principal(node));
            let cue = Cue { attacking: None, wall_step_ns, disk_full: false, withholds };
            members.insert(node, Member::new(namespace, cue));
            let own = network.host(node.into()).socket();
            match post {
                Some(post) => files.write_post(venue, post)?,
                None => files
                    .write_node(
                        node,
                        &venue.secret(node),
                        Some(own).filter(|own| cast.member(node).address != *own),
                        (nodes, sender),
                    )
                    .and_then(|()| files.write_fleet(venue, node))?,
            }
        }

        let clock = machines.clock(match returned_to {
            Some(underway) => underway.origin_ns,
            None => machines.agree((), |_| sys::monotonic_ns())?,
        });
        let (hub, feeds) =
            Hub::start(&hub_namespace, (&cast.venue, &hosted), attachments, (&machines, clock), &cores)
                .context("starting the hub")?;
        let timesheet = cores.on_nodes(|| setup.timesheet.map(Timesheet::start).transpose())?;
        Ok(Self {
            timesheet,
            listed: cast.venue.ids().map(|node| node.index() < cast.venue.founders).collect(),
            notary: None,
            cast,
            clock,
            machines,
            hosted,
            sample,
            run: setup.run,
            returned_to,
            kept_disks,
            wall_skew_ns,
            peer: setup.peer,
            files,
            members,
            spawner,
            cores,
            hub: Some(hub),
            feeds,
            _hub_namespace: hub_namespace,
            _lock: lock,
        })
    }

    pub(crate) fn take_feeds(&mut self) -> Vec<CaptureFeed> {
        std::mem::take(&mut self.feeds)
    }

    pub(crate) fn start_founders(&mut self) -> anyhow::Result<()> {
        self.files.write_venue(&self.listed_roster())?;
        let founders = self.hosted.hosts().filter(|node| self.listed.get(node.index()) != Some(&false));
        Vec::from_iter(founders).into_iter().try_for_each(|node| self.spawn(node))
    }

    pub fn cast(&self) -> &Cast {
        &self.cast
    }

    /// As it was at the start.
    pub fn venue(&self) -> &Venue {
        &self.cast.venue
    }

    pub fn clock(&self) -> Clock {
        self.clock
    }

    pub fn directory(&self) -> &Path {
        self.files.root()
    }

    /// How a client in this process, or any other, reaches a node.
    pub fn target(&self, node: NodeId) -> Target {
        Target::new(self.files.endpoint(node))
    }

    /// A node's data directory, which may be damaged at will while the node is down.
    pub fn disk(&self, node: NodeId) -> PathBuf {
        self.files.disk(node)
    }

    /// The last lines that a node wrote to its standard error.
    pub fn log_tail(&self, node: NodeId) -> String {
        self.files.log_tail(node)
    }

    pub(crate) fn is_listed(&self, node: NodeId) -> bool {
        self.listed.get(node.index()) == Some(&true)
    }

    /// On this machine.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|member| member.process().is_some())
    }

    /// Over all of a node's processes so far, with their time in the kernel.
    pub fn cpu_time(&self, node: NodeId) -> Duration {
        self.members[&node].cpu_time()
    }

    pub fn resident_bytes(&self, node: NodeId) -> Option<u64> {
        self.members[&node].resident_bytes()
    }

    /// Fails if any node has ended without being told to, and says what it last wrote.
    pub fn check(&mut self) -> anyhow::Result<()> {
        self.machines.check()?;
        self.keep_wall_clocks();
        for (&node, member) in &mut self.members {
            if let Some(status) = member.take_exit() {
                bail!(
                    "node {node} stopped by itself ({status}). It last wrote:\n{}",
                    self.files.log_tail(node)
                );
            }
        }
        Ok(())
    }

    /// Hosts on different machines agree on the time of day, as well-kept clocks would.
    fn keep_wall_clocks(&mut self) {
        let drift_ns = self.machines.wall_skew_ns() - self.wall_skew_ns;
        if drift_ns.unsigned_abs() > WALL_SKEW_NS {
            self.wall_skew_ns += drift_ns;
            self.hosted.hosts().for_each(|node| self.cue(node, |cue| cue.wall_step_ns += drift_ns));
        }
    }

    /// Waits until every honest founder takes orders and says that it is fair, and every other answers. A node takes
    /// orders while the tape stands still, so it then waits for a while until they all keep up too.
    pub fn await_ready(&mut self, limit: Duration, progress: &dyn Fn(Progress)) -> anyhow::Result<()> {
        let patience = Patience { settle: Duration::ZERO, start_limit: limit, start_anyway: false };
        let traders = self.attend_idly()?;
        crate::warm_up::await_ready(self, &traders.book, patience, progress)?;
        crate::warm_up::await_tape(self, &traders.book)
    }

    fn attend_idly(&self) -> std::io::Result<Traders> {
        let (orders, colludes) = (Vec::new().into(), self.venue().colludes.clone());
        let traders =
            Traders::start(self.clock, orders, colludes, Times::new(&self.hosted, 0, Default::default()), 1)?;
        self.hosted.nodes().for_each(|node| traders.attend(node, self.target(node), false, None));
        Ok(traders)
    }

    /// Copies a node's disk as it is now. A later restart with [`Disk::RolledBack`] starts from the copy.
    pub fn back_up_disk(&self, node: NodeId) -> anyhow::Result<()> {
        self.files.back_up_disk(node).with_context(|| format!("copying the disk of node {node}"))
    }

    /// Does it now. A kill is a kill -9, and a restart begins with one if the node is running. Each
    /// machine does its own part.
    pub fn apply(&mut self, action: &Action) -> anyhow::Result<()> {
        let is_elsewhere = subject(action).is_some_and(|node| !self.hosted.has(node));
        match *action {
            Action::Join(node) if is_elsewhere => self.list(node, true)?,
            Action::Leave(node) if is_elsewhere => self.list(node, false)?,
            _ if is_elsewhere => {}
            Action::Network(ref change) => self.hub().change(change.clone()),
            Action::Attack(ref attack) => {
                self.cast.coalition.iter().for_each(|coalition| coalition.set_active(attack.is_some()));
                self.hosted
                    .nodes()
                    .for_each(|node| self.cue(node, |cue| cue.attacking = Some(attack.is_some())));
            }
            Action::Join(node) => {
                self.list(node, true)?;
                self.spawn(node)?;
            }
            Action::Leave(node) => {
                self.member(node).kill();
                self.list(node, false)?;
            }
            Action::Kill(node) => self.member(node).kill(),
            Action::Restart { node, disk } => {
                self.member(node).kill();
                match disk {
                    Disk::Kept => {}
                    Disk::Wiped => self.files.wipe_disk(node)?,
                    Disk::RolledBack { .. } => self.files.roll_back_disk(node)?,
                }
                self.spawn(node)?;
            }
            Action::Pause(node) => self.members[&node].process().map_or(Ok(()), sys::pause)?,
            Action::Resume(node) => self.members[&node].process().map_or(Ok(()), sys::resume)?,
            Action::DiskFull { node, full } => self.cue(node, |cue| cue.disk_full = full),
            Action::ClockStep { node, by_ns } => self.cue(node, |cue| cue.wall_step_ns += by_ns),
            Action::Post { post, fault } => self.apply_to_post(post, fault)?,
        }
        Ok(())
    }

    /// Writes `lab.json`, by which `evencast lab exec` finds the hosts.
    pub fn publish_listing(&self) -> anyhow::Result<Listing> {
        let network = &self.venue().network;
        let listed = |node: NodeId| {
            let member = self.cast.member(node);
            ListedNode {
                id: node,
                name: member.name,
                city: network.city_name(network.city_of(node.into())).into(),
                address: member.address,
                colluder: self.venue().colludes[node.index()],
                api: self.files.endpoint(node),
                config: self.files.config(node),
                namespace: self.members[&node].namespace.descriptor(),
            }
        };
        let listing = Listing::new(self.cast.venue.ids().map(listed).collect());
        listing.write(self.directory())?;
        Ok(listing)
    }

    /// Every node checks a batch's signature at the same instant, which here fills every core for a
    /// millisecond. In production that delays no sender, since each node has a machine to itself. So the
    /// threads that do it are made to give way. Each call sees to those that have started since the last.
    pub(crate) fn favour_senders(&mut self) {
        let daemons = self.members.values_mut().take(self.hosted.len()).filter(|_| self.peer.is_none());
        for (place, threads) in daemons.map(Member::take_threads).enumerate() {
            threads.iter().for_each(|(thread, name)| self.cores.seat(place, *thread, name));
        }
    }

    pub(crate) fn hub(&self) -> &Hub {
        self.hub.as_ref().expect("nothing uses the hub once it has been stopped")
    }

    pub(crate) fn stop(&mut self) -> Record {
        self.kill_all();
        self.hub.take().expect("a lab is stopped once").stop()
    }

    fn kill_all(&mut self) {
        self.members.values_mut().for_each(Member::signal_kill);
        self.members.values_mut().for_each(Member::kill);
    }

    pub(crate) fn member(&mut self, node: NodeId) -> &mut Member {
        self.members.get_mut(&node).expect("the node is on this machine")
    }

    pub(crate) fn cue(&mut self, node: NodeId, change: impl FnOnce(&mut Cue)) {
        let member = self.member(node);
        change(&mut member.cue);
        member.tell();
    }

    /// The nodes notice that the venue file has changed, as they do in production.
    fn list(&mut self, node: NodeId, listed: bool) -> anyhow::Result<()> {
        let mut notary = self.notary.take().map_or_else(|| Notary::found(&self.listed_roster()), Ok)?;
        self.listed[node.index()] = listed;
        notary.follow(&self.listed_roster())?;
        Ok(write_chain(&self.files.venue(), self.notary.insert(notary).chain())?)
    }

    fn listed_roster(&self) -> Roster {
        self.cast.roster(self.cast.venue.ids().filter(|node| self.listed[node.index()]))
    }

    pub(crate) fn spawn(&mut self, node: NodeId) -> anyhow::Result<()> {
        let mut command = match self.peer.as_deref() {
            // Only this program can play a colluder.
            Some([program, arguments @ ..])
                if self.cast.coalition.is_none() || !self.venue().colludes[node.index()] =>
            {
                let mut command = Command::new(program);
                command.args(arguments).arg("--config").arg(self.files.config(node)).stdin(Stdio::null());
                command
            }
            _ => self.host_command(node),
        };
        let log = File::options().create(true).append(true).open(self.files.log(node))?;
        command.stdout(Stdio::null()).stderr(log).env_remove("NOTIFY_SOCKET");
        let program = command.get_program().to_owned();
        let process = self.spawner.spawn(&self.members[&node].namespace, command);
        let process = process.with_context(|| format!("starting {} as node {node}", program.display()))?;
        if let Some(timesheet) = &self.timesheet {
            timesheet.follow(process.id());
        }
        self.member(node).adopt(process);
        Ok(())
    }

    fn host_command(&self, node: NodeId) -> Command {
        use std::os::unix::process::CommandExt;
        // This name still works if the file is replaced while the lab runs.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("evencast").args(["lab", "host"]).arg(self.directory()).arg(node.to_string());
        if self.cast.coalition.is_some() && self.venue().colludes.get(node.index()) == Some(&true) {
            command.arg("--colludes");
        }
        command.stdin(Stdio::piped());
        command
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.kill_all();
        // The keeper would do this too, but only after this process may have ended.
        let _ = std::fs::remove_dir_all(self.directory());
    }
}

fn fresh_directory() -> PathBuf {
    static LABS: AtomicU32 = AtomicU32::new(0);
    let count = LABS.fetch_add(1, Ordering::Relaxed);
    std::env::temp_dir().join(format!("evencast-run-{}-{count}", std::process::id()))
}
