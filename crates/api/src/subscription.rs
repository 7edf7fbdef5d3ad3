//! One subscriber's way through the log: a replay, and then each record as it is appended.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Instant;

use evencast_client::{CloseReason, Event, History, Message, Positions};
use evencast_proto::fork::{Fork, ForkKind};
use evencast_proto::store::Record;
use evencast_store::{Halt, Reader, Tail};
use evencast_types::{NodeId, Sequence};

use crate::context::Context;
use crate::counters::Tally;
use crate::encoded::Encoded;
use crate::feed::Feed;
use crate::finality::Finality;
use crate::history::Checks;
use crate::holders::Holders;
use crate::silence::Told;
use crate::sources::Sources;
use crate::tailoring::Tailoring;
use crate::wire::Wire;
use crate::withheld::Withheld;
use crate::writer_facts::WriterFacts;

pub struct Subscription {
    log: Reader,
    clock: crate::tape::VenueClock,
    writer_facts: Arc<WriterFacts>,
    tail: Tail,
    feed: Feed,
    records: Vec<Record>,
    /// Which of those a replay shows.
    are_shown: Vec<bool>,
    finality: Finality,
    withheld: Withheld,
    silences: Told,
    checks: Checks,
    /// The subscriber has read another version of this publisher's orders, so it gets no more.
    diverged: Option<NodeId>,
    holders: Holders,
    encoded: Arc<Encoded>,
    /// When the subscriber last had everything. `None` until its replay is over.
    level_at: Option<Instant>,
    /// The log cannot be read at its place, or peers are being asked for what it lacks there. It is tried again at the next tick.
    is_held: bool,
    /// A tick has come during the replay. That may mean a look into every chain, so it is left to the next `feed`.
    owes_finality: bool,
    pub began_at: Positions,
    /// With this, it must be kept off every path that writes frames to the client directly.
    pub tailoring: Option<Box<Tailoring>>,
}

impl Subscription {
    /// `unknown` is what the subscriber sent with `copies`, if it did.
    pub fn open(
        from: Option<Positions>,
        history: History,
        unknown: Option<Positions>,
        sources: &Sources,
        wire: &mut Wire,
    ) -> Self {
        let log = &sources.log;
        let is_from_now = from.is_none();
        let (cursor, mut tail) = match from {
            Some(cursor) => {
                log.note_resumed(&cursor);
                let tail = log.replay(|publisher| Sequence(cursor.get(&publisher).copied().unwrap_or(0)));
                (cursor, tail.asking_peers())
            }
            None => {
                let (ends, tail) = log.tail();
                (ends.into_iter().map(|(publisher, end)| (publisher, end.0)).collect(), tail)
            }
        };
        let mut feed = if is_from_now { Feed::from_now(cursor.clone()) } else { Feed::new(cursor.clone()) };
        // A position with no last order may have been reached by a gap, and does not show what the subscriber was told.
        let holders_at = |mut positions: Positions| {
            positions.retain(|it, _| is_from_now || history.last.contains_key(it));
            Holders::at(&positions, sources)
        };
        let mut holders = holders_at(cursor.clone());
        wire.send(&Message::Subscribed { cursor: cursor.clone() });
        // No batch follows an equivocation, so no cursor can say whether the subscriber has heard of it. Nor can it
        // say so of an opening that would withdraw the subscriber's last orders, or of a branch that it may have read.
        let concerns = |fork: &Fork| {
            let position = Sequence(cursor.get(&fork.publisher()).copied().unwrap_or(0));
            let refused = log.refused(fork.publisher()).map(|(it, _)| it.first..=it.end);
            fork.kind() == ForkKind::Equivocated
                || fork.receipts()[1].header.passes_over(position)
                || refused.is_some_and(|numbers| numbers.contains(&position))
        };
        for fork in log.forks().into_iter().filter(concerns) {
            let record = Record::Fork { fork: Box::new(fork), rewind_to: None };
            feed.step(&record, |event| wire.send(&Message::Event(event)));
        }
        // The tail was made first, so it has any rewind that this misses.
        let mut is_behind = false;
        for (&publisher, (refused, end)) in cursor.keys().filter_map(|it| Some((it, log.refused(*it)?))) {
            let emit = |event| wire.send(&Message::Event(event));
            is_behind |= feed.check_refused(publisher, (refused, end), emit) && end > refused.after;
        }
        if is_behind {
            tail = log.replay(|publisher| Sequence(feed.position(publisher))).asking_peers();
            holders = holders_at(feed.positions());
        }
        let mut finality = Finality::new(Arc::clone(&sources.final_ends));
        if is_from_now {
            finality.news(cursor.clone().into_iter(), (log, &tail)).iter().for_each(|it| wire.send(it));
            holders.recap(&cursor).for_each(|event| wire.send(&Message::Event(event)));
            wire.send(&Message::Event(Event::Live));
        }
        let ends: Positions = log.tail().0.into_iter().map(|(publisher, end)| (publisher, end.0)).collect();
        for (publisher, next) in feed.positions() {
            let reached = ends.get(&publisher).copied().unwrap_or(0);
            if reached < next {
                wire.send(&Message::Event(Event::Ahead { publisher, next, reached }));
            }
        }
        let level_at = is_from_now.then(Instant::now);
        let mut read = if is_from_now { Positions::new() } else { feed.positions() };
        if let Some(unknown) = &unknown {
            read.iter_mut().for_each(|(it, end)| *end = unknown.get(it).map_or(0, |it| *it.min(end)));
        }
        let mut subscription = Self {
            withheld: Withheld::new(sources, read, unknown.is_some()),
            log: log.clone(),
            clock: Arc::clone(&sources.venue_clock),
            writer_facts: Arc::clone(&sources.writer_facts),
            tail,
            feed,
            records: Vec::new(),
            are_shown: Vec::new(),
            finality,
            silences: Told::default(),
            checks: Checks::new(if is_from_now { Default::default() } else { history.last }),
            diverged: None,
            holders,
            encoded: Arc::clone(&sources.encoded),
            level_at,
            is_held: false,
            owes_finality: false,
            began_at: cursor,
            tailoring: None,
        };
        subscription.settle_doubts();
        subscription
    }

