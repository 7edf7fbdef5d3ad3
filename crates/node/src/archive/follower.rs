//! Fills the vault with new blocks as they come, and meanwhile with those that are missing.
//!
//! It follows one source while that is prompt. Once a block is overdue, or the archive loses ground, it asks them all, and
//! stays with the quickest.

use std::cell::{Ref, RefCell};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use arc_swap::ArcSwap;
use evencast_client::{Endpoint, Error, Wanted};
use evencast_config::{
    ArchiveConfig, SourceConfig, Venue, keep_chain, kept_venue_file, with_offered_rosters,
};
use evencast_proto::Production;
use evencast_replica::{Entry, Mender, Unchecked, Vault, VaultError};
use evencast_roster::Chain;
use evencast_sys::host::clock;
use evencast_tape::Ledger;
use evencast_types::Instant;
use futures_util::future::{join_all, select_all};
use tokio::sync::Notify;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{sleep, timeout};

use super::keep_venue;
use super::pace::Pace;
use super::source::{Download, goes_on_at, is_lack};
use super::venue_clock::VenueClock;

const RETRY_AFTER: Duration = Duration::from_millis(250);
const SYNC_EVERY: Duration = Duration::from_millis(500);
const ADRIFT_AFTER: Duration = Duration::from_secs(10);
const MEND_EVERY: Duration = Duration::from_secs(2);
/// A block can name a roster before its source has that.
const ASK_FOR_ROSTERS_EVERY: Duration = Duration::from_secs(1);
/// A node has fewer.
const MOST_CHECKPOINTS: usize = 1024;

#[derive(Clone, Default)]
pub struct Progress {
    pub source: Option<Endpoint>,
    /// Why no source has given the next block.
    pub trouble: Option<String>,
    pub roster_number: u32,
    /// Why the venue file, as it is now, is not in use.
    pub venue_error: Option<String>,
    /// The disk has failed the last write of a block or a roster.
    pub fails_writes: bool,
    pub fails_syncs: bool,
    /// When the last sync ended, well or not.
    pub synced_at: Option<Instant>,
}

/// Its tasks share one thread, and none holds a cell while it waits.
pub struct Follower {
    config: ArchiveConfig,
    venue: RefCell<Venue>,
    vault: RefCell<Vault>,
    /// The sources are about to retire the blocks that it has leapt over.
    has_leapt: Notify,
    clock: Arc<VenueClock>,
    pace: RefCell<Pace>,
    progress: Arc<ArcSwap<Progress>>,
    wake_readers: Box<dyn Fn() + Send>,
    show_roster: Box<dyn Fn(Arc<evencast_types::Roster>) + Send>,
}

impl Follower {
    pub fn new(
        config: ArchiveConfig,
        venue: Venue,
        vault: Vault,
        clock: Arc<VenueClock>,
        progress: Arc<ArcSwap<Progress>>,
        link: &evencast_api::Link,
    ) -> Self {
        let follower = Self {
            config,
            venue: venue.into(),
            vault: vault.into(),
            has_leapt: Notify::new(),
            clock,
            pace: RefCell::default(),
            progress,
            wake_readers: Box::new(link.tape_bell()),
            show_roster: Box::new(link.roster_bell()),
        };
        follower.announce_growth(None);
        follower
    }

    pub async fn run(self) {
        tokio::join!(self.keep_up(), self.keep_whole(), self.keep_synced(), self.watch_venue_file());
    }

