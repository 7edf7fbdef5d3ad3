//! One subscriber's way through the log: a replay, and then each record as it is appended.

use std::time::Instant;

use evencast_client::{CloseReason, Event, Message, Positions};
use evencast_proto::fork::ForkKind;
use evencast_proto::store::Record;
use evencast_store::{Reader, Tail};

use crate::counters::Tally;
use crate::feed::Feed;
use crate::holders::{Holders, Replacements};
use crate::silence::Silences;
use crate::wire::Wire;

/// A longer backlog would keep the core thread from the network.
const MAX_DIRECT_BYTES: u64 = 64 * 1024;

pub struct Subscription {
    log: Reader,
    tail: Tail,
    feed: Feed,
    records: Vec<Record>,
    silences: Silences,
    holders: Holders,
    /// When the subscriber last had everything. `None` until its replay is over.
    level_at: Option<Instant>,
}

impl Subscription {
    pub fn open(from: Option<Positions>, log: &Reader, replacements: Replacements, wire: &mut Wire) -> Self {
        let is_from_now = from.is_none();
        let (cursor, tail) = match from {
            Some(cursor) => {
                let tail = log.replay(|publisher| cursor.get(&publisher).copied().unwrap_or(0));
                (cursor, tail)
            }
            None => {
                let (ends, tail) = log.tail();
                (ends.into_iter().collect(), tail)
            }
        };
        let mut feed = Feed::new(cursor.clone());
        wire.send(&Message::Subscribed { cursor });
        // No batch follows an equivocation, so no cursor can say whether the subscriber has heard of it.
        for fork in log.forks().into_iter().filter(|fork| fork.kind() == ForkKind::Equivocated) {
            let record = Record::Fork { fork: Box::new(fork), rewind_to: None };
            feed.step(&record, |event| wire.send(&Message::Event(event)));
        }
        if is_from_now {
            wire.send(&Message::Event(Event::Live));
        }
        let level_at = is_from_now.then(Instant::now);
        Self {
            log: log.clone(),
            tail,
            feed,
            records: Vec::new(),
            silences: Silences::default(),
            holders: Holders::new(replacements),
            level_at,
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.level_at.is_some() && self.tail.is_caught_up()
    }

    /// Whether the next `feed` is quick.
    pub fn is_at_hand(&self) -> bool {
        self.level_at.is_some() && self.tail.behind_bytes() <= MAX_DIRECT_BYTES && self.tail.is_in_memory()
    }

    /// Encodes one read's worth of the log.
    pub fn feed(&mut self, wire: &mut Wire, now: Instant, tally: &Tally) -> Result<(), CloseReason> {
        self.tail.read(&mut self.records).map_err(|_| CloseReason::SlowReader)?;
        let mut orders = 0;
        let mut emit = |event| {
            orders += u64::from(matches!(event, Event::Order(_)));
            wire.send(&Message::Event(event));
        };
        // What arrives during a replay waits behind it, so it is no more timely than the replay is.
        let is_replay = self.level_at.is_none();
        for record in self.records.drain(..) {
            if let Record::Batch { batch, .. } = &record {
                self.holders
                    .announce(batch, self.feed.position(batch.header().publisher))
                    .into_iter()
                    .for_each(&mut emit);
            }
            if is_replay {
                self.feed.replay(&record, |publisher, end| self.log.batch_after(publisher, end), &mut emit);
                continue;
            }
            if let Record::Batch { batch, .. } = &record
                && batch.header().count > 0
            {
                self.silences.hear(batch.header().publisher, now);
            }
            self.feed.step(&record, &mut emit);
        }
        if self.tail.is_caught_up() && self.level_at.replace(now).is_none() {
            emit(Event::Live);
        }
        tally.orders_handed_over.add(orders);
        Ok(())
    }

    /// Tells of silent publishers. Returns since when a live subscriber has been behind, if it is.
    pub fn handle_tick(&mut self, wire: &mut Wire, now: Instant) -> Option<Instant> {
        if self.is_caught_up() {
            self.level_at = Some(now);
            self.silences.poll(now, |event| wire.send(&Message::Event(event)));
        }
        self.level_at
    }
}
