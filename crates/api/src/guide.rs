//! Keeps a subscriber's cursor at the node, so that its client needs no rule on repeats. See `journal/bookmarks.md`.
//!
//! Only the subscriber knows what it read at a node that has died. So it carries the cursor from node to node, unread, as
//! a **bookmark**: the last cursor that it was sent, and a line for each event that it has had since.

use std::ops::Range;

use evencast_client::{CloseReason, Cursor, Event, Health, Message, events_between_bookmarks};
use evencast_types::NodeId;

/// What a tick counts for, in bytes of events.
const TICK_BYTES: usize = 256 << 10;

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
    /// The memory that the cursor and its text took at the last bookmark.
    pub heap_bytes: usize,
}

impl Guide {
    pub fn new(cursor: Cursor) -> Self {
        Self { cursor, is_marked: false, marked_bytes: 0, event_bytes: usize::MAX, heap_bytes: 0 }
    }

    pub fn read(bookmark: &str) -> Result<Cursor, Stop> {
        Cursor::from_bookmark(bookmark).map_err(|why| Stop::Reject(format!("the bookmark is damaged: {why}")))
    }

    /// Gives `send` what the subscriber's program is to be told of this.
    pub fn pass(&mut self, message: Message, mut send: impl FnMut(Message)) -> Result<(), Stop> {
        self.is_marked = false;
        match message {
            Message::Event(Event::Abandoned { publisher, from, to }) => {
                let (from, gap) = self.cursor.widen(publisher, from);
                self.withdraw(publisher, from..to, &mut send)?;
                self.tell(gap, send);
            }
            Message::Event(Event::Gap { publisher, from, to }) => {
                self.tell([self.cursor.widen_gap(publisher, from, to)], send)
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
        self.event_bytes = self.event_bytes.saturating_add(TICK_BYTES);
    }

    /// Call it once so many more bytes have been sent.
    pub fn poll_bookmark(&mut self, sent_bytes: usize) -> Option<Message> {
        self.event_bytes = self.event_bytes.saturating_add(sent_bytes);
        if self.is_marked || self.event_bytes < events_between_bookmarks(self.marked_bytes) {
            return None;
        }
        let text = self.cursor.bookmark();
        self.heap_bytes = self.cursor.heap_bytes() + text.len();
        (self.is_marked, self.marked_bytes, self.event_bytes) = (true, text.len(), 0);
        Some(Message::Bookmark { text })
    }
}

fn diverged(publisher: NodeId) -> Stop {
    Stop::Reject(CloseReason::Diverged { publisher }.to_string())
}
