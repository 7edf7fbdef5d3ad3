//! What a client says, from its first byte on.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::{Buf, Bytes};
use evencast_client::binary::PREAMBLE;
use evencast_client::{
    CloseReason, Event, MOST_BOOKMARK_BYTES, Meant, Message, Positions, Request, Terms, VERSION, first_node,
    is_a_writers,
};
use evencast_types::{MAX_ORDER_BYTES, NodeId, OrderId, Refusal, Roster, Sequence};

use super::{Connection, Input, NextOrder, Phase};
use crate::access::Reach;
use crate::budget::Charge;
use crate::context::Context;
use crate::http::{self, Route};
use crate::mail::{Answer, Query, Question, SUBMISSIONS_PER_TURN, Submission};
use crate::old_orders::{Finding, FirstAttempt};
use crate::passages::Form;
use crate::steady::SteadyClock;
use crate::tape;
use crate::wire::Incoming;

/// All that a stranger can make the node hold.
const MAX_GREETING_BYTES: usize = 8 * 1024;
/// A browser sends all of its cookies for the host.
const MAX_HEAD_BYTES: usize = 32 * 1024;
/// Past these the socket is left unread until the core, or the client, has caught up.
const MAX_UNANSWERED: usize = 4 * SUBMISSIONS_PER_TURN;
const MAX_UNANSWERED_IN_ALL: usize = 8 * MAX_UNANSWERED;
const MAX_OUTPUT_BYTES: usize = 4 << 20;
/// Past this many unconfirmed orders, a connection's next is refused.
const MAX_OPEN_ORDERS: usize = 1 << 17;
const MAX_DETAIL_BYTES: usize = 200;

const UNREADABLE_BATCH: &str =
    "This node cannot read that part of its log now. Try again, or ask another node.\n";
const NO_BATCH: &str =
    "This node does not hold that order. It may be past retention, or have been abandoned.\n";

impl Connection {
    /// Acts on what has come, with one read at most. True if there may be more.
    pub(super) fn take_input(&mut self, context: &mut Context) -> io::Result<bool> {
        let mut has_read = false;
        if let Some(charge) = &mut self.charge {
            charge.try_to_lead();
        }
        while self.wants_input(context) {
            if self.take_next(context) {
                continue;
            }
            if self.input == Input::Ended {
                self.handle_end(context);
                break;
            }
            if has_read {
                return Ok(self.input != Input::Empty);
            }
            has_read = true;
            let handshake = self.stream.is_handshaking().then(Instant::now);
            if handshake.is_some() && (context.handshake_time.is_zero() || self.input == Input::Empty) {
                return Ok(self.input != Input::Empty);
            }
            let read = self.read(&mut context.scratch);
            if let Some(began) = handshake {
                context.handshake_time = context.handshake_time.saturating_sub(began.elapsed());
            }
            read?;
        }
        Ok(false)
    }

    pub(super) fn wants_input(&self, context: &Context) -> bool {
        match self.phase {
            Phase::Asking(_) | Phase::Over => false,
            Phase::Streaming
                if self.is_subscribing || self.charge.as_ref().is_some_and(Charge::must_wait) =>
            {
                false
            }
            Phase::Streaming => {
                self.acks.unanswered < MAX_UNANSWERED
                    && !self.awaits_firm()
                    // Its first order always gets in, so that busy clients cannot starve a quiet one.
                    && context.unanswered < MAX_UNANSWERED_IN_ALL * if self.acks.unanswered == 0 { 2 } else { 1 }
                    && self.wire.buffers.output.len() < MAX_OUTPUT_BYTES
            }
            _ => true,
        }
    }

    /// A client that has said all it has to say still gets its answers.
    fn handle_end(&mut self, context: &mut Context) {
        match self.phase {
            Phase::Opening | Phase::Greeting => self.enter(Phase::Over),
            Phase::Streaming
                if self.acks.open_orders() == 0 && !self.is_subscribed() && !self.tape.exists() =>
            {
                self.stop_streaming(context)
            }
            _ => {}
        }
    }

