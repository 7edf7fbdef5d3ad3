//! One sending thread.

use std::cmp::{Ordering as Order, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering, fence};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use evencast_proto::BurstId;
use evencast_sys::host::{clock, queues, seat, unresolved_neighbours};
use evencast_types::Instant;

use super::alarm::Alarm;
use super::copies::Copies;
use super::crew::{Rota, SLOT_NS};
use super::drain::{Drain, Look};
use super::flight::{Flight, LOOSE, Track};
use super::outlet::{Fate, GROUP, Outlet};
use super::tally::{LATE_BURST, Tally};

/// How long after a copy is due the second thread looks to see whether the first has stalled.
const WATCH: Duration = Duration::from_micros(120);
/// The others let go of finished flights this often.
const TIDY: Duration = Duration::from_millis(100);
/// The second thread sees to loose shards that are this late.
const OVERDUE: Duration = Duration::from_micros(300);
/// A sleep that would end sooner than this costs more than it saves.
const SHORTEST_SLEEP: Duration = Duration::from_micros(25);

/// A spinning thread looks for new work this often.
const LONGEST_SPIN: Duration = Duration::from_micros(8);
/// Loose shards go between two waves if this many fit, which repays a system call.
const FEWEST_BETWEEN: usize = 2;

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

/// When the first of each kind of work is due.
#[derive(Clone, Copy)]
pub struct Next {
    pub copy: Option<Instant>,
    /// As `Flight::many_at`.
    pub many: Option<Instant>,
    pub shard: Option<Instant>,
    pub call: Option<Instant>,
    pub errand: Option<Instant>,
    pub block: Option<Instant>,
}

/// When a thread must be running, and when it should be, give or take a wake-up.
#[derive(Clone, Copy)]
pub struct Wake {
    exact: Instant,
    rough: Instant,
}

impl Wake {
    pub fn soonest(self) -> Instant {
        self.exact.min(self.rough)
    }
}

