//! One sending thread.

use std::cmp::{Ordering as Order, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering, fence};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use evencast_proto::BurstId;
use evencast_sys::host::{clock, queues, unresolved_neighbours};
use evencast_types::Instant;

use super::copies::Copies;
use super::crew::{Rota, SLOT_NS};
use super::drain::{Drain, Look};
use super::flight::Flight;
use super::outlet::{Fate, GROUP, Outlet};
use super::tally::{LATE_BURST, Tally};

/// How long after a copy is due the second thread looks to see whether the first has stalled.
const WATCH: Duration = Duration::from_micros(120);
/// The others let go of finished flights this often.
const TIDY: Duration = Duration::from_millis(100);
/// A crowd's blocks are sealed this long before they leave, so all are ready when the first is due.
const SEAL_AHEAD: Duration = Duration::from_micros(700);
/// A sleep that would end sooner than this costs more than it saves.
const SHORTEST_SLEEP: Duration = Duration::from_micros(25);

pub struct Job<C> {
    pub flight: Arc<Flight<C>>,
    pub rota: Rota,
}

/// What a sending thread shows the rest of the node.
#[derive(Default)]
pub struct Post {
    pub tally: Tally,
    /// The host is short of processor time, so the thread sleeps right up to each copy, and is a little late for all.
    pub spares_core: AtomicBool,
    /// Zero while it is awake. Waking a thread costs as much as sending twenty copies, so it is
    /// woken only for work that is due before this.
    asleep_until_ns: AtomicU64,
}

impl Post {
    /// Ask after queueing the job.
    pub fn sleeps_past(&self, instant: Instant) -> bool {
        fence(Ordering::SeqCst);
        self.asleep_until_ns.load(Ordering::Relaxed) > instant.as_nanos()
    }
}

/// A thread's place in the crew.
#[derive(Clone, Copy)]
pub struct Role {
    pub rank: usize,
    pub spin: Duration,
    /// What a copy is thought to cost before any has been timed.
    pub copy_ns: u32,
}

impl Role {
    /// When to be awake, for the first copy, call and block to seal.
    pub fn wake_for(self, copy: Option<Instant>, call: Option<Instant>, block: Option<Instant>) -> Instant {
        let for_copy = copy.map(|at| match self.rank {
            0 => at - self.spin,
            1 => at + WATCH,
            _ => at + TIDY,
        });
        // A whole crowd's copies depend on a call, so it is worth a longer spin.
        let for_call = call.map(|at| at - 2 * self.spin);
        for_copy
            .into_iter()
            .chain(for_call)
            .chain(block.map(|at| at - SEAL_AHEAD))
            .min()
            .unwrap_or(Instant::NEVER)
    }
}

/// A heap of these has the earliest on top.
struct Due<T>(Instant, T);

impl<T> Ord for Due<T> {
    fn cmp(&self, other: &Self) -> Order {
        other.0.cmp(&self.0)
    }
}

impl<T> PartialOrd for Due<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Order> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Due<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<T> Eq for Due<T> {}

pub type OnSent = Arc<dyn Fn(BurstId) + Send + Sync>;

pub struct Worker<C> {
    role: Role,
    post: Arc<Post>,
    jobs: Receiver<Job<C>>,
    outlet: Outlet,
    on_sent: OnSent,
    /// By the earliest that each one's next copy can be due. Other threads may have moved it on.
    flights: BinaryHeap<Due<Arc<Flight<C>>>>,
    blocks: BinaryHeap<Due<(Arc<Flight<C>>, usize)>>,
    calls: BinaryHeap<Reverse<Instant>>,
    claims: Vec<(Arc<Flight<C>>, Range<usize>)>,
    /// Only the first thread keeps it.
    drain: Drain,
    is_dismissed: bool,
}

impl<C: Copies> Worker<C> {
    pub fn new(role: Role, post: Arc<Post>, jobs: Receiver<Job<C>>, outlet: Outlet, on_sent: OnSent) -> Self {
        let (flights, blocks, calls, claims, drain) = Default::default();
        Self { role, post, jobs, outlet, on_sent, flights, blocks, calls, claims, drain, is_dismissed: false }
    }

    /// Returns once its channel has closed and every copy has been claimed.
    pub fn run(mut self) {
        clock::tighten_timer_slack();
        clock::ask_for_short_turns();
        loop {
            self.take_jobs();
            let now = clock::mono();
            if self.send_due(now) || self.seal_ahead(now) {
                continue;
            }
            if now >= self.drain.due() {
                self.look_at_queue();
            }
            let next_copy = self.next_copy();
            if self.is_dismissed && next_copy.is_none() {
                return;
            }
            let spares_core = self.post.spares_core.load(Ordering::Relaxed);
            let role = Role { spin: if spares_core { Duration::ZERO } else { self.role.spin }, ..self.role };
            let wake = role.wake_for(next_copy, self.next_call(now), self.blocks.peek().map(|block| block.0));
            if wake > now + SHORTEST_SLEEP {
                self.sleep_until(wake.min(self.drain.due()));
            } else {
                std::hint::spin_loop();
            }
        }
    }

