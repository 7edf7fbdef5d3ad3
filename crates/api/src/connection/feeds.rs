//! What a connection is sent from the log and the tape. Only live orders that are in memory are encoded on the server's
//! thread. For all else the connection lends its subscription or its reading to the pool, and gets it back with bytes.

use std::time::{Duration, Instant};

use evencast_client::CloseReason;

use super::{Connection, Phase, SLOW_READER_LIMIT};
use crate::access::Sender;
use crate::budget::{Charge, SMALL_BOOKMARK_BYTES};
use crate::context::Context;
use crate::passages::Form;
use crate::pool::{Loan, Pool, Urgency};
use crate::sources::Sources;
use crate::subscription::Subscription;
use crate::tape::{Proving, Reading};
use crate::wire::Wire;

/// The log is the subscriber's queue. Only this much of its live orders, and one more read, is encoded ahead.
const FEED_AHEAD_BYTES: usize = 32 * 1024;
/// The next loan begins while the last one's bytes are still being written, if they are fewer than this.
const LEND_AHEAD_BYTES: usize = 256 * 1024;
/// A loan takes no further step once it has this many bytes, or has taken this long.
const LOAN_BYTES: usize = 192 * 1024;
const LOAN_TIME: Duration = Duration::from_millis(1);

type Outcome = Result<(), CloseReason>;

/// A source of messages, which is here, lent or absent.
pub struct Lendable<T> {
    pub here: Option<T>,
    loan: Option<Loan<(T, Vec<u8>, Outcome)>>,
}

impl<T> Default for Lendable<T> {
    fn default() -> Self {
        Self { here: None, loan: None }
    }
}

impl<T: Send + 'static> Lendable<T> {
    pub fn exists(&self) -> bool {
        self.here.is_some() || self.is_lent()
    }

    pub fn is_lent(&self) -> bool {
        self.loan.is_some()
    }

    /// Takes steps with it on another thread, while they say that there is more.
    fn lend(
        &mut self,
        (pool, payer, urgency): (&Pool, Option<Sender>, Urgency),
        mut wire: Wire,
        step: impl Fn(&mut T, &mut Wire) -> Result<bool, CloseReason> + Send + 'static,
    ) {
        let Some(mut source) = self.here.take() else { return };
        self.loan = Some(pool.lend((payer, urgency), move || {
            let began = Instant::now();
            let outcome = loop {
                match step(&mut source, &mut wire) {
                    Ok(true) if wire.buffers.output.len() < LOAN_BYTES && began.elapsed() < LOAN_TIME => {}
                    last => break last.map(drop),
                }
            };
            (source, wire.buffers.output, outcome)
        }));
    }

    fn take_back(&mut self) -> Option<(Vec<u8>, Outcome)> {
        let (source, bytes, outcome) = self.loan.as_ref()?.take()?;
        *self = Self { here: Some(source), loan: None };
        Some((bytes, outcome))
    }
}

impl Connection {
    pub(super) fn open_subscription(&mut self, context: &mut Context) {
        if context.may_lack_rosters || !std::mem::take(&mut self.wants_subscription) {
            return;
        }
        context.silences.listen(context.now, true);
        let (wishes, mut wire) = (std::mem::take(&mut self.wishes), self.wire.twin());
        let node = (Sources::of(context), context.welcome.venue.clone());
        let is_large = wishes.bookmark.as_ref().is_some_and(|it| it.len() > SMALL_BOOKMARK_BYTES);
        let urgency = if is_large { Urgency::Bookmark } else { Urgency::Live };
        self.subscription.loan = Some(context.pool.lend((self.pass.sender, urgency), move || {
            let (subscription, outcome) = crate::tailoring::open(wishes, node, &mut wire);
            (subscription, wire.buffers.output, outcome)
        }));
        (self.is_subscribing, context.subscribers_changed) = (true, true);
    }

    pub(super) fn read_tape(&mut self, reading: Reading) {
        (self.writer, self.tape.here) = (reading.writer(), Some(reading));
    }

    pub(super) fn respond_with_proof(&mut self, form: Form, number: u64, context: &Context) {
        self.proof.here = Some(Proving::new(&context.passages, form, number, self.wants_body));
        self.enter(Phase::Closing);
    }

    pub(super) fn end_feeds(&mut self, context: &mut Context) {
        let was_subscribed = std::mem::take(&mut self.subscription).exists();
        context.subscribers_changed |= was_subscribed || std::mem::take(&mut self.wants_subscription);
        self.tape = Lendable::default();
        if let Some(charge) = &mut self.charge {
            self.wishes.bookmark = None;
            charge.keep(self.wire.buffers.output.len());
        }
    }