    /// False if more bytes are needed.
    fn take_next(&mut self, context: &mut Context) -> bool {
        let has_progress = match self.phase {
            Phase::Opening => self.take_opening(context),
            Phase::Greeting if self.is_hello_too_long() => false,
            Phase::Greeting | Phase::Streaming => self.take_frame(context),
            _ => {
                self.wire.buffers.input.clear();
                false
            }
        };
        let is_stranger = matches!(self.phase, Phase::Opening | Phase::Greeting);
        let most_bytes = if self.phase == Phase::Opening { MAX_HEAD_BYTES } else { MAX_GREETING_BYTES };
        if !has_progress && is_stranger && self.wire.buffers.input.len() > most_bytes {
            context.tally.bad_frames.add(1);
            if self.phase == Phase::Greeting {
                self.close(CloseReason::BadStream, context);
            } else {
                self.respond("431 Request Header Fields Too Large", http::TEXT, "The limit is 32 KiB.\n");
            }
        }
        has_progress
    }

    fn is_hello_too_long(&self) -> bool {
        let length = self.wire.buffers.input.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
        length as usize > MAX_GREETING_BYTES && self.wire.buffers.input.len() > MAX_GREETING_BYTES
    }

    fn take_opening(&mut self, context: &mut Context) -> bool {
        let input = &mut self.wire.buffers.input;
        if input.len() < PREAMBLE.len() {
            return false;
        }
        if input.starts_with(&PREAMBLE) {
            input.advance(PREAMBLE.len());
            self.phase = Phase::Greeting;
            return true;
        }
        let head = &input[..input.len().min(MAX_HEAD_BYTES)];
        let Some(http::Head { route, bytes, wants_body }) = http::route(head, &context.gate) else {
            return false;
        };
        input.advance(bytes);
        self.wants_body = wants_body;
        let tally = &context.tally;
        match route {
            Route::Ask(Question::Node(Query::Peers | Query::Fairness | Query::Sites))
            | Route::Batch { .. }
                if context.is_archive =>
            {
                self.respond(http::NOT_FOUND, http::TEXT, &format!("Sorry: {}.\n", CloseReason::TapeOnly))
            }
            Route::Ask(question) => {
                context.questions.push(question);
                self.enter(Phase::Asking(question));
            }
            Route::Batch { publisher, sequence } => {
                let batch = context.log.batch_after(publisher, Sequence(sequence));
                let is_stray = |end| context.log.may_be_stray(publisher, end);
                let (status, body) = match batch {
                    Ok(Some(batch))
                        if batch.header().first <= Sequence(sequence) && !is_stray(batch.header().end()) =>
                    {
                        (http::OK, format!("{}\n", evencast_client::SignedBatch(batch.bytes().to_vec())))
                    }
                    Ok(_) => (http::NOT_FOUND, NO_BATCH.into()),
                    Err(_) => (http::UNAVAILABLE, UNREADABLE_BATCH.into()),
                };
                self.respond(status, http::TEXT, &body);
            }
            Route::Roster(number) => {
                let roster = context.roster.load();
                match crate::members::membership(&roster, number.unwrap_or(roster.number())) {
                    Some(it) => self.respond(http::OK, http::JSON, &format!("{}\n", serde_json::json!(it))),
                    None => {
                        let body = format!("This node's newest roster is number {}.\n", roster.number());
                        self.respond(http::NOT_FOUND, http::TEXT, &body)
                    }
                }
            }
            Route::Block(number) => self.respond_with_proof(Form::Proof(number), number, context),
            Route::Committee(number) => self.respond_with_proof(Form::Committee, number, context),
            Route::Upgrade { accept, pass, .. } if let Some(reason) = pass.denial(Reach::Nobodys) => {
                tally.connections_denied.add(1);
                self.upgrade_and_close(&accept, reason);
            }
            Route::Upgrade { accept, pass, is_a_pages }
                if !context.streams.has_room(&context.gate, &pass, self.socket()) =>
            {
                tally.connections_shed.add(1);
                if is_a_pages {
                    self.upgrade_and_close(&accept, CloseReason::Full);
                } else {
                    self.respond(http::UNAVAILABLE, http::TEXT, &format!("Sorry: {}.\n", CloseReason::Full));
                }
            }
            Route::Upgrade { accept, pass, .. } => {
                self.pass = pass;
                http::switch_protocols(&mut self.wire.buffers.output, &accept);
                self.wire.upgrade();
                self.welcome(context);
            }
            Route::Denied(status, why) | Route::Mistaken(status, why) => {
                if matches!(route, Route::Denied(..)) {
                    &tally.connections_denied
                } else {
                    &tally.bad_frames
                }
                .add(1);
                self.respond(status, http::TEXT, &format!("{why}\n"));
            }
        }
        true
    }

