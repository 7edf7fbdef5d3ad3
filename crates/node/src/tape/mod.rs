//! The tape in the daemon. The core thread only carries its replica's datagrams, so that it can never hold up an order.

mod at_hand;
mod canvass;
mod clerk_feed;
mod clerk_inbox;
mod clerk_sender;
mod clerk_socket;
mod clerk_thread;
mod clerking;
mod clock_file;
mod contact;
mod finality_feed;
mod gleaning;
mod hearsay;
mod keeper;
mod lateness;
mod machine;
mod replica_sender;
mod status;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use bytes::Bytes;
use crossbeam_queue::ArrayQueue;
use evencast_clerk::{Input as ToClerk, Output};
use evencast_proto::batch::Batch;
use evencast_proto::fork::Fork;
use evencast_proto::notice::Notice;
use evencast_proto::{Core, Final, Production, SpareLink, Store, TapeNews, TapePace, Traffic};
use evencast_replica::{Lacked, Reader};
use evencast_store::Log;
use evencast_sys::host::{clock, seat};
use evencast_tape::{Certified, slot};
use evencast_types::{Instant, NodeId, Now, Roster, Sequence, WallTime};

use crate::shared::Shared;

pub use keeper::Setup;
pub use status::{ClerkStatus, TapeStatus, TimeToFinal};

/// Past this, notes in either direction are lost, as on a wire.
const MOST_NOTES: usize = 8192;
/// The core seals no more than this between two looks at its socket.
const NOTES_PER_TURN: usize = 128;
/// So many of the core's turns of final batches wait for it.
const MOST_FINALS: usize = 64;
const MOST_FORKS: usize = 1024;
const TELL_EVERY: Duration = Duration::from_millis(250);
const TELL_SOONEST: Duration = Duration::from_millis(20);

/// What the core knows, and the tape needs.
struct Outlook {
    roster: Arc<Roster>,
    /// Those that have a session, with their round trips.
    peers: Vec<(NodeId, Duration)>,
    own_reach: Duration,
    has_met_peers: bool,
    /// See [`evencast_replica::Stream::in_touch`].
    in_touch: Range<Instant>,
    has_opened: bool,
    is_behind: bool,
    accused: Vec<NodeId>,
}

enum Input {
    Outlook(Outlook),
    Note {
        arrived: Now,
        from: NodeId,
        note: Bytes,
    },
    Final(Arc<Certified>, Vec<Batch>),
    /// The clerk has had to refuse this publisher's batches past this end.
    Want(NodeId, Sequence),
    SkipTo(Box<evencast_tape::Ledger>),
    Synced(io::Result<u64>),
    Stop,
}

#[derive(Clone, Copy)]
enum Voice {
    Replica,
    Clerk,
}

#[derive(Clone, Default, PartialEq, Eq)]
struct Terms {
    clerks: Vec<NodeId>,
    /// Those of them who are in office.
    bench: Vec<NodeId>,
    reach: Duration,
    notice_delay: Duration,
    notice_delays: Vec<(NodeId, Duration)>,
    knows_time: bool,
    is_placed_late: bool,
}

/// What the core thread shares with the tape's.
struct SharedWithTape {
    wake_core: Box<dyn Fn() + Send + Sync>,
    link: SpareLink,
    inputs: mpsc::Sender<Input>,
    notes_in: AtomicUsize,
    notes_out: Mutex<VecDeque<(Voice, NodeId, Bytes)>>,
    has_notes_out: AtomicBool,
    /// Final batches that the core is to fetch.
    lacked: ArrayQueue<Lacked>,
    /// What the clerk has found among its batches.
    forks: ArrayQueue<Box<Fork>>,
    /// Terms that the core has not yet taken.
    terms: ArcSwapOption<Terms>,
    clerk: ArcSwapOption<Box<dyn machine::Clerk>>,
    /// Present once the clerk has caught up.
    clerk_feed: Mutex<Option<clerk_feed::ClerkFeed>>,
    /// In nanoseconds, or zero. The log has every batch that came before then, and the clerk every notice that the core got.
    read_until: AtomicU64,
    status: ArcSwap<TapeStatus>,
    pace: ArcSwap<TapePace>,
}

impl SharedWithTape {
    fn new(inputs: mpsc::Sender<Input>, link: SpareLink, wake_core: Box<dyn Fn() + Send + Sync>) -> Self {
        let (notes_in, notes_out, has_notes_out, terms, clerk, clerk_feed, status, pace) = Default::default();
        Self {
            read_until: AtomicU64::new(0),
            lacked: ArrayQueue::new(MOST_NOTES),
            forks: ArrayQueue::new(MOST_FORKS),
            wake_core,
            link,
            inputs,
            notes_in,
            notes_out,
            has_notes_out,
            terms,
            clerk,
            clerk_feed,
            status,
            pace,
        }
    }