    /// Call it once the client's rights have been checked.
    pub(super) fn take_back_feeds(&mut self, context: &mut Context) {
        if let Some((bytes, _)) = self.proof.take_back() {
            self.wire.append(bytes);
            self.proof.here.take_if(|it| it.is_over());
            self.enter(Phase::Closing);
        }
        if let Some((bytes, _)) = self.tape.take_back() {
            self.wire.append(bytes);
            if std::mem::take(&mut self.missed_ticks.tape) {
                self.tick_tape();
            }
        }
        if let Some((bytes, outcome)) = self.subscription.take_back() {
            if !std::mem::take(&mut self.is_subscribing) {
                self.wire.send_skew((context.venue_clock)(), false);
            }
            self.wire.append(bytes);
            if let (Some(charge), Some(subscription)) = (&mut self.charge, &self.subscription.here) {
                charge.keep(subscription.tailoring.as_ref().map_or(0, |it| it.heap_bytes()));
            }
            if let Err(reason) = outcome {
                self.close(reason, context);
            } else if self.charge.as_ref().is_some_and(Charge::must_end) {
                tracing::warn!("cut off a subscriber whose token's bookmarks take too much memory");
                self.close(CloseReason::Full, context);
            } else if std::mem::take(&mut self.missed_ticks.subscription) {
                self.tick_subscription(context);
            }
        }
    }

    /// Encodes one read's worth of the live orders that are in memory.
    pub(super) fn feed_live(&mut self, context: &mut Context) {
        if self.is_feed_due()
            && let Some(subscription) = self.subscription.here.as_mut().filter(|it| it.is_at_hand(u64::MAX))
            && let Err(reason) = subscription.feed(&mut self.wire, context.now, &context.tally)
        {
            self.close(reason, context);
        }
    }

    /// Lends each source that has more to give. True if live orders are left for the next turn.
    pub(super) fn lend_feeds(&mut self, context: &Context) -> bool {
        if self.wire.buffers.output.len() >= LEND_AHEAD_BYTES {
            return false;
        }
        if self.proof.here.is_some() {
            self.proof.lend(
                (&context.pool, self.pass.sender, Urgency::Past),
                Wire::default(),
                |proof, wire| {
                    proof.feed(&mut wire.buffers.output);
                    Ok(!proof.is_over())
                },
            );
        }
        let must_wait = |it: &Reading| it.seeks_the_present() && !context.has_the_present();
        if let Some(tape) = self.tape.here.as_ref().filter(|it| it.can_be_fed() && !must_wait(it)) {
            self.tape.lend(
                (&context.pool, self.pass.sender, tape.urgency()),
                self.wire.twin(),
                |tape, wire| {
                    tape.feed(wire);
                    Ok(tape.can_be_fed())
                },
            );
        }
        let Some(subscription) = self.subscription.here.as_ref().filter(|it| it.can_be_fed()) else {
            return false;
        };
        if subscription.is_at_hand(u64::MAX) {
            return self.is_feed_due();
        }
        let urgency = if subscription.is_live() { Urgency::Live } else { Urgency::Past };
        let tally = std::sync::Arc::clone(&context.tally);
        self.subscription.lend(
            (&context.pool, self.pass.sender, urgency),
            self.wire.twin(),
            move |subscription, wire| {
                subscription.feed(wire, Instant::now(), &tally)?;
                Ok(subscription.can_be_fed() && !subscription.is_at_hand(u64::MAX))
            },
        );
        false
    }

    fn is_feed_due(&self) -> bool {
        self.wire.buffers.output.len() < FEED_AHEAD_BYTES
            && self.subscription.here.as_ref().is_some_and(Subscription::can_be_fed)
    }

    pub(super) fn tick_tape(&mut self) {
        self.missed_ticks.tape = self.tape.is_lent();
        if let Some(tape) = &mut self.tape.here {
            tape.handle_tick(&mut self.wire);
        }
    }

    pub(super) fn tick_subscription(&mut self, context: &mut Context) {
        self.missed_ticks.subscription = self.subscription.is_lent();
        let level_at = self.subscription.here.as_mut().and_then(|it| it.handle_tick(&mut self.wire, context));
        if level_at.is_some_and(|at| context.now - at > SLOW_READER_LIMIT) {
            self.close(CloseReason::SlowReader, context);
        }
    }
}

/// A source that was lent at a tick has it when it comes back.
#[derive(Default)]
pub struct MissedTicks {
    tape: bool,
    subscription: bool,
}