    fn take_frame(&mut self, context: &mut Context) -> bool {
        match (self.wire.receive(), self.phase) {
            (Incoming::Nothing, _) => return false,
            (Incoming::Request(Request::Hello { version, credential }), Phase::Greeting) => {
                self.greet(version, &credential, context);
            }
            (Incoming::Broken, _) | (_, Phase::Greeting) => {
                context.tally.bad_frames.add(1);
                self.close(CloseReason::BadStream, context);
            }
            (Incoming::Request(request), _) if self.pass.denial(least_reach(&request)).is_some() => {
                context.tally.connections_denied.add(1);
                self.close(CloseReason::Forbidden, context);
            }
            (
                Incoming::Request(
                    Request::Subscribe { .. } | Request::Bookmark { .. } | Request::Writer { .. },
                ),
                _,
            ) if context.is_archive => self.close(CloseReason::TapeOnly, context),
            (Incoming::Request(Request::Terms(terms)), _) => {
                self.has_sent_expiry |= terms.conditions.expires.is_some();
                if !self.next_order.add_terms(terms) {
                    self.reject("an order has one `writer`, and earlier `terms` named another", context);
                }
                self.has_sent_terms = true;
                self.end_if_time_is_stale(context);
            }
            (Incoming::Request(Request::Retry { first_sent, node }), _) => {
                if !self.next_order.add_retry(first_sent, node) {
                    self.reject(
                        "an order has one first `node`, and an earlier `retry` named another",
                        context,
                    );
                }
                self.has_sent_terms = true;
                self.end_if_time_is_stale(context);
            }
            (Incoming::Request(Request::Publish { id, order }), _) => self.publish(id, order, context),
            (Incoming::Request(Request::History(history)), _) if history.venue != context.welcome.venue => {
                self.close(CloseReason::OtherVenue, context);
            }
            (Incoming::Request(Request::History(history)), _) => {
                (self.wishes.history, self.wire.takes_hashes) = (history, true);
            }
            (Incoming::Request(Request::Copies { unknown }), _) => self.wishes.unknown = Some(unknown),
            (Incoming::Request(Request::Bookmark { text }), _) => self.add_to_bookmark(&text, context),
            (Incoming::Request(Request::Select(_)), _) if self.tape.exists() => {
                self.reject("`select` comes before `tape`", context)
            }
            (Incoming::Request(Request::Select(selection)), _) => self.selection = selection,
            (Incoming::Request(Request::Subscribe { from }), _) => self.subscribe(from, context),
            (Incoming::Request(Request::Tape { .. } | Request::Writer { .. } | Request::Copy(_)), _)
                if self.tape.exists() =>
            {
                self.reject("a connection reads the tape once", context)
            }
            (Incoming::Request(Request::Tape { from }), _) => {
                let selection = std::mem::take(&mut self.selection);
                self.read_tape(tape::Reading::new(&context.passages, from).of_orders(
                    selection,
                    &context.roster,
                    (context.venue_clock)().wall,
                ))
            }
            (Incoming::Request(Request::Copy(wanted)), _) => {
                self.read_tape(tape::Reading::copying(wanted, context))
            }
            (Incoming::Request(Request::Writer { name, from }), _) => {
                let (firm, from) = from.unzip();
                let reading = tape::Reading::new(&context.passages, from);
                self.read_tape(reading.of_writer(firm.unwrap_or(context.firm()), name));
                self.tell_settled_firm(context);
            }
            (Incoming::Request(Request::AskTime { asked }), _) => {
                self.wire.send(&Message::Time { asked, time: self.wire.time((context.venue_clock)()) });
            }
            (Incoming::Request(Request::Steady), _) => {
                self.wire.steady = self.wire.steady.or(Some(self.steady))
            }
            (Incoming::Request(Request::Columns), _) => self.wire.takes_columns = true,
            (Incoming::Request(Request::Hello { .. }), _) => self.reject("hello comes only once", context),
            (Incoming::Invalid(detail, meant), _) => {
                self.reject(&detail, context);
                match meant {
                    Meant::Terms => _ = self.next_order.add_terms(Terms::UNMEETABLE),
                    Meant::Retry => {
                        self.next_order.add_retry(None, None);
                        self.next_order.add_terms(Terms::UNMEETABLE);
                    }
                    Meant::Publish => (self.next_order, self.was_invalid) = (NextOrder::default(), true),
                    Meant::Other => {}
                }
            }
            (Incoming::Control, _) => {}
            (Incoming::Goodbye, _) => self.stop_streaming(context),
        }
        true
    }

