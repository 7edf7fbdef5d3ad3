//! Lets the replica's notes go as the link has room for them. Peers take turns, and each one's notes leave in order.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use evencast_proto::SpareLink;
use evencast_replica::Note;
use evencast_types::{Instant, NodeId};

/// A peer has asked again by then, so its line is dropped. That bounds what waits.
const STALE_AFTER: Duration = Duration::from_secs(1);
const SMALL_BYTES: usize = 128;

#[derive(Default)]
struct Line {
    notes: VecDeque<(Instant, Bytes)>,
    /// The pieces among them. A peer that is kept waiting asks for the same ones again.
    pieces: HashSet<Bytes>,
}

impl Line {
    fn add(&mut self, now: Instant, note: Bytes, is_piece: bool) {
        if !is_piece || self.pieces.insert(note.clone()) {
            self.notes.push_back((now, note));
        }
    }

    fn pop(&mut self) -> Option<Bytes> {
        self.notes.pop_front().map(|it| it.1).inspect(|it| _ = self.pieces.remove(it))
    }
}

pub(super) struct ReplicaSender {
    link: SpareLink,
    /// None is empty.
    lines: BTreeMap<NodeId, Line>,
    last_served: NodeId,
}

impl ReplicaSender {
    pub fn new(link: SpareLink) -> Self {
        Self { link, lines: BTreeMap::new(), last_served: NodeId(0) }
    }

    /// Takes the new notes, and returns those that may leave now.
    pub fn pass(
        &mut self,
        now: Instant,
        new: impl IntoIterator<Item = (NodeId, Bytes)>,
    ) -> Vec<(NodeId, Bytes)> {
        self.lines.retain(|_, line| now < line.notes[0].0 + STALE_AFTER);
        let mut due = Vec::new();
        for (to, note) in new {
            // An answer's end follows its pieces. This node's own questions wait for nothing.
            let kind = Note::decode(&note);
            let is_bulk = note.len() > SMALL_BYTES || matches!(kind, Some(Note::Piece { .. }));
            let is_end = matches!(kind, Some(Note::End { .. }));
            let is_first = self.lines.is_empty();
            match self.lines.get_mut(&to) {
                Some(line) if is_bulk || is_end => line.add(now, note, is_bulk),
                None if is_bulk && !(is_first && self.link.take(now, note.len())) => {
                    self.lines.entry(to).or_default().add(now, note, true);
                }
                _ => due.push((to, note)),
            }
        }
        while let Some(to) = self.next_peer()
            && let Some(line) = self.lines.get_mut(&to)
            && self.link.take(now, line.notes[0].1.len())
        {
            due.extend(line.pop().map(|note| (to, note)));
            if line.notes.is_empty() {
                self.lines.remove(&to);
            }
            self.last_served = to;
        }
        due
    }

    fn next_peer(&self) -> Option<NodeId> {
        let later = self.lines.range(self.last_served..).find(|it| *it.0 != self.last_served);
        later.or(self.lines.first_key_value()).map(|it| *it.0)
    }

    pub fn timeout(&self) -> Instant {
        if self.lines.is_empty() { Instant::NEVER } else { self.link.allows_at() }
    }
}

#[cfg(test)]
mod tests {
    use evencast_replica::Form;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn answer(to: u16, pieces: u32) -> Vec<(NodeId, Bytes)> {
        let piece = |offset| Note::Piece {
            first: 0,
            next: 1,
            form: Form::Whole,
            total: 0,
            offset,
            bytes: &[0; 1180],
        };
        let notes = (0..pieces).map(piece).chain([Note::End { next: 1, will_feed: false }]);
        notes.map(|it| (NodeId(to), it.encode().into())).collect()
    }

    /// What leaves in each millisecond, over a link of 20 Mbit/s.
    fn play(ms: u32, new: impl Fn(u32) -> Vec<(NodeId, Bytes)>) -> Vec<Vec<(NodeId, Bytes)>> {
        let mut sender = ReplicaSender::new(SpareLink::new(20));
        (0..ms).map(|at| sender.pass(Instant::ZERO + MS * (1000 + at), new(at))).collect()
    }

    #[test]
    fn a_window_leaves_in_order_at_the_links_pace_and_once_though_it_is_asked_for_twice() {
        let sent = play(200, |at| if at == 0 { [answer(1, 64), answer(1, 64)].concat() } else { Vec::new() });
        assert!(sent.iter().all(|it| it.iter().filter(|it| it.1.len() > 1000).count() <= 2));
        let sent = sent.concat();
        assert_eq!(sent[..65], answer(1, 64));
        assert!(sent.len() < 70, "{}", sent.len());
    }

    #[test]
    fn a_peer_that_asks_for_much_holds_up_neither_another_nor_this_nodes_questions() {
        let ask = (NodeId(1), Bytes::from(Note::AskSynced.encode()));
        let sent = play(20, |at| match at {
            0 => answer(1, 1000),
            10 => [answer(2, 1), vec![ask.clone()]].concat(),
            _ => Vec::new(),
        });
        assert!(sent[10].contains(&ask));
        assert_eq!(Vec::from_iter(sent[10..15].concat().into_iter().filter(|it| it.0.0 == 2)), answer(2, 1));
    }

    #[test]
    fn what_has_waited_for_a_second_is_dropped() {
        let sent = play(1100, |at| if at == 0 { answer(1, 2000) } else { Vec::new() });
        assert!(!sent[990..1000].concat().is_empty() && sent[1000..].concat().is_empty());
    }
}
