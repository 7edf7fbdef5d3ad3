//! Opens a node's files and sockets, and joins its parts.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use evencast_api::TapeView;
use evencast_config::{NodeConfig, Permit, permit_node, read_venue_at_start};
use evencast_proto::{Core, Setup};
use evencast_roster::Letters;
use evencast_store::{Log, OpenError};
use evencast_sys::host::{Request, Signals, clock};
use evencast_types::NodeId;

use crate::chores::{Chores, NodeChores};
use crate::clocks::Clocks;
use crate::config_watch::{ConfigWatch, Reading};
use crate::disk_budget::DiskBudget;
use crate::dispatch::Dispatch;
use crate::driver::{Driver, Pieces};
use crate::horizon::Horizon;
use crate::network::Network;
use crate::parts::{EstimatorSetup, Parts};
use crate::post::fleet_watch::FleetWatch;
use crate::post::time_source::TimeSource;
use crate::receiving::Receiving;
use crate::saved::SavedFile;
use crate::shared::Shared;
use crate::tape::{self, Tape};
use crate::tuning;
use crate::venue_watch::VenueWatch;

const OPEN_AGAIN: Duration = Duration::from_secs(1);
const EIO: i32 = 5;

pub fn assemble(config_file: &Path, parts: Parts) -> anyhow::Result<(Driver, Chores)> {
    let signals = Signals::catch()?;
    evencast_sys::host::checks::raise_descriptor_limit();
    let config = &NodeConfig::read(config_file)?;
    let secret = config.secret()?;
    let config_watch = ConfigWatch::open(config_file, Reading::of_node)?;
    let permit = Permit::new(&config.venue_file, &config.data_dir).given(parts.founds);
    let mut venue = VenueWatch::open(&permit, config.signed_only)?;
    let roster = Arc::clone(venue.roster());
    let member = roster.member_with_key(&secret.public()).cloned().with_context(|| {
        let (venue_file, key_file) = (config.venue_file.display(), config.key_file.display());
        format!(
            "{venue_file} has no member with the key in {key_file}, whose public half is {}",
            secret.public()
        )
    })?;
    let (me, address) = (member.id, config.bind.unwrap_or(member.address));

    let fleet = FleetWatch::open(config.posts_file())?;
    let peers = roster.ids().len() - 1;
    // They save a large venue's node 5% of its time.
    evencast_sys::host::allow_huge_pages(tuning::is_large(peers));
    let Network { wire, plan, probing, links, uplinks } =
        Network::open(member.address, config.bind, &config.sender, &roster, &parts)?;
    let shared = Arc::new(Shared::new(wire)?);
    let dispatch =
        Dispatch::new(plan, Arc::clone(&shared), parts.on_burst).context("cannot start a sending thread")?;
    permit_old_log(config, &permit, roster.name(), me);
    let budget = DiskBudget::of(config);
    if budget.log_bytes < config.log.retention_bytes() {
        let mib = budget.log_bytes >> 20;
        tracing::warn!("the disk is too small for `retention_mib`, so the node goes by {mib} in its place");
    }
    let log = open_log(config, budget, roster.name(), me, &dispatch, &signals)?;
    venue.remember();
    venue.update_file();
    let clocks = Clocks::new(parts.wall_step_ns);
    let (for_clients, for_deadlines) = (clocks.clone(), clocks.clone());
    let (tape_dir, log_reader) = (config.tape_dir(), log.reader());
    let (tape_reader, log_ends) =
        (evencast_replica::Reader::new(&tape_dir, clock::mono()), log_reader.tail().0);
    let horizon = Horizon::new(Some(log.reader()), tape_reader.clone());
    let settings = evencast_api::Settings {
        tape: TapeView {
            reader: tape_reader.clone(),
            rosters_file: evencast_config::kept_venue_file(&config.data_dir),
            clock: Arc::new(move || for_clients.read()),
            latest_clock: Arc::new(move || for_deadlines.read_latest()),
        },
        listen: config.api.listen.clone(),
        access: config_watch.access.clone(),
        node: me,
        roster: Arc::clone(&roster),
    };
    let for_api = Arc::clone(&shared);
    let link = evencast_api::start(settings, log.reader(), move || for_api.waker.wake())?;

    let Parts { estimator, route, .. } = parts;
    let estimates = SavedFile::estimates(&config.data_dir);
    let (saved, now) = (estimates.load(), clocks.read());
    let estimator = estimator(EstimatorSetup {
        me,
        roster: Arc::clone(&roster),
        seed: parts.dice.unwrap_or_else(rand::random),
        saved,
        now: now.mono,
    });
    let (seed, costs) = (rand::random(), plan.costs);
    let letters = Letters::new(secret.clone(), rand::random());
    let for_tape = tape::Setup {
        me,
        secret: secret.clone(),
        roster: Arc::clone(&roster),
        dir: tape_dir,
        clerk_dir: config.clerk_dir(),
        permit,
        clock_file: SavedFile::clock(&config.data_dir),
        retention_bytes: budget.tape_bytes(),
        reader: tape_reader,
        log: log_reader,
        log_ends,
        clocks: clocks.clone(),
        wake_readers: Box::new(link.tape_bell()),
    };
    let setup = Setup { me, secret, roster: Arc::clone(&roster), seed, costs, route, estimator, store: log };
    let mut core = Core::new(setup, now);
    core.set_fleet(now, fleet.plan().clone());
    let post_estimates = SavedFile::post_estimates(&config.data_dir);
    post_estimates.load().into_iter().for_each(|saved| core.recall_fleet(&saved));
    let tape =
        Tape::start(for_tape, &mut core, Arc::clone(&shared)).context("cannot start the tape's thread")?;
    #[cfg(feature = "testbed")]
    let mut core = core.with_conduct(parts.conduct).tapped(parts.is_tapped).of_release(parts.release);

    let endpoints: Vec<_> = link.endpoints().iter().map(ToString::to_string).collect();
    tracing::info!(
        "node {me} {:?} of venue {:?} is on {address} with {peers} peers; clients connect to {}",
        member.name,
        roster.name(),
        endpoints.join(" or ")
    );
    let chores = Chores {
        shared: Arc::clone(&shared),
        signals,
        config: config_watch,
        venue,
        letters,
        links,
        uplinks,
        node: Some(NodeChores {
            estimates,
            post_estimates,
            member,
            horizon,
            fleet,
            unprepared: parts.prepares_keys.then(Vec::new),
        }),
    };
    let time_source = TimeSource::new(parts.clock_error);
    let receiving = Receiving::new(Arc::clone(&shared), core.keyring(), tuning::helpers(&plan));
    let pieces = Pieces { me, receiving, core, clocks, link, tape, dispatch, probing, time_source, shared };
    Ok((Driver::new(pieces, config.spin, tuning::has_seat(&plan)), chores))
}

