//! One client's connection: its life, its socket and its limits.

mod feeds;
mod next_order;
mod requests;

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use evencast_client::{CloseReason, Event, Health, Message, Refusal};
use evencast_types::{NodeId, WriterName};
use mio::unix::SourceFd;
use mio::{Interest, Token};

use crate::access::{Pass, Reach};
use crate::acks::{Acks, Awaited};
use crate::budget::Charge;
use crate::context::Context;
use crate::counters::Tally;
use crate::http;
use crate::mail::{Answer, Query, Question};
use crate::room::Streams;
use crate::server::TICK;
use crate::socket::Stream;
use crate::steady::SteadyClock;
use crate::subscription::Subscription;
use crate::tailoring::Wishes;
use crate::tape::{Proving, Reading};
use crate::wire::Wire;
use feeds::{Lendable, MissedTicks};
use next_order::NextOrder;

/// How long a client may take to say who it is.
const GREETING_LIMIT: Duration = Duration::from_secs(5);
/// How long the core may take to answer a question.
const QUESTION_LIMIT: Duration = Duration::from_secs(2);
/// How long a client may take no bytes, or stay behind the live orders.
const SLOW_READER_LIMIT: Duration = Duration::from_secs(5);
/// A slow reader finds out why it was cut off only when it has read what came before.
const LINGER_LIMIT: Duration = Duration::from_secs(60);
/// The kernel would go on trying for a quarter of an hour, while the connection kept another client out.
const UNANSWERED_LIMIT: Duration = Duration::from_secs(10);
/// After this, its token's next connection may have its place. The libraries dial again after 3 s of silence.
const UNANSWERED_DOUBT: Duration = Duration::from_secs(2);
/// More output than this is not moved up after each write, since a reader can make those as small as it likes.
const LARGE_OUTPUT_BYTES: usize = 1 << 20;
/// Of an order of the libraries'.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It is not yet known whether this is HTTP or the binary stream.
    Opening,
    /// The binary stream, before its `Hello`.
    Greeting,
    Asking(Question),
    Streaming,
    /// The last words are being written.
    Closing,
    /// They have been. Closing with bytes unread would reset the connection, and could destroy them.
    Draining,
    Over,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Input {
    Empty,
    Ready,
    /// The client has closed its side. Bytes may still be waiting, but no further event will come.
    Closing,
    Ended,
}

pub struct Connection {
    key: usize,
    stream: Box<dyn Stream>,
    pass: Pass,
    wants_body: bool,
    phase: Phase,
    /// How long the phase has lasted. It counts ticks, so that a pause of this process is not taken for the client's.
    phase_age: Duration,
    input: Input,
    /// Since when the socket has taken nothing.
    blocked_since: Option<Instant>,
    awaits_room: bool,
    /// For how long the client's host had answered nothing at the last tick.
    unanswered: Duration,
    /// So much of the output has been written, and has yet to be taken out of it.
    written: usize,
    wire: Wire,
    acks: Acks,
    next_order: NextOrder,
    has_sent_terms: bool,
    has_sent_expiry: bool,
    /// It began with the first heartbeat, and counts once the client asks for it.
    steady: SteadyClock,
    /// Until then, its orders may have deadlines or expiries by a time that the clock has been set back from.
    stale_until: Option<Instant>,
    /// The last order could not be decoded, which counts as a refusal.
    was_invalid: bool,
    was_refused: Arc<AtomicBool>,
    /// For the subscription.
    wishes: Wishes,
    /// For its bookmark, and then for the cursor that the node keeps.
    charge: Option<Charge>,
    /// It has been asked for, and cannot start yet.
    wants_subscription: bool,
    subscription: Lendable<Subscription>,
    /// The subscription's start is being fixed. Later requests wait, so that an order of theirs comes after it.
    is_subscribing: bool,
    tape: Lendable<Reading>,
    /// The firm and the name of the only writer whose orders it reads on the tape.
    writer: Option<(NodeId, WriterName)>,
    proof: Lendable<Proving>,
    missed_ticks: MissedTicks,
    /// What the next subscription or reading of the tape is to have, until it begins.
    selection: evencast_client::Selection,
    /// What a writer was last told of the node's firm.
    firm: Option<(NodeId, u16)>,
}

