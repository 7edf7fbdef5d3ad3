//! Through a flood, a router's budget goes to the wardens whose answers would make a first sight.
//!
//! A lot's watchers hear each other, so each knows the *line* of every site: those that have yet to see it, by rank. Only the
//! front of a line presses on, at the pace that the whole lot would otherwise share.

use std::cmp::Reverse;
use std::time::Duration;

use evencast_types::Instant;
use smallvec::SmallVec;

use super::lane::Crew;
use super::tally::Seats;
use super::{Duty, Level, Site};
use crate::listed::{Listed, PATIENCE};

/// With 15% colluding, those that never look fill so long a front for one site in a thousand. A longer one wastes answers.
pub(super) const FRONT: usize = 7;
/// A look waits for several round trips before it can press on, so fewer sites than this leave much of a surge unused.
pub(super) const SITES_ABREAST: usize = 16;
/// The other watchers hear of a sight at once. Every sender has heard of it after this long.
const SIGHT_TRAVELS: Duration = Duration::from_secs(20);

impl Site {
    /// Whether some sender may still be waiting for the wardens' first sight.
    pub(super) fn is_awaited(&self, now: Instant) -> bool {
        self.sighted_at.is_none_or(|at| now < at + SIGHT_TRAVELS)
    }
}

impl Duty {
    pub(super) fn line_due(&self, now: Instant) -> Instant {
        let waiting = self.sites.iter().filter(|site| site.sighted_at.is_none());
        let first = waiting.map(|site| site.joins_line_at).min().filter(|_| self.desk.lane.is_flooded(now));
        first.map_or(Instant::NEVER, |at| at.max(self.desk.lane.line_at()))
    }
}

impl Listed {
    /// The front of the site's line, and this node's place in it.
    pub(super) fn front(&self, duty: &Duty, site: &Site) -> (Seats, Option<usize>) {
        let (place, tally) = (&self.places[&site.key], &self.watch.lots[&duty.lot].tally);
        let Some(wardens) = place.finding.wardens else { return (0, None) };
        let front = wardens.line(tally.on(&place.members).yet_to_see()).take(FRONT);
        let own = self.me.and_then(|me| tally.seat_of(me));
        (front.clone().fold(0, |seats, seat| seats | 1 << seat), front.map(Some).position(|seat| seat == own))
    }

    /// Notes the lot's sites that its watchers have now seen.
    pub(super) fn review_line(&mut self, nth: usize) {
        let Duty { lot, sites, .. } = &mut self.watch.duties[nth];
        for site in sites.iter_mut().filter(|site| site.sighted_at.is_none()) {
            let place = &self.places[&site.key];
            let voices = self.watch.lots[lot].tally.on(&place.members);
            site.sighted_at = voices.unseen_part(place.finding.wardens).map(|_| self.now);
        }
    }

    pub(super) fn take_line_turn(&mut self, nth: usize) {
        let (now, duty) = (self.now, &self.watch.duties[nth]);
        if now < duty.line_due(now) {
            return;
        }
        // Answers that are spread over many sites would leave them all waiting until the last.
        let tally = &self.watch.lots[&duty.lot].tally;
        let is_in_line = |it: &(usize, &Site)| it.1.sighted_at.is_none() && now >= it.1.joins_line_at;
        let mut sites: SmallVec<[_; 16]> = duty.sites.iter().enumerate().filter(is_in_line).collect();
        // A sight costs as much at any site, so those with the most members come first.
        sites.sort_by_cached_key(|(_, site)| {
            let members = &self.places[&site.key].members;
            (-tally.on(members).lead(), Reverse(members.len()), site.key)
        });
        let (mut all, mut own) = (0, None);
        for (index, site) in sites.into_iter().take(SITES_ABREAST) {
            let (seats, place) = self.front(duty, site);
            all |= seats;
            own = own.into_iter().chain(place.filter(|_| site.look.next_at() <= now).zip(Some(index))).min();
        }
        let seats = (all.count_ones() as usize).max(FRONT);
        let crew = Crew { seats, is_front: true, ..self.crew(duty, Level::Before) };
        if all != 0 {
            self.watch.duties[nth].desk.lane.yield_to_line(now + PATIENCE * 2);
        }
        match own {
            Some((_, site)) => self.look_at((nth, site), crew),
            None => self.watch.duties[nth].desk.lane.take(now, crew, 1.0),
        }
    }
}
