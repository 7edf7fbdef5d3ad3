//! The inputs that wait for a clerk's next turn. One member's flood cannot take the room of the others.

use evencast_clerk::Input;

/// The room that senders share, in notes and notices.
const MOST_WAITING: usize = 1 << 17;
/// One sender may have two seconds of a link at its full pace, but no more than it leaves free.
const MOST_EACH: usize = 8192;
/// It may have so many however full the room is.
const LEAST_EACH: usize = 16;

#[derive(Default)]
pub(super) struct ClerkInbox {
    inputs: Vec<Input>,
    /// How many notes and notices each sender has here, by id.
    counts: Vec<usize>,
    total: usize,
}

impl ClerkInbox {
    pub fn add(&mut self, input: Input) {
        if let Input::Note { from, .. } | Input::Notice { publisher: from, .. } = input {
            self.counts.resize(self.counts.len().max(from.index() + 1), 0);
            let count = &mut self.counts[from.index()];
            if *count >= MOST_WAITING.saturating_sub(self.total).clamp(LEAST_EACH, MOST_EACH) {
                return;
            }
            (*count, self.total) = (*count + 1, self.total + 1);
        }
        self.inputs.push(input);
    }

    /// Swaps them with `empty`.
    pub fn take(&mut self, empty: &mut Vec<Input>) {
        std::mem::swap(&mut self.inputs, empty);
        self.counts.clear();
        self.total = 0;
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::NodeId;

    use super::*;

    #[test]
    fn floods_leave_room_for_another_clerks_notes() {
        for (flooders, kept) in [(1, 1000), (30, LEAST_EACH)] {
            let (mut inbox, mut taken) = (ClerkInbox::default(), Vec::new());
            let senders = (0..300_000).map(|nth| 1 + (nth % flooders) as u16).chain([0; 1000]);
            for from in senders.map(NodeId) {
                inbox.add(Input::Note { from, bytes: Default::default() });
            }
            inbox.take(&mut taken);
            let honest = taken.iter().filter(|it| matches!(it, Input::Note { from: NodeId(0), .. }));
            assert!(honest.count() >= kept && taken.len() <= MOST_WAITING);
        }
    }
}