impl Connection {
    pub fn new(key: usize, stream: Box<dyn Stream>, context: &Context) -> io::Result<Self> {
        context.registry.register(&mut SourceFd(&stream.as_raw_fd()), Token(key), Interest::READABLE)?;
        Ok(Self {
            key,
            stream,
            pass: context.gate.pass(""),
            wants_body: true,
            phase: Phase::Opening,
            phase_age: Duration::ZERO,
            input: Input::Ready,
            blocked_since: None,
            awaits_room: false,
            unanswered: Duration::ZERO,
            written: 0,
            wire: Wire::default(),
            acks: Acks::default(),
            next_order: NextOrder::default(),
            has_sent_terms: false,
            has_sent_expiry: false,
            steady: SteadyClock::new(context.clocks),
            stale_until: None,
            was_invalid: false,
            was_refused: Arc::default(),
            wishes: Wishes::default(),
            charge: None,
            wants_subscription: false,
            subscription: Lendable::default(),
            is_subscribing: false,
            tape: Lendable::default(),
            writer: None,
            proof: Lendable::default(),
            missed_ticks: MissedTicks::default(),
            selection: evencast_client::Selection::default(),
            firm: None,
        })
    }

    pub fn is_over(&self) -> bool {
        self.phase == Phase::Over
    }

    pub fn is_served(&self) -> bool {
        self.subscription.exists() || matches!(self.phase, Phase::Streaming | Phase::Asking(_))
    }

    pub fn is_streaming(&self) -> bool {
        self.phase == Phase::Streaming
    }

    pub fn count_in(&self, streams: &mut Streams) {
        if self.is_streaming() {
            streams.add(&self.pass);
        }
        if self.may_have_gone() {
            streams.add_ended(&self.pass);
        }
    }

    fn may_have_gone(&self) -> bool {
        let has_ended = matches!(self.input, Input::Closing | Input::Ended) && self.acks.open_orders() == 0;
        self.is_streaming() && (has_ended || self.unanswered > UNANSWERED_DOUBT)
    }

    pub fn socket(&self) -> RawFd {
        self.stream.as_raw_fd()
    }

    pub fn is_subscribed(&self) -> bool {
        self.subscription.exists() || (self.wants_subscription && self.is_streaming())
    }

    /// Called on the core thread or a writer. True if the server's thread must take over.
    pub fn hand_over(&mut self, tally: &Tally, most_behind_bytes: u64) -> bool {
        let Some(subscription) = &mut self.subscription.here else { return false };
        // A blocked connection gets its next turn from its socket.
        if subscription.is_caught_up() || self.awaits_room {
            return false;
        }
        if !subscription.is_at_hand(most_behind_bytes) {
            return true;
        }
        self.feed_and_write(tally)
    }

    /// As [`Self::hand_over`], for records that the log has yet to get. Keep the connection locked until it has them,
    /// and then call [`Self::pass_ahead`].
    pub fn hand_over_ahead(&mut self, tally: &Tally, records: &[evencast_proto::Record]) -> bool {
        !self.awaits_room
            && self.subscription.here.as_mut().is_some_and(|it| it.take_ahead(records))
            && self.feed_and_write(tally)
    }

    pub fn pass_ahead(&mut self) {
        if let Some(subscription) = &mut self.subscription.here {
            subscription.pass_ahead();
        }
    }

    fn feed_and_write(&mut self, tally: &Tally) -> bool {
        let Some(subscription) = &mut self.subscription.here else { return false };
        let now = Instant::now();
        let is_done = subscription.feed(&mut self.wire, now, tally).is_ok() && subscription.is_caught_up();
        self.write(now).is_err() || !is_done || self.has_output()
    }

    /// Does a bounded amount of work. True if there is more to do at once.
    pub fn take_turn(&mut self, context: &mut Context) -> bool {
        let outcome = self.try_turn(context);
        if outcome.is_err() {
            self.enter(Phase::Over);
        }
        if self.phase != Phase::Streaming {
            self.end_feeds(context);
        }
        outcome.unwrap_or(false)
    }

    fn try_turn(&mut self, context: &mut Context) -> io::Result<bool> {
        if self.is_streaming() && self.awaits_firm() {
            self.tell_settled_firm(context);
        }
        let mut has_more = self.take_input(context)?;
        self.check_rights(context);
        if self.may_have_gone() && context.streams.take_excess(&context.gate, &self.pass) {
            self.close(CloseReason::Full, context);
        }
        let mut was_full = self.is_subscribing;
        self.take_back_feeds(context);
        if self.phase == Phase::Streaming {
            self.open_subscription(context);
            has_more |= self.tell_outcomes(context);
            self.feed_live(context);
        }
        was_full |= !self.wants_input(context);
        self.write(context.now)?;
        has_more |= self.lend_feeds(context);
        if self.phase == Phase::Closing && !self.has_output() && !self.proof.exists() {
            self.stream.end_output();
            if !self.has_output() {
                self.enter(Phase::Draining);
            }
        }
        self.watch_for_room(context)?;
        let is_drained = self.phase == Phase::Draining && self.input == Input::Ended;
        if is_drained {
            self.enter(Phase::Over);
        }
        Ok(has_more || (was_full && self.wants_input(context)))
    }