    fn upgrade_and_close(&mut self, accept: &str, reason: CloseReason) {
        http::switch_protocols(&mut self.wire.buffers.output, accept);
        self.wire.upgrade();
        self.wire.close(reason);
        self.enter(Phase::Closing);
    }

    fn greet(&mut self, version: u16, credential: &str, context: &mut Context) {
        self.pass = context.gate.pass(credential);
        if let Some(reason) = self.pass.denial(Reach::Nobodys) {
            context.tally.connections_denied.add(1);
            self.close(reason, context);
        } else if version != VERSION {
            self.close(CloseReason::Version, context);
        } else if !context.streams.has_room(&context.gate, &self.pass, self.socket()) {
            context.tally.connections_shed.add(1);
            self.close(CloseReason::Full, context);
        } else {
            self.welcome(context);
        }
    }

    fn welcome(&mut self, context: &mut Context) {
        context.streams.add(&self.pass);
        self.enter(Phase::Streaming);
        self.wire.send(&Message::Welcome(context.welcome.clone()));
        self.wire.send(&Message::Event(Event::Health(context.health)));
        // A subscriber needs the node's time before its first order, to tell whether that is stale.
        let now = (context.venue_clock)();
        self.steady = SteadyClock::new(now);
        self.wire.send(&Message::Event(Event::Heartbeat { time: now.wall }));
    }

    fn publish(&mut self, id: OrderId, order: Bytes, context: &mut Context) {
        let next = std::mem::take(&mut self.next_order);
        let terms =
            Terms { is_retry: next.terms.is_retry && next.terms.conditions.writer.is_none(), ..next.terms };
        let order = if !self.pass.may_publish(&order, terms.conditions.writer.as_ref().map(|it| &it.name)) {
            Err(Refusal::Forbidden)
        } else if std::mem::take(&mut self.was_invalid) && terms.follows {
            Err(Refusal::OutOfTurn)
        } else if order.len() > MAX_ORDER_BYTES {
            Err(Refusal::TooLarge)
        } else if is_a_writers(id) && terms.conditions.writer.is_none() {
            // Only the tape knows what became of the writer's order, which may have gone through any node.
            Err(Refusal::OldId)
        } else if terms.is_retry && next.first_node.is_some_and(|it| it != context.welcome.node) {
            // Only that node knows of the first attempt. What this one has under the id is another order.
            Err(Refusal::OldId)
        } else if self.acks.open_orders() >= MAX_OPEN_ORDERS {
            Err(Refusal::Overloaded)
        } else if let Some((sender, rate)) = self.pass.sender.zip(self.pass.orders_per_s)
            && !context.rates.admit(context.now, sender, rate)
        {
            Err(Refusal::OverRate)
        } else {
            Ok(order)
        };
        self.acks.unanswered += 1;
        context.unanswered += 1;
        let finding = match &order {
            Ok(order) if terms.is_retry => {
                let first = FirstAttempt {
                    age: next.age(self.wire.time(context.clocks)),
                    node: next
                        .first_node
                        .or(first_node(id))
                        .or(only_member(&context.roster.load(), context.welcome.node)),
                };
                context.old_orders.look_up((context.now, context.clocks.wall), id, order, first)
            }
            _ => Finding::Absent,
        };
        let clock = self.wire.steady.unwrap_or(SteadyClock::new(context.clocks));
        let (expires, deadline) = terms.deadline.map(|deadline| clock.deadline(deadline)).unzip();
        let terms = Terms { deadline, ..terms };
        context.submissions.push(Submission {
            connection: self.key,
            sender: self.pass.sender,
            id,
            order,
            terms,
            expires,
            finding,
            has_said_retry: next.has_said_retry,
            was_refused: Arc::clone(&self.was_refused),
        });
    }

