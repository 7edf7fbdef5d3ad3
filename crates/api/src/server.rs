//! The server's thread: it accepts connections, gives each a turn, and carries messages to and from the core.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use evencast_client::{CloseReason, Endpoint, Health, VERSION, Welcome};
use evencast_store::Reader;
use mio::{Events, Interest, Poll, Token};

use crate::access::{Access, Gate};
use crate::acks::Watermarks;
use crate::connection::Connection;
use crate::context::Context;
use crate::holders::is_roster_behind_log;
use crate::kept_file::KeptFile;
use crate::kept_outcomes::Kept;
use crate::mail::Question;
use crate::old_orders::OldOrders;
use crate::outcomes::Outcomes;
use crate::pool::Pool;
use crate::precedence::ASK_EVERY;
use crate::rates::Rates;
use crate::room;
use crate::roster_times::KeptTimes;
use crate::scans::Scans;
use crate::settings::{Settings, StartError};
use crate::shared::{Shared, lock};
use crate::silence;
use crate::socket::Listener;
use crate::steps::Steps;

pub const TICK: Duration = Duration::from_millis(500);
/// A turn begins no more TLS handshakes once they have taken this long, so strangers cannot hold up those who are in.
const HANDSHAKE_TIME: Duration = Duration::from_micros(250);
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const WAKER: Token = Token(0);
const LISTENER: Token = Token(1);
/// Keys are never used again, so that a late answer cannot reach another client.
const FIRST_CONNECTION: usize = 2;

pub struct Server {
    poll: Poll,
    listeners: Vec<Listener>,
    access: Access,
    /// The daemon's gate, and whether the node was in a firm, when the context's gate was made from them.
    followed: Option<(Arc<Gate>, bool)>,
    may_accept: bool,
    /// The last try failed, and that has been logged.
    cannot_accept: bool,
    connections: BTreeMap<usize, Arc<Mutex<Connection>>>,
    /// Where a turn counts the streams anew.
    counted: room::Streams,
    next_key: usize,
    next_tick: Instant,
    /// As of the last turn.
    tape_end: u64,
    /// Questions that the core has yet to answer.
    asked: Vec<Question>,
    outcomes_writer: Option<SyncSender<Kept>>,
    times_writer: Option<SyncSender<KeptTimes>>,
    wake_core: Box<dyn Fn() + Send>,
    shared: Arc<Shared>,
    context: Context,
}