    /// True if there is more to do at once.
    fn tell_outcomes(&mut self, context: &mut Context) -> bool {
        self.acks.release(context.marks, &mut context.outcomes, |message| self.wire.send(&message))
    }

    pub fn handle_readiness(&mut self, event: &mio::event::Event, streams: &mut Streams) {
        if (event.is_read_closed() || event.is_error()) && self.input != Input::Ended {
            let was_counted = self.may_have_gone();
            self.input = Input::Closing;
            // The client's next connection can ask for this one's place in the coming turn.
            if self.may_have_gone() && !was_counted {
                streams.add_ended(&self.pass);
            }
        } else if event.is_readable() && self.input == Input::Empty {
            self.input = Input::Ready;
        }
    }

    pub fn handle_new_gate(&mut self, context: &mut Context) {
        self.pass = context.gate.renew(&self.pass);
        self.check_rights(context);
    }

    /// A client stays only if it would be let in now, to do what it is doing. A new roster can change that too.
    fn check_rights(&mut self, context: &mut Context) {
        let of_tape = match self.tape.exists().then_some(self.writer) {
            None => Reach::Nobodys,
            Some(Some((firm, name))) if firm == context.firm() => Reach::OwnWriter(name),
            Some(_) => Reach::Anyones,
        };
        let of_orders = if self.is_subscribed() { Reach::Anyones } else { Reach::Nobodys };
        let denial = self.pass.denial(of_orders).or(self.pass.denial(of_tape));
        match denial.filter(|_| self.is_streaming()) {
            // The roster that names a writer's firm may be yet to come, so it gets no final answer.
            Some(_) if self.is_writer() && !context.has_caught_up => self.stop_streaming(context),
            Some(reason) => {
                if self.is_writer() && self.pass.is_known() {
                    self.tell_firm(context);
                }
                self.close(reason, context);
            }
            None => {}
        }
    }

    pub fn handle_health(&mut self, health: Health) {
        if self.phase == Phase::Streaming {
            self.wire.send(&Message::Event(Event::Health(health)));
        }
    }

    pub fn handle_step_back(&mut self, context: &mut Context) {
        if self.is_streaming() && self.wire.steady.is_none_or(|it| it.has_fallen(context.clocks)) {
            self.stale_until = Some(context.now + LONGEST_TIMEOUT);
        }
        self.end_if_time_is_stale(context);
    }

    /// It sends its orders again on a new connection.
    fn end_if_time_is_stale(&mut self, context: &mut Context) {
        let goes_by_wall = self.has_sent_expiry || self.has_sent_terms && self.wire.steady.is_none();
        if goes_by_wall && self.is_streaming() && Some(context.now) < self.stale_until {
            self.tell_outcomes(context);
            self.stop_streaming(context);
        }
    }

    pub fn handle_answers(&mut self, answers: &[Answer], context: &Context) {
        self.acks.unanswered -= answers.len();
        for answer @ &Answer { id, outcome, is_new, ref conditions, .. } in answers {
            let is_a_writers = conditions.writer.is_some();
            match outcome {
                Ok(sequence) => self.acks.expect(Awaited { sequence, id, is_new, is_a_writers }),
                Err(reason) => self.refuse(answer, reason, context),
            }
        }
    }