    fn read_until(&self) -> Option<WallTime> {
        Some(self.read_until.load(Ordering::Acquire)).filter(|&it| it > 0).map(WallTime::from_nanos)
    }

    fn carry(&self, output: Output) {
        match output {
            Output::Note { to, bytes } => self.send(Voice::Clerk, [(to, bytes)]),
            Output::Syncs => {}
            Output::Final { certified, batches } => self.tell(Input::Final(certified, batches)),
            Output::SkipTo(ledger) => self.tell(Input::SkipTo(ledger)),
            Output::Fork(fork) => drop(self.forks.push(fork)),
            Output::Want { publisher, after } => self.tell(Input::Want(publisher, after)),
        }
    }

    fn tell(&self, input: Input) {
        let _ = self.inputs.send(input);
    }

    fn send(&self, voice: Voice, notes: impl IntoIterator<Item = (NodeId, Bytes)>) {
        let mut notes = notes.into_iter().map(|(to, note)| (voice, to, note)).peekable();
        if notes.peek().is_none() {
            return;
        }
        let mut waiting = self.notes_out.lock().expect("no thread panics with the lock");
        let room = MOST_NOTES.saturating_sub(waiting.len());
        waiting.extend(notes.take(room));
        self.has_notes_out.store(true, Ordering::Release);
        drop(waiting);
        (self.wake_core)();
    }
}

/// The core thread's end. Dropping it stops the tape's threads.
pub struct Tape {
    desk: Arc<SharedWithTape>,
    clerk_socket: Arc<clerk_socket::ClerkSocket>,
    reader: Reader,
    finals: mpsc::Receiver<Final>,
    thread: Option<JoinHandle<()>>,
    _gleaner: Box<dyn Send>,
    told_at: Instant,
    /// How many sessions had been made then, whether the stream had met its peers, and the roster's number.
    told: (u64, bool, u32),
    bytes_received: u64,
    bytes_sent: u64,
}

impl Tape {
    pub fn start(setup: Setup, core: &mut Core<Production, Log>, shared: Arc<Shared>) -> io::Result<Self> {
        let (inputs, inbox) = mpsc::channel();
        let for_desk = Arc::clone(&shared);
        let desk = Arc::new(SharedWithTape::new(
            inputs,
            core.spare_link(Traffic::Answers),
            Box::new(move || for_desk.waker.wake()),
        ));
        core.set_tape_terms(core.roster().clerks().to_vec(), Duration::ZERO);
        core.set_knows_time(false);
        let (reader, for_thread) = (setup.reader.clone(), Arc::clone(&desk));
        let gleaner = gleaning::start(reader.clone(), setup.log.clone(), setup.clocks.clone())?;
        let (to_core, finals) = mpsc::sync_channel(MOST_FINALS);
        let clerk_socket = Arc::new(clerk_socket::ClerkSocket::open(&shared.wire.socket, core)?);
        let for_machine = (shared, Arc::clone(&clerk_socket));
        let keep = move || machine::run(setup, for_thread, for_machine, &inbox, to_core);
        let thread = Some(seat::spawn("tape", keep)?);
        Ok(Self {
            desk,
            clerk_socket,
            reader,
            finals,
            thread,
            _gleaner: Box::new(gleaner),
            told_at: Instant::ZERO,
            told: Default::default(),
            bytes_received: 0,
            bytes_sent: 0,
        })
    }

    /// When the clerk's next report falls due, so that the core must look at its socket.
    pub fn next_report(&self, now: Now) -> Instant {
        if self.desk.clerk.load().is_none() {
            return Instant::NEVER;
        }
        let open = self.desk.read_until().map_or(0, slot::open).min(slot::open(now.wall));
        now.mono + (slot::due(open) - now.wall)
    }

    /// Whether the clerk could report one more slot, once the core has taken in what came before `time`.
    pub fn awaits(&self, time: WallTime) -> bool {
        self.desk.read_until().map(slot::open) != Some(slot::open(time)) && self.desk.clerk.load().is_some()
    }

