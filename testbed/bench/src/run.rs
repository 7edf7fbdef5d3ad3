//! Sets the stage for each role, and runs it.

use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use evencast_client::{Endpoint, Target};
use evencast_config::{NodeConfig, SendPath, write_key, write_venue};
use evencast_netns::{Fanout, FrameRing, GATEWAY_MAC, HOST_MAC, HostLink, Namespace, Netlink, Spawner};
use evencast_sys::host::{NextHop, UdpSocket, clock};
use evencast_types::{Instant, Now};

use crate::capture::{self, Traffic};
use crate::cast::{Cast, LINK_MBIT_S};
use crate::figures::{Figures, Record};
use crate::peers::Peers;
use crate::script::{self, Script};
use crate::subject::{Booking, CONFIG_FILE, DISTANCES_FILE};
use crate::usage::Usage;
use crate::{Hostility, Options, Role, feed, floor, hostile, trader};

const RING_SLOTS: usize = 16_384;
/// Enough for every frame that a peer must answer.
const RING_SLOT_BYTES: usize = 384;
const QUEUED_CUES: usize = 20_000;
const MOST_SIGNED_PER_S: u32 = 20_000;
const CLIMBING_STEP: usize = 20_000;
const MOST_RATE: u32 = 200_000;
const MOST_SUBJECT_CORES: usize = 20;
const LONGEST_START: Duration = Duration::from_secs(90);
/// With the script's prelude, long enough for the subject to tell its peers its locality.
const SETTLING: Duration = Duration::from_millis(1500);
const SCRIPT_LEAD: Duration = Duration::from_millis(200);
const PLAIN_LOOPS: usize = 41;
/// About what a lone order's copy takes.
const PLAIN_BYTES: usize = 360;

/// This process keeps off the subject's cores, if there are enough to go round.
pub(crate) struct Cores {
    pub subject: Vec<usize>,
    pub feed: Vec<usize>,
    pub subscriber: Vec<usize>,
    colluders: Vec<usize>,
    rest: Vec<usize>,
}

impl Cores {
    fn share_out(all: &[usize], has_colluders: bool) -> Self {
        if all.len() < 6 {
            let [subject, feed, subscriber, colluders, rest] = [(); _].map(|()| all.to_vec());
            return Self { subject, feed, subscriber, colluders, rest };
        }
        let pinned = 2 + usize::from(has_colluders);
        let (subject, others) = all.split_at((all.len() - pinned - 1).min(MOST_SUBJECT_CORES));
        Self {
            subject: subject.into(),
            feed: others[..1].into(),
            subscriber: others[1..2].into(),
            colluders: others[2..3].into(),
            rest: others[pinned..].into(),
        }
    }
}

/// Runs each role, shows its figures to `report` as it ends, and writes them all to `node.json`.
/// `subject_command` starts a process that calls [`crate::subject::run`] on its last argument.
/// Call this before the process has a second thread.
pub fn run(
    options: &Options,
    subject_command: impl Fn() -> Command,
    mut report: impl FnMut(&Figures),
) -> anyhow::Result<Vec<Figures>> {
    let scratch = std::path::absolute(options.out.join(format!("scratch-{}", std::process::id())))?;
    std::fs::create_dir_all(&scratch).with_context(|| format!("cannot make {}", scratch.display()))?;
    evencast_netns::isolate()
        .context("cannot make a user namespace, which the benchmark needs for its private link")?;
    let cores = Cores::share_out(&evencast_netns::allowed_cores()?, !options.hostile.is_empty());
    evencast_netns::pin_thread(0, &cores.subject)?;
    let spawner = Spawner::start(&scratch)?;
    evencast_netns::pin_thread(0, &cores.rest)?;

    let mut all = Vec::new();
    let hostilities =
        options.hostile.iter().copied().map(Some).chain(options.hostile.is_empty().then_some(None));
    let runs =
        options.role.iter().flat_map(|&role| hostilities.clone().map(move |hostility| (role, hostility)));
    for (role, hostility) in runs {
        let climbs = options.climb && matches!(role, Role::Ordinary | Role::OrdinaryEven);
        for rate in (options.rate..=if climbs { MOST_RATE } else { options.rate }).step_by(CLIMBING_STEP) {
            let (number, mut command) = (all.len(), subject_command());
            let (dir, cores, spawner) = (&scratch.join(format!("{number}")), &cores, &spawner);
            command.arg(dir).env("EVENCAST_LOG", "error").stdout(Stdio::piped());
            let stage = Stage { options, number, role, rate, hostility, cores, spawner, dir };
            let figures = Namespace::create()?.run(|| stage.run(command))?;
            std::fs::remove_dir_all(dir)?;
            let figures = match figures {
                Err(error) if rate > options.rate => {
                    eprintln!("{} failed at {rate} orders/s: {error:#}", role.name());
                    break;
                }
                figures => figures?,
            };
            report(&figures);
            let keeps_up = figures.keeps_up();
            all.push(figures);
            if !keeps_up {
                break;
            }
        }
    }
    let json = serde_json::json!({ "version": 1, "options": options, "nodes": all });
    std::fs::write(options.out.join("node.json"), serde_json::to_string_pretty(&json)?)?;
    Ok(all)
}