impl Server {
    pub fn bind(
        settings: Settings,
        log: Reader,
        is_archive: bool,
        wake_core: Box<dyn Fn() + Send>,
    ) -> Result<Self, StartError> {
        let poll = Poll::new()?;
        let (mut listeners, mut inherited) = (Vec::new(), evencast_sys::host::inherit().into_iter());
        for endpoint in settings.listen {
            let adopted = inherited.next().and_then(|it| Listener::adopt(it, &endpoint, &settings.access));
            let mut listener = adopted
                .map_or_else(|| Listener::bind(&endpoint, &settings.access), Ok)
                .map_err(|error| StartError::Listen(endpoint, error))?;
            poll.registry().register(listener.source(), LISTENER, Interest::READABLE)?;
            listeners.push(listener);
        }
        let shared =
            Arc::new(Shared::new(mio::Waker::new(poll.registry(), WAKER)?, Arc::clone(&settings.roster)));
        let data_dir = settings.tape.data_dir().filter(|_| !is_archive);
        let [outcomes_file, times_file] =
            [Kept::NAME, KeptTimes::NAME].map(|name| Some(data_dir?.join(name)));
        if let Some(times) = times_file.as_deref().and_then(KeptTimes::read) {
            shared.writer_facts.take_up(times);
        }
        let kept = outcomes_file.as_deref().and_then(Kept::read).unwrap_or_default();
        let bell = Arc::clone(&shared);
        let pool = Arc::new(Pool::new(move || bell.wake_server()));
        let context = Context {
            gate: settings.access.gate(),
            tally: Arc::clone(&shared.tally),
            roster: Arc::clone(&shared.roster),
            old_orders: OldOrders::new(log.clone(), settings.node),
            outcomes: Outcomes::new(settings.node, log.clone(), settings.tape.reader.clone(), kept)
                .scanning_by(Scans::new(&pool, &settings.tape.reader)),
            pool,
            silences: silence::Listener::new(log.clone(), Arc::clone(&settings.tape.clock), Instant::now()),
            passages: crate::passages::Passages::new(settings.tape.reader.clone()),
            may_lack_rosters: is_roster_behind_log(&settings.roster, &log),
            log,
            is_archive,
            has_caught_up: is_archive,
            woke_at: None,
            tape: settings.tape.reader,
            rosters_file: settings.tape.rosters_file,
            venue_clock: Arc::clone(&settings.tape.clock),
            writer_facts: Arc::clone(&shared.writer_facts),
            final_ends: Arc::clone(&shared.final_ends),
            early_openings: Arc::default(),
            encoded: Arc::default(),
            registry: poll.registry().try_clone()?,
            welcome: Welcome { version: VERSION, node: settings.node, venue: settings.roster.name().into() },
            // Clients know an archive by this, from its first connection on.
            health: Health {
                refusal: is_archive.then_some(evencast_types::Refusal::ReadOnly).or(Health::STARTING.refusal),
                ..Health::STARTING
            },
            marks: Watermarks::default(),
            now: Instant::now(),
            clocks: (settings.tape.clock)(),
            steps: Steps::default(),
            submissions: Vec::new(),
            questions: Vec::new(),
            unanswered: 0,
            streams: room::Streams::default(),
            rates: Rates::default(),
            budgets: Default::default(),
            handshake_time: HANDSHAKE_TIME,
            subscribers_changed: false,
            scratch: vec![0; 32 * 1024].into(),
        };
        Ok(Self {
            poll,
            listeners,
            access: settings.access,
            followed: None,
            may_accept: false,
            cannot_accept: false,
            connections: BTreeMap::new(),
            counted: room::Streams::default(),
            next_key: FIRST_CONNECTION,
            next_tick: context.now,
            tape_end: 0,
            asked: Vec::new(),
            outcomes_writer: outcomes_file.map(Kept::start_writer).transpose()?,
            times_writer: times_file.map(KeptTimes::start_writer).transpose()?,
            wake_core,
            shared,
            context,
        })
    }

    pub fn shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    pub fn endpoints(&self) -> io::Result<Vec<Endpoint>> {
        self.listeners.iter().map(Listener::endpoint).collect()
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(64);
        let mut is_busy = false;
        while !self.shared.is_stopping.load(SeqCst) {
            self.wait(&mut events, is_busy);
            is_busy = self.turn();
        }
        self.hear_core();
        for connection in self.connections.values() {
            let mut connection = lock(connection);
            connection.close(CloseReason::ShuttingDown, &mut self.context);
            connection.take_turn(&mut self.context);
        }
        self.shared.subscribers.store(Arc::default());
        if self.shared.keeps_listeners.load(SeqCst) {
            self.listeners.drain(..).for_each(Listener::bequeath);
        }
    }