    /// The core has taken in all that came before `read_until`. True if there may be more to do at once.
    pub fn exchange(
        &mut self,
        core: &mut Core<Production, Log>,
        link: &evencast_api::Link,
        read_until: Option<WallTime>,
        now: Now,
    ) -> bool {
        let news = core.store().has_room().then(|| self.finals.try_recv().ok()).flatten();
        news.iter().for_each(|news| core.handle_final(now, news));
        news.iter().for_each(|news| link.handle_final(news));
        let desk = &self.desk;
        if let Some(terms) = crate::shared::take(&desk.terms).map(Arc::unwrap_or_clone) {
            core.set_tape_terms(terms.clerks, terms.reach);
            core.set_bench(terms.bench);
            core.set_notice_delay(terms.notice_delay, &terms.notice_delays);
            core.set_knows_time(terms.knows_time);
            core.set_placed_late(terms.is_placed_late);
        }
        for Lacked { peer, publisher, end } in std::iter::from_fn(|| desk.lacked.pop()).take(NOTES_PER_TURN) {
            core.handle_lacked(now, peer, publisher, end);
        }
        // Each costs two signatures.
        if let Some(fork) = desk.forks.pop() {
            core.handle_clerks_fork(now, &fork);
        }
        while let Some((arrived, news)) = core.poll_tape() {
            if let TapeNews::Note { note, .. } | TapeNews::ClerkNote { note, .. } = &news {
                self.bytes_received += note.len() as u64;
            }
            match (news, &*desk.clerk.load()) {
                (TapeNews::Notice(notice), Some(clerk)) => {
                    let Notice { publisher, instant, seal, .. } = *notice;
                    clerk.tell(ToClerk::Notice { publisher, instant, seal, arrived: arrived.wall });
                }
                (TapeNews::Offer(batch), Some(clerk)) => clerk.tell(ToClerk::Offer { batch }),
                (TapeNews::ClerkNote { from, note }, Some(clerk)) => {
                    clerk.tell(ToClerk::Note { from, bytes: note })
                }
                (TapeNews::Note { from, note }, _) if desk.notes_in.load(Ordering::Relaxed) < MOST_NOTES => {
                    desk.notes_in.fetch_add(1, Ordering::Relaxed);
                    desk.tell(Input::Note { arrived, from, note });
                }
                _ => {}
            }
        }
        if let Some(clerk) = &*desk.clerk.load() {
            self.clerk_socket.follow(core);
            if let Some(time) = read_until {
                desk.read_until.store(time.as_nanos(), Ordering::Release);
                clerk.nudge();
            }
        }
        core.set_tape_pace(**desk.pace.load());
        self.tell_outlook(core, now.mono);
        self.send_notes(core) || news.is_some() || !self.desk.lacked.is_empty()
    }

    fn tell_outlook(&mut self, core: &mut Core<Production, Log>, now: Instant) {
        if now < self.told_at + TELL_SOONEST {
            return;
        }
        let counters = core.counters();
        let news = (counters.sessions + counters.forks, core.has_met_peers(), core.roster().number());
        if news == self.told && now < self.told_at + TELL_EVERY {
            return;
        }
        (self.told, self.told_at) = (news, now);
        self.desk.tell(Input::Outlook(Outlook {
            roster: Arc::clone(core.roster()),
            peers: core.round_trips().collect(),
            own_reach: core.own_reach(),
            has_met_peers: news.1,
            in_touch: core.present_since().unwrap_or(now)..now,
            has_opened: core.has_opened(),
            is_behind: core.is_behind(),
            accused: core.accused(),
        }));
    }

    fn send_notes(&mut self, core: &mut Core<Production, Log>) -> bool {
        if !self.desk.has_notes_out.load(Ordering::Acquire) {
            return false;
        }
        // The thread that has the lock may be waiting for a core. It wakes this one when it is done.
        let Ok(mut waiting) = self.desk.notes_out.try_lock() else { return false };
        let count = waiting.len().min(NOTES_PER_TURN);
        for (voice, to, note) in waiting.drain(..count) {
            self.bytes_sent += note.len() as u64;
            match voice {
                Voice::Replica => core.send_tape_note(to, &note),
                Voice::Clerk => core.send_clerk_note(to, &note),
            }
        }
        self.desk.has_notes_out.store(!waiting.is_empty(), Ordering::Release);
        !waiting.is_empty()
    }

    /// How many datagrams the kernel has dropped at the clerk's socket.
    pub fn dropped(&self) -> u32 {
        self.clerk_socket.dropped()
    }

    pub fn disk_fails(&self) -> bool {
        self.desk.status.load().disk_fails
    }

    /// Of the notes that it has received and sent.
    pub fn bytes(&self) -> [u64; 2] {
        [
            self.bytes_received + self.clerk_socket.bytes_received.load(Ordering::Relaxed),
            self.bytes_sent + self.clerk_socket.bytes_sent.load(Ordering::Relaxed),
        ]
    }

    /// It leaves out [`Self::bytes`].
    pub fn status(&self, hold: Duration) -> TapeStatus {
        TapeStatus::clone(&self.desk.status.load()).completed(clock::mono(), &self.reader, hold)
    }
}

impl Drop for Tape {
    fn drop(&mut self) {
        self.desk.tell(Input::Stop);
        // A disk that hangs must not keep the node from stopping. The tape survives a crash.
        let (thread, stop_by) = (self.thread.take(), clock::mono() + Duration::from_secs(1));
        while thread.as_ref().is_some_and(|it| !it.is_finished()) && clock::mono() < stop_by {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