struct Stage<'a> {
    options: &'a Options,
    number: usize,
    role: Role,
    rate: u32,
    hostility: Option<Hostility>,
    cores: &'a Cores,
    spawner: &'a Spawner,
    dir: &'a Path,
}

pub(crate) fn start_on<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    cores: &'scope [usize],
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'scope,
) -> ScopedJoinHandle<'scope, anyhow::Result<T>> {
    scope.spawn(move || {
        evencast_netns::pin_thread(0, cores)?;
        work()
    })
}

pub(crate) fn join<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Stage<'_> {
    fn run(&self, command: Command) -> anyhow::Result<Figures> {
        let cast = Cast::draw(self.options, self.role, self.rate)?;
        write_files(self.dir, &cast, |config| {
            // No release of an earlier wire has the option.
            config.spin = self.role == Role::Spinning && self.options.wire >= 5;
            config.sender.threads = self.options.threads;
            config.sender.path = if self.options.udp { SendPath::Udp } else { SendPath::Auto };
            config.api.listen.extend(self.unix_socket());
        })?;
        let address = *cast.venue.member(cast.subject).address.ip();
        let link = HostLink { address, prefix_len: 32, gateway: Ipv4Addr::new(192, 0, 2, 1) };
        let (host, hub_end) = evencast_netns::attach_host(
            &Netlink::open(&Namespace::current()?)?.with_queues(self.options.queues),
            "subject",
            link,
        )?;
        let mut rings =
            FrameRing::group_cut(self.cores.subject.len(), RING_SLOTS, Fanout::Core, RING_SLOT_BYTES)?;
        let peers = Peers::new(&cast, NextHop { link: hub_end.0, own_mac: GATEWAY_MAC, mac: HOST_MAC })?;
        let plain_loops = plain_loops(&cast, &host, &mut rings)?;

        let mut subject = self.spawner.spawn(&host, command)?;
        let mut told = subject.stdout.take().expect("it was piped");
        let (traffic, stop) = (Traffic::default(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            let bookings = scope.spawn(|| {
                std::iter::from_fn(|| Booking::read(&mut told).ok())
                    .inspect(|it| peers.note_booking(it))
                    .collect()
            });
            let captured =
                scope.spawn(|| capture::watch(&mut rings, &peers, cast.venue.founders, &traffic, &stop));
            scope.spawn(|| peers.keep_tape(&stop));
            let record = host.run(|| self.load(&cast, &peers, &traffic, &mut subject));
            let _ = subject.kill().and_then(|()| subject.wait());
            stop.store(true, Ordering::Relaxed);
            if let Some(Endpoint::Unix(path)) = self.unix_socket() {
                let _ = std::fs::remove_file(path);
            }
            let (bookings, captured): (Vec<_>, _) = (join(bookings), join(captured));
            let record = record??;
            if self.options.times {
                self.write_times(&cast, &record)?;
            }
            let figures = Figures::new(
                (self.role, self.rate),
                self.cores.subject.len(),
                &cast,
                &record,
                &bookings,
                &captured,
                &plain_loops,
            );
            if !self.options.floor || self.rate > self.options.rate {
                return Ok(figures);
            }
            let [from, to] = record.usage.each_ref().map(|it| it.at);
            let packets =
                Vec::from_iter(record.played.packets.iter().filter(|it| (from..to).contains(&it.due)));
            let floor = |spins| host.run(|| floor::time(&cast, &peers, &packets, self.cores, spins));
            Ok(Figures { floors: Some([floor(false)??, floor(true)??]), ..figures })
        })
    }

    /// The times are on the monotonic clock, so a profile or a trace of the scheduler can be laid beside them.
    fn write_times(&self, cast: &Cast, record: &Record) -> std::io::Result<()> {
        let row = |(readable, received): (Instant, Instant)| {
            format!("{},{}\n", readable.as_nanos(), received.as_nanos())
        };
        let rows: String = record.hand_overs(cast).map(row).collect();
        let path = self.options.out.join(format!("hand-overs-{}.csv", self.number));
        std::fs::write(path, "readable_ns,received_ns\n".to_owned() + &rows)
    }

    /// Its name is short whatever `--out` is, since a socket's may have only 107 bytes.
    fn unix_socket(&self) -> Option<Endpoint> {
        let name = format!("evencast-bench-{}-{}.sock", std::process::id(), self.number);
        (self.role == Role::Spinning).then(|| Endpoint::Unix(std::env::temp_dir().join(name)))
    }

    /// Runs inside the subject's namespace, where its API is.
    fn load(
        &self,
        cast: &Cast,
        peers: &Peers<'_>,
        traffic: &Traffic,
        subject: &mut Child,
    ) -> anyhow::Result<Record> {
        wait_until_ready(subject)?;
        // One core cannot sign a faster flow as it goes, so that script is signed beforehand.
        let (signing, queued) = match self.rate > MOST_SIGNED_PER_S {
            true => (script::signing_time(cast), QUEUED_CUES + 3 * cast.venue.orders.len()),
            false => (Duration::ZERO, QUEUED_CUES),
        };
        let (start, (cue, cues), clerks) =
            (OnceLock::<Now>::new(), sync_channel(queued), peers.clerks.as_ref());
        let begin = || {
            *start.get_or_init(|| {
                let now = clock::now();
                let lead = SCRIPT_LEAD + signing + script::prelude(cast);
                Now { mono: now.mono + lead, wall: now.wall + lead }
            })
        };
        std::thread::scope(|scope| {
            scope.spawn(move || Script::write(cast, clerks, begin, &cue));
            let start = start.wait().mono;
            let [from, to] =
                [cast.measured_ns.start, cast.measured_ns.end].map(|ns| start + Duration::from_nanos(ns));
            let played = start_on(scope, &self.cores.feed, move || Ok(feed::play(&cues, cast, peers)));
            let attack = self.hostility.map(|hostility| {
                start_on(scope, &self.cores.colluders, move || {
                    Ok((hostility, hostile::attack(hostility, cast, peers, start, to)))
                })
            });
            let way = (Target::new(self.unix_socket().unwrap_or_default()), self.role == Role::Spinning);
            let received =
                start_on(scope, &self.cores.subscriber, move || trader::subscribe(cast, clerks, way, to));
            let submitted = scope.spawn(move || trader::publish(cast, start));
            let [before, after] = [from, to].map(|at| {
                clock::sleep_until(at);
                Usage::read(subject.id(), peers, traffic)
            });
            let (received, submitted) = (join(received)?, join(submitted)?);
            Ok(Record {
                usage: [before?, after?],
                played: join(played)?,
                hostile: attack.map(join).transpose()?,
                taped: trader::read_tape(
                    cast,
                    received.at.iter().filter(|&&at| at != Instant::NEVER).count(),
                )?,
                received,
                submitted,
                status: trader::status()?,
            })
        })
    }
}

