//! Lets a clerk's notes go as the link has room for them, while the clerk goes on with its next turn. Megabytes at once
//! would queue on the host's link, ahead of its timed copies.

use std::collections::VecDeque;
use std::collections::vec_deque::Drain;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::thread;

use bytes::Bytes;
use evencast_clerk::{MOST_NOTE_BYTES, MOST_STEPS, NOTES_PER_STEP, STEP};
use evencast_proto::SpareLink;
use evencast_sys::host::clock;
use evencast_types::{Instant, NodeId};

use super::MOST_NOTES;

pub(super) type Notes<'a> = Drain<'a, (NodeId, Bytes)>;

struct Outbox {
    link: SpareLink,
    notes: VecDeque<(NodeId, Bytes)>,
    /// When the present step began, and how many more notes it may send.
    step: (Instant, usize),
    is_closed: bool,
}

impl Outbox {
    fn new(link: SpareLink) -> Self {
        Self { link, notes: VecDeque::new(), step: (Instant::ZERO, 0), is_closed: false }
    }

    fn take_due(&mut self, now: Instant) -> Notes<'_> {
        if now >= self.step.0 + STEP {
            self.step = (now, NOTES_PER_STEP);
        }
        let count =
            self.notes.iter().take(self.step.1).take_while(|it| self.link.take(now, it.1.len())).count();
        self.step.1 -= count;
        self.notes.drain(..count)
    }

    /// What fills the link for as long as the clerk's longest turn. A vote waits behind no more than that.
    fn room(&self, now: Instant) -> usize {
        let notes = (STEP * MOST_STEPS).div_duration_f64(self.link.price(now, MOST_NOTE_BYTES)).ceil();
        (notes as usize).saturating_sub(self.notes.len())
    }

    fn timeout(&self) -> Instant {
        if self.step.1 == 0 { self.step.0 + STEP } else { self.link.allows_at() }
    }
}

pub(super) struct ClerkSender {
    outbox: Mutex<Outbox>,
    has_more: Condvar,
}

impl ClerkSender {
    pub fn new(link: SpareLink) -> Self {
        Self { outbox: Mutex::new(Outbox::new(link)), has_more: Condvar::new() }
    }

    /// For so many more notes of long messages.
    pub fn room(&self, now: Instant) -> usize {
        self.outbox().room(now)
    }

    fn outbox(&self) -> MutexGuard<'_, Outbox> {
        self.outbox.lock().expect("no thread panics with the lock")
    }

    /// Gives `emit` the notes that are due now, and leaves the rest to [`Self::serve`]. They leave in order.
    pub fn send(&self, notes: impl Iterator<Item = (NodeId, Bytes)>, emit: impl Fn(Notes<'_>)) {
        let mut outbox = self.outbox();
        let room = MOST_NOTES - outbox.notes.len();
        outbox.notes.extend(notes.take(room));
        emit(outbox.take_due(clock::mono()));
        if !outbox.notes.is_empty() {
            self.has_more.notify_one();
        }
    }

    /// It returns once the sender is closed.
    pub fn serve(&self, emit: impl Fn(Notes<'_>)) {
        loop {
            let waited = self.has_more.wait_while(self.outbox(), |it| it.notes.is_empty() && !it.is_closed);
            let mut outbox = waited.expect("no thread panics with the lock");
            if outbox.is_closed {
                return;
            }
            emit(outbox.take_due(clock::mono()));
            let due = outbox.timeout();
            drop(outbox);
            thread::sleep(due - clock::mono());
        }
    }

    pub fn close(&self) {
        self.outbox().is_closed = true;
        self.has_more.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_turns_notes_leave_in_order_and_one_steps_at_a_time() {
        let notes = (0..250).map(|id| (NodeId(id), Bytes::new())).collect();
        let mut outbox = Outbox { notes, ..Outbox::new(SpareLink::new(10_000)) };
        let sent = [10, 10, 11, 50].map(|steps| {
            let due = Vec::from_iter(outbox.take_due(Instant::ZERO + STEP * steps));
            (due.first().map(|it| it.0.0), due.len())
        });
        assert_eq!(sent, [(Some(0), 100), (None, 0), (Some(100), 100), (Some(200), 50)]);
    }

    #[test]
    fn on_a_slow_link_they_leave_at_its_pace_and_leave_no_room_for_more() {
        let mut outbox = Outbox::new(SpareLink::new(20).share_with(evencast_proto::Traffic::Clerk));
        let at = |steps: u32| Instant::ZERO + STEP * (1000 + steps);
        let room = outbox.room(at(0));
        outbox.notes.resize(room, (NodeId(1), vec![0; MOST_NOTE_BYTES].into()));
        assert_eq!(outbox.room(at(0)), 0);
        // The link carries two in each step.
        let sent = Vec::from_iter((0..=MOST_STEPS).map(|step| outbox.take_due(at(step)).len()));
        assert!(sent.iter().all(|&it| it <= 3) && sent.iter().sum::<usize>() == room, "{sent:?}");
    }
}
