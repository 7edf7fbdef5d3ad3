//! The timed sender: threads that put each copy on the wire at its booked time.
//!
//! The first thread sends everything that it can. The others sleep until the copies due together
//! are more than one thread's work. All but the first two start only when that first happens.

mod alarm;
mod copies;
mod crew;
mod drain;
mod flight;
mod forwarders;
mod outlet;
mod tally;
#[cfg(test)]
mod tests;
mod worker;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};
use std::thread::JoinHandle;
use std::time::Duration;

use evencast_proto::{BurstId, WireCosts, postpone};
use evencast_sys::host::{LinkSocket, clock, seat};

use copies::Copies;
use crew::{Crew, Rota};
use flight::Flight;
pub use forwarders::Forwarders;
use outlet::Outlet;
pub use outlet::{LinkTable, Queue, Wire};
pub use tally::{LATENESS_BOUNDS_US, Lateness, SenderCounters};
use worker::{Job, Next, OnSent, Post, Role, Worker};

/// Bursts queued for one thread. The calendar books far fewer in the longest time that one sleeps.
const QUEUED_JOBS: usize = 1024;
/// A dearer copy means a starved thread, and spreading bursts wider would not help that.
const DEAREST_COPY_NS: u64 = 10_000;
/// On a slower link one thread's shards can queue, so they keep to their booked times and are not in a key's way.
const LOOSE_FROM_MBIT_S: u32 = 10_000;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub costs: WireCosts,
    /// How long before a copy is due a thread stops sleeping, until it has learnt how late its sleeps end.
    pub spin: Duration,
    /// Whether the threads may use the link table.
    pub on_link: bool,
    /// Whether `costs` is only a guess, to be replaced by what copies turn out to cost.
    pub learns: bool,
}

struct Hand<C> {
    role: Role,
    post: Arc<Post>,
    jobs: SyncSender<Job<C>>,
    thread: JoinHandle<()>,
}

/// Dropping it waits until the bursts that it has taken are out.
pub struct Sender<C> {
    plan: Plan,
    wire: Arc<Wire>,
    on_sent: OnSent,
    crew: Crew,
    hands: Vec<Hand<C>>,
}

impl<C: Copies> Sender<C> {
    /// `on_sent` is called on a sending thread, when a burst's last datagram has left.
    pub fn new(
        plan: Plan,
        wire: Arc<Wire>,
        on_sent: impl Fn(BurstId) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let crew = Crew::new(plan.costs.threads.max(1) as usize, plan.costs.copy_ns);
        let mut sender = Self { plan, wire, on_sent: Arc::new(on_sent), crew, hands: Vec::new() };
        (0..plan.costs.threads.clamp(1, 2)).try_for_each(|_| sender.hire())?;
        Ok(sender)
    }

    pub fn send(&mut self, mut copies: C) -> io::Result<()> {
        if copies.departures().is_empty() {
            (self.on_sent)(copies.id());
            return Ok(());
        }
        let delay = postpone(copies.departures_mut(), clock::mono());
        let first_loose = self.put_loose_last(&mut copies);
        let (exact, loose) = copies.departures().split_at(first_loose);
        let (first_copy, first_shard) = (exact.first().map(|it| it.at), loose.first().map(|it| it.at));
        let rotas = self.crew.book(exact, loose);
        let needed = rotas.iter().rposition(|rota| *rota != Rota::default()).unwrap_or(0) + 1;
        // If a thread cannot be had, the others do its share.
        let _ = (self.hands.len()..needed).try_for_each(|_| self.hire());
        let flight = Arc::new(Flight::new(copies, first_loose, needed > 1, !delay.is_zero()));
        for (hand, rota) in self.hands.iter().zip(rotas) {
            let next = Next {
                copy: first_copy,
                many: first_copy,
                shard: first_shard,
                call: rota.calls.first().copied(),
                errand: rota.errands.first().copied(),
                block: rota.blocks.first().map(|(at, _)| *at),
            };
            let wake = hand.role.wake_for(next).soonest();
            let job = Job { flight: Arc::clone(&flight), rota };
            let is_queued = match hand.jobs.try_send(job) {
                Ok(()) => true,
                // Any other thread may miss a flight, but the first must have them all.
                Err(full) if hand.role.rank == 0 => {
                    let (TrySendError::Full(job) | TrySendError::Disconnected(job)) = full;
                    hand.thread.thread().unpark();
                    hand.jobs.send(job).map_err(|_| io::Error::other("the sending thread has died"))?;
                    true
                }
                Err(_) => false,
            };
            if !is_queued || hand.post.sleeps_past(wake) {
                hand.thread.thread().unpark();
            }
        }
        Ok(())
    }