    fn wait(&mut self, events: &mut Events, is_busy: bool) {
        let until_tick = self.next_tick.saturating_duration_since(Instant::now());
        let idle = if self.shared.awaits_room.load(SeqCst) { until_tick.min(ASK_EVERY) } else { until_tick };
        let timeout = if is_busy { Duration::ZERO } else { idle };
        if let Err(error) = self.poll.poll(events, Some(timeout)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "epoll failed: {error}");
        }
        self.shared.is_woken.store(false, SeqCst);
        self.context.now = Instant::now();
        for event in events.iter() {
            self.may_accept |= event.token() == LISTENER;
            if let Some(connection) = self.connections.get(&event.token().0) {
                lock(connection).handle_readiness(event, &mut self.context.streams);
            }
        }
    }

    /// True if there is more to do at once.
    fn turn(&mut self) -> bool {
        self.hear_core();
        self.follow_access();
        let context = &mut self.context;
        context.clocks = (context.venue_clock)();
        if context.steps.has_gone_back(context.now, context.clocks.wall, Instant::now()) {
            self.connections.values().for_each(|connection| lock(connection).handle_step_back(context));
        }
        if context.now >= self.next_tick + LEAST_PAUSE {
            context.woke_at = Some(context.now);
        }
        let is_tick = context.now >= self.next_tick;
        if is_tick {
            self.next_tick = context.now + TICK;
            context.silences.listen(context.now, true);
            if let Some(usage) = context.silences.meter.poll(context.now, &context.roster.load()) {
                self.shared.usage.store(Arc::new(usage));
            }
            let silence = context.tape.clerks_silence(evencast_sys::host::clock::mono());
            context.writer_facts.handle_tick(context.clocks.wall, context.health.cut_off, silence);
            context.old_orders.handle_tick(context.now);
            let restart =
                context.roster.load().committees().iter().rfind(|it| it.restart.is_some()).map(|it| it.from);
            context.outcomes.follow_restarts(restart);
            if let Some(writer) = &self.outcomes_writer {
                context.outcomes.keep(context.now, |kept| writer.try_send(kept).is_ok());
            }
        }
        let has_grown = std::mem::replace(&mut self.tape_end, context.tape.shown_end()) != self.tape_end;
        if (is_tick || has_grown && context.writer_facts.expects_change()) && context.tape.is_open() {
            context.writer_facts.follow(&context.tape);
            if let Some(writer) = &self.times_writer {
                context.writer_facts.keep(|times| writer.try_send(times).is_ok());
            }
        }
        let mut is_busy = context.outcomes.take_turn(context.marks.confirmed);
        context.handshake_time = HANDSHAKE_TIME;
        self.counted.clear();
        self.connections.retain(|_, connection| {
            let mut connection = lock(connection);
            is_busy |= connection.take_turn(context);
            // After the turn, so that a pause of this process is not taken for the client's.
            if is_tick {
                connection.handle_tick(context);
                is_busy = true;
            }
            connection.count_in(&mut self.counted);
            !connection.is_over()
        });
        std::mem::swap(&mut context.streams, &mut self.counted);
        self.tell_core();
        // A wait comes before a new connection's first turn, and shows whether its client has just closed another.
        is_busy |= self.may_accept && self.accept();
        self.context.silences.listen(self.context.now, false);
        is_busy |= self.context.old_orders.take_turn(self.context.now);
        // While the list changes, the core and the writers can each leave a subscriber to the other.
        self.list_subscribers() || is_busy
    }

    fn follow_access(&mut self) {
        let gate = self.access.gate();
        let is_in_firm = self.context.roster.load().firms().has_named(self.context.welcome.node);
        if self.followed.as_ref().is_none_or(|it| !Arc::ptr_eq(&gate, &it.0) || is_in_firm != it.1) {
            self.context.gate = if is_in_firm { Arc::new(gate.in_firm()) } else { Arc::clone(&gate) };
            self.followed = Some((gate, is_in_firm));
            self.connections.values().for_each(|it| lock(it).handle_new_gate(&mut self.context));
        }
    }

    fn hear_core(&mut self) {
        let (answers, replies, health_changes) = {
            let news = &mut *lock(&self.shared.from_core);
            self.context.marks = news.marks;
            use std::mem::take;
            (take(&mut news.answers), take(&mut news.replies), take(&mut news.health_changes))
        };
        for health in health_changes {
            self.context.may_lack_rosters &= !health.caught_up;
            self.context.has_caught_up |= health.caught_up;
            if health != std::mem::replace(&mut self.context.health, health) {
                self.connections.values().for_each(|connection| lock(connection).handle_health(health));
            }
        }
        self.context.unanswered -= answers.len();
        // Not as they come, since one may wait for room for longer than the totals are held back.
        self.context.tally.orders_submitted.add(answers.len() as u64);
        if self.context.marks.accepted > 0 {
            self.context.old_orders.handle_open(self.context.now);
        }
        for answer in &answers {
            self.context.old_orders.handle_answer(answer);
            if let Ok(sequence) = answer.outcome
                && answer.is_new
            {
                self.context.outcomes.handle_new(sequence, &answer.conditions);
            }
        }
        for run in answers.chunk_by(|a, b| a.connection == b.connection) {
            if let Some(connection) = self.connections.get(&run[0].connection) {
                lock(connection).handle_answers(run, &self.context);
            }
        }
        for (question, reply) in replies {
            self.asked.retain(|asked| *asked != question);
            for connection in self.connections.values() {
                lock(connection).handle_reply(question, &reply, &self.context);
            }
        }
    }

    fn tell_core(&mut self) {
        let (shared, Context { submissions, questions, .. }) = (&self.shared, &mut self.context);
        if submissions.is_empty() && questions.is_empty() && !shared.awaits_room.load(SeqCst) {
            return;
        }
        {
            let to_core = &mut *lock(&shared.to_core);
            to_core.submissions.extend(submissions.drain(..));
            shared.has_submissions.store(!to_core.submissions.is_empty(), SeqCst);
            for question in questions.drain(..) {
                if !self.asked.contains(&question) {
                    self.asked.push(question);
                    to_core.questions.push(question);
                    shared.has_questions.store(true, SeqCst);
                }
            }
        }
        (self.wake_core)();
    }

    /// True if the list has changed.
    fn list_subscribers(&mut self) -> bool {
        let shared = &self.shared;
        shared.connections.store(self.connections.len(), SeqCst);
        let has_changed = std::mem::take(&mut self.context.subscribers_changed);
        if has_changed {
            let is_subscribed = |connection: &&Arc<Mutex<Connection>>| lock(connection).is_subscribed();
            let list: Vec<_> = self.connections.values().filter(is_subscribed).cloned().collect();
            self.context.encoded.set_subscribers(list.len());
            shared.subscribers.store(Arc::new(list));
        }
        has_changed
    }

    /// Takes one connection from each listener, so that a flood of them cannot hold up the clients that
    /// are in. True if there may be more.
    fn accept(&mut self) -> bool {
        let (mut has_accepted, mut has_failed) = (false, false);
        for index in 0..self.listeners.len() {
            let listener = &self.listeners[index];
            let key = self.next_key;
            match listener.accept().and_then(|stream| Connection::new(key, stream, &self.context)) {
                Ok(connection) => {
                    has_accepted = true;
                    self.next_key += 1;
                    // The newest may have the low number of the last that was shed.
                    let sockets = self.connections.values().map(|it| lock(it).socket());
                    let highest = sockets.fold(connection.socket(), i32::max);
                    let has_room = room::for_connections(self.connections.len() + 1, highest);
                    if !has_room {
                        self.shed();
                    }
                    self.connections.insert(key, Arc::new(Mutex::new(connection)));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => {
                    if !self.cannot_accept {
                        tracing::warn!("cannot accept a client, and will keep trying: {error}");
                    }
                    has_failed = true;
                }
            }
        }
        self.cannot_accept = has_failed;
        self.may_accept = has_accepted || has_failed;
        has_accepted
    }

    /// The oldest connection that is not being served goes, so that strangers cannot keep a trader out.
    /// Failing that, the oldest question does.
    fn shed(&mut self) {
        let mut oldest_without = |claim: fn(&Connection) -> bool| {
            self.connections.extract_if(.., |_, connection| !claim(&lock(connection))).next()
        };
        let shed = oldest_without(Connection::is_served).or_else(|| oldest_without(Connection::is_streaming));
        self.shared.tally.connections_shed.add(shed.is_some().into());
    }
}
