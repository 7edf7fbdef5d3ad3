//! One run of a node: the real keeper, replica, clerk and log, with their threads taking turns.

use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use bytes::Bytes;
use evencast_clerk::{FileDisk, Input as ToClerk, Status};
use evencast_disk::FaultyDisk;
use evencast_proto::{Final, Production, SecretKey};
use evencast_replica::{Reader, Replica, Scrubber};
use evencast_store::{Log, Options};
use evencast_types::{Instant, NodeId, Now, Roster};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::stream::{Chains, Stream};
use crate::clocks::Clocks;
use crate::saved::SavedFile;
use crate::tape::keeper::Keeper;
use crate::tape::machine::{Clerk, Machine};
use crate::tape::{Input, MOST_FINALS, Setup, SharedWithTape, Voice};

/// So that a tape wraps within a round, and no run depends on the real times of its files.
const LEAST_AGE: Duration = Duration::ZERO;

#[derive(Clone, Default)]
struct Mailbox(Arc<Mutex<(Vec<ToClerk>, Status)>>);

impl Clerk for Mailbox {
    fn tell(&self, input: ToClerk) {
        self.0.lock().unwrap().0.push(input);
    }

    fn status(&self) -> Status {
        self.0.lock().unwrap().1.clone()
    }
}

struct Innards {
    now: Now,
    rng: ChaCha8Rng,
    disk: FaultyDisk,
    clerk_dir: PathBuf,
    sync_at: Instant,
    starts_again: bool,
    /// With when it is next due.
    clerk: Option<(evencast_clerk::Clerk<Production, FileDisk>, Mailbox, Instant)>,
}

impl Machine for Rc<RefCell<Innards>> {
    fn now(&self) -> Now {
        self.borrow().now
    }

    fn seed(&self) -> [u8; 32] {
        self.borrow_mut().rng.random()
    }

    fn sync(&self) {
        let it = &mut *self.borrow_mut();
        it.sync_at = it.sync_at.min(it.now.mono + Duration::from_millis(1 << it.rng.random_range(0..8)));
    }

    fn start_again(&self) {
        self.borrow_mut().starts_again = true;
    }

    fn start_clerk(&self, setup: evencast_clerk::Setup, failing_for: Duration) -> io::Result<Box<dyn Clerk>> {
        let (it, mailbox) = (&mut *self.borrow_mut(), Mailbox::default());
        let disk = FileDisk::open_on(Arc::new(it.disk.clone()), &it.clerk_dir, failing_for)?;
        it.clerk = Some((evencast_clerk::Clerk::new(setup, disk, it.now), mailbox.clone(), Instant::ZERO));
        Ok(Box::new(mailbox))
    }
}

pub struct Process {
    keeper: Keeper,
    due: Instant,
    innards: Rc<RefCell<Innards>>,
    inbox: mpsc::Receiver<Input>,
    finals: mpsc::Receiver<Final>,
    scrubber: (Scrubber, Instant),
    pub desk: Arc<SharedWithTape>,
    pub reader: Reader,
    pub stream: Stream,
    pub started: Instant,
    /// The clerk gets a core in one step of so many.
    pub sloth: u32,
    /// The blocks before this one have been held against the other nodes'.
    pub checked: u64,
    pub clocks: Clocks,
    /// How wrong its host's clock is.
    pub clock_error_ns: Arc<AtomicI64>,
}

