//! A running lab: its hub, its hosts and their processes, and all that can be done to them.

use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use evencast_client::Target;
use evencast_netns::{self as sys, HostLink, Namespace, Netlink, Spawner};
use evencast_node::status::Status;
use evencast_types::NodeId;
use evencast_world::{Action, Disk, Venue};

use crate::accounts;
use crate::clock::Clock;
use crate::cores::{Cores, Pace};
use crate::directory::{self, ListedNode, Listing};
use crate::files::Files;
use crate::host::Cue;
use crate::hub::{Attachment, CaptureFeed, Hub, Record};
use crate::member::Member;
use crate::run::Progress;
use crate::script::{Cast, Script};
use crate::times::Times;
use crate::traders::Traders;

/// Each host takes a namespace, a pipe to its process and up to two clients' sockets.
const DESCRIPTORS_PER_NODE: u64 = 4;
const SPARE_DESCRIPTORS: u64 = 256;
/// Counting each direction, so the first wave is 1,000 nodes.
const PAIRS_PER_WAVE: usize = 1_000_000;
const WATCHED_PER_WAVE: usize = 8;
const LONGEST_WAVE: Duration = Duration::from_secs(60);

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
}

impl Setup {
    pub fn new(script: Script) -> Self {
        Self { script, pace: Pace::Exact, peer: None, directory: None }
    }
}

