//! Reads every order in the venue once, across lost connections.

use std::ops::Range;
use std::time::Instant;

use evencast_types::NodeId;

use crate::endpoints::{Endpoints, Fitness, Found, Need};
use crate::node_clock::{NodeClock, SteadyClock};
use crate::{
    CloseReason, Connection, Cursor, Error, Event, Message, Positions, Prefixes, Request, Selection, Target,
    Welcome,
};

#[derive(Clone, Debug)]
pub enum Start {
    /// With the next order to reach the node.
    Now,
    /// With the oldest order that the node has kept.
    Beginning,
    /// Where an earlier subscriber stopped, on this node or on any other.
    At(Cursor),
}

pub struct Subscriber {
    endpoints: Endpoints,
    cursor: Cursor,
    prefixes: Prefixes,
    clock: NodeClock,
    own_clock: SteadyClock,
    /// Events that came before the subscription was answered, or that the cursor has made.
    queued: std::vec::IntoIter<Event>,
    may_have_orphans: bool,
    connection: Option<Connection>,
}

impl Subscriber {
    /// Returns once the node has fixed where the subscription starts. Only this first connection is
    /// not retried.
    pub async fn connect(target: Target, start: Start) -> Result<Self, Error> {
        Self::select(target, start, Prefixes::default()).await
    }

    /// The same, with only the orders that begin with one of the `prefixes`. The node leaves out the rest.
    pub async fn select(target: Target, start: Start, prefixes: Prefixes) -> Result<Self, Error> {
        let (began, mut endpoints) = (Instant::now(), Endpoints::new(&target, Need::Node));
        let cursor = match start {
            Start::Now => None,
            Start::Beginning => Some(Cursor::default()),
            Start::At(cursor) => Some(cursor),
        };
        loop {
            let (mut connection, welcome) = endpoints.find(Fitness::Unfit).await?;
            let (greeted, mut clock, mut own_clock) =
                (Instant::now(), NodeClock::default(), SteadyClock::default());
            select(&mut connection, &prefixes);
            let (positions, early) =
                match begin(&mut connection, &welcome, cursor.as_ref(), &mut clock, &mut own_clock).await {
                    Ok(begun) => begun,
                    Err(error) => {
                        endpoints.leave(error)?;
                        continue;
                    }
                };
            clock.round_trip = greeted.elapsed().min(greeted - began);
            if clock.seems_far() {
                connection.send(&Request::AskTime { asked: own_clock.now() });
            }
            endpoints.settle(&welcome.venue);
            let mut cursor = cursor.unwrap_or_else(|| Cursor::unread_before(positions));
            cursor.venue = Some(welcome.venue);
            cursor.begin_subscription();
            let (queued, connection) = (early.into_iter(), Some(connection));
            return Ok(Self {
                endpoints,
                cursor,
                prefixes,
                clock,
                own_clock,
                queued,
                may_have_orphans: true,
                connection,
            });
        }
    }

    /// The next event. A lost connection is told as [`Event::Disconnected`], and then made again for
    /// as long as that takes; an error means that trying again would not help. Dropping the future
    /// loses nothing.
    pub async fn next(&mut self) -> Result<Event, Error> {
        if let Some(event) = self.next_queued() {
            return Ok(event);
        }
        if let Some(connection) = &mut self.connection {
            connection.give_way().await;
        }
        let error = loop {
            let Some(connection) = &mut self.connection else {
                let found = self.endpoints.find(Fitness::Unfit).await?;
                self.resume(found);
                continue;
            };
            let heard = if let Some(least) = self.endpoints.better_than(connection) {
                tokio::select! {
                    heard = connection.receive() => heard,
                    Ok(better) = self.endpoints.find(least) => {
                        self.resume(better);
                        return Ok(Event::Disconnected { detail: Error::Unfit.to_string() });
                    }
                }
            } else {
                self.endpoints.stop_searching();
                connection.receive().await
            };
            match heard {
                Ok(Message::Event(Event::Abandoned { publisher, from, to })) => {
                    let (from, gap) = self.cursor.widen(publisher, from);
                    return self.withdraw(publisher, from..to, gap);
                }
                Ok(Message::Event(Event::Gap { publisher, from, to })) => {
                    return Ok(self.queue(vec![self.cursor.widen_gap(publisher, from, to)]));
                }
                Ok(Message::Event(mut event)) => {
                    if matches!(event, Event::Live) {
                        self.endpoints.handle_service();
                    }
                    if !self.cursor.admit(&mut event)
                        || matches!(&event, Event::Order(stub) if !self.prefixes.select(&stub.bytes))
                    {
                        continue;
                    }
                    let now = self.own_clock.now();
                    if self.clock.handle_event(now, &mut event) {
                        connection.send(&Request::AskTime { asked: now });
                    }
                    if self.cursor.must_resubscribe() {
                        self.connection = None;
                    }
                    return Ok(event);
                }
                Ok(Message::Time { asked, time }) => {
                    let now = self.own_clock.now();
                    if self.clock.handle_time(now, asked, time) {
                        connection.send(&Request::AskTime { asked: now });
                    }
                }
                Ok(Message::Skew { skew_ns }) => self.clock.skew_ns = skew_ns,
                Ok(Message::Final { cursor }) => self.cursor.confirm(&cursor),
                Ok(_) => {}
                // The publisher has signed two versions. They can differ only past what is on the tape.
                Err(error @ Error::Closed(CloseReason::Diverged { publisher })) => {
                    let Some(numbers) = self.cursor.in_doubt(publisher) else { break error };
                    let fitness = connection.fitness();
                    self.connection = None;
                    if !numbers.is_empty() {
                        return self.withdraw(publisher, numbers, None);
                    }
                    // The node has the false one, until it reads that block.
                    let detail = error.to_string();
                    return self
                        .endpoints
                        .leave_to_catch_up(error, fitness)
                        .map(|()| Event::Disconnected { detail });
                }
                Err(error) => break error,
            }
        };
        self.connection = None;
        let detail = error.to_string();
        self.endpoints.leave(error).map(|()| Event::Disconnected { detail })
    }