    pub fn is_caught_up(&self) -> bool {
        self.level_at.is_some() && self.has_read_all() && self.diverged.is_none() && !self.owes_tick()
    }

    fn owes_tick(&self) -> bool {
        self.tailoring.as_ref().is_some_and(|it| it.has_ticked)
    }

    /// If it has all that the log has, its next `feed` shows these, which the log is about to get.
    pub fn take_ahead(&mut self, records: &[Record]) -> bool {
        let is_level = self.is_caught_up() && self.records.is_empty() && !self.checks.has_unread();
        let takes = is_level && self.tailoring.is_none() && self.tail.take_ahead(records);
        if takes {
            self.records.extend_from_slice(records);
        }
        takes
    }

    /// The log now has what was taken ahead.
    pub fn pass_ahead(&mut self) {
        self.tail.pass_ahead();
    }

    /// Its replay is over.
    pub fn is_live(&self) -> bool {
        self.level_at.is_some()
    }

    fn has_read_all(&self) -> bool {
        self.tail.is_caught_up() && !self.withheld.is_due()
    }

    pub fn can_be_fed(&self) -> bool {
        !self.is_held && !self.is_caught_up()
    }

    /// Whether it is live, at most `most_bytes` behind, and needs no disk for its next `feed`.
    pub fn is_at_hand(&self, most_bytes: u64) -> bool {
        self.level_at.is_some()
            && self.tailoring.is_none()
            && self.tail.behind_bytes() <= most_bytes
            && self.tail.is_in_memory()
            && !self.withheld.is_due()
    }

    /// A subscriber that has read a branch which the tape has ruled out goes back to where that began. Of any other
    /// version this node knows neither where it parts from its own, nor which is the true one.
    fn check(&mut self, wire: &mut Wire) -> Result<(), Halt> {
        let Some((publisher, sequence)) = self.checks.look_up(&self.log, &self.feed)? else { return Ok(()) };
        match self.log.refused(publisher).filter(|(it, _)| (it.first..it.end).contains(&sequence)) {
            Some((refused, _)) => {
                self.feed.take_back(publisher, refused.after.0, |event| wire.send(&Message::Event(event)));
                self.tail =
                    self.log.replay(|publisher| Sequence(self.feed.position(publisher))).asking_peers();
                self.holders.go_back(publisher, refused.after);
                self.checks.look_again();
            }
            None => self.diverged = Some(publisher),
        }
        Ok(())
    }

