//! The clock, the dice and the threads that a [`Keeper`] runs on. A test stands in for them, and so runs it in virtual time.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use evencast_clerk::FileDisk;
use evencast_config::TapeRosters;
use evencast_replica::{Reader, Replica, Scrubber};
use evencast_sys::host::{clock, seat};
use evencast_tape::{Certificate, Tip};
use evencast_types::Now;

use super::clerk_socket::ClerkSocket;
use super::clerk_thread::ClerkThread;
use super::keeper::{Keeper, TURN};
use super::{Final, Input, Setup, SharedWithTape, TapeStatus, clock_file};
use crate::clocks::Clocks;
use crate::shared::Shared;

const INPUTS_PER_TURN: usize = 256;
const OPEN_AGAIN: Duration = Duration::from_secs(5);

pub(super) trait Machine {
    /// By the kernel's clocks.
    fn now(&self) -> Now;

    fn seed(&self) -> [u8; 32];

    /// [`Input::Synced`] follows.
    fn sync(&self);

    /// The clerk gives its outputs to [`SharedWithTape::carry`]. Attempts to start it have been `failing_for` so long.
    fn start_clerk(&self, setup: evencast_clerk::Setup, failing_for: Duration) -> io::Result<Box<dyn Clerk>>;

    /// Stops the whole node, and starts it afresh.
    fn start_again(&self);

    /// The node must keep the rosters that it names.
    fn note_tip(&self, _: &Tip) {}

    fn note_end_of_epoch(&self, _: &Certificate) {}
}

/// Dropping it stops the clerk.
pub(super) trait Clerk: Send + Sync {
    fn tell(&self, input: evencast_clerk::Input);

    /// The node has read past the end of a slot.
    fn nudge(&self) {}

    fn status(&self) -> evencast_clerk::Status;
}

struct Threads {
    desk: Arc<SharedWithTape>,
    shared: Arc<Shared>,
    clocks: Clocks,
    clerk_dir: PathBuf,
    socket: Arc<ClerkSocket>,
    sync: mpsc::SyncSender<()>,
}

impl Machine for Threads {
    fn now(&self) -> Now {
        clock::now()
    }

    fn seed(&self) -> [u8; 32] {
        rand::random()
    }

    fn sync(&self) {
        let _ = self.sync.try_send(());
    }

    fn start_clerk(&self, setup: evencast_clerk::Setup, failing_for: Duration) -> io::Result<Box<dyn Clerk>> {
        let (disk, desk) = (FileDisk::open(&self.clerk_dir, failing_for)?, Arc::clone(&self.desk));
        Ok(Box::new(ClerkThread::start((setup, disk), desk, Arc::clone(&self.socket), self.clocks.clone())?))
    }

    fn start_again(&self) {
        if !self.shared.is_stopping.load(Ordering::Acquire) {
            self.shared.starts_again.store(true, Ordering::Release);
            self.shared.is_stopping.store(true, Ordering::Release);
            self.shared.waker.wake();
            self.shared.chores_waker.wake();
        }
    }

    fn note_end_of_epoch(&self, certificate: &Certificate) {
        self.shared.epoch_ends.lock().expect("a panic aborts").push(certificate.clone());
    }

    fn note_tip(&self, tip: &Tip) {
        let rosters = TapeRosters { committee: tip.committee, named: tip.roster.number };
        self.shared.tape_rosters.store(Some(Arc::new(rosters)));
    }
}

/// The tape's thread.
pub(super) fn run(
    setup: Setup,
    desk: Arc<SharedWithTape>,
    (shared, socket): (Arc<Shared>, Arc<ClerkSocket>),
    inbox: &mpsc::Receiver<Input>,
    core: mpsc::SyncSender<Final>,
) {
    let open = || -> io::Result<_> {
        let (reader, roster) = (setup.reader.clone(), Arc::clone(&setup.roster));
        let replica =
            Replica::open(clock::mono(), setup.me, reader, setup.retention_bytes, roster, rand::random())?;
        let scrubber = Scrubber::new(setup.reader.clone()).spawn()?;
        let saver = clock_file::keep(setup.clock_file.clone(), setup.clocks.clone())?;
        Ok((replica, start_syncer(setup.reader.clone(), Arc::clone(&desk))?, (scrubber, saver)))
    };
    let (replica, sync, _threads) = loop {
        let why = match open() {
            Ok(opened) => break opened,
            Err(error) => format!("{} cannot be opened: {error}", setup.dir.display()),
        };
        if desk.status.load().stopped_because.as_ref() != Some(&why) {
            tracing::error!("running without the tape, since {why}");
        }
        desk.status.store(Arc::new(TapeStatus { stopped_because: Some(why), ..TapeStatus::default() }));
        let again_at = clock::mono() + OPEN_AGAIN;
        while clock::mono() < again_at {
            match inbox.recv_timeout(TURN) {
                Ok(Input::Stop) => return,
                Ok(Input::Note { .. }) => drop(desk.notes_in.fetch_sub(1, Ordering::Relaxed)),
                _ => {}
            }
        }
    };
    let (clocks, clerk_dir) = (setup.clocks.clone(), setup.clerk_dir.clone());
    let threads = Threads { desk: Arc::clone(&desk), shared, clocks, clerk_dir, socket, sync };
    let (mut keeper, mut wait) = (Keeper::new(setup, desk, replica, core, Box::new(threads)), Duration::ZERO);
    while inbox
        .recv_timeout(wait)
        .into_iter()
        .chain(inbox.try_iter().take(INPUTS_PER_TURN))
        .all(|it| keeper.handle(it))
    {
        wait = keeper.turn(clock::mono());
    }
    keeper.stop();
}

/// A sync can take long, and the clerk must have its batches meanwhile.
fn start_syncer(reader: Reader, desk: Arc<SharedWithTape>) -> io::Result<mpsc::SyncSender<()>> {
    let (sync, requests) = mpsc::sync_channel(1);
    let work = move || requests.iter().for_each(|()| desk.tell(Input::Synced(reader.sync())));
    seat::spawn("tape-sync", work).map(|_| sync)
}
