//! Whether a route that now ends sooner has shortened, or is only cut.
//!
//! Either way its members lose the credit. But while it may be a cut, they count as late.

use super::Listed;
use super::places::{Key, Place};
use super::scouts::NEWS;
use crate::Micros;

/// The credit that a place had before its route fell silent, and whether that may still be a cut.
#[derive(Clone, Copy, Default)]
pub(super) struct Fall(Option<(Micros, bool)>);

impl Fall {
    pub fn may_be_cut(&self) -> bool {
        self.0.is_some_and(|it| it.1)
    }

    pub fn note(&mut self, credit: Option<Micros>) {
        let before = self.0.filter(|it| it.1).map(|it| it.0);
        self.0 = before.max(credit).map(|credit| (credit, true));
    }

    /// The gateway has answered, or a member has as soon as its credit says, which it cannot do from farther off.
    pub fn believe(&mut self) {
        self.0.iter_mut().for_each(|it| it.1 = false);
    }
}

impl Listed {
    /// The place's credit is about to change, though no trace has shown where its gateway now is.
    pub(super) fn note_fall(&mut self, key: Key) {
        let place = self.place(key);
        place.fall.note(place.standing.credit.filter(|_| place.facts.in_line.is_none()));
    }

    /// Whether a hop at this distance is as far as the router that earned the place `credit`.
    pub(super) fn bears_out(&self, place: &Place, hop: Option<Micros>, credit: Micros) -> bool {
        let longest = place.facts.anchors.iter().map(|it| Micros::there_and_back(it.length)).max();
        let router = credit - longest.unwrap_or_default().max(place.facts.last_link);
        hop.is_some_and(|hop| hop + NEWS + self.census.widest(router) >= router)
    }

    /// A trace has ended. If the route is as long as before it fell silent, it was only cut.
    pub(super) fn review_fall(&mut self, key: Key, has_reached_gateway: bool) {
        let place = &self.places[&key];
        let Some((credit, _)) = place.fall.0 else { return };
        // A probe that expires may have gone round a loop or met a queue, so the hop's own round trip must agree.
        let floor = place.station.and_then(|station| self.stations[&station].floor());
        let is_back = self.bears_out(place, place.way.and_then(|way| way.rtt).min(floor), credit);
        let fall = &mut self.place(key).fall;
        fall.0.take_if(|_| is_back || (has_reached_gateway && floor.is_some()));
        if has_reached_gateway {
            fall.believe();
        }
    }
}
