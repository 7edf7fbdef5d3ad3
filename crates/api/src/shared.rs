//! What the core thread, the server's and the writers share.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};

use arc_swap::ArcSwap;
use evencast_client::Health;
use evencast_types::Roster;

use crate::acks::Watermarks;
use crate::connection::Connection;
use crate::counters::Tally;
use crate::finality::FinalEnds;
use crate::mail::{Answer, Question, Submission};
use crate::writer_facts::WriterFacts;

/// The server bounds the submissions, and so the answers too. It asks each question once at a time.
#[derive(Default)]
pub(crate) struct ToCore {
    pub submissions: VecDeque<Submission>,
    pub questions: Vec<Question>,
}

#[derive(Default)]
pub(crate) struct FromCore {
    pub answers: Vec<Answer>,
    pub replies: Vec<(Question, String)>,
    pub health_changes: VecDeque<Health>,
    pub marks: Watermarks,
}

pub(crate) struct Shared {
    pub to_core: Mutex<ToCore>,
    pub has_submissions: AtomicBool,
    /// Some submissions wait for the core to have room, so the server wakes it now and then.
    pub awaits_room: AtomicBool,
    pub has_questions: AtomicBool,
    pub from_core: Mutex<FromCore>,
    pub subscribers: ArcSwap<Vec<Arc<Mutex<Connection>>>>,
    pub connections: AtomicUsize,
    pub tally: Arc<Tally>,
    pub usage: ArcSwap<Vec<crate::Usage>>,
    pub roster: Arc<ArcSwap<Roster>>,
    pub writer_facts: Arc<WriterFacts>,
    pub final_ends: Arc<FinalEnds>,
    pub is_stopping: AtomicBool,
    /// The node stops only to start afresh in the same process.
    pub keeps_listeners: AtomicBool,
    /// Set from a wake-up until the server has begun its next turn, so that more cost no system call.
    pub is_woken: AtomicBool,
    waker: mio::Waker,
}

impl Shared {
    pub fn new(waker: mio::Waker, roster: Arc<Roster>) -> Self {
        let roster = Arc::new(ArcSwap::new(roster));
        Self {
            to_core: Mutex::default(),
            has_submissions: AtomicBool::default(),
            awaits_room: AtomicBool::default(),
            has_questions: AtomicBool::default(),
            from_core: Mutex::default(),
            subscribers: ArcSwap::default(),
            connections: AtomicUsize::default(),
            tally: Arc::default(),
            usage: ArcSwap::default(),
            writer_facts: Arc::new(WriterFacts::new(Arc::clone(&roster))),
            roster,
            final_ends: Arc::default(),
            is_stopping: AtomicBool::default(),
            keeps_listeners: AtomicBool::new(false),
            is_woken: AtomicBool::default(),
            waker,
        }
    }

    pub fn wake_server(&self) {
        if !self.is_woken.swap(true, SeqCst) {
            self.waker.wake().expect("an eventfd takes any write");
        }
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("the other thread has not panicked")
}
