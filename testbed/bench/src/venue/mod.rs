//! Real clerks and members among thousands of played ones, which publish the whole flow.
//!
//! It times the tape, and not fairness. The real daemons publish no orders, and bodies come to them with no relays.

mod figures;
mod wire;

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use anyhow::{Context, ensure};
use evencast_config::SendPath;
use evencast_netns::{FrameRing, GATEWAY_MAC, HOST_MAC, HostLink, Namespace, Netlink, Spawner};
use evencast_sys::host::{NextHop, clock};
use evencast_types::{NodeId, Now};
use evencast_world::{Flow, RunOptions, Venue};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::cast::{Cast, Ensemble, WARM_UP};
use crate::peers::Peers;
use crate::run::{wait_until_ready, write_files};
use crate::script::{self, Script};
use crate::trader::{self, Taped};
use crate::usage::Usage;
use figures::Reading;
pub use figures::{Daemon, Figures};
use wire::Port;

const RING_SLOTS: usize = 16_384;
/// One thread plays the script to so many daemons, and another serves their links.
const PORTS_PER_THREAD: usize = 3;
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args, Clone, Debug, Serialize)]
pub struct Options {
    /// Where venue.json goes. The daemons' files are kept here while they run
    #[arg(long, value_name = "DIR", default_value = "evencast-bench")]
    #[serde(skip)]
    pub out: PathBuf,
    /// Real daemons that are clerks
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=31))]
    pub clerks: u16,
    /// Real daemons that are not
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(0..=64))]
    pub others: u16,
    /// Members of the venue, real and played
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u16).range(200..=20_000))]
    pub nodes: u16,
    /// Orders a second, over the whole venue
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=200_000))]
    pub rate: u32,
    #[arg(long, value_enum, default_value_t)]
    pub flow: Flow,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=200))]
    pub seconds: u16,
    /// Played members that take their blocks from each clerk
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(0..=256))]
    pub followers: u16,
    /// Played members that send their batches to the clerks alone. The others' peers have them half a second later
    #[arg(long, default_value_t = 0)]
    pub withholders: u16,
    /// Draws the network, the keys, the seats and the orders
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Another build of this program, to run as the daemons
    #[arg(long, value_name = "PATH")]
    pub program: Option<PathBuf>,
    /// The wire that the venue file names. An earlier release's program needs its own
    #[arg(long, default_value_t = evencast_types::WireSwitch::NEWEST.wire(), value_parser = clap::value_parser!(u8).range(4..=i64::from(evencast_types::WireSwitch::NEWEST.wire())))]
    pub wire: u8,
}

/// The real daemons, the clerks first, and the cast by which the script is written.
fn draw(options: &Options) -> anyhow::Result<(Vec<Cast>, Cast)> {
    let length = WARM_UP + Duration::from_secs(options.seconds.into());
    let mut venue = Venue::build(&RunOptions {
        nodes: options.nodes.into(),
        rate: options.rate.into(),
        seconds: length.as_secs_f64(),
        seed: options.seed,
        colluders: 0.0,
        flow: options.flow,
        wire: options.wire,
        ..RunOptions::default()
    })?;
    let (clerks, real) = (usize::from(options.clerks), usize::from(options.clerks + options.others));
    let quiet = venue.ids().filter(|id| venue.shares[id.index()] < 0.01);
    let count = real + usize::from(options.withholders);
    let mut drawn = quiet.choose_multiple(&mut ChaCha8Rng::seed_from_u64(options.seed), count);
    ensure!(drawn.len() == count, "the venue has too few members");
    let withholders = drawn.split_off(real);
    venue.orders.retain(|it| !drawn.contains(&it.publisher));
    for (order, index) in venue.orders.iter_mut().zip(0..) {
        order.index = index;
    }
    let (roster, chains) = (venue.roster().with_clerks(&drawn[..clerks]), Default::default());
    let (venue, ensemble) =
        (Arc::new(venue), Arc::new(Ensemble { real: drawn.clone(), withholders, chains }));
    let cast = |&id: &NodeId| Cast::around(venue.clone(), roster.clone(), id, length).among(ensemble.clone());
    Ok((drawn.iter().map(cast).collect(), cast(&drawn[0])))
}

/// As [`crate::run`].
pub fn run(options: &Options, subject_command: impl Fn() -> Command) -> anyhow::Result<Figures> {
    let scratch = std::path::absolute(options.out.join(format!("scratch-{}", std::process::id())))?;
    std::fs::create_dir_all(&scratch).with_context(|| format!("cannot make {}", scratch.display()))?;
    evencast_netns::isolate().context("cannot make a user namespace, which the benchmark needs")?;
    let spawner = Spawner::start(&scratch)?;
    let start = |host: &Namespace, cast: &Cast| {
        let (dir, mut command) = (scratch.join(cast.subject.0.to_string()), subject_command());
        write_files(&dir, cast, |config| {
            (config.sender.threads, config.sender.path) = (Some(1), SendPath::Udp)
        })?;
        command.arg(&dir).env("EVENCAST_LOG", "error").stdout(Stdio::null());
        Ok(spawner.spawn(host, command)?)
    };
    let figures = Namespace::create()?.run(|| stage(options, start));
    std::fs::remove_dir_all(&scratch)?;
    let figures = figures??;
    let json = serde_json::json!({ "version": 1, "options": options, "figures": figures });
    std::fs::write(options.out.join("venue.json"), serde_json::to_string_pretty(&json)?)?;
    Ok(figures)
}

