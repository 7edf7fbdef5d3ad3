//! The routers before the hop that is kept for a mute gateway, by which a new way is told from a flood at once.
//!
//! A flood or a cut only takes answers away. So if the same probe now meets another router, the way has changed, and
//! the place is credited no farther than that router while its kept hop is looked into.

use std::net::Ipv4Addr;

use smallvec::SmallVec;

use super::places::Key;
use super::scouts::NEWS;
use super::{Listed, Task};
use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

/// They are noted back to the first that is about as near as this host's own site, and no more than this many.
const NEAR: Micros = Micros(NEWS.0 * 3);
const MOST: usize = 8;
/// A depth is passed over once it has been silent in this many turns.
const MOST_MISSES: u8 = 2;

#[derive(Default)]
pub(super) struct Landmarks {
    met: SmallVec<[(Query, Ipv4Addr); 2]>,
    /// The probe for the next, once the first has been sent. Its TTL is zero when all are known.
    next: Option<Query>,
    misses: u8,
    /// The round trip to the farthest router that has taken the place of one.
    pub stranger: Option<Micros>,
}

impl Landmarks {
    /// For a new way. The cap stays until that way's own hop has been met.
    pub fn outdated(&self) -> Self {
        Self { stranger: self.stranger, ..Self::default() }
    }
}

impl Listed {
    /// In each turn of a mute gateway. A large venue's routers have no errors to spare for this.
    pub(super) fn note_landmarks(&mut self, key: Key) {
        let (is_wanted, place) = (self.pace.is_small() && !self.is_new(), self.place(key));
        let Some(way) = place.way.filter(|_| is_wanted && place.kept.is_settled()) else { return };
        let query = *place.landmarks.next.get_or_insert(way.query.at(way.depth - 1));
        if query.ttl > Ttl::FIRST {
            self.send(query, Task::Landmark(key));
        }
    }

    pub(super) fn handle_landmark(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let marks = self.places.get_mut(&key).map(|place| &mut place.landmarks);
        let Some(marks) = marks.filter(|it| it.next == Some(query)) else { return };
        let Some(heard) = heard.filter(Heard::expired) else {
            marks.misses = (marks.misses + 1) % MOST_MISSES;
            return marks.next = Some(query.at(query.ttl - u8::from(marks.misses == 0)));
        };
        marks.met.push((query, heard.from));
        let is_last = heard.rtt < NEAR || marks.met.len() == MOST;
        (marks.next, marks.misses) = (Some(query.at(if is_last { Ttl::ZERO } else { query.ttl - 1 })), 0);
        self.note_landmarks(key);
    }

    /// The kept hop has not answered.
    pub(super) fn visit_landmarks(&mut self, key: Key) {
        for (query, _) in self.places[&key].landmarks.met.clone() {
            self.send(query, Task::Revisit(key));
        }
    }

    pub(super) fn handle_revisit(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some((place, heard)) = self.places.get(&key).zip(heard.filter(Heard::expired)) else { return };
        let is_strange = place.landmarks.met.iter().any(|it| it.0 == query && it.1 != heard.from);
        // The kept hop may have been met again meanwhile.
        if !is_strange || place.kept.is_settled() {
            return;
        }
        if place.standing.credit.is_some_and(|credit| heard.rtt + NEWS < credit) {
            self.note_fall(key);
        }
        let place = self.place(key);
        place.landmarks.stranger = place.landmarks.stranger.max(Some(heard.rtt));
        place.kept.is_unmet = true;
        self.review_place(key);
    }
}