    /// Retention has overtaken the replay. That can happen to the fastest reader, if it began at the oldest orders.
    fn resume(&mut self, wire: &mut Wire) {
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            self.tail = self.log.replay(|publisher| Sequence(self.feed.position(publisher))).asking_peers();
            for (publisher, refused) in
                self.feed.positions().into_keys().filter_map(|it| Some((it, self.log.refused(it)?)))
            {
                has_moved |=
                    self.feed.check_refused(publisher, refused, |event| wire.send(&Message::Event(event)))
                        && refused.1 > refused.0.after;
            }
        }
        self.checks.look_again();
    }

    /// Gets the next records that may be shown.
    fn read(&mut self) -> Result<(), Halt> {
        // A publisher catches up from the log, which lacks what was taken ahead.
        let is_ahead = !self.records.is_empty();
        self.read_tail()?;
        let mut are_shown = self.are_shown.drain(..);
        self.records.retain(|_| are_shown.next().unwrap_or(true));
        self.withheld.sift(&mut self.records, &self.feed);
        // Any other record may move the position from which a publisher catches up.
        let keeps_positions = || self.records.iter().all(|it| matches!(it, Record::Batch { .. }));
        if !is_ahead && self.withheld.is_due() && keeps_positions() {
            let read = self.withheld.catch_up(&mut self.records, &self.feed, (self.clock)().wall);
            if read.is_err() && self.records.is_empty() {
                return Err(Halt::Unreadable);
            }
        }
        Ok(())
    }

    fn settle_doubts(&mut self) {
        self.withheld.settle(|it, end| {
            let next = self.feed.position(it);
            self.finality.stands(it, (end.min(next), next), (&self.log, &self.tail))
        });
    }

    /// Gets the next records, and all that a replay must read besides to tell of them.
    fn read_tail(&mut self) -> Result<(), Halt> {
        if self.records.is_empty() {
            self.tail.read(&mut self.records)?;
        }
        if self.level_at.is_some() {
            return Ok(());
        }
        self.holders.read_cursor(&self.log)?;
        self.are_shown = self.feed.sift(&self.records, |publisher, end| {
            // The log still shows what lay before a gap as if it were in the chain.
            let is_passed_over = self.log.jump_over(publisher, end + 1).is_some();
            if is_passed_over { Ok(None) } else { self.log.batch_after(publisher, end) }
        })?;
        Ok(())
    }

    fn tell_finality(&mut self, publishers: Vec<NodeId>, wire: &mut Wire) {
        let checked =
            publishers.into_iter().filter(|&it| !self.checks.is_open(it) && self.diverged.is_none());
        let news =
            self.finality.news(checked.map(|it| (it, self.feed.position(it))), (&self.log, &self.tail));
        news.iter().for_each(|it| wire.send(it));
    }

    /// Encodes one read's worth of the log.
    pub fn feed(&mut self, wire: &mut Wire, now: Instant, tally: &Tally) -> Result<(), CloseReason> {
        if let Some(mut tailoring) = self.tailoring.take() {
            let outcome = tailoring.feed(self, now, wire);
            self.tailoring = Some(tailoring);
            return outcome;
        }
        if let Some(publisher) = self.diverged {
            return Err(CloseReason::Diverged { publisher });
        }
        if std::mem::take(&mut self.owes_finality) {
            self.tell_finality(self.feed.publishers(), wire);
            self.settle_doubts();
        }
        let is_checking = self.checks.has_unread();
        match if is_checking { self.check(wire) } else { self.read() } {
            Ok(()) if is_checking => return Ok(()),
            Ok(()) => {}
            Err(Halt::Unreadable) => {
                self.is_held = true;
                return Ok(());
            }
            Err(Halt::Lapsed) if self.level_at.is_none() => {
                self.resume(wire);
                return Ok(());
            }
            Err(Halt::Lapsed) => return Err(CloseReason::SlowReader),
        }
        self.finality.handle_records(&self.records, &self.tail);
        // No later batch shows a gap at the end of a closed chain.
        let ends_replay = self.level_at.is_none() && self.tail.is_caught_up();
        let mut closings = if ends_replay { self.log.closings() } else { Vec::new() };
        closings.retain(|it| self.withheld.admit(it, &self.feed));
        let (mut orders, mut shared_orders) = (0, 0);
        // The publisher of the record in hand, if the subscriber's last order had yet to be compared.
        let unchecked = Cell::new(None);
        let mut emit = |wire: &mut Wire, event| {
            // A cursor widens a gap over the orders before it, unless it knows them to be final.
            if let Event::Gap { publisher, from, .. } = event
                && unchecked.get() != Some(publisher)
            {
                self.finality
                    .news([(publisher, from)].into_iter(), (&self.log, &self.tail))
                    .iter()
                    .for_each(|it| wire.send(it));
            }
            orders += u64::from(matches!(event, Event::Order(_)));
            self.withheld.handle_event(&event);
            wire.send(&Message::Event(self.writer_facts.complete(event)));
        };
        // What arrives during a replay waits behind it, so it is no more timely than the replay is.
        let is_replay = self.level_at.is_none();
        let clocks = (self.clock)();
        wire.send_skew(clocks, false);
        let mut replayed = Vec::new();
        let mut announcements = self.holders.announce(&self.records, &self.feed, &self.log);
        for (index, mut record) in self.records.drain(..).enumerate() {
            unchecked.set(Feed::follows(&record).map(|it| it.0).filter(|&it| self.checks.is_open(it)));
            if let Record::Batch { batch, .. } = &record
                && self.checks.is_contradicted_by(batch, &self.feed)
            {
                // The core thread may be the caller, and leaves the closing to the server's.
                let publisher = *self.diverged.insert(batch.header().publisher);
                return Err(CloseReason::Diverged { publisher });
            }
            self.feed.check_gap(
                &record,
                |publisher, next| self.log.jump_over(publisher, next),
                |event| emit(wire, event),
            );
            if self.feed.diverged().is_some() {
                break;
            }
            if let Record::Batch { batch, arrived, arrival } = &mut record {
                replayed.extend(is_replay.then_some(batch.header().publisher));
                // The log says how it reached the host. It may have waited since, in the socket or for this subscriber.
                *arrival = arrival.when_had(clocks.wall, batch.header().instant, *arrived);
                if let Some(it) = announcements.pop_if(|it| it.index == index) {
                    self.feed.skip(it.publisher, it.follows.0, |event| emit(wire, event));
                    emit(wire, it.event);
                }
            }
            let rewound = match &record {
                Record::Fork { fork, rewind_to: Some(_) } => Some(fork.publisher()),
                _ => None,
            };
            match record {
                _ if is_replay => self.feed.replay_sifted(&record, |event| emit(wire, event)),
                Record::Batch { batch, arrived, arrival }
                    if !wire.is_catching() && self.feed.pass_whole(batch.header()) =>
                {
                    shared_orders += u64::from(batch.header().count);
                    self.encoded.send(wire, batch, arrived, arrival, |it| self.writer_facts.complete(it));
                }
                _ => self.feed.step(&record, |event| emit(wire, event)),
            }
            if self.feed.diverged().is_some() {
                break;
            }
            if let Some((publisher, refused)) = rewound.and_then(|it| Some((it, self.log.refused(it)?))) {
                self.feed.check_refused(publisher, refused, |event| emit(wire, event));
            }
        }
        for record in closings {
            unchecked.set(Feed::follows(&record).map(|it| it.0).filter(|&it| self.checks.is_open(it)));
            self.feed.check_gap(&record, |id, next| self.log.jump_over(id, next), |it| emit(wire, it));
            self.feed.step(&record, |event| emit(wire, event));
        }
        if let Some(publisher) = self.feed.diverged() {
            self.diverged = Some(publisher);
            return Err(CloseReason::Diverged { publisher });
        }
        if is_replay || self.withheld.is_due() {
            self.settle_doubts();
        }
        tally.orders_handed_over.add(orders + shared_orders);
        self.tell_finality(replayed, wire);
        // A live subscriber is not slow for having a publisher to catch up with.
        let is_level = if is_replay { self.has_read_all() } else { self.tail.is_caught_up() };
        if is_level && self.level_at.replace(now).is_none() {
            wire.send(&Message::Event(Event::Live));
        }
        Ok(())
    }

    /// Tells of final orders and silent publishers. Returns since when a live subscriber has been behind, if it is.
    pub fn handle_tick(&mut self, wire: &mut Wire, context: &Context) -> Option<Instant> {
        if let Some(mut tailoring) = self.tailoring.take() {
            let behind_since = self.handle_tick(&mut tailoring.caught, context);
            tailoring.handle_tick(context.health);
            self.tailoring = Some(tailoring);
            return behind_since;
        }
        self.is_held = false;
        if !self.is_live() {
            self.owes_finality = true;
            return None;
        }
        self.tell_finality(self.feed.publishers(), wire);
        if self.is_caught_up() {
            self.level_at = Some(context.now);
            context
                .silences
                .habits
                .poll(context.now, &mut self.silences, |event| wire.send(&Message::Event(event)));
        }
        self.settle_doubts();
        self.level_at
    }
}