    pub(super) fn refuse(&mut self, answer: &Answer, reason: Refusal, context: &Context) {
        let Answer { id, has_said_retry, may_repeat, .. } = *answer;
        context.tally.orders_refused.add(1);
        if self.phase == Phase::Streaming {
            // A client that resends without saying so must not take the refusal for the end of its order.
            if let Some(sequence) = may_repeat {
                self.wire.send(&Message::Unknown { id, sequence });
            }
            // Those two rule out every attempt.
            let may_count = has_said_retry && !matches!(reason, Refusal::TooLarge | Refusal::IdReused);
            self.wire.send(&if may_count {
                Message::RetryRefused { id, reason }
            } else {
                Message::Refused { id, reason }
            });
        }
    }

    /// A writer hears of a new firm only once that has taken effect, since the tape would fence what it sent sooner.
    pub(super) fn tell_settled_firm(&mut self, context: &Context) {
        if !context.writer_facts.is_changing(context.welcome.node, context.clocks.wall) {
            self.tell_firm(context);
        }
    }

    /// Tells the node's firm and the step of the auctions, unless the client knows both.
    pub(super) fn tell_firm(&mut self, context: &Context) {
        let (firm, auction_ms) = (context.firm(), context.roster.load().tape().auction.as_millis() as u16);
        if self.firm.replace((firm, auction_ms)) != Some((firm, auction_ms)) {
            self.wire.send(&Message::Firm { firm, auction_ms });
        }
    }

    /// Its later requests wait meanwhile, because their answers must follow that one.
    pub(super) fn awaits_firm(&self) -> bool {
        self.is_writer() && self.firm.is_none()
    }

    pub(super) fn is_writer(&self) -> bool {
        self.writer.is_some()
    }

    fn subscribe(&mut self, from: Option<Positions>, context: &mut Context) {
        if self.is_subscribed() {
            return self.reject("a connection holds one subscription", context);
        }
        if self.selection.since.is_some() {
            return self
                .reject("`since_ns` goes with `tape`, and a subscription takes only `prefixes`", context);
        }
        if from.is_some() && self.wishes.bookmark.as_ref().is_some_and(|it| !it.is_empty()) {
            return self.reject(
                "a bookmark says where to start, so `subscribe` then takes no `from` or `cursor`",
                context,
            );
        }
        (self.wishes.from, self.wishes.prefixes) = (from, std::mem::take(&mut self.selection).prefixes);
        self.wants_subscription = true;
        self.open_subscription(context);
    }

    fn add_to_bookmark(&mut self, piece: &str, context: &mut Context) {
        if self.is_subscribed() {
            return self.reject("`bookmark` comes before `subscribe`", context);
        }
        let bookmark = self.wishes.bookmark.get_or_insert_default();
        if bookmark.len() + piece.len() > MOST_BOOKMARK_BYTES {
            self.reject(&format!("a bookmark has at most {} MiB", MOST_BOOKMARK_BYTES >> 20), context);
            return self.close(CloseReason::BadStream, context);
        }
        bookmark.push_str(piece);
        let charge = self.charge.get_or_insert_with(|| context.budgets.charge(self.pass.sender));
        charge.add_arriving(piece.len());
        charge.try_to_lead();
    }

    pub(super) fn tick_bookmark(&mut self, context: &mut Context) {
        let is_awaited = !self.is_subscribed() && self.wants_input(context);
        if is_awaited && self.charge.as_mut().is_some_and(Charge::handle_tick) {
            tracing::warn!(
                "cut off a subscriber that stopped sending its bookmark, so that its token's others can resume"
            );
            self.close(CloseReason::Full, context);
        }
    }

    fn reject(&mut self, detail: &str, context: &Context) {
        context.tally.bad_frames.add(1);
        // A parser's message can quote the whole frame.
        let detail = detail[..detail.floor_char_boundary(MAX_DETAIL_BYTES)].into();
        self.wire.send(&Message::Invalid { detail });
    }
}

/// `me`, if the venue has never had another node for an order to go to.
fn only_member(roster: &Roster, me: NodeId) -> Option<NodeId> {
    roster.ids().iter().chain(roster.retired_ids()).all(|&it| it == me).then_some(me)
}

/// Whether a writer's firm is the node's own is checked once its reading is there.
fn least_reach(request: &Request) -> Reach {
    match request {
        Request::Subscribe { .. } | Request::Bookmark { .. } | Request::Tape { .. } | Request::Copy(_) => {
            Reach::Anyones
        }
        Request::Writer { name, .. } => Reach::OwnWriter(*name),
        _ => Reach::Nobodys,
    }
}
