//! The core thread's end of the server, and what the two threads share.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;

use evencast_client::{Endpoint, Fairness, Health};
use evencast_distance::Readiness;
use evencast_types::{OrderId, Refusal, Roster};

use crate::acks::Watermarks;
use crate::connection::Connection;
use crate::counters::{Counters, Tally};
use crate::holders::Replacements;
use crate::mail::{Answer, Query, Question, SUBMISSIONS_PER_TURN, Submission};

/// Each costs the core thread a system call. Any further subscribers are left to the server's thread.
const DIRECT_SUBSCRIBERS: usize = 4;
const MAX_HEALTH_CHANGES: usize = 16;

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
    pub has_questions: AtomicBool,
    pub from_core: Mutex<FromCore>,
    pub subscribers: Mutex<Vec<Arc<Mutex<Connection>>>>,
    pub connections: AtomicUsize,
    pub tally: Arc<Tally>,
    pub replacements: Replacements,
    pub is_stopping: AtomicBool,
    /// Set from a wake-up until the server has begun its next turn, so that more cost no system call.
    pub is_woken: AtomicBool,
    waker: mio::Waker,
}

impl Shared {
    pub fn new(waker: mio::Waker) -> Self {
        Self {
            to_core: Mutex::default(),
            has_submissions: AtomicBool::default(),
            has_questions: AtomicBool::default(),
            from_core: Mutex::default(),
            subscribers: Mutex::default(),
            connections: AtomicUsize::default(),
            tally: Arc::default(),
            replacements: Arc::default(),
            is_stopping: AtomicBool::default(),
            is_woken: AtomicBool::default(),
            waker,
        }
    }

    fn wake_server(&self) {
        if !self.is_woken.swap(true, SeqCst) {
            self.waker.wake().expect("an eventfd takes any write");
        }
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("the other thread has not panicked")
}

/// Dropping it tells every client that the node is shutting down, and ends the server's thread.
pub struct Link {
    shared: Arc<Shared>,
    endpoints: Vec<Endpoint>,
    thread: Option<JoinHandle<()>>,
    taken: Vec<Submission>,
    answers: Vec<Answer>,
    marks: Watermarks,
    /// The server has something to tell a client.
    has_news: bool,
}

impl Link {
    pub(crate) fn new(shared: Arc<Shared>, endpoints: Vec<Endpoint>, thread: JoinHandle<()>) -> Self {
        let (taken, answers, marks) = Default::default();
        Self { shared, endpoints, thread: Some(thread), taken, answers, marks, has_news: false }
    }

    /// As bound, so with the real port in place of 0.
    pub fn endpoints(&self) -> &[Endpoint] {
        &self.endpoints
    }

    /// Call it before the core takes the roster.
    pub fn set_roster(&self, roster: &Arc<Roster>) {
        self.shared.replacements.store(roster.has_replacements().then(|| Arc::clone(roster)));
    }

    pub fn counters(&self) -> Counters {
        self.shared.tally.read()
    }

    pub fn connections(&self) -> usize {
        self.shared.connections.load(SeqCst)
    }

    pub fn subscribers(&self) -> usize {
        lock(&self.shared.subscribers).len()
    }

    /// Passes waiting submissions to `submit`, which returns each one's sequence number. True if more wait.
    pub fn take_submissions(
        &mut self,
        mut submit: impl FnMut(OrderId, &[u8]) -> Result<u64, Refusal>,
    ) -> bool {
        if !self.shared.has_submissions.load(SeqCst) {
            return false;
        }
        let has_more = {
            let waiting = &mut lock(&self.shared.to_core).submissions;
            self.taken.extend(waiting.drain(..waiting.len().min(SUBMISSIONS_PER_TURN)));
            self.shared.has_submissions.store(!waiting.is_empty(), SeqCst);
            !waiting.is_empty()
        };
        for Submission { connection, id, order } in self.taken.drain(..) {
            let outcome = submit(id, &order);
            // A new order has nothing to be told until it is accepted, which wakes the server anyway.
            self.has_news |= !outcome.is_ok_and(|sequence| sequence >= self.marks.accepted);
            self.answers.push(Answer { connection, id, outcome });
        }
        let answers = &mut lock(&self.shared.from_core).answers;
        answers.append(&mut self.answers);
        self.has_news |= answers.len() >= SUBMISSIONS_PER_TURN;
        has_more
    }

    pub fn answer_queries(&mut self, mut answer: impl FnMut(Query) -> String) {
        if !(self.shared.has_questions.load(SeqCst) && self.shared.has_questions.swap(false, SeqCst)) {
            return;
        }
        let questions = std::mem::take(&mut lock(&self.shared.to_core).questions);
        for question in questions {
            let reply = match question {
                Question::Node(query) => answer(query),
                Question::Alive => String::new(),
            };
            self.tell(|news| news.replies.push((question, reply)));
        }
    }

    /// Every own sequence number below `end` is on this node's disk.
    pub fn set_accepted(&mut self, end: u64) {
        self.set_marks(Watermarks { accepted: end, ..self.marks });
    }

    /// Every own sequence number below `end` is confirmed.
    pub fn set_confirmed(&mut self, end: u64) {
        self.set_marks(Watermarks { confirmed: end, ..self.marks });
    }

    pub fn set_health(&mut self, health: Health) {
        self.tell(|news| {
            if news.health_changes.len() == MAX_HEALTH_CHANGES {
                news.health_changes.pop_front();
            }
            news.health_changes.push_back(health);
        });
    }

    /// Hands newly appended records to subscribers, and wakes the server if it has work. It never
    /// waits for a socket, the disk or a busy connection.
    pub fn flush(&mut self) {
        let mut writes_left = DIRECT_SUBSCRIBERS;
        for subscriber in lock(&self.shared.subscribers).iter() {
            self.has_news |= match subscriber.try_lock() {
                Ok(mut connection) => connection.hand_over(&mut writes_left, &self.shared.tally),
                Err(_) => true,
            };
        }
        if std::mem::take(&mut self.has_news) {
            self.shared.wake_server();
        }
    }

    fn set_marks(&mut self, marks: Watermarks) {
        if marks != std::mem::replace(&mut self.marks, marks) {
            self.tell(|news| news.marks = marks);
        }
    }

    fn tell(&mut self, add: impl FnOnce(&mut FromCore)) {
        add(&mut lock(&self.shared.from_core));
        self.has_news = true;
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, SeqCst);
        self.shared.wake_server();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// The core's health as a client is told it.
pub fn client_health(health: evencast_proto::Health) -> Health {
    let evencast_proto::Health { refusal, fairness, caught_up, cut_off, confirming, disk_ok, .. } = health;
    let fairness = match fairness {
        Readiness::Surveying => Fairness::Surveying,
        Readiness::Fair => Fairness::Fair,
        Readiness::Degraded => Fairness::Degraded,
    };
    Health { refusal, fairness, caught_up, cut_off, confirming, disk_ok }
}
