//! `evencast archive`: it follows the tape into files, and serves it by the same API as a node.
//!
//! | Thread | Its job |
//! |---|---|
//! | main | signals, and answers to operators |
//! | `follower` | fetching, checking and keeping blocks |
//! | `api` | clients' connections |

mod follower;
mod pace;
mod source;
mod status;
mod venue_clock;

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use arc_swap::ArcSwap;
use evencast_api::{Link, Query, Settings, TapeView};
use evencast_client::Health;
use evencast_config::{ArchiveConfig, Venue, keep_chain, keep_founding, kept_venue_file};
use evencast_replica::{Reader, STOPPED_AFTER, Scrubber, Vault};
use evencast_sys::host::{Request, Signals, WakeFd, clock, wait_readable};
use evencast_types::{Instant, NodeId, Refusal};

use crate::config_watch::{ConfigWatch, Reading};
use crate::horizon::Horizon;
use follower::{Follower, Progress};
pub use status::ArchiveStatus;
use venue_clock::VenueClock;

/// What an archive calls itself in its welcome.
const NO_MEMBER: NodeId = NodeId(u16::MAX);
const ROUND: Duration = Duration::from_millis(500);
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// Runs until SIGTERM or SIGINT. Call it from the main thread before any other has started.
pub fn run(config_file: &Path) -> anyhow::Result<()> {
    crate::prepare_process();
    let signals = Signals::catch()?;
    evencast_sys::host::checks::raise_descriptor_limit();
    let config = ArchiveConfig::read(config_file)?;
    let venue = config.check_files()?;
    let _lock = claim(&config.data_dir, &venue).with_context(|| config.data_dir.display().to_string())?;
    let mut archive = Archive::start(config, ConfigWatch::open(config_file, Reading::of_archive)?, venue)?;
    let _scrubber = Scrubber::new(archive.tape.clone()).spawn()?;
    crate::notify_systemd("READY=1");
    loop {
        archive.config.warn_of_expiry();
        archive.serve(clock::mono());
        wait_readable([signals.as_fd(), archive.bell.as_fd()], clock::mono() + ROUND)?;
        match signals.take() {
            Some(Request::Stop) => break,
            Some(Request::Reload) => archive.config_error = archive.config.reload(),
            None => {}
        }
    }
    crate::notify_systemd("STOPPING=1");
    archive.tape.sync()?;
    crate::last_words("");
    Ok(())
}

/// Locks the directory, and notes there which venue it is for.
fn claim(data_dir: &Path, venue: &Venue) -> anyhow::Result<File> {
    fs::create_dir_all(data_dir)?;
    let lock = File::open(data_dir)?;
    lock.try_lock().context("another archive is using it")?;
    let kept = keep_venue(data_dir, venue);
    // A full disk must not keep it from serving what it has.
    kept.or_else(|error| if kept_venue_file(data_dir).exists() { Ok(()) } else { Err(error) })?;
    Ok(lock)
}

fn keep_venue(data_dir: &Path, venue: &Venue) -> anyhow::Result<()> {
    fs::create_dir_all(data_dir)?;
    match &venue.chain {
        Some(chain) => keep_chain(data_dir, chain)?,
        None => keep_founding(data_dir, &venue.roster)?,
    }
    Ok(())
}

struct Archive {
    venue: String,
    started: Instant,
    config: ConfigWatch,
    config_error: Option<String>,
    link: Link,
    bell: Arc<WakeFd>,
    tape: Reader,
    horizon: Horizon,
    progress: Arc<ArcSwap<Progress>>,
}

impl Archive {
    fn start(files: ArchiveConfig, config: ConfigWatch, venue: Venue) -> anyhow::Result<Self> {
        let (dir, started) = (files.data_dir.join("blocks"), clock::mono());
        let vault = Vault::open(started, &dir, &venue.roster).with_context(|| dir.display().to_string())?;
        let tape = vault.reader().clone();
        let rosters_file = kept_venue_file(&files.data_dir);
        let venue_clock = Arc::<VenueClock>::default();
        let for_clients = Arc::clone(&venue_clock);
        let settings = Settings {
            listen: files.api.listen.clone(),
            access: config.access.clone(),
            node: NO_MEMBER,
            roster: Arc::new(venue.roster.clone()),
            tape: TapeView {
                reader: tape.clone(),
                rosters_file,
                clock: Arc::new(move || for_clients.now()),
                ..TapeView::default()
            },
        };
        let bell = Arc::new(WakeFd::new()?);
        let for_api = Arc::clone(&bell);
        let link = evencast_api::start_for_archive(settings, move || for_api.wake())?;
        let (name, progress) = (venue.roster.name().to_owned(), Arc::default());
        let endpoints: Vec<_> = link.endpoints().iter().map(ToString::to_string).collect();
        tracing::info!("archive of venue {name:?}; clients connect to {}", endpoints.join(" or "));
        let follower = Follower::new(files, venue, vault, venue_clock, Arc::clone(&progress), &link);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new()
            .name("follower".into())
            .spawn(move || runtime.block_on(follower.run()))?;
        let horizon = Horizon::new(None, tape.clone());
        Ok(Self { venue: name, started, config, config_error: None, link, bell, tape, horizon, progress })
    }

    fn serve(&mut self, now: Instant) {
        self.bell.clear();
        let status = self.status(now);
        let is_level = status.behind_because.is_none();
        let disk_ok = status.missing.is_empty() && !status.disk_fails;
        self.link.set_health(Health {
            refusal: Some(Refusal::ReadOnly),
            caught_up: is_level,
            disk_ok,
            ..Health::GOOD
        });
        while self.link.take_submissions(|_, _, _| Err(Refusal::ReadOnly)) {}
        self.link.answer_queries(|query| match query {
            Query::Metrics => status.metrics(disk_ok),
            _ => serde_json::to_string(&status).expect("it has only string keys"),
        });
        self.link.flush();
    }

    fn status(&mut self, now: Instant) -> ArchiveStatus {
        let Progress { source, trouble, roster_number, venue_error, fails_writes, fails_syncs, synced_at } =
            Progress::clone(&self.progress.load());
        let (blocks, lag) = (self.tape.numbers(), self.tape.lag(now));
        let hangs = now - synced_at.unwrap_or(self.started) > HUNG_AFTER;
        let is_behind = blocks.is_empty() || lag > STOPPED_AFTER;
        ArchiveStatus {
            archive_of: self.venue.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_s: (now - self.started).as_secs(),
            roster_number,
            first: blocks.start,
            next: blocks.end,
            missing: self.tape.missing(),
            disk_fails: fails_writes || fails_syncs || self.tape.fails_reads() || hangs,
            oldest_ns: self.horizon.oldest(now).tape_ns,
            lag_ms: lag.as_millis() as u64,
            source,
            behind_because: is_behind.then(|| trouble.unwrap_or_else(|| "it is catching up".into())),
            tokens_digest: Some(self.config.tokens_digest.clone()),
            config_error: self.config_error.clone().or(venue_error),
            certificate_expiry_s: self.config.expiry.map(|it| it.0.as_second()),
            connections: self.link.connections(),
            api: self.link.counters(),
        }
    }
}