pub(crate) fn write_files(dir: &Path, cast: &Cast, edit: impl FnOnce(&mut NodeConfig)) -> anyhow::Result<()> {
    std::fs::create_dir(dir)?;
    let mut config = NodeConfig::new(dir.join("key"), dir.join("venue.toml"), dir.join("data"));
    config.sender.link_mbit_s = Some(LINK_MBIT_S);
    edit(&mut config);
    write_key(&config.key_file, &cast.venue.secret(cast.subject))?;
    write_venue(&config.venue_file, &cast.roster)?;
    config.write(&dir.join(CONFIG_FILE))?;
    Ok(std::fs::write(dir.join(DISTANCES_FILE), serde_json::to_vec(&cast.one_way_ns)?)?)
}

pub(crate) fn wait_until_ready(subject: &mut Child) -> anyhow::Result<()> {
    let deadline = clock::mono() + LONGEST_START;
    loop {
        std::thread::sleep(Duration::from_millis(100));
        if let Some(exit) = subject.try_wait()? {
            bail!("the node ended at its start, with {exit}");
        }
        let status = trader::status();
        if status.as_ref().is_ok_and(|it| it.health.refusal.is_none() && it.peers_up + 1 == it.members) {
            std::thread::sleep(SETTLING);
            return Ok(());
        }
        ensure!(clock::mono() < deadline, "the node did not become ready: {status:?}");
    }
}

/// The yardstick: one thread's `sendmmsg` loop over the crowd, with nothing to seal, from the same
/// host and timed by the same rings. Returns each loop's time from its first packet to its last.
fn plain_loops(cast: &Cast, host: &Namespace, rings: &mut [FrameRing]) -> anyhow::Result<Vec<Duration>> {
    let socket = host.run(|| UdpSocket::bind(cast.venue.member(cast.subject).address))??;
    let crowd: Vec<_> = cast.crowd.iter().map(|&id| cast.venue.member(id).address).collect();
    let one_loop = |_| {
        let clocks = clock::now();
        socket.send(crowd.iter().map(|&to| (to, &[0; PLAIN_BYTES][..])));
        let (mut first, mut last) = (Instant::NEVER, Instant::ZERO);
        for ring in &mut *rings {
            while let Some(left) = ring.next(|frame| capture::left_at(&frame, clocks)) {
                (first, last) = (first.min(left), last.max(left));
            }
        }
        last - first
    };
    Ok((0..PLAIN_LOOPS).map(one_loop).collect())
}
