//! Probes that leave together, and whose replies mean something only side by side.

use evencast_distance::probe::{Heard, Query};
use evencast_types::{Instant, NodeId};

use super::border::Border;
use super::course::Comparison;
use super::{SubnetId, Task, Tracker};

pub(super) enum Aim {
    Border(Border),
    Trunk,
    Course(Comparison),
    Glance(SubnetId, NodeId),
}

pub(super) struct Volley {
    aim: Aim,
    replies: Vec<(Query, Option<Heard>)>,
    awaited: usize,
}

impl Tracker {
    /// There must be at least one query.
    pub(super) fn send_volley(&mut self, aim: Aim, queries: impl IntoIterator<Item = Query>) {
        self.issued += 1;
        let replies: Vec<_> = queries.into_iter().map(|query| (query, None)).collect();
        for (place, &(query, _)) in replies.iter().enumerate() {
            self.send(query, Task::Volley(self.issued, place));
        }
        self.volleys.insert(self.issued, Volley { aim, awaited: replies.len(), replies });
    }

    pub(super) fn handle_volley(&mut self, now: Instant, id: u32, place: usize, heard: Option<Heard>) {
        let mut volley = self.volleys.remove(&id).expect("each probe ends once");
        (volley.replies[place].1, volley.awaited) = (heard, volley.awaited - 1);
        match volley.aim {
            _ if volley.awaited > 0 => _ = self.volleys.insert(id, volley),
            Aim::Border(border) => self.handle_ways_out(now, border, &volley.replies),
            Aim::Trunk => self.handle_trunk(now, &volley.replies),
            Aim::Course(comparison) => self.handle_round(now, comparison, &volley.replies),
            Aim::Glance(id, peer) => self.handle_glance(id, peer, [0, 1].map(|it| volley.replies[it].1)),
        }
    }
}