    pub fn handle_reply(&mut self, question: Question, reply: &str, context: &Context) {
        if self.phase != Phase::Asking(question) {
            return;
        }
        match question {
            Question::Node(Query::Metrics) => self.respond(http::OK, http::PROMETHEUS, reply),
            Question::Node(_) => self.respond(http::OK, http::JSON, reply),
            Question::Alive => {
                let refusal = context.is_archive.then_some(Refusal::ReadOnly);
                let is_well = context.health == Health { refusal, ..Health::GOOD } && reply.is_empty();
                let status = if is_well { http::OK } else { http::UNAVAILABLE };
                let mut body = serde_json::to_value(context.health).expect("health has a JSON form");
                body["tape_lag_ms"] =
                    (context.tape.lag(evencast_sys::host::clock::mono()).as_millis() as u64).into();
                self.respond(status, http::JSON, &format!("{body}\n"));
            }
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        let now = context.now;
        self.phase_age += TICK;
        let age = self.phase_age;
        self.unanswered = self.stream.unanswered_for();
        match self.phase {
            Phase::Opening | Phase::Greeting | Phase::Draining if age > GREETING_LIMIT => {
                self.enter(Phase::Over)
            }
            Phase::Streaming | Phase::Closing if self.unanswered > UNANSWERED_LIMIT => {
                self.end_feeds(context);
                self.enter(Phase::Over);
            }
            Phase::Closing if age > LINGER_LIMIT => self.enter(Phase::Over),
            Phase::Asking(_) if age > QUESTION_LIMIT => {
                self.respond(http::UNAVAILABLE, http::TEXT, "The node's core is not answering.\n");
            }
            Phase::Streaming => {
                if self.is_writer() {
                    self.tell_settled_firm(context);
                }
                self.tick_bookmark(context);
                self.tick_tape();
                self.tick_subscription(context);
                if self.blocked_since.is_some_and(|at| now - at > SLOW_READER_LIMIT) {
                    self.close(CloseReason::SlowReader, context);
                } else if self.is_streaming() {
                    // Orders from before a step back may be unwritten while the subscriber is behind.
                    let is_level = !self.subscription.is_lent()
                        && self.subscription.here.as_ref().is_none_or(Subscription::is_caught_up);
                    self.wire.send_skew(context.clocks, is_level);
                    self.wire
                        .send(&Message::Event(Event::Heartbeat { time: self.wire.time(context.clocks) }));
                }
            }
            _ => {}
        }
    }

    pub fn close(&mut self, reason: CloseReason, context: &mut Context) {
        if !matches!(self.phase, Phase::Greeting | Phase::Streaming) {
            return;
        }
        if reason == CloseReason::SlowReader {
            tracing::warn!("cut off a client that read too slowly");
            context.tally.slow_readers_cut.add(1);
        }
        self.tell_outcomes(context);
        self.wire.close(reason);
        self.stop_streaming(context);
    }

    fn stop_streaming(&mut self, context: &mut Context) {
        self.end_feeds(context);
        self.enter(Phase::Closing);
    }

    fn respond(&mut self, status: &str, content_type: &str, body: &str) {
        http::respond(&mut self.wire.buffers.output, status, content_type, body, self.wants_body);
        self.enter(Phase::Closing);
    }

    fn enter(&mut self, phase: Phase) {
        (self.phase, self.phase_age) = (phase, Duration::ZERO);
    }

    /// One read at most. True if it brought bytes.
    fn read(&mut self, scratch: &mut [u8]) -> io::Result<bool> {
        if matches!(self.input, Input::Empty | Input::Ended) {
            return Ok(false);
        }
        let count = match self.stream.read(scratch) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.input = Input::Empty;
                return Ok(false);
            }
            other => other?,
        };
        if count == 0 {
            self.input = Input::Ended;
        } else if count < scratch.len() && self.input == Input::Ready {
            self.input = Input::Empty;
        }
        if let Some(charge) = &mut self.charge {
            charge.handle_read(count);
        }
        self.wire.buffers.input.extend_from_slice(&scratch[..count]);
        Ok(count > 0)
    }

    fn has_output(&self) -> bool {
        !self.wire.buffers.output.is_empty() || self.stream.holds_output()
    }

    fn write(&mut self, now: Instant) -> io::Result<()> {
        if !self.has_output() {
            self.blocked_since = None;
            return Ok(());
        }
        let output = &mut self.wire.buffers.output;
        match self.stream.write(&output[self.written..]) {
            Ok(count) => {
                self.written += count;
                if output.len() - self.written <= LARGE_OUTPUT_BYTES.max(self.written) {
                    output.drain(..std::mem::take(&mut self.written));
                }
                if output.is_empty() {
                    output.shrink_to(LARGE_OUTPUT_BYTES);
                }
                self.blocked_since = None;
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.blocked_since.get_or_insert(now);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// A Unix socket reports room each time its client reads, so a standing interest in room would wake
    /// this thread once for every hand-over.
    fn watch_for_room(&mut self, context: &Context) -> io::Result<()> {
        let needs_room = self.has_output();
        if needs_room == std::mem::replace(&mut self.awaits_room, needs_room) {
            return Ok(());
        }
        let interest = if needs_room { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
        context.registry.reregister(&mut SourceFd(&self.socket()), Token(self.key), interest)
    }
}