fn stage(
    options: &Options,
    start: impl Fn(&Namespace, &Cast) -> anyhow::Result<Child>,
) -> anyhow::Result<Figures> {
    let ((casts, for_script), hub) = (draw(options)?, Netlink::open(&Namespace::current()?)?);
    let (mut ports, mut hosts, mut rings) = (Vec::new(), Vec::new(), Vec::new());
    for (at, cast) in casts.iter().enumerate() {
        let address = *cast.venue.member(cast.subject).address.ip();
        let link = HostLink { address, prefix_len: 32, gateway: Ipv4Addr::new(192, 0, 2, 1) };
        let (host, hub_end) = evencast_netns::attach_host(&hub, &format!("real{at}"), link)?;
        let peers = Peers::new(cast, NextHop { link: hub_end.0, own_mac: GATEWAY_MAC, mac: HOST_MAC })?;
        let (is_clerk, (sent, dropped)) = (at < options.clerks.into(), Default::default());
        ports.push(Port { cast, peers, is_clerk, sent, dropped });
        rings.push((at, FrameRing::open(Some(hub_end), RING_SLOTS)?));
        hosts.push(host);
    }
    let (stop, mut daemons) = (AtomicBool::new(false), Vec::new());
    let figures = std::thread::scope(|scope| {
        while !rings.is_empty() {
            let own = rings.split_off(rings.len().saturating_sub(PORTS_PER_THREAD));
            scope.spawn(|| wire::route(&ports, own, options.followers.into(), &stop));
        }
        let started = hosts
            .iter()
            .zip(&casts)
            .try_for_each(|(host, cast)| start(host, cast).map(|it| daemons.push(it)));
        let figures = started.and_then(|()| load(&for_script, &ports, &hosts, &mut daemons));
        for daemon in &mut daemons {
            let _ = daemon.kill().and_then(|()| daemon.wait());
        }
        stop.store(true, Ordering::Relaxed);
        figures
    })?;
    Ok(Figures { lost_here: ports.iter().map(|it| it.dropped.load(Ordering::Relaxed)).sum(), ..figures })
}

fn load(
    cast: &Cast,
    ports: &[Port<'_>],
    hosts: &[Namespace],
    daemons: &mut [Child],
) -> anyhow::Result<Figures> {
    std::thread::scope(|scope| {
        let each = hosts.iter().zip(&mut *daemons);
        let waits = Vec::from_iter(each.map(|(host, it)| scope.spawn(|| host.run(|| wait_until_ready(it))?)));
        waits.into_iter().try_for_each(|it| it.join().expect("no wait panics"))
    })?;
    let (now, orders) = (clock::now(), cast.venue.orders.len());
    let lead = Duration::from_secs(2) + script::signing_time(cast) + script::prelude(cast);
    let (start, (cue, cues)) = (Now { mono: now.mono + lead, wall: now.wall + lead }, sync_channel(1024));
    let cues: Vec<_> = std::thread::scope(|scope| {
        scope.spawn(move || Script::write(cast, None, || start, &cue));
        cues.iter().collect()
    });
    ensure!(clock::mono() < cues[0].at, "the script was not signed in time");
    let read = |at: usize| -> anyhow::Result<Reading> {
        let usage = Usage::read(daemons[at].id(), &ports[at].peers, &ports[at].sent)?;
        Ok(Reading { usage, status: hosts[at].run(trader::status)?? })
    };
    let read_all = || (0..ports.len()).map(read).collect::<anyhow::Result<Vec<_>>>();
    let [from, to] =
        [cast.measured_ns.start, cast.measured_ns.end].map(|ns| start.mono + Duration::from_nanos(ns));
    std::thread::scope(|scope| {
        let play = |ports| scope.spawn(|| wire::play(&Vec::from_iter(ports), &cues));
        let players = Vec::from_iter(ports.chunks(PORTS_PER_THREAD).map(<[_]>::iter).map(play));
        clock::sleep_until(from);
        let (first, mut last, mut lags) = (read_all()?, Vec::new(), vec![0; ports.len()]);
        while last.is_empty() || clock::mono() < to {
            clock::sleep_until(to.min(clock::mono() + LOOK_EVERY));
            last = read_all()?;
            lags.iter_mut().zip(&last).for_each(|(lag, it)| *lag = it.status.tape.lag_ms.max(*lag));
        }
        let script_late = players.into_iter().map(|it| it.join().expect("no player panics")).max();
        let Taped { lacking: untaped, late, wrong, tip } =
            hosts[hosts.len() - 1].run(|| trader::read_tape(cast, orders))??;
        let (number, hash) = tip.context("the tape has no block")?;
        let mut other_tapes = 0;
        for host in hosts {
            other_tapes += usize::from(host.run(|| trader::block_hash(number))?? != Some(hash));
        }
        let daemons =
            first.iter().zip(&last).zip(lags).map(|((then, now), lag)| Daemon::between(then, now, lag));
        let script_late_ms = script_late.unwrap_or_default().as_millis();
        Ok(Figures {
            daemons: daemons.collect(),
            orders,
            untaped,
            late,
            wrong,
            other_tapes,
            script_late_ms,
            lost_here: 0,
        })
    })
}
