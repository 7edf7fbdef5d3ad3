//! A subscription whose events pass through a [`Guide`] or a [`Sieve`]. They are then its own, so it shares no frames with
//! others, and only the pool feeds it.

use std::time::Instant;

use evencast_client::{CloseReason, Cursor, Health, History, Message, Positions, Prefixes};

use crate::guide::{Guide, Stop};
use crate::sieve::Sieve;
use crate::sources::Sources;
use crate::subscription::Subscription;
use crate::wire::Wire;

/// What a client has asked of its subscription.
#[derive(Default)]
pub struct Wishes {
    pub from: Option<Positions>,
    pub history: History,
    /// What it sent with `copies`, if it did.
    pub unknown: Option<Positions>,
    pub prefixes: Prefixes,
    /// It is empty for a subscriber that has none yet.
    pub bookmark: Option<String>,
}

pub struct Tailoring {
    sources: Sources,
    venue: String,
    guide: Option<Guide>,
    sieve: Sieve,
    /// What the subscription has said, and the client has yet to be told.
    pub caught: Wire,
    pub has_ticked: bool,
}

/// After an error, the connection is to close.
pub fn open(
    wishes: Wishes,
    (sources, venue): (Sources, String),
    wire: &mut Wire,
) -> (Subscription, Result<(), CloseReason>) {
    let Wishes { from, history, unknown, prefixes, bookmark } = wishes;
    if bookmark.is_none() && prefixes.is_empty() {
        return (Subscription::open(from, history, unknown, &sources, wire), Ok(()));
    }
    let sieve = Sieve::new(prefixes, unknown.is_some() && bookmark.is_none());
    let mut it =
        Tailoring { sources, venue, guide: None, sieve, caught: Wire::catching(), has_ticked: false };
    let mut subscription = match bookmark {
        None => Subscription::open(from, history, unknown, &it.sources, &mut it.caught),
        Some(text) if text.is_empty() => {
            let opened =
                Subscription::open(from, history, Some(Positions::new()), &it.sources, &mut it.caught);
            let mut cursor = Cursor::unread_before(opened.began_at.clone());
            cursor.enter(&it.venue);
            it.guide = Some(Guide::new(cursor));
            opened
        }
        Some(text) => match it.resume(&text) {
            Ok(resumed) => resumed,
            Err(stop) => {
                let idle = Subscription::open(None, history, None, &it.sources, &mut it.caught);
                return (idle, Err(close(stop, wire)));
            }
        },
    };
    if let Some(guide) = &mut it.guide {
        guide.poll_bookmark(0).iter().for_each(|bookmark| wire.send(bookmark));
        guide.tell_orphans(|message| wire.send(&message));
    }
    let outcome = it.pass_on(&mut subscription, Ok(()), wire);
    subscription.tailoring = Some(Box::new(it));
    (subscription, outcome)
}

impl Tailoring {
    fn resume(&mut self, bookmark: &str) -> Result<Subscription, Stop> {
        let mut cursor = Guide::read(bookmark)?;
        if !cursor.enter(&self.venue) {
            return Err(Stop::Close(CloseReason::OtherVenue));
        }
        let resumed = subscribe(&mut cursor, (&self.sources, &self.venue), &mut self.caught);
        self.guide = Some(Guide::new(cursor));
        Ok(resumed)
    }

    /// `subscription` has been parted from this.
    pub fn feed(
        &mut self,
        subscription: &mut Subscription,
        now: Instant,
        wire: &mut Wire,
    ) -> Result<(), CloseReason> {
        let outcome = match subscription.can_be_fed() {
            true => subscription.feed(&mut self.caught, now, &self.sources.tally),
            false => Ok(()),
        };
        self.pass_on(subscription, outcome, wire)
    }

    pub fn heap_bytes(&self) -> usize {
        self.guide.as_ref().map_or(0, |it| it.heap_bytes)
    }

    pub fn handle_tick(&mut self, health: Health) {
        self.has_ticked = true;
        if let Some(guide) = &mut self.guide {
            guide.handle_tick(health);
        }
    }

    fn pass_on(
        &mut self,
        subscription: &mut Subscription,
        outcome: Result<(), CloseReason>,
        wire: &mut Wire,
    ) -> Result<(), CloseReason> {
        let (messages, bytes_before) = (self.caught.take_caught(), wire.buffers.output.len());
        if std::mem::take(&mut self.has_ticked) {
            self.sieve.flush(|it| wire.send(it));
        }
        let mut send = |message| self.sieve.pass(message, |it| wire.send(it));
        let Some(guide) = &mut self.guide else {
            messages.into_iter().for_each(send);
            return outcome.inspect_err(|_| self.sieve.flush(|it| wire.send(it)));
        };
        let passed = messages.into_iter().try_for_each(|it| guide.pass(it, &mut send));
        let stop = passed.err().or_else(|| match outcome.err()? {
            CloseReason::Diverged { publisher } => Some(guide.handle_divergence(publisher, send)),
            reason => Some(Stop::Close(reason)),
        });
        guide.poll_bookmark(wire.buffers.output.len() - bytes_before).iter().for_each(|it| wire.send(it));
        match stop {
            Some(Stop::Resubscribe) => {
                *subscription = subscribe(&mut guide.cursor, (&self.sources, &self.venue), &mut self.caught);
                Ok(())
            }
            Some(stop) => Err(close(stop, wire)),
            None => Ok(()),
        }
    }
}

fn subscribe(cursor: &mut Cursor, (sources, venue): (&Sources, &str), caught: &mut Wire) -> Subscription {
    cursor.begin_subscription();
    let (from, history) = (cursor.positions(), cursor.history(venue.into()));
    Subscription::open(Some(from), history, Some(cursor.unknown()), sources, caught)
}

fn close(stop: Stop, wire: &mut Wire) -> CloseReason {
    match stop {
        Stop::Close(reason) => reason,
        Stop::Resubscribe => CloseReason::SlowReader,
        Stop::Reject(detail) => {
            // A parser's message can quote the whole bookmark.
            wire.send(&Message::Invalid { detail: detail[..detail.floor_char_boundary(400)].into() });
            CloseReason::BadStream
        }
    }
}
