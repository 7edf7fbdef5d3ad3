//! Reads every order in the venue once, across lost connections.

use std::pin::Pin;
use std::time::Instant;

use crate::node_clock::{NodeClock, SteadyClock};
use crate::{CloseReason, Connection, Cursor, Error, Event, Message, Positions, Request, Target, Welcome};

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
    /// For the next connection.
    target: Target,
    cursor: Cursor,
    clock: NodeClock,
    own_clock: SteadyClock,
    /// Events that came before the subscription was answered, or that the cursor has made.
    queued: std::vec::IntoIter<Event>,
    may_have_orphans: bool,
    state: State,
}

pub(crate) type Reopening = Pin<Box<dyn Future<Output = Result<(Connection, Welcome), Error>> + Send>>;

enum State {
    Open(Box<Connection>),
    Reopening(Reopening),
}

impl Subscriber {
    /// Returns once the node has fixed where the subscription starts. Only this first connection is
    /// not retried.
    pub async fn connect(target: Target, start: Start) -> Result<Self, Error> {
        for rotated in target.rotations() {
            match Self::connect_once(rotated, start.clone()).await {
                Err(Error::Closed(CloseReason::TapeOnly)) => {}
                outcome => return outcome,
            }
        }
        Err(Error::Closed(CloseReason::TapeOnly))
    }

    async fn connect_once(target: Target, start: Start) -> Result<Self, Error> {
        let began = Instant::now();
        let (mut connection, welcome) = Connection::open(&target).await?;
        let greeted = Instant::now();
        let cursor = match start {
            Start::Now => None,
            Start::Beginning => Some(Cursor::default()),
            Start::At(cursor) => Some(cursor),
        };
        if let Some(other) = cursor.as_ref().and_then(|it| it.venue.clone()).filter(|it| *it != welcome.venue)
        {
            return Err(Error::OtherVenue { cursor: other, node: welcome.venue });
        }
        connection.send(&Request::Steady);
        subscribe(&mut connection, &welcome, cursor.as_ref());
        let (mut early, mut clock, mut own_clock) =
            (Vec::new(), NodeClock::default(), SteadyClock::default());
        let positions = loop {
            match connection.receive().await? {
                Message::Subscribed { cursor } => break cursor,
                Message::Skew { skew_ns } => clock.skew_ns = skew_ns,
                Message::Event(mut event) => {
                    clock.handle_event(own_clock.now(), &mut event);
                    early.push(event);
                }
                _ => {}
            }
        };
        clock.round_trip = greeted.elapsed().min(greeted - began);
        if clock.seems_far() {
            connection.send(&Request::AskTime { asked: own_clock.now() });
        }
        let mut cursor = cursor.unwrap_or_else(|| positions.into());
        cursor.venue = Some(welcome.venue);
        Ok(Self {
            target: connection.target().rotated(),
            cursor,
            clock,
            own_clock,
            queued: early.into_iter(),
            may_have_orphans: true,
            state: State::Open(connection.into()),
        })
    }

    /// The next event. A lost connection is told as [`Event::Disconnected`], and then made again for
    /// as long as that takes; an error means that trying again would not help. Dropping the future
    /// loses nothing.
    pub async fn next(&mut self) -> Result<Event, Error> {
        if let Some(event) = self.next_queued() {
            return Ok(event);
        }
        let error = loop {
            match &mut self.state {
                State::Open(connection) if connection.is_worth_leaving() => break Error::Unfit,
                State::Open(connection) => match connection.receive().await {
                    Ok(Message::Event(Event::Abandoned { publisher, from, to })) => {
                        self.queued = self.cursor.divide(publisher, from, to).into_iter();
                        self.may_have_orphans = true;
                        return Ok(self.next_queued().expect("an abandonment has at least one part"));
                    }
                    Ok(Message::Event(mut event)) => {
                        if !self.cursor.admit(&mut event) {
                            continue;
                        }
                        let now = self.own_clock.now();
                        if self.clock.handle_event(now, &mut event) {
                            connection.send(&Request::AskTime { asked: now });
                        }
                        if self.cursor.must_resubscribe() {
                            self.reconnect();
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
                    Ok(_) => {}
                    Err(error) => break error,
                },
                State::Reopening(reopening) => match reopening.await {
                    Ok((mut connection, welcome)) if self.cursor.venue.as_ref() == Some(&welcome.venue) => {
                        self.clock.handle_reconnection();
                        self.target = connection.target().rotated();
                        connection.send(&Request::Steady);
                        connection.send(&Request::AskTime { asked: self.own_clock.now() });
                        subscribe(&mut connection, &welcome, Some(&self.cursor));
                        self.state = State::Open(connection.into());
                    }
                    Ok(_) => break Error::Replaced,
                    Err(error) => break error,
                },
            }
        };
        self.reconnect();
        let is_archive = matches!(error, Error::Closed(CloseReason::TapeOnly));
        if error.is_final() && !(is_archive && self.target.has_others()) {
            Err(error)
        } else {
            Ok(Event::Disconnected { detail: error.to_string() })
        }
    }

    fn next_queued(&mut self) -> Option<Event> {
        if self.queued.len() == 0 && std::mem::take(&mut self.may_have_orphans) {
            self.queued = self.cursor.orphans().into_iter();
        }
        let mut event = self.queued.next()?;
        self.cursor.admit(&mut event);
        if self.cursor.must_resubscribe() {
            self.reconnect();
        }
        Some(event)
    }

    fn reconnect(&mut self) {
        self.state = State::Reopening(Box::pin(Connection::reopen(self.target.clone())));
    }

    /// Just past the last event that [`next`](Self::next) returned. [`Cursor::save`] it to resume in another process.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// The cursor's positions, which are not enough to resume from after lost disks.
    pub fn positions(&self) -> Positions {
        self.cursor.positions()
    }

    /// To carry on with [`Start::At`] on another node.
    pub fn into_cursor(self) -> Cursor {
        self.cursor
    }
}

/// With no cursor, from now.
fn subscribe(connection: &mut Connection, welcome: &Welcome, cursor: Option<&Cursor>) {
    connection.send(&Request::History(cursor.unwrap_or(&Cursor::default()).history(welcome.venue.clone())));
    connection.send(&Request::Subscribe { from: cursor.map(Cursor::positions) });
}
