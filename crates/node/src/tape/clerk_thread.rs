//! A clerk on a thread of its own. It takes its batches from the log and its datagrams from its own socket, many at a time,
//! since the kernel has stamped each with its arrival. journal/clerks-own-thread.md has the figures.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use evencast_clerk::{FileDisk, Input, Output, Setup, Standing, Status};
use evencast_proto::{Production, Traffic};
use evencast_sys::host::{WakeFd, clock, lower_priority, seat, wait_readable};
use evencast_types::{Instant, WallTime};

use super::clerk_inbox::ClerkInbox;
use super::clerk_sender::{ClerkSender, Notes};
use super::clerk_socket::ClerkSocket;
use super::machine::Clerk;
use super::{SharedWithTape, Voice};
use crate::clocks::Clocks;

/// Beside a busy timed path, the clerk then gets a quarter of a core that they share.
const NICENESS: i32 = 5;
/// However long a turn has taken. A clerk that is short of a core would otherwise take one turn after another.
const LEAST_REST: Duration = Duration::from_micros(500);
/// A read of the log gives about 256 KiB.
const MOST_LOG_READS: usize = 32;

struct Shared {
    desk: Arc<SharedWithTape>,
    socket: Arc<ClerkSocket>,
    sender: ClerkSender,
    clocks: Clocks,
    inputs: Mutex<ClerkInbox>,
    status: Mutex<Status>,
    /// The thread has been rung since its last turn began.
    is_rung: AtomicBool,
    bell: WakeFd,
    /// The same for the end of a slot.
    is_nudged: AtomicBool,
    is_stopping: AtomicBool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with the lock")
}

/// Dropping it stops the clerk, and waits for that.
pub(super) struct ClerkThread {
    shared: Arc<Shared>,
    /// The clerk's own, one that empties the socket while that waits for its disk or for a core, and the sender's.
    threads: Vec<JoinHandle<()>>,
}

impl ClerkThread {
    /// A disk that fails shows in its status.
    pub fn start(
        (setup, disk): (Setup, FileDisk),
        desk: Arc<SharedWithTape>,
        socket: Arc<ClerkSocket>,
        clocks: Clocks,
    ) -> io::Result<Self> {
        let (inputs, status, is_rung, is_nudged, is_stopping) = Default::default();
        let sender = ClerkSender::new(desk.link.share_with(Traffic::Clerk));
        let bell = WakeFd::new()?;
        let shared = Arc::new(Shared {
            desk,
            socket,
            sender,
            clocks,
            inputs,
            status,
            is_rung,
            bell,
            is_nudged,
            is_stopping,
        });
        let mut running = Self { shared: Arc::clone(&shared), threads: Vec::new() };
        let (builder, theirs) = (thread::Builder::new().name("clerk".into()), Arc::clone(&shared));
        running.threads.push(builder.stack_size(8 << 20).spawn(move || theirs.serve(setup, disk))?);
        let theirs = Arc::clone(&shared);
        running.threads.push(seat::spawn("clerk-relief", move || theirs.relieve())?);
        running.threads.push(seat::spawn("clerk-sender", move || shared.sender.serve(|it| shared.emit(it)))?);
        Ok(running)
    }
}

impl Clerk for ClerkThread {
    fn tell(&self, input: Input) {
        let can_wait = matches!(
            input,
            Input::Batch { .. } | Input::Notice { .. } | Input::Hold { .. } | Input::LogSynced(_)
        );
        self.shared.add([input]);
        if !can_wait {
            self.shared.ring();
        }
    }

    fn nudge(&self) {
        if self.shared.is_nudged.swap(true, Ordering::Relaxed) {
            self.threads[1].thread().unpark();
        }
        self.shared.ring();
    }

    fn status(&self) -> Status {
        if self.threads[0].is_finished() {
            return Status { standing: Standing::Failed("its thread ended".to_owned()), ..Status::default() };
        }
        lock(&self.shared.status).clone()
    }
}

impl Drop for ClerkThread {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Release);
        self.shared.bell.wake();
        self.shared.sender.close();
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}

impl Shared {
    fn add(&self, new: impl IntoIterator<Item = Input>) {
        let mut inputs = lock(&self.inputs);
        for input in new {
            inputs.add(input);
        }
    }

    fn emit(&self, notes: Notes<'_>) {
        match self.socket.is_spoken() {
            true => self.socket.send(notes),
            false => self.desk.send(Voice::Clerk, notes),
        }
    }

    fn ring(&self) {
        if !self.is_rung.swap(true, Ordering::AcqRel) {
            self.bell.wake();
        }
    }

    fn relieve(&self) {
        loop {
            thread::park();
            if self.is_stopping.load(Ordering::Acquire) {
                return;
            }
            self.socket.read(&self.clocks, |inputs| self.add(inputs.drain(..)));
        }
    }

    /// Takes what the log has in memory. The tape's thread does the rest, and meets any failure again.
    fn read_log(&self) {
        let Ok(mut feed) = self.desk.clerk_feed.try_lock() else { return };
        let (Some(feed), read_until) = (feed.as_mut(), self.desk.read_until()) else { return };
        let mut inputs = Vec::new();
        for _ in 0..MOST_LOG_READS {
            if !feed.is_at_hand(read_until)
                || feed.pass_on(|input| inputs.push(input), read_until) != Ok(true)
            {
                break;
            }
        }
        self.add(inputs);
    }

    fn serve(&self, setup: Setup, disk: FileDisk) {
        lower_priority(NICENESS);
        seat::enrol();
        let mut clerk = evencast_clerk::Clerk::<Production, _>::new(setup, disk, self.clocks.read());
        let (mut due, mut batches_until, mut inputs) = (Instant::ZERO, None::<WallTime>, Vec::new());
        let mut notes = Vec::new();
        while !self.is_stopping.load(Ordering::Acquire) {
            if let Ok([_, true]) = wait_readable([self.socket.as_fd(), self.bell.as_fd()], due) {
                self.bell.clear();
            }
            self.is_rung.swap(false, Ordering::AcqRel);
            self.is_nudged.store(false, Ordering::Relaxed);

            // The clocks are read first, so that a report covers all that had come by its time.
            let now = self.clocks.read();
            self.read_log();
            self.socket.set_clerks(clerk.peers());
            // The relief adds what it reads before it lets the socket go, so nothing that is older stays behind.
            let mut datagrams = Vec::new();
            let (emptied, has_more) = self.socket.read(&self.clocks, |read| datagrams.append(read));
            lock(&self.inputs).take(&mut inputs);
            clerk.read_ahead(&datagrams);
            clerk.read_ahead(&inputs);
            for input in datagrams.into_iter().chain(inputs.drain(..)) {
                match input {
                    Input::ReadUntil(time) => batches_until = Some(time),
                    input => clerk.take(input, now),
                }
            }
            if let Some(time) = batches_until {
                clerk.take(Input::ReadUntil(time.min(emptied)), now);
            }

            clerk.set_room(self.sender.room(now.mono));
            due = clerk.poll(now, &mut |output| match output {
                Output::Note { to, bytes } => notes.push((to, bytes)),
                Output::Syncs => self.sender.send(notes.drain(..), |it| self.emit(it)),
                output => self.desk.carry(output),
            });
            self.sender.send(notes.drain(..), |it| self.emit(it));
            *lock(&self.status) = clerk.status(now.mono);
            if !has_more {
                thread::sleep((now.mono + clerk.rest() - clock::mono()).max(LEAST_REST));
            }
        }
    }
}
