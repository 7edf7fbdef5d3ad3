//! Keeps a subscriber's cursor at the node, so that its client needs no rule on repeats. See `journal/bookmarks.md`.
//!
//! Only the subscriber knows what it read at a node that has died. So it carries the cursor from node to node, unread, as
//! a **bookmark**: the last cursor that it was sent, and a line for each event that it has had since.

use std::ops::Range;
use std::time::{Duration, Instant};

use evencast_client::{CloseReason, Cursor, Event, Health, Message, json};
use evencast_types::NodeId;

/// A new bookmark is due once the events since the last are so many times its size, and at least this large.
const EVENTS_PER_BOOKMARK: usize = 4;
const LEAST_EVENT_BYTES: usize = 64 << 10;
/// The bytes of a client's bookmark.
pub const MOST_BOOKMARK_BYTES: usize = 32 << 20;
/// No real one takes nearly so long to read.
const MOST_READING: Duration = Duration::from_secs(5);
/// Some of a cursor's work is for each copy that it has open, and a client can claim any number.
const MOST_OPEN_COPIES: u64 = 1 << 24;

/// Why the subscription cannot go on as it is.
pub enum Stop {
    /// It must begin again from the cursor.
    Resubscribe,
    Close(CloseReason),
    /// No other node would do better.
    Reject(String),
}

pub struct Guide {
    pub cursor: Cursor,
    /// Nothing has happened since the last bookmark.
    is_marked: bool,
    /// Of the last bookmark, and of the events since.
    marked_bytes: usize,
    event_bytes: usize,
}

impl Guide {
    pub fn new(cursor: Cursor) -> Self {
        Self { cursor, is_marked: false, marked_bytes: 0, event_bytes: usize::MAX }
    }

    pub fn read(bookmark: &str) -> Result<Cursor, Stop> {
        let damaged = |why: &dyn std::fmt::Display| Stop::Reject(format!("the bookmark is damaged: {why}"));
        let (mut lines, began) = (bookmark.lines(), Instant::now());
        let mut cursor = Cursor::load(lines.next().unwrap_or_default()).map_err(|it| damaged(&it))?;
        if cursor.open_copies() > MOST_OPEN_COPIES {
            return Err(damaged(&"it has too many unconfirmed orders"));
        }
        for line in lines {
            if let Some(mut event) = json::decode_event(line.as_bytes()).map_err(|it| damaged(&it))? {
                cursor.admit(&mut event);
            }
            if began.elapsed() > MOST_READING {
                return Err(Stop::Close(CloseReason::SlowReader));
            }
        }
        cursor.must_resubscribe();
        Ok(cursor)
    }

    /// Gives `send` what the subscriber's program is to be told of this.
    pub fn pass(&mut self, message: Message, mut send: impl FnMut(Message)) -> Result<(), Stop> {
        self.is_marked = false;
        match message {
            Message::Event(Event::Abandoned { publisher, from, to }) => {
                self.withdraw(publisher, from..to, send)?
            }
            Message::Event(event) => self.tell([event], send),
            Message::Final { cursor } => self.cursor.confirm(&cursor),
            other => send(other),
        }
        if self.cursor.must_resubscribe() { Err(Stop::Resubscribe) } else { Ok(()) }
    }

    /// The publisher has signed two versions. They can differ only past what is on the tape.
    pub fn handle_divergence(&mut self, publisher: NodeId, send: impl FnMut(Message)) -> Stop {
        match self.cursor.in_doubt(publisher) {
            None => diverged(publisher),
            // This node has the false one, until it reads that block.
            Some(numbers) if numbers.is_empty() => Stop::Close(CloseReason::Diverged { publisher }),
            Some(numbers) => {
                let outcome = self.withdraw(publisher, numbers, send);
                self.cursor.must_resubscribe();
                outcome.err().unwrap_or(Stop::Resubscribe)
            }
        }
    }

    fn withdraw(
        &mut self,
        publisher: NodeId,
        numbers: Range<u64>,
        mut send: impl FnMut(Message),
    ) -> Result<(), Stop> {
        if !self.cursor.can_undo(publisher, numbers.start) {
            return Err(diverged(publisher));
        }
        self.tell(self.cursor.divide(publisher, numbers.start, numbers.end), &mut send);
        self.tell_orphans(send);
        Ok(())
    }

    pub fn tell_orphans(&mut self, send: impl FnMut(Message)) {
        let orphans = self.cursor.orphans();
        self.tell(orphans, send);
    }

    fn tell(&mut self, events: impl IntoIterator<Item = Event>, mut send: impl FnMut(Message)) {
        for mut event in events {
            if self.cursor.admit(&mut event) {
                send(Message::Event(event));
            }
        }
    }

    /// Time counts as events do, so that a subscriber that is sent little still gets bookmarks.
    pub fn handle_tick(&mut self, health: Health) {
        self.cursor.admit(&mut Event::Health(health));
        self.event_bytes = self.event_bytes.saturating_add(EVENTS_PER_BOOKMARK * LEAST_EVENT_BYTES);
    }

    /// Call it once so many more bytes have been sent.
    pub fn poll_bookmark(&mut self, sent_bytes: usize) -> Option<Message> {
        self.event_bytes = self.event_bytes.saturating_add(sent_bytes);
        if self.is_marked || self.event_bytes < LEAST_EVENT_BYTES.max(EVENTS_PER_BOOKMARK * self.marked_bytes)
        {
            return None;
        }
        self.cursor.forget_confirmed();
        let text = self.cursor.save_brief();
        (self.is_marked, self.marked_bytes, self.event_bytes) = (true, text.len(), 0);
        Some(Message::Bookmark { text })
    }
}

fn diverged(publisher: NodeId) -> Stop {
    Stop::Reject(CloseReason::Diverged { publisher }.to_string())
}