    /// Says whether there was any news.
    fn take_jobs(&mut self) -> bool {
        let mut has_news = false;
        while !self.is_dismissed {
            match self.jobs.try_recv() {
                Ok(Job { flight, rota: Rota { calls, blocks } }) => {
                    self.blocks
                        .extend(blocks.into_iter().map(|(at, block)| Due(at, (Arc::clone(&flight), block))));
                    self.flights.push(Due(Instant::ZERO, flight));
                    self.calls.extend(calls.into_iter().map(Reverse));
                }
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => self.is_dismissed = true,
            }
            has_news = true;
        }
        has_news
    }

    /// Leaves the flight that is due first on top of the heap.
    fn next_copy(&mut self) -> Option<Instant> {
        while let Some(mut top) = self.flights.peek_mut() {
            match top.1.next_at() {
                Some(at) if at == top.0 => return Some(at),
                Some(at) => top.0 = at,
                None => drop(PeekMut::pop(top)),
            }
        }
        None
    }

    /// A call lasts for its whole slot.
    fn next_call(&mut self, now: Instant) -> Option<Instant> {
        while self.calls.peek()?.0 + Duration::from_nanos(SLOT_NS) < now {
            self.calls.pop();
        }
        self.calls.peek().map(|call| call.0)
    }

    /// Sends one group of the copies that are due, from any flights. Says whether there were any.
    fn send_due(&mut self, now: Instant) -> bool {
        while self.outlet.room() > 0 && self.next_copy().is_some_and(|at| at <= now) {
            let flight = Arc::clone(&self.flights.peek().expect("it has a next copy").1);
            let claim = flight.claim(now, self.outlet.room());
            flight.load(claim.clone(), &mut self.outlet);
            if !claim.is_empty() {
                self.claims.push((flight, claim));
            }
        }
        let room = self.outlet.room();
        if room == GROUP {
            return false;
        }
        let tally = &self.post.tally;
        let flushed = self.outlet.flush();
        let left = clock::mono();
        tally.note_flush(&flushed);
        if self.role.rank == 0 {
            self.drain.note_sent(left);
        }
        let mut fates = flushed.fates.into_iter();
        if room == 0 && self.claims.len() == 1 {
            tally.note_cost((left - now) / GROUP as u32, self.role.copy_ns);
        }
        for (flight, claim) in self.claims.drain(..) {
            let (mut worst, left) = (Duration::ZERO, left - flight.slip());
            let departures = flight.copies.departures()[claim.clone()].iter().zip(&mut fates);
            for (departure, fate) in departures.filter(|(departure, _)| departure.timed) {
                if fate == Fate::Refused {
                    worst = worst.max(2 * LATE_BURST);
                } else {
                    tally.note_copy(left - departure.at);
                    worst = worst.max(left - departure.at);
                }
            }
            if let Some(worst) = flight.note_sent(claim.len(), worst) {
                tally.note_burst(worst, flight.is_postponed || !flight.slip().is_zero());
                (self.on_sent)(flight.copies.id());
            }
        }
        true
    }

    fn look_at_queue(&mut self) {
        let (at, queued) = (clock::mono(), self.outlet.unsent());
        let look = Look { at, queued, handed: queues::handed() };
        if self.drain.handle(
            look,
            || queues::carried_bytes().ok(),
            || unresolved_neighbours().unwrap_or_default(),
        ) {
            self.post.tally.note_link_queue();
        }
    }

    /// Seals one block, if it is time to. Says whether it was.
    fn seal_ahead(&mut self, now: Instant) -> bool {
        let Some(next) = self.blocks.peek_mut().filter(|next| next.0 - SEAL_AHEAD <= now) else {
            return false;
        };
        let Due(_, (flight, block)) = PeekMut::pop(next);
        flight.seal_ahead(block, &mut self.outlet);
        true
    }

    fn sleep_until(&mut self, wake: Instant) {
        self.post.asleep_until_ns.store(wake.as_nanos(), Ordering::Relaxed);
        // Either the job is seen here, or whoever queued it sees this thread asleep.
        fence(Ordering::SeqCst);
        if !self.take_jobs() {
            match wake {
                Instant::NEVER => std::thread::park(),
                _ => std::thread::park_timeout(clock::nap(wake - clock::mono())),
            }
        }
        self.post.asleep_until_ns.store(0, Ordering::Relaxed);
    }
}