    /// Returns the place of the first loose shard.
    fn put_loose_last(&self, copies: &mut C) -> usize {
        if self.plan.costs.link_mbit_s < LOOSE_FROM_MBIT_S {
            return copies.departures().len();
        }
        let (mut shards, mut first_loose) = (Vec::with_capacity(copies.departures().len()), 0);
        for place in 0..copies.departures().len() {
            let departure = copies.departures()[place];
            if !departure.timed && copies.is_shard(&departure) {
                shards.push(departure);
            } else {
                copies.departures_mut()[first_loose] = departure;
                first_loose += 1;
            }
        }
        copies.departures_mut()[first_loose..].copy_from_slice(&shards);
        first_loose
    }

    /// New costs for the calendar, if copies have lately cost a tenth more or less than it thinks.
    pub fn revise_costs(&mut self) -> Option<WireCosts> {
        let measured = || self.hands.iter().filter_map(|hand| hand.post.tally.copy_ns());
        let copy_ns =
            measured().sum::<u64>().checked_div(measured().count() as u64)?.min(DEAREST_COPY_NS) as u32;
        let costs = &mut self.plan.costs;
        (self.plan.learns && copy_ns.abs_diff(costs.copy_ns) > costs.copy_ns / 10).then(|| {
            costs.copy_ns = copy_ns;
            self.crew.set_cost(copy_ns);
            *costs
        })
    }

    /// Stops or starts the first thread's spinning, which is a third of its work where few copies are due together.
    pub fn spare_core(&self, spares: bool) {
        self.hands[0].post.spares_core.store(spares, Ordering::Relaxed);
    }

    pub fn costs(&self) -> WireCosts {
        self.plan.costs
    }

    pub fn threads(&self) -> usize {
        self.hands.len()
    }

    pub fn counters(&self) -> (SenderCounters, Lateness) {
        let (mut counters, mut lateness) = Default::default();
        self.hands.iter().for_each(|hand| hand.post.tally.add_to(&mut counters, &mut lateness));
        (counters, lateness)
    }

    fn hire(&mut self) -> io::Result<()> {
        let role = Role { rank: self.hands.len(), spin: self.plan.spin, copy_ns: self.plan.costs.copy_ns };
        let post = Arc::<Post>::default();
        let (jobs, inbox) = sync_channel(QUEUED_JOBS);
        let link = self.plan.on_link.then(LinkSocket::open).transpose()?;
        let outlet = Outlet::new(Arc::clone(&self.wire), role.rank, link);
        let (own_post, on_sent) = (Arc::clone(&post), Arc::clone(&self.on_sent));
        let work = move || Worker::new(role, own_post, inbox, outlet, on_sent).run();
        let thread = seat::spawn(format!("evencast-send{}", role.rank), work)?;
        self.hands.push(Hand { role, post, jobs, thread });
        Ok(())
    }
}

impl<C> Drop for Sender<C> {
    fn drop(&mut self) {
        let threads: Vec<_> = self.hands.drain(..).map(|hand| hand.thread).collect();
        threads.iter().for_each(|thread| thread.thread().unpark());
        // A thread that panicked has said so itself.
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}