impl Role {
    pub fn wake_for(self, Next { copy, many, shard, call, errand, block }: Next) -> Wake {
        let (own, rough) = match self.rank {
            0 => (copy, [None, shard.map(|at| at - LOOSE / 2)]),
            1 => (None, [many.map(|at| at + WATCH), shard.map(|at| at + OVERDUE)]),
            _ => (None, [copy, shard].map(|it| it.map(|at| at + TIDY))),
        };
        let first = |times: [Option<Instant>; 3]| times.into_iter().flatten().min().unwrap_or(Instant::NEVER);
        Wake { exact: first([own, call, block]), rough: first([rough[0], rough[1], errand]) }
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

/// This thread counts its own uses, since a count that all threads change is a cache miss.
type Held<C> = Rc<Arc<Flight<C>>>;

pub struct Worker<C> {
    role: Role,
    post: Arc<Post>,
    jobs: Receiver<Job<C>>,
    outlet: Outlet,
    on_sent: OnSent,
    /// By track, and by the earliest that each one's next departure can be due. Other threads may have moved it on.
    flights: [BinaryHeap<Due<Held<C>>>; 2],
    blocks: BinaryHeap<Due<(Arc<Flight<C>>, usize)>>,
    calls: BinaryHeap<Reverse<Instant>>,
    errands: BinaryHeap<Reverse<Instant>>,
    alarm: Alarm,
    claims: Vec<(Held<C>, Range<usize>)>,
    /// Only the first thread keeps it.
    drain: Drain,
    is_dismissed: bool,
}

impl<C: Copies> Worker<C> {
    pub fn new(role: Role, post: Arc<Post>, jobs: Receiver<Job<C>>, outlet: Outlet, on_sent: OnSent) -> Self {
        let (flights, blocks, calls, errands, claims, drain, is_dismissed) = Default::default();
        let alarm = Alarm::new(role.spin);
        Self {
            role,
            post,
            jobs,
            outlet,
            on_sent,
            flights,
            blocks,
            calls,
            errands,
            alarm,
            claims,
            drain,
            is_dismissed,
        }
    }

    /// Returns once its channel has closed and every copy has been claimed.
    pub fn run(mut self) {
        clock::tighten_timer_slack();
        clock::ask_for_short_turns();
        // The first two must be free to leave a core that another process takes. A crowd can spare any other.
        if self.role.rank >= 2 {
            seat::keep_apart();
        }
        loop {
            self.take_jobs();
            let now = clock::mono();
            let shard = self.next_at(Track::Loose);
            if (shard.is_some_and(|at| at < now) && self.send_pressing(now))
                || self.send_due(Track::Exact, now, GROUP)
                || self.seal_ahead(now)
            {
                continue;
            }
            if now >= self.drain.due() {
                self.look_at_queue();
            }
            let next = self.next(now, shard);
            if self.is_dismissed && next.copy.or(shard).is_none() {
                return;
            }
            let Wake { exact, rough } = self.role.wake_for(next);
            let copy_ns = self.post.tally.copy_ns().unwrap_or(self.role.copy_ns.into());
            let free = exact.max(next.copy.unwrap_or(exact)) - now;
            let fitting = (free.as_nanos() / u128::from(copy_ns.max(1))).min(GROUP as u128) as usize;
            if fitting >= FEWEST_BETWEEN && self.send_due(Track::Loose, now, fitting) {
                continue;
            }
            let spares_core = self.post.spares_core.load(Ordering::Relaxed);
            let lead = if spares_core || exact == Instant::NEVER {
                Duration::ZERO
            } else {
                self.alarm.lead(exact - now)
            };
            if exact - lead > now + SHORTEST_SLEEP && rough > now {
                self.sleep_until((exact - lead).min(rough).min(self.drain.due()));
            } else {
                // A look at the flights would take their cache lines from the threads that are at work.
                let copy = next.copy.unwrap_or(Instant::NEVER).min(next.block.unwrap_or(Instant::NEVER));
                clock::spin_until(copy.min(now + LONGEST_SPIN));
            }
        }
    }

    fn next(&mut self, now: Instant, shard: Option<Instant>) -> Next {
        // A call lasts until its slot is over, or has no copy left.
        let copy = self.next_at(Track::Exact);
        let over_before = copy.unwrap_or(Instant::NEVER).max(now);
        while self.calls.peek().is_some_and(|call| call.0 + Duration::from_nanos(SLOT_NS) < over_before) {
            self.calls.pop();
        }
        while self.errands.peek().is_some_and(|errand| errand.0 <= now) {
            self.errands.pop();
        }
        // With one flight in the air, the second thread need not wake for a few stragglers.
        let many = match self.flights[Track::Exact as usize].as_slice() {
            [only] if self.role.rank == 1 => only.1.many_at(),
            _ => copy,
        };
        Next {
            copy,
            many,
            shard,
            call: self.calls.peek().map(|call| call.0),
            errand: self.errands.peek().map(|errand| errand.0),
            block: self.blocks.peek().map(|block| block.0),
        }
    }

    /// Says whether there was any news.
    fn take_jobs(&mut self) -> bool {
        let mut has_news = false;
        while !self.is_dismissed {
            match self.jobs.try_recv() {
                Ok(Job { flight, rota: Rota { calls, errands, blocks } }) => {
                    self.blocks
                        .extend(blocks.into_iter().map(|(at, block)| Due(at, (Arc::clone(&flight), block))));
                    let flight = Rc::new(flight);
                    for track in &mut self.flights {
                        track.push(Due(Instant::ZERO, Rc::clone(&flight)));
                    }
                    self.errands.extend(errands.into_iter().map(Reverse));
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
    fn next_at(&mut self, track: Track) -> Option<Instant> {
        while let Some(mut top) = self.flights[track as usize].peek_mut() {
            match top.1.next_at(track) {
                Some(at) if at == top.0 => return Some(at),
                Some(at) => top.0 = at,
                None => drop(PeekMut::pop(top)),
            }
        }
        None
    }

    /// Sends shards whose own keys are so near that they are further behind than any copy. Says whether there were any.
    fn send_pressing(&mut self, now: Instant) -> bool {
        let copy = self.next_at(Track::Exact).map_or(now, |at| at.min(now));
        let flights = self.flights[Track::Loose as usize].iter().filter(|it| it.0 < copy);
        let first = flights.filter_map(|it| Some((it.1.latest_shard()?, &it.1))).min_by_key(|it| it.0);
        let Some(flight) = first.filter(|it| it.0 < copy).map(|it| Rc::clone(it.1)) else { return false };
        self.load(flight, Track::Loose, now, GROUP);
        self.flush(Track::Loose, now)
    }

    /// Sends up to `most` of what is due on a track, from any flights. Says whether there was any.
    fn send_due(&mut self, track: Track, now: Instant, most: usize) -> bool {
        let (due_by, mut room) = (if track == Track::Loose { now + LOOSE } else { now }, most);
        while room > 0 && self.next_at(track).is_some_and(|at| at <= due_by) {
            let flight = Rc::clone(&self.flights[track as usize].peek().expect("it has a next copy").1);
            room -= self.load(flight, track, due_by, room);
        }
        self.flush(track, now)
    }

    /// Claims and seals up to `most` of a flight's departures, and says how many.
    fn load(&mut self, flight: Held<C>, track: Track, due_by: Instant, most: usize) -> usize {
        let claim = flight.claim(track, due_by, most);
        let count = claim.len();
        if count > 0 {
            flight.load(claim.clone(), &mut self.outlet);
            self.claims.push((flight, claim));
        }
        count
    }

    /// Sends what has been claimed since `now`. Says whether there was any.
    fn flush(&mut self, track: Track, now: Instant) -> bool {
        if self.claims.is_empty() {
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
        if flushed.count == GROUP && self.claims.len() == 1 && track == Track::Exact {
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
        let Some(next) = self.blocks.peek_mut().filter(|next| next.0 <= now) else {
            return false;
        };
        let Due(_, (flight, block)) = PeekMut::pop(next);
        flight.seal_ahead(block, &mut self.outlet);
        true
    }

    fn sleep_until(&mut self, wake: Instant) {
        // Work that is due just after `wake` would find the thread still waking.
        let awake = if wake == Instant::NEVER { wake } else { wake + 2 * self.role.spin };
        self.post.asleep_until_ns.store(awake.as_nanos(), Ordering::Relaxed);
        // Either the job is seen here, or whoever queued it sees this thread asleep.
        fence(Ordering::SeqCst);
        if !self.take_jobs() {
            self.alarm.sleep_until(wake);
        }
        self.post.asleep_until_ns.store(0, Ordering::Relaxed);
    }
}
