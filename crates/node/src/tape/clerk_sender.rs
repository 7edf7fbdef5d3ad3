//! Spreads the notes of a clerk's long turn over time, while the clerk goes on with its next turn. Megabytes at once would
//! queue on the host's link, ahead of its timed copies.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::thread;

use bytes::Bytes;
use evencast_clerk::{NOTES_PER_STEP, STEP};
use evencast_sys::host::clock;
use evencast_types::{Instant, NodeId};

use super::MOST_NOTES;
use super::clerk_socket::ClerkSocket;

#[derive(Default)]
struct Outbox {
    notes: VecDeque<(NodeId, Bytes)>,
    /// When the present step began, and how many more notes it may send.
    step: (Instant, usize),
    is_closed: bool,
}

impl Outbox {
    fn take_due(&mut self, now: Instant) -> impl Iterator<Item = (NodeId, Bytes)> {
        if now >= self.step.0 + STEP {
            self.step = (now, NOTES_PER_STEP);
        }
        let count = self.notes.len().min(self.step.1);
        self.step.1 -= count;
        self.notes.drain(..count)
    }
}

#[derive(Default)]
pub(super) struct ClerkSender {
    outbox: Mutex<Outbox>,
    has_more: Condvar,
}

impl ClerkSender {
    fn outbox(&self) -> MutexGuard<'_, Outbox> {
        self.outbox.lock().expect("no thread panics with the lock")
    }

    /// Sends one step's notes now, and leaves the rest to [`Self::serve`]. They leave in order.
    pub fn send(&self, socket: &ClerkSocket, notes: impl Iterator<Item = (NodeId, Bytes)>) {
        let mut outbox = self.outbox();
        let room = MOST_NOTES - outbox.notes.len();
        outbox.notes.extend(notes.take(room));
        socket.send(outbox.take_due(clock::mono()));
        if !outbox.notes.is_empty() {
            self.has_more.notify_one();
        }
    }

    /// It returns once the sender is closed.
    pub fn serve(&self, socket: &ClerkSocket) {
        loop {
            let waited = self.has_more.wait_while(self.outbox(), |it| it.notes.is_empty() && !it.is_closed);
            let mut outbox = waited.expect("no thread panics with the lock");
            if outbox.is_closed {
                return;
            }
            socket.send(outbox.take_due(clock::mono()));
            let next_step = outbox.step.0 + STEP;
            drop(outbox);
            thread::sleep(next_step - clock::mono());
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
        let mut outbox = Outbox { notes, ..Outbox::default() };
        let sent = [10, 10, 11, 50].map(|steps| {
            let due = Vec::from_iter(outbox.take_due(Instant::ZERO + STEP * steps));
            (due.first().map(|it| it.0.0), due.len())
        });
        assert_eq!(sent, [(Some(0), 100), (None, 0), (Some(100), 100), (Some(200), 50)]);
    }
}
