//! The core thread's end of the server.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread::JoinHandle;

use evencast_client::{Endpoint, Fairness, Health, tells_its_age};
use evencast_distance::Readiness;
use evencast_proto::Record;
use evencast_store::Reader;
use evencast_sys::host::clock;
use evencast_types::{NodeId, OrderId, Refusal, Roster};

use crate::acks::Watermarks;
use crate::counters::Counters;
use crate::mail::{Answer, Errand, Query, Question, SUBMISSIONS_PER_TURN, Submission};
use crate::old_orders::Finding;
use crate::precedence::Precedence;
use crate::senders::Senders;
use crate::shared::{FromCore, Shared, lock};
use crate::tape::VenueClock;
use crate::writers::{DIRECT_SUBSCRIBERS, Writers};

const MAX_HEALTH_CHANGES: usize = 16;
/// A longer backlog would keep the core thread from the network.
const MAX_DIRECT_BYTES: u64 = 64 * 1024;

/// Dropping it tells every client that the node is shutting down, and ends the server's thread.
pub struct Link {
    shared: Arc<Shared>,
    endpoints: Vec<Endpoint>,
    thread: Option<JoinHandle<()>>,
    writers: Writers,
    log: Reader,
    clock: VenueClock,
    /// The log's end when the writers were last woken.
    written_end: u64,
    precedence: Precedence,
    answers: Vec<Answer>,
    marks: Watermarks,
    numbering: Numbering,
    senders: Senders,
    /// The server has something to tell a client.
    has_news: bool,
    is_moved: bool,
}

/// Tells a new order's number from an earlier attempt's.
struct Numbering {
    me: NodeId,
    /// The first new order's since this start.
    first: Option<u64>,
    /// After the last new order's.
    next: Option<u64>,
}

impl Numbering {
    /// New numbers follow one another, but for the first of an epoch. That is past all that the log has.
    fn is_new(&mut self, sequence: u64, log: &Reader) -> bool {
        let is_past_log = || log.last(self.me).is_none_or(|it| it.header().end().0 <= sequence);
        let is_new = Some(sequence) == self.next || Some(sequence) > self.next && is_past_log();
        if is_new {
            (self.first, self.next) = (self.first.or(Some(sequence)), Some(sequence + 1));
        }
        is_new
    }
}

impl Link {
    pub(crate) fn new(
        me: NodeId,
        shared: Arc<Shared>,
        (log, senders): (Reader, Senders),
        clock: VenueClock,
        endpoints: Vec<Endpoint>,
        thread: JoinHandle<()>,
        writers: Writers,
    ) -> Self {
        let (written_end, precedence, answers, marks) = Default::default();
        Self {
            shared,
            endpoints,
            thread: Some(thread),
            writers,
            log,
            clock,
            written_end,
            precedence,
            answers,
            marks,
            numbering: Numbering { me, first: None, next: None },
            senders,
            has_news: false,
            is_moved: false,
        }
    }

    /// As bound, so with the real port in place of 0.
    pub fn endpoints(&self) -> &[Endpoint] {
        &self.endpoints
    }

    /// Call it before the core takes the roster.
    pub fn set_roster(&self, roster: &Arc<Roster>) {
        self.shared.roster.store(Arc::clone(roster));
    }