/// Dropping it ends every process and removes every file, and so does the death of this process.
pub struct Lab {
    cast: Cast,
    clock: Clock,
    pub(crate) peer: Option<Vec<OsString>>,
    files: Files,
    members: Vec<Member>,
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
        let mut lab = Self::build(entered, setup)?;
        lab.feeds.clear();
        lab.start_founders()?;
        Ok(lab)
    }

    pub(crate) fn build(_: Entered, setup: Setup) -> anyhow::Result<Self> {
        let cast = setup.script.cast()?;
        let (nodes, allowed) = (cast.venue.ids().count(), sys::descriptor_limit()?);
        let needed = nodes as u64 * DESCRIPTORS_PER_NODE + SPARE_DESCRIPTORS;
        ensure!(
            needed <= allowed,
            "{nodes} nodes need {needed} open files, and `ulimit -Hn` allows {allowed}"
        );

        let cores = Cores::share(setup.pace)?;
        let files = Files::new(std::path::absolute(setup.directory.unwrap_or_else(fresh_directory))?);
        let lock = directory::claim(files.root())?;
        let spawner = cores.on_nodes(|| Spawner::start(files.root())).context("starting the lab's keeper")?;
        std::fs::write(files.script(), serde_json::to_vec(&setup.script)?)?;

        let hub_namespace = Namespace::create().context("making the hub's namespace")?;
        let netlink = Netlink::open(&hub_namespace)?;
        let cue = Cue { attacking: None, wall_step_ns: 0, disk_full: false };
        let (mut members, mut attachments) = (Vec::new(), Vec::new());
        for node in cast.venue.ids() {
            let (network, venue) = (&cast.venue.network, &cast.venue);
            let (address, subnet) = (network.host(node.into()).address, network.subnet_of(node.into()));
            let host = HostLink { address, prefix_len: subnet.prefix.prefix_len(), gateway: subnet.gateway };
            let attached = sys::attach_host(&netlink, &format!("host{node}"), host);
            let (namespace, link) = attached.with_context(|| format!("making the host of node {node}"))?;
            let colluder = cast.coalition.as_ref().and_then(|coalition| coalition.host(node));
            attachments.push(Attachment { link, colludes: venue.colludes[node.index()], colluder });
            members.push(Member::new(namespace, cue));
            files.write_node(node, &venue.secret(node), nodes)?;
        }

        let clock = Clock::start();
        let (hub, feeds) = Hub::start(&hub_namespace, cast.venue.network.clone(), attachments, clock, &cores)
            .context("starting the hub")?;
        Ok(Self {
            cast,
            clock,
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

    /// A large venue grows in waves, through its roster. Started all at once, its nodes would greet each
    /// other faster than one machine can carry, and then spend it on asking again.
    pub(crate) fn start_founders(&mut self) -> anyhow::Result<()> {
        let (founders, mut started) = (self.venue().founders, 0);
        while started < founders {
            let most =
                if self.peer.is_some() { founders } else { (started * started + PAIRS_PER_WAVE).isqrt() };
            let wave: Vec<_> = self.venue().ids().take(most.min(founders)).skip(started).collect();
            started += wave.len();
            wave.iter().for_each(|node| self.members[node.index()].listed = true);
            self.write_venue()?;
            wave.iter().try_for_each(|&node| self.spawn(node))?;
            if started < founders {
                self.await_greetings(&wave)?;
            }
        }
        Ok(())
    }

    fn await_greetings(&mut self, wave: &[NodeId]) -> anyhow::Result<()> {
        let give_up = Instant::now() + LONGEST_WAVE;
        let has_met_most = |status: Status| status.peers_up * 100 >= status.members * 97;
        for &node in wave.iter().rev().step_by(wave.len().div_ceil(WATCHED_PER_WAVE)) {
            while Instant::now() < give_up && !accounts::get(self, node, "/status").is_some_and(has_met_most)
            {
                std::thread::sleep(Duration::from_millis(250));
                self.check()?;
            }
        }
        Ok(())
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

    pub fn is_running(&self, node: NodeId) -> bool {
        self.members[node.index()].process().is_some()
    }

    /// Over all of a node's processes so far, with their time in the kernel.
    pub fn cpu_time(&self, node: NodeId) -> Duration {
        self.members[node.index()].cpu_time()
    }

    pub fn resident_bytes(&self, node: NodeId) -> Option<u64> {
        self.members[node.index()].resident_bytes()
    }

    /// Fails if any node has ended without being told to, and says what it last wrote.
    pub fn check(&mut self) -> anyhow::Result<()> {
        for (node, member) in self.cast.venue.ids().zip(&mut self.members) {
            if let Some(status) = member.take_exit() {
                bail!(
                    "node {node} stopped by itself ({status}). It last wrote:\n{}",
                    self.files.log_tail(node)
                );
            }
        }
        Ok(())
    }

    /// Waits until every honest founder takes orders and says that it is fair, and every other answers.
    pub fn await_ready(&mut self, limit: Duration, progress: &dyn Fn(Progress)) -> anyhow::Result<()> {
        let (orders, colludes) = (Vec::new().into(), self.venue().colludes.clone());
        let traders = Traders::start(self.clock, orders, colludes, Times::new(0, 0, Default::default()), 1)?;
        self.cast.venue.ids().for_each(|node| traders.attend(node, self.target(node), false));
        crate::run::await_ready(self, &traders.book, limit, progress)
    }

    /// Copies a node's disk as it is now. A later restart with [`Disk::RolledBack`] starts from the copy.
    pub fn back_up_disk(&self, node: NodeId) -> anyhow::Result<()> {
        self.files.back_up_disk(node).with_context(|| format!("copying the disk of node {node}"))
    }

    /// Does it now. A kill is a kill -9, and a restart begins with one if the node is running.
    pub fn apply(&mut self, action: &Action) -> anyhow::Result<()> {
        match *action {
            Action::Network(ref change) => self.hub().change(change.clone()),
            Action::Attack(ref attack) => {
                self.cast.coalition.iter().for_each(|coalition| coalition.set_active(attack.is_some()));
                self.cast
                    .venue
                    .ids()
                    .for_each(|node| self.cue(node, |cue| cue.attacking = Some(attack.is_some())));
            }
            Action::Join(node) => {
                self.list(node, true)?;
                self.spawn(node)?;
            }
            Action::Leave(node) => {
                self.members[node.index()].kill();
                self.list(node, false)?;
            }
            Action::Kill(node) => self.members[node.index()].kill(),
            Action::Restart { node, disk } => {
                self.members[node.index()].kill();
                match disk {
                    Disk::Kept => {}
                    Disk::Wiped => self.files.wipe_disk(node)?,
                    Disk::RolledBack { .. } => self.files.roll_back_disk(node)?,
                }
                self.spawn(node)?;
            }
            Action::Pause(node) => self.members[node.index()].process().map_or(Ok(()), sys::pause)?,
            Action::Resume(node) => self.members[node.index()].process().map_or(Ok(()), sys::resume)?,
            Action::DiskFull { node, full } => self.cue(node, |cue| cue.disk_full = full),
            Action::ClockStep { node, by_ns } => self.cue(node, |cue| cue.wall_step_ns += by_ns),
            Action::Post { .. } => anyhow::bail!("the lab runs no posts"),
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
                namespace: self.members[node.index()].namespace.descriptor(),
            }
        };
        let listing = Listing::new(self.cast.venue.ids().map(listed).collect());
        listing.write(self.directory())?;
        Ok(listing)
    }

    /// Every node checks a batch's signature at the same instant, which here fills every core for a
    /// millisecond. In production that delays no sender, since each node has a machine to itself. So the
    /// thread that does it is made to give way, in each daemon that has started since the last call.
    pub(crate) fn favour_senders(&mut self) {
        let daemons = self.members.iter_mut().filter(|_| self.peer.is_none());
        daemons.filter_map(Member::take_core_thread).for_each(|thread| self.cores.hold_back(thread));
    }

    pub(crate) fn hub(&self) -> &Hub {
        self.hub.as_ref().expect("nothing uses the hub once it has been stopped")
    }

    pub(crate) fn stop(&mut self) -> Record {
        self.kill_all();
        self.hub.take().expect("a lab is stopped once").stop()
    }

    fn kill_all(&mut self) {
        self.members.iter_mut().for_each(Member::signal_kill);
        self.members.iter_mut().for_each(Member::kill);
    }

    fn cue(&mut self, node: NodeId, change: impl FnOnce(&mut Cue)) {
        let member = &mut self.members[node.index()];
        change(&mut member.cue);
        member.tell();
    }

    /// The nodes notice that the venue file has changed, as they do in production.
    fn list(&mut self, node: NodeId, listed: bool) -> anyhow::Result<()> {
        self.members[node.index()].listed = listed;
        self.write_venue()
    }

    fn write_venue(&self) -> anyhow::Result<()> {
        let listed = self.cast.venue.ids().filter(|node| self.members[node.index()].listed);
        self.files.write_venue(&self.cast.roster(listed))
    }

    fn spawn(&mut self, node: NodeId) -> anyhow::Result<()> {
        let mut command = match self.peer.as_deref() {
            Some([program, arguments @ ..]) => {
                let mut command = Command::new(program);
                command.args(arguments).arg("--config").arg(self.files.config(node)).stdin(Stdio::null());
                command
            }
            _ => self.host_command(node),
        };
        let log = File::options().create(true).append(true).open(self.files.log(node))?;
        command.stdout(Stdio::null()).stderr(log).env_remove("NOTIFY_SOCKET");
        let (program, member) = (command.get_program().to_owned(), &mut self.members[node.index()]);
        let process = self.spawner.spawn(&member.namespace, command);
        member.adopt(process.with_context(|| format!("starting {} as node {node}", program.display()))?);
        Ok(())
    }

    fn host_command(&self, node: NodeId) -> Command {
        use std::os::unix::process::CommandExt;
        // This name still works if the file is replaced while the lab runs.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("evencast").args(["lab", "host"]).arg(self.directory()).arg(node.to_string());
        if self.cast.coalition.is_some() && self.venue().colludes[node.index()] {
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