/// A venue that ran before there was a tape has yet to make its first block. Opening its log hides that age.
fn permit_old_log(config: &NodeConfig, permit: &Permit, venue: &str, node: NodeId) {
    if evencast_store::predates_the_tape(&config.log_dir(), venue, node)
        && let Err(error) = read_venue_at_start(permit).and_then(|(venue, _)| permit_node(config, &venue))
    {
        tracing::warn!("cannot save {error}");
    }
}

fn open_log(
    config: &NodeConfig,
    budget: DiskBudget,
    venue: &str,
    node: NodeId,
    dispatch: &Dispatch,
    signals: &Signals,
) -> anyhow::Result<Log> {
    let dir = config.log_dir();
    let options =
        evencast_store::Options { dir, venue: venue.to_owned(), node, retention_bytes: budget.log_bytes };
    let pause = || {
        std::thread::sleep(OPEN_AGAIN);
        !matches!(signals.take(), Some(Request::Stop))
    };
    Ok(outlast_the_disk(|| Log::open(options.clone(), dispatch.on_durable()), pause)?)
}

/// A running node waits for a failing disk for as long as that takes, and so does one that is starting. `pause` returns
/// false once the node is told to stop.
fn outlast_the_disk<T>(
    mut open: impl FnMut() -> Result<T, OpenError>,
    mut pause: impl FnMut() -> bool,
) -> Result<T, OpenError> {
    let mut failures = 0u64;
    loop {
        let opened = open();
        match &opened {
            Err(OpenError::Io { cause, .. }) if cause.raw_os_error() == Some(EIO) => {
                failures += 1;
                if failures.is_power_of_two() {
                    tracing::warn!(failures, "the log cannot be opened yet: {cause}");
                }
            }
            _ => return opened,
        }
        if !pause() {
            return opened;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_waits_for_a_failing_disk_until_it_is_told_to_stop() {
        let opens = |code, stop_after| {
            let (mut failures, mut pauses) = (0..3600, 0..stop_after);
            let error =
                |_| Err(OpenError::Io { dir: "log".into(), cause: std::io::Error::from_raw_os_error(code) });
            outlast_the_disk(|| failures.next().map_or(Ok(()), error), || pauses.next().is_some()).is_ok()
        };
        const EACCES: i32 = 13;
        assert_eq!([opens(EIO, 3600), opens(EIO, 100), opens(EACCES, 3600)], [true, false, false]);
    }
}