    /// For a thread that takes up rosters by itself, as an archive's does.
    pub fn roster_bell(&self) -> impl Fn(Arc<Roster>) + Send + 'static {
        let shared = Arc::clone(&self.shared);
        move |roster| {
            shared.roster.store(roster);
            shared.wake_server();
        }
    }

    /// While the roster lists this node at another address than it runs at, `/health` fails.
    pub fn set_moved(&mut self, is_moved: bool) {
        self.is_moved = is_moved;
    }

    /// Has the server leave its listening sockets to the node's next run in this process.
    pub fn keep_listeners(&self) {
        self.shared.keeps_listeners.store(true, SeqCst);
    }

    /// For the thread that appends to the tape, to call when it has.
    pub fn tape_bell(&self) -> impl Fn() + Send + 'static {
        let shared = Arc::clone(&self.shared);
        move || shared.wake_server()
    }

    pub fn counters(&self) -> Counters {
        self.shared.tally.read()
    }

    /// The firms that send the most.
    pub fn usage(&self) -> Vec<crate::Usage> {
        Vec::clone(&self.shared.usage.load())
    }

    pub fn connections(&self) -> usize {
        self.shared.connections.load(SeqCst)
    }

    pub fn subscribers(&self) -> usize {
        self.shared.subscribers.load().len()
    }

    /// Passes waiting submissions to `submit`, which returns each one's sequence number. True if more wait.
    pub fn take_submissions(
        &mut self,
        mut submit: impl FnMut(OrderId, &[u8], Errand) -> Result<u64, Refusal>,
    ) -> bool {
        if !self.shared.has_submissions.load(SeqCst) && !self.precedence.is_waiting() {
            return false;
        }
        let has_more = {
            let waiting = &mut lock(&self.shared.to_core).submissions;
            self.precedence
                .begin_turn(clock::mono(), waiting.drain(..waiting.len().min(SUBMISSIONS_PER_TURN)));
            self.shared.has_submissions.store(!waiting.is_empty(), SeqCst);
            !waiting.is_empty()
        };
        while let Some(submission) = self.precedence.next() {
            let Submission { sender, id, terms, expires, finding, .. } = submission;
            let is_expired = terms.deadline.is_some_and(|deadline| deadline < (self.clock)().wall)
                || expires.is_some_and(|moment| moment < clock::mono())
                // A writer's order must take its turn all the same.
                || terms.conditions.writer.is_none() && terms.conditions.expires.is_some_and(|time| time < (self.clock)().wall);
            // The number of the earlier order that it is refused for.
            let mut earlier = None;
            let mut outcome = if terms.follows && submission.was_refused.load(Relaxed) {
                Err(Refusal::OutOfTurn)
            } else {
                let errand = Errand {
                    is_retry: terms.is_retry,
                    only_asks: is_expired || finding != Finding::Absent,
                    may_wait: sender.is_some_and(|it| self.precedence.may_wait(it)),
                    conditions: terms.conditions,
                };
                let outcome = submission.order.as_ref().map_err(|&it| it).and_then(|order| {
                    match submit(id, order, errand) {
                        Err(Refusal::OldId) if !errand.is_retry => {
                            let sequence =
                                submit(id, order, Errand { is_retry: true, only_asks: true, ..errand })
                                    .or(Err(Refusal::OldId))?;
                            // A library never makes an id twice, so its second use is a retry.
                            earlier = (!tells_its_age(id)).then_some(sequence);
                            earlier.map_or(Ok(sequence), |_| Err(Refusal::OldId))
                        }
                        outcome => outcome,
                    }
                });
                match (outcome, finding) {
                    // Another order may have taken the id after the core forgot this one's first attempt.
                    (Err(Refusal::Expired | Refusal::IdReused), Finding::Pending) => Err(Refusal::CatchingUp),
                    (Err(Refusal::Expired | Refusal::IdReused), Finding::Published(sequence)) => {
                        Ok(sequence.0)
                    }
                    (Err(Refusal::IdReused), Finding::Unsure | Finding::Writers) => Err(Refusal::OldId),
                    (Err(Refusal::Expired), Finding::Writers) => Err(Refusal::OldId),
                    (Err(Refusal::Expired), Finding::Unsure) if !is_expired => Err(Refusal::OldId),
                    (outcome, _) => outcome,
                }
            };
            let Some(Submission { connection, has_said_retry, was_refused, .. }) =
                self.precedence.settle(submission, outcome)
            else {
                continue;
            };
            let is_new = outcome.is_ok_and(|sequence| self.numbering.is_new(sequence, &self.log));
            // A library's ids are random, and a writer's orders are never taken for retries.
            if let Ok(sequence) = outcome
                && !tells_its_age(id)
                && terms.conditions.writer.is_none()
            {
                if is_new {
                    self.senders.handle_new(sequence, sender);
                } else if sender.is_some_and(|it| !self.senders.may_have_sent(it, sequence, terms.is_retry)) {
                    (outcome, earlier) = (Err(Refusal::OldId), Some(sequence));
                }
            }
            let may_repeat = earlier.filter(|&sequence| {
                self.numbering.first.is_none_or(|first| sequence < first)
                    && sender.is_none_or(|it| self.senders.may_have_sent(it, sequence, true))
            });
            was_refused.store(outcome.is_err(), Relaxed);
            // A new order has nothing to be told until it is accepted, which wakes the server anyway.
            self.has_news |= !outcome.is_ok_and(|sequence| sequence >= self.marks.accepted);
            self.answers.push(Answer {
                connection,
                id,
                outcome,
                has_said_retry,
                may_repeat,
                is_new,
                conditions: terms.conditions,
            });
        }
        self.senders.save();
        let is_waiting = self.precedence.is_waiting();
        self.has_news |= self.shared.awaits_room.swap(is_waiting, SeqCst) != is_waiting;
        let answers = &mut lock(&self.shared.from_core).answers;
        answers.append(&mut self.answers);
        self.has_news |= answers.len() >= SUBMISSIONS_PER_TURN;
        has_more || self.precedence.has_more()
    }

    pub fn answer_queries(&mut self, mut answer: impl FnMut(Query) -> String) {
        if !(self.shared.has_questions.load(SeqCst) && self.shared.has_questions.swap(false, SeqCst)) {
            return;
        }
        let questions = std::mem::take(&mut lock(&self.shared.to_core).questions);
        for question in questions {
            let reply = match question {
                Question::Node(query) => answer(query),
                Question::Alive => if self.is_moved { "moved" } else { "" }.into(),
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

    /// Call it after the core has had the news.
    pub fn handle_final(&self, news: &evencast_proto::Final) {
        self.shared.final_ends.handle_final(news);
    }

    pub fn set_health(&mut self, health: Health) {
        self.tell(|news| {
            if news.health_changes.len() == MAX_HEALTH_CHANGES {
                news.health_changes.pop_front();
            }
            news.health_changes.push_back(health);
        });
    }

    /// Writes `landed` to the subscribers that are level with the log, and only then drops it, which must append just those
    /// records. So they wait for neither the log nor its lock. Any other subscriber reads the log.
    pub fn hand_over(&mut self, landed: impl Deref<Target = [Record]>) {
        let subscribers = self.shared.subscribers.load();
        let direct = if landed.is_empty() { &[] } else { &subscribers[..] };
        let served: [_; DIRECT_SUBSCRIBERS] = std::array::from_fn(|place| {
            let mut connection = direct.get(place)?.try_lock().ok()?;
            self.has_news |= connection.hand_over_ahead(&self.shared.tally, &landed);
            Some(connection)
        });
        drop(landed);
        for mut connection in served.into_iter().flatten() {
            connection.pass_ahead();
        }
        self.flush();
    }

    /// Hands newly appended records to subscribers, and wakes the server if it has work. It never
    /// waits for a socket, the disk or a busy connection.
    pub fn flush(&mut self) {
        let (subscribers, end) = (self.shared.subscribers.load(), self.log.end());
        // Only new records call for the writers. The server sees to a subscriber that is behind for another cause.
        if std::mem::replace(&mut self.written_end, end) != end && subscribers.len() > DIRECT_SUBSCRIBERS {
            self.writers.wake();
        }
        for subscriber in subscribers.iter().take(DIRECT_SUBSCRIBERS) {
            self.has_news |= match subscriber.try_lock() {
                Ok(mut connection) => connection.hand_over(&self.shared.tally, MAX_DIRECT_BYTES),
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