    fn withdraw(
        &mut self,
        publisher: NodeId,
        numbers: Range<u64>,
        gap: Option<Event>,
    ) -> Result<Event, Error> {
        if !self.cursor.can_undo(publisher, numbers.start) {
            self.connection = None;
            return Err(Error::Closed(CloseReason::Diverged { publisher }));
        }
        let mut parts = self.cursor.divide(publisher, numbers.start, numbers.end);
        parts.extend(gap);
        self.may_have_orphans = true;
        Ok(self.queue(parts))
    }

    /// Returns the first of them.
    fn queue(&mut self, parts: Vec<Event>) -> Event {
        self.queued = parts.into_iter();
        self.next_queued().expect("there is at least one part")
    }

    fn next_queued(&mut self) -> Option<Event> {
        if self.queued.len() == 0 && std::mem::take(&mut self.may_have_orphans) {
            self.queued = self.cursor.orphans().into_iter();
        }
        let mut event = self.queued.next()?;
        self.cursor.admit(&mut event);
        if self.cursor.must_resubscribe() {
            self.connection = None;
        }
        Some(event)
    }

    fn resume(&mut self, (mut connection, welcome): Found) {
        self.clock.handle_reconnection();
        connection.send(&Request::Steady);
        connection.send(&Request::AskTime { asked: self.own_clock.now() });
        select(&mut connection, &self.prefixes);
        self.cursor.begin_subscription();
        subscribe(&mut connection, &welcome, Some(&self.cursor));
        self.connection = Some(connection);
    }

    /// Just past the last event that [`next`](Self::next) returned. [`Cursor::save`] it to resume in another process.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// The cursor's positions, which are not enough to resume from.
    pub fn positions(&self) -> Positions {
        self.cursor.positions()
    }

    /// To carry on with [`Start::At`] on another node.
    pub fn into_cursor(self) -> Cursor {
        self.cursor
    }
}

/// Where the first subscription starts, and the events that came before the node said so.
async fn begin(
    connection: &mut Connection,
    welcome: &Welcome,
    cursor: Option<&Cursor>,
    clock: &mut NodeClock,
    own_clock: &mut SteadyClock,
) -> Result<(Positions, Vec<Event>), Error> {
    if let Some(other) = cursor.and_then(|it| it.venue.clone()).filter(|it| *it != welcome.venue) {
        return Err(Error::OtherVenue { cursor: other, node: welcome.venue.clone() });
    }
    connection.send(&Request::Steady);
    subscribe(connection, welcome, cursor);
    let mut early = Vec::new();
    loop {
        match connection.receive().await? {
            Message::Subscribed { cursor } => return Ok((cursor, early)),
            Message::Skew { skew_ns } => clock.skew_ns = skew_ns,
            Message::Event(mut event) => {
                clock.handle_event(own_clock.now(), &mut event);
                early.push(event);
            }
            _ => {}
        }
    }
}

fn select(connection: &mut Connection, prefixes: &Prefixes) {
    if !prefixes.is_empty() {
        connection.send(&Request::Select(Selection { since: None, prefixes: prefixes.clone() }));
    }
}

/// With no cursor, from now.
fn subscribe(connection: &mut Connection, welcome: &Welcome, cursor: Option<&Cursor>) {
    connection.send(&Request::Copies { unknown: cursor.map(Cursor::unknown).unwrap_or_default() });
    connection.send(&Request::History(cursor.unwrap_or(&Cursor::default()).history(welcome.venue.clone())));
    connection.send(&Request::Subscribe { from: cursor.map(Cursor::positions) });
}
