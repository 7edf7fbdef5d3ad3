//! From a batch that is on disk to the sending threads.
//!
//! Booking a burst for thousands of peers takes as long as handing over dozens of orders, so in a large
//! venue a thread of its own does that, and passes the burst straight on.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender as Channel, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;

use evencast_proto::{Booked, Booking, Burst, BurstId, Core, Mark, Production, WireCosts};
use evencast_store::Log;
use evencast_sys::host::{clock, seat};
use evencast_types::Now;

use crate::gate::Gate;
use crate::parts::OnBurst;
use crate::sender::{Plan, Sender};
use crate::shared::Shared;
use crate::tuning;

/// One channel carries them all, so a burst is booked before it is sent. The calendar bounds them.
enum News {
    Booked(Box<Booked>),
    Sent(BurstId),
    Costs(WireCosts),
    Failed(io::Error),
}

pub struct Outgoing {
    pub sender: Sender<Burst<Production>>,
    on_burst: Option<OnBurst>,
    news: Channel<News>,
    gate: Gate<Burst<Production>>,
}

impl Outgoing {
    fn send(&mut self, mut burst: Burst<Production>) {
        self.on_burst.iter_mut().for_each(|on_burst| on_burst(&mut burst));
        let failure = self.sender.send(burst).err().map(News::Failed);
        for news in failure.into_iter().chain(self.sender.revise_costs().map(News::Costs)) {
            let _ = self.news.send(news);
        }
    }
}

pub struct Dispatch {
    outgoing: Arc<Mutex<Outgoing>>,
    shared: Arc<Shared>,
    tell: Channel<News>,
    news: Receiver<News>,
    /// It starts with the first burst in a large venue. While it cannot, the core thread books them.
    planner: Option<(Channel<Booking<Production>>, JoinHandle<()>)>,
}

impl Dispatch {
    pub fn new(plan: Plan, shared: Arc<Shared>, on_burst: Option<OnBurst>) -> io::Result<Self> {
        let (tell, news) = channel();
        let (for_sender, note_sent) = (Arc::clone(&shared), tell.clone());
        let sender = Sender::new(plan, Arc::clone(&shared.wire), move |id| {
            let _ = note_sent.send(News::Sent(id));
            for_sender.waker.wake();
        })?;
        let outgoing =
            Arc::new(Mutex::new(Outgoing { sender, on_burst, news: tell.clone(), gate: Gate::new() }));
        Ok(Self { outgoing, shared, tell, news, planner: None })
    }

    /// It may wait some tens of microseconds for the planner.
    pub fn outgoing(&self) -> MutexGuard<'_, Outgoing> {
        lock(&self.outgoing)
    }

    /// A node that `is_behind` has no time to spin.
    pub fn send(&self, burst: Burst<Production>, is_behind: bool) {
        let mut outgoing = self.outgoing();
        outgoing.sender.spare_core(is_behind && self.planner.is_none());
        outgoing.send(burst);
    }

    /// What the log's thread calls with each new durable mark. The burst that waited for it leaves before the core thread
    /// hears, and so before any later one.
    pub fn on_durable(&self) -> impl Fn(Mark) + Send + use<> {
        let (outgoing, shared) = (Arc::downgrade(&self.outgoing), Arc::clone(&self.shared));
        move |mark| {
            seat::enrol();
            if let Some(outgoing) = outgoing.upgrade() {
                let mut outgoing = lock(&outgoing);
                outgoing.gate.handle_durable(mark).into_iter().for_each(|burst| outgoing.send(burst));
            }
            shared.durable.store(mark.0, Ordering::Release);
            shared.waker.wake();
        }
    }

    /// In a large venue the planner books, and only what is on disk.
    pub fn book_ahead(&self, core: &mut Core<Production, Log>, now: Now) {
        if self.planner.is_none()
            && let Some((burst, mark)) = core.poll_burst_ahead(now)
        {
            let mut outgoing = self.outgoing();
            outgoing.sender.spare_core(true);
            outgoing.gate.hold(burst, mark).into_iter().for_each(|burst| outgoing.send(burst));
        }
    }

    pub fn tell_core(&self, core: &mut Core<Production, Log>, now: Now) -> io::Result<()> {
        for news in self.news.try_iter() {
            match news {
                News::Booked(booked) => core.handle_booked(now, *booked),
                News::Sent(id) => core.handle_burst_sent(now, id),
                News::Costs(costs) => core.set_costs(costs),
                News::Failed(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Call it before each look at the core's outputs.
    pub fn take_booking(&mut self, core: &mut Core<Production, Log>, now: Now) {
        if !tuning::is_large(core.roster().ids().len() - 1) {
            return;
        }
        if self.planner.is_none() {
            self.planner = self.start_planner().ok();
            self.outgoing().sender.spare_core(false);
        }
        if let Some((bookings, _)) = &self.planner
            && let Some(booking) = core.poll_booking(now)
        {
            bookings.send(booking).expect("the planner lives as long as its channel");
        }
    }

    fn start_planner(&self) -> io::Result<(Channel<Booking<Production>>, JoinHandle<()>)> {
        let (outgoing, shared, tell) =
            (Arc::clone(&self.outgoing), Arc::clone(&self.shared), self.tell.clone());
        let (bookings, inbox) = channel::<Booking<Production>>();
        let thread = seat::spawn("evencast-plan", move || {
            clock::ask_for_short_turns();
            for booking in inbox {
                let (burst, booked) = booking.run_by(&clock::mono);
                let _ = tell.send(News::Booked(Box::new(booked)));
                lock(&outgoing).send(burst);
                shared.waker.wake();
            }
        })?;
        Ok((bookings, thread))
    }
}

impl Drop for Dispatch {
    fn drop(&mut self) {
        if let Some((bookings, thread)) = self.planner.take() {
            drop(bookings);
            let _ = thread.join();
        }
    }
}

fn lock(outgoing: &Mutex<Outgoing>) -> MutexGuard<'_, Outgoing> {
    outgoing.lock().expect("a panic aborts")
}