    async fn keep_up(&self) {
        let mut looked_at = None;
        loop {
            let is_adrift = self.vault.borrow().reader().lag(clock::mono()) > ADRIFT_AFTER;
            if looked_at.is_none_or(|it| is_adrift && clock::mono() > it + ADRIFT_AFTER) {
                join_all(self.config.sources.iter().map(|it| self.take_bearings(it))).await;
                looked_at = Some(clock::mono());
            }
            let (failures, wanted) = (self.follow_all().await, self.next());
            if !self.leap(&failures).await {
                let causes = failures.iter().map(|(source, error)| format!("from {}: {error:#}", source.api));
                let trouble = causes.collect::<Vec<_>>().join("; ");
                if self.progress.load().trouble.as_ref() != Some(&trouble) {
                    tracing::error!("cannot get block {wanted} {trouble}");
                }
                self.report(|progress| progress.trouble = Some(trouble));
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Returns once every source has failed to give the next block.
    async fn follow_all(&self) -> Vec<(&SourceConfig, anyhow::Error)> {
        let sources = &self.config.sources;
        let failures = &RefCell::new(Vec::from_iter(sources.iter().map(|_| None)));
        let stand_by = |(at, source): (usize, _)| async move {
            loop {
                while let Some(rest) = self.time_until_overdue() {
                    sleep(RETRY_AFTER.min(rest)).await;
                }
                let outcome = self.follow(source).await;
                failures.borrow_mut()[at] = outcome.err().map(|error| {
                    self.note_failure(source, &error);
                    (self.next(), (source, error))
                });
                if failures.borrow().iter().all(|it| it.as_ref().is_some_and(|it| it.0 == self.next())) {
                    return;
                }
                sleep(RETRY_AFTER).await;
            }
        };
        select_all(sources.iter().enumerate().map(|it| Box::pin(stand_by(it)))).await;
        failures.take().into_iter().flatten().map(|it| it.1).collect()
    }

    fn time_until_overdue(&self) -> Option<Duration> {
        let now = clock::mono();
        Some(self.pace.borrow().overdue_at(now) - now).filter(|rest| !rest.is_zero())
    }

    fn note_failure(&self, source: &SourceConfig, error: &anyhow::Error) {
        if self.progress.load().source.as_ref() == Some(&source.api) {
            tracing::warn!("no longer following {}: {error:#}", source.api);
            self.report(|progress| progress.source = None);
        }
    }

    /// Returns without an error once another source has been quicker.
    async fn follow(&self, source: &SourceConfig) -> anyhow::Result<()> {
        let mut wanted = self.next();
        let mut download = self.download(source, Wanted::Entries { from: wanted }).await?;
        let (mut ask_at, mut coming) = (clock::mono(), wanted);
        loop {
            let entry = self.fetch_entry(source, &mut download, coming).await?;
            coming = entry.numbers().end;
            ensure!(!entry.is_cut_short(), Error::UnreadableBlock { number: entry.numbers().end });
            let (tip, known) = (entry.certified.tip(), self.venue.borrow().roster.number());
            if tip.roster.number > known && clock::mono() >= ask_at {
                // A failure matters only if the blocks are then refused.
                let _ = self.fetch_rosters(source).await;
                ask_at = clock::mono() + ASK_FOR_ROSTERS_EVERY;
            }
            if entry.numbers().end <= self.next() {
                ensure!(wanted < self.next(), "it sent old blocks");
                if !self.pace.borrow().is_racing(clock::mono()) {
                    return Ok(());
                }
                yield_now().await;
                continue;
            }
            let (patience, end) = (entry.next_due_within(), tip.end);
            let appended = self.vault.borrow_mut().append(entry, &self.venue.borrow().roster);
            self.note_write(matches!(appended, Err(VaultError::Disk(_))));
            if let Err(error) = appended {
                // The clerks may already sign by a roster that no block has named yet.
                self.fetch_rosters(source).await.with_context(|| error.to_string())?;
                return Err(error.into());
            }
            if self.progress.load().source.is_none() {
                tracing::info!("following {} at block {}", source.api, self.next() - 1);
            }
            download.venue_time.inspect(|&it| self.clock.follow(it));
            wanted = self.next();
            self.pace.borrow_mut().handle_entry(clock::mono(), end, patience);
            self.announce_growth(Some(source));
            yield_now().await;
        }
    }

    /// The download's next entry, which should have that block. Its certificate is sound.
    async fn fetch_entry(
        &self,
        source: &SourceConfig,
        download: &mut Download,
        wanted: u64,
    ) -> anyhow::Result<Entry> {
        let roster = || Ref::map(self.venue.borrow(), |it| &it.roster);
        let entry = match download.entry(wanted, roster).await {
            Err(error) if !error.is::<VaultError>() => return Err(error),
            entry => entry,
        };
        let check = |it: &Unchecked| it.check(&roster()).map_err(|why| VaultError::Rejected(wanted, why));
        if let Ok(Ok(entry)) = entry.as_ref().map(check) {
            return Ok(entry);
        }
        // The clerks may already sign by a roster that no block has named yet.
        let fetched = self.fetch_rosters(source).await;
        match (check(&entry?), fetched) {
            (Err(refusal), Err(error)) => Err(error.context(refusal.to_string())),
            (checked, _) => Ok(checked?),
        }
    }

    async fn fetch_rosters(&self, source: &SourceConfig) -> anyhow::Result<()> {
        let Some(newer) = self.later_rosters(source).await? else { return Ok(()) };
        // Signers who have been replaced can sign other rosters, and a source that has the true ones shows that.
        for other in self.config.sources.iter().filter(|it| it.api != source.api) {
            if let Ok(Some(theirs)) = self.later_rosters(other).await {
                let is_rival = newer.clone().merge(&theirs.history()).is_err_and(|why| why.is_proof());
                ensure!(
                    !is_rival,
                    "{} has other signed rosters, so give the archive a venue file that you trust",
                    other.api
                );
            }
        }
        self.take_up(newer.into())
    }

    async fn later_rosters(&self, source: &SourceConfig) -> anyhow::Result<Option<Chain>> {
        let file =
            self.download(source, Wanted::Rosters).await?.whole().await.ok().context("it gave no rosters")?;
        Ok(with_offered_rosters(&self.venue.borrow(), "its venue file".as_ref(), str::from_utf8(&file)?)?)
    }

    /// Clerks who have handed over can sign any blocks. So it goes on from a later committee's checkpoint if any source has
    /// one, and proves the blocks before that by their hashes.
    async fn take_bearings(&self, source: &SourceConfig) {
        let (_, committee) = (self.fetch_rosters(source).await, self.vault.borrow().ledger().tip().term().1);
        let is_replaced =
            self.venue.borrow().roster.committees().last().is_some_and(|it| it.from > committee);
        if is_replaced && let Some(later) = self.fetch_checkpoint(source, committee + 1).await {
            if let Err(error) = self.vault.borrow_mut().leap_and_await(later, &self.venue.borrow().roster) {
                tracing::error!("{error}");
            }
            self.has_leapt.notify_one();
        }
    }

    fn take_up(&self, venue: Venue) -> anyhow::Result<()> {
        let rank = |it: &Venue| it.chain.as_ref().map(|chain| chain.number());
        if let Some(chain) = venue.chain.as_ref().filter(|_| rank(&venue) > rank(&self.venue.borrow())) {
            keep_chain(&self.config.data_dir, chain).inspect_err(|_| {
                self.note_write(true);
                self.vault.borrow_mut().heed(Arc::new(venue.roster.clone()));
            })?;
            tracing::info!("took up roster {}", chain.number());
            (self.show_roster)(Arc::new(venue.roster.clone()));
            self.venue.replace(venue);
        }
        Ok(())
    }

    async fn watch_venue_file(&self) {
        let mut taken = None;
        loop {
            sleep(ASK_FOR_ROSTERS_EVERY).await;
            let stamp = std::fs::metadata(&self.config.venue_file)
                .map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
                .ok();
            if stamp != taken {
                let read = self.config.read_venue().map_err(Into::into).and_then(|it| self.take_up(it));
                taken = stamp.filter(|_| read.is_ok());
                self.report(|progress| progress.venue_error = read.err().map(|why| format!("{why:#}")));
            }
        }
    }

    /// Goes on from the earliest checkpoint, since waiting for blocks that are gone would lose later ones too.
    async fn leap(&self, failures: &[(&SourceConfig, anyhow::Error)]) -> bool {
        let mut checkpoints = Vec::new();
        for (source, _) in failures.iter().filter(|(_, error)| is_lack(error)) {
            checkpoints.extend(self.fetch_checkpoint(source, 0).await);
        }
        let Some(checkpoint) = checkpoints.into_iter().min_by_key(Ledger::blocks) else { return false };
        let wanted = self.next();
        let leapt = self.vault.borrow_mut().leap(checkpoint, &self.venue.borrow().roster);
        self.note_write(matches!(leapt, Err(VaultError::Disk(_))));
        match &leapt {
            Ok(()) => {
                tracing::warn!("no source has block {wanted}, so it goes on from block {}", self.next())
            }
            Err(error) => tracing::error!("{error}"),
        }
        self.has_leapt.notify_one();
        leapt.is_ok()
    }

    /// The first that can be believed, of that committee or a later one. Earlier ones may be of clerks who left long ago.
    async fn fetch_checkpoint(&self, source: &SourceConfig, committee: u32) -> Option<Ledger> {
        let (_, mut after) = (self.fetch_rosters(source).await, self.next());
        for _ in 0..MOST_CHECKPOINTS {
            let bytes = self.download(source, Wanted::Checkpoint { after }).await.ok()?.whole().await.ok()?;
            after = Ledger::claimed_tip(&bytes).ok().filter(|it| it.blocks > after)?.blocks;
            let Ok(checkpoint) = Ledger::decode_signed::<Production>(&bytes, &self.venue.borrow().roster)
            else {
                continue;
            };
            if let Err(error) =
                self.vault.borrow_mut().heed_checkpoint(&checkpoint, &self.venue.borrow().roster)
            {
                tracing::error!("{error}");
            }
            if checkpoint.tip().term().1 >= committee
                && self.vault.borrow().believes(&checkpoint, &self.venue.borrow().roster)
            {
                return Some(checkpoint);
            }
        }
        None
    }

    async fn keep_whole(&self) {
        loop {
            let _ = timeout(MEND_EVERY, self.has_leapt.notified()).await;
            let is_awaiting = self.vault.borrow().is_awaiting();
            for source in &self.config.sources {
                let mut mender = Mender::default();
                if let Err(why) = self.mend(source, &mut mender).await {
                    tracing::debug!("old blocks from {}: {why:#}", source.api);
                }
                if mender.gained() > 0 {
                    tracing::info!("fetched {} missing blocks from {}", mender.gained(), source.api);
                }
            }
            if let Err(why) = self.vault.borrow_mut().salvage(&self.venue.borrow().roster) {
                tracing::debug!("old blocks from its own damaged records: {why}");
            }
            if is_awaiting {
                self.vault.borrow_mut().stop_awaiting(&self.venue.borrow().roster);
                (self.wake_readers)();
            }
        }
    }

    /// Fetches every old block that the source has and the vault lacks.
    async fn mend(&self, source: &SourceConfig, mender: &mut Mender) -> anyhow::Result<()> {
        let mut open = None;
        loop {
            let Some(from) = self.vault.borrow().wanted(mender) else { return Ok(()) };
            let fetch = async {
                let mut download = match open.take() {
                    Some((next, download)) if next == from => download,
                    _ => self.download(source, Wanted::Entries { from }).await?,
                };
                let entry = self.fetch_entry(source, &mut download, from).await?;
                open = Some((entry.numbers().end, download));
                anyhow::Ok(entry)
            };
            match fetch.await {
                Ok(entry) => {
                    self.vault.borrow_mut().handle_old_entry(mender, entry, &self.venue.borrow().roster)?
                }
                Err(error) => {
                    self.vault.borrow_mut().handle_lack(mender, goes_on_at(&error))?;
                    anyhow::ensure!(is_lack(&error), error);
                }
            }
            yield_now().await;
        }
    }

    async fn keep_synced(&self) {
        loop {
            sleep(SYNC_EVERY).await;
            let reader = self.vault.borrow().reader().clone();
            let unsynced = spawn_blocking(move || reader.sync()).await.ok().and_then(Result::err);
            let unsynced = unsynced.map(anyhow::Error::from).or(self.keep_venue().err());
            let untended = self.vault.borrow_mut().tend(&self.venue.borrow().roster).err();
            unsynced.iter().for_each(|error| tracing::error!("the disk does not sync its blocks: {error}"));
            untended.iter().for_each(|why| tracing::error!("{why}"));
            let has_failed = unsynced.is_some() || matches!(untended, Some(VaultError::Disk(_)));
            self.report(|progress| {
                (progress.fails_syncs, progress.synced_at) = (has_failed, Some(clock::mono()))
            });
        }
    }

    /// Writes its note of the venue again if that has been deleted, since it may have rosters that no other file has.
    fn keep_venue(&self) -> anyhow::Result<()> {
        let data_dir = &self.config.data_dir;
        if kept_venue_file(data_dir).exists() { Ok(()) } else { keep_venue(data_dir, &self.venue.borrow()) }
    }

    async fn download(&self, source: &SourceConfig, wanted: Wanted) -> anyhow::Result<Download> {
        let venue = self.venue.borrow().roster.name().to_owned();
        Download::open(source, &venue, wanted).await
    }

    fn next(&self) -> u64 {
        self.vault.borrow().ledger().blocks()
    }

    fn announce_growth(&self, source: Option<&SourceConfig>) {
        let (vault, now) = (self.vault.borrow(), self.clock.now());
        self.report(|progress| (progress.source, progress.trouble) = (source.map(|it| it.api.clone()), None));
        if self.next() > 0 {
            vault.reader().set_lag(now.mono, now.wall - vault.ledger().tip().end);
        }
        (self.wake_readers)();
    }

    fn note_write(&self, has_failed: bool) {
        if self.progress.load().fails_writes != has_failed {
            self.report(|progress| progress.fails_writes = has_failed);
        }
    }

    fn report(&self, change: impl FnOnce(&mut Progress)) {
        let mut progress = Progress {
            roster_number: self.venue.borrow().roster.number(),
            ..Progress::clone(&self.progress.load())
        };
        change(&mut progress);
        self.progress.store(Arc::new(progress));
    }
}