impl Process {
    pub fn start(
        (me, secret): (NodeId, SecretKey),
        roster: Arc<Roster>,
        (disk, dir, retention_bytes): (FaultyDisk, &Path, u64),
        seed: u64,
        now: Now,
    ) -> io::Result<Self> {
        let _ = std::fs::remove_dir_all(dir.join("log"));
        let options =
            Options { dir: dir.join("log"), venue: roster.name().into(), node: me, retention_bytes: 1 << 24 };
        let (log, mut rng) = (Log::open(options, |_| ()).unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let reader = Reader::on(Arc::new(disk.clone()), &dir.join("tape"), now.mono);
        let replica =
            Replica::open(now.mono, me, reader.clone(), retention_bytes, roster.clone(), rng.random())?
                .hasty(LEAST_AGE);
        let ((inputs, inbox), (core, finals)) = (mpsc::channel(), mpsc::sync_channel(MOST_FINALS));
        let (desk, clerk_dir) = (
            Arc::new(SharedWithTape::new(inputs, evencast_proto::SpareLink::new(10_000), Box::new(|| ()))),
            dir.join("clerk"),
        );
        let clock_error_ns = Arc::default();
        let clocks = Clocks::new(Some(Arc::clone(&clock_error_ns)));
        let setup = Setup {
            me,
            secret,
            roster,
            dir: dir.join("tape"),
            clerk_dir: clerk_dir.clone(),
            permit: evencast_config::Permit::new(&dir.join("venue.toml"), dir).given(true),
            clock_file: SavedFile::clock(dir),
            retention_bytes,
            reader: reader.clone(),
            log: log.reader(),
            log_ends: Vec::new(),
            clocks: clocks.clone(),
            wake_readers: Box::new(|| ()),
        };
        let innards = Rc::new(RefCell::new(Innards {
            now,
            rng,
            disk,
            clerk_dir,
            sync_at: Instant::NEVER,
            starts_again: false,
            clerk: None,
        }));
        Ok(Self {
            keeper: Keeper::new(setup, desk.clone(), replica, core, Box::new(innards.clone())),
            due: now.mono,
            scrubber: (Scrubber::new(reader.clone()), now.mono),
            stream: Stream::new(me, log, seed.is_multiple_of(2)),
            started: now.mono,
            sloth: 1,
            clocks,
            clock_error_ns,
            checked: reader.numbers().end.saturating_sub(1),
            innards,
            inbox,
            finals,
            desk,
            reader,
        })
    }

    pub fn starts_again(&self) -> bool {
        self.innards.borrow().starts_again
    }

    pub fn stop(mut self) {
        self.keeper.stop();
    }

    pub fn tell_clerk(&self, input: ToClerk) {
        self.desk.clerk.load().iter().for_each(|it| it.tell(input.clone()));
    }

    pub fn clerk_status(&self) -> Option<Status> {
        self.desk.clerk.load().as_ref().map(|it| it.status())
    }

    pub fn receive(&self, arrived: Now, voice: Voice, from: NodeId, note: Bytes) {
        match voice {
            Voice::Clerk => self.tell_clerk(ToClerk::Note { from, bytes: note }),
            Voice::Replica => {
                self.desk.notes_in.fetch_add(1, Ordering::Relaxed);
                self.desk.tell(Input::Note { arrived: self.clocks.of_venue(arrived), from, note });
            }
        }
    }

    /// Returns the notes that it sends.
    pub fn step(&mut self, now: Now, chains: &mut Chains) -> Vec<(Voice, NodeId, Bytes)> {
        self.step_other_threads(now);
        if self.inbox.try_iter().map(|it| self.keeper.handle(it)).filter(|&it| it).count() > 0 {
            self.due = now.mono;
        }
        for _ in 0..100 {
            if now.mono >= self.due {
                self.due = now.mono + self.keeper.turn(now.mono);
                self.finals.try_iter().for_each(|news| self.stream.handle_final(&news, chains));
            }
        }
        self.desk.notes_out.lock().unwrap().drain(..).collect()
    }

    fn step_other_threads(&mut self, now: Now) {
        let innards = &mut *self.innards.borrow_mut();
        innards.now = now;
        if now.mono >= innards.sync_at {
            innards.sync_at = Instant::NEVER;
            self.desk.tell(Input::Synced(self.reader.sync()));
        }
        if now.mono >= self.scrubber.1 {
            self.scrubber.1 = now.mono + self.scrubber.0.step();
        }
        innards.clerk.take_if(|(_, mailbox, _)| Arc::strong_count(&mailbox.0) == 1);
        let Some((clerk, mailbox, due)) = &mut innards.clerk else { return };
        let (inputs, status) = &mut *mailbox.0.lock().unwrap();
        if (now.mono >= *due || !inputs.is_empty()) && innards.rng.random_ratio(1, self.sloth) {
            inputs.drain(..).for_each(|input| clerk.take(input, now));
            *due = clerk.poll(now, &mut |output| self.desk.carry(output));
            *status = clerk.status(now.mono);
        }
    }
}
