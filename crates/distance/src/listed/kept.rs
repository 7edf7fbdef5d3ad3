//! Whether the way to a mute gateway still passes a hop that its traces no longer meet.
//!
//! Such a hop is kept, so that a flood takes nothing away. But a way that has lost hops draws the same silence, since the
//! probe then ends at the gateway, and the old hop goes on answering its echoes. So the hop is asked for an error right
//! after each further probe. If it makes that one and not the other, it has not seen the other.

use super::places::Key;
use super::trace::{MOST_DOUBTS, is_local};
use super::{Listed, Task};
use crate::Ttl;
use crate::probe::{Heard, Query};

/// A flooded router answers the second probe of a pair and not the first once in a hundred times.
const PAIRS: u8 = 3;

#[derive(Clone, Copy, Default)]
pub(super) struct Kept {
    /// Pairs in a row whose second probe alone was answered, while one more is away.
    absences: Option<u8>,
    has_answered: bool,
    /// The depth of a hop that the way has left. The next trace starts there.
    pub left_at: Option<Ttl>,
}

impl Listed {
    pub(super) fn question_kept_hop(&mut self, key: Key) {
        if self.places[&key].kept.absences.is_none() {
            self.send_pair(key, 0);
        }
    }

    fn send_pair(&mut self, key: Key, absences: u8) {
        // A private address is somebody else's, unless the whole venue is in that network.
        let Some(way) = self.places[&key].way.filter(|way| !is_local(way.hop) || is_local(key)) else {
            return;
        };
        self.place(key).kept = Kept { absences: Some(absences), ..Kept::default() };
        self.send(way.query.at(way.depth), Task::KeptHop(key));
        self.send(Query::closed_port(way.hop, 0), Task::KeptHopsPort(key));
    }

    pub(super) fn handle_kept_hops_port(&mut self, key: Key, heard: Option<Heard>) {
        if let Some(place) = self.places.get_mut(&key) {
            place.kept.has_answered |= heard.is_some_and(|heard| heard.arrived());
        }
    }

    pub(super) fn handle_kept_hop(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some(place) = self.places.get_mut(&key) else { return };
        let is_absent = heard.is_none() && place.way.is_some_and(|way| way.depth == query.ttl);
        let Some(absences) = place.kept.absences.take().filter(|_| is_absent && place.kept.has_answered)
        else {
            return;
        };
        if absences + 1 < PAIRS {
            return self.send_pair(key, absences + 1);
        }
        (place.way, place.trace, place.kept.left_at) = (None, None, Some(query.ttl));
        // What a member said of the old way would have the next trace wait for a hop that is not there.
        place.hint = Some(None);
        if place.anchor().is_some() {
            // The way may still pass the anchor, so two more traces must fall short of that.
            self.set_doubts(key, MOST_DOUBTS - 2);
        }
        self.begin_trace(key);
    }
}
