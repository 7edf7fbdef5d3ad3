//! A first sight of the route that asks nothing of the anchor.
//!
//! A flooded anchor leaks two replies a second to its whole lot. But each site has a router of its own, which reports an
//! expired probe from its end of the link that the probe came in by. If that is a listed *inlet*, the route still comes
//! from the anchor. The gateway first says how deep it is, so that no host sees the probe and can forge the report.

use std::time::Duration;

use evencast_types::Instant;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::lane::{Crew, LEAK_AFTER};
use super::line::FRONT;
use super::{Errand, Job, Site, control_addresses};
use crate::Ttl;
use crate::listed::places::Key;
use crate::listed::pools::{SURGE, WATCH};
use crate::listed::{Listed, PATIENCE, Task};
use crate::probe::{Heard, Query};

/// An ordinary look shows more, and needs about this long where nothing is in its way.
const AFTER_THE_LOOK: Duration = Duration::from_secs(2);
/// A host does see a probe that takes an ECMP branch with fewer routers than the gateway's did. So many flows all do that
/// for at most one watcher in nine.
const FLOWS: usize = 3;
/// A flood that lets one probe in a hundred through leaves a knock short of answers after so many once in 100 times. The
/// second is for a router that is not flooded.
const MOST_SILENCES: [u32; 2] = [1000, 4];
/// Between two of one watcher's knocks, at all of its sites together.
const SPACING: Duration = Duration::from_millis(4);
/// Most knocks are over after this long.
pub(super) const TAKES: Duration = Duration::from_secs(15);

pub(super) struct Knock {
    /// The flows that have yet to come in by an inlet. None is ever replaced, since a host that silences its router
    /// would then only have to wait for one that it can see.
    flows: Vec<Query>,
    /// The gateway's, by its quote of a probe.
    depth: Option<Ttl>,
    silences: u32,
    /// The router has made that quote at once. Silence then means that a flow has expired at another, perhaps the anchor.
    is_prompt: bool,
    due: Instant,
}

impl Site {
    pub(super) fn knock_at(&self) -> Instant {
        let knock = self.knock.as_ref().filter(|_| !self.look.is_seen());
        knock.map_or(Instant::NEVER, |it| it.due.max(self.desk.lane.free_at()))
    }
}

impl Listed {
    /// `None` for a site with no inlet, and in a small venue, whose lots are seen soon enough.
    pub(super) fn new_knock(&mut self, key: Key, look_at: Instant) -> Option<Knock> {
        let place = &self.places[&key];
        let site = self.roster.site(place.members[0]).filter(|it| !it.inlets.is_empty())?;
        // The link from a router that has members says nothing of the anchor that is timed.
        if place.finding.wardens.is_none() || place.facts.anchors.first() != site.anchors.first() {
            return None;
        }
        let addresses = control_addresses(key, &[], site.prefix, key);
        let chosen: Vec<_> = addresses.choose_multiple(&mut self.rng, FLOWS).collect();
        let flows =
            chosen.into_iter().cycle().take(FLOWS).map(|&to| Query::closed_port(to, self.rng.random()));
        Some(Knock {
            flows: flows.collect(),
            depth: None,
            silences: 0,
            is_prompt: false,
            due: look_at + AFTER_THE_LOOK,
        })
    }

    pub(super) fn take_knock_turn(&mut self) {
        let now = self.now;
        while now >= self.watch.knock_at {
            let sites = self.watch.duties.iter().enumerate().flat_map(|(nth, duty)| {
                duty.sites.iter().enumerate().map(move |(index, site)| ((nth, index), site))
            });
            let due = sites
                .filter(|it| it.1.knock_at() <= now)
                .map(|(at, site)| (self.front(&self.watch.duties[at.0], site).1.unwrap_or(FRONT), at));
            let Some((in_line, at)) = due.min() else { return };
            self.knock(at, in_line);
        }
    }

    fn knock(&mut self, at: (usize, usize), in_line: usize) {
        let knock = self.watch.duties[at.0].sites[at.1].knock.as_ref();
        let is_silent = knock.is_some_and(|it| it.silences >= LEAK_AFTER);
        let (now, crew) = (self.now, self.crew_at_router(at, if is_silent { SURGE / WATCH[1] } else { 1.0 }));
        let Site { key, knock: Some(knock), desk, sighted_at, .. } = &mut self.watch.duties[at.0].sites[at.1]
        else {
            unreachable!("only a knock can be due")
        };
        let (key, jitter) = (*key, self.rng.random_range(0.8..1.2));
        // A router that is not flooded answers the first try, so that is waited for.
        knock.due = now + PATIENCE;
        if knock.silences == 0 || knock.is_prompt {
            desk.lane.take(now, crew, jitter);
        } else if in_line >= FRONT || sighted_at.is_some() {
            return;
        } else {
            let crew = Crew { seats: FRONT, ..crew };
            knock.due = now;
            match knock.silences < LEAK_AFTER {
                true => desk.lane.take(now, crew, jitter),
                false => desk.lane.take_in_haste(now, crew, jitter),
            }
        }
        self.watch.knock_at = now + SPACING;
        let query = knock.depth.map_or(Query::closed_port(key, 0), |depth| knock.flows[0].at(depth));
        self.send(query, Task::Watch(Errand { site: key, job: Job::Knock }));
    }

    pub(super) fn handle_knock(&mut self, at: (usize, usize), query: Query, heard: Option<Heard>) {
        let Site { key, knock: slot, desk, look, .. } = &mut self.watch.duties[at.0].sites[at.1];
        let Some(knock) = slot else { return };
        let Some(heard) = heard else {
            knock.silences += 1;
            return drop(slot.take_if(|it| it.silences >= MOST_SILENCES[usize::from(it.is_prompt)]));
        };
        desk.lane.count_error(self.now);
        knock.due = self.now;
        let site = self.roster.site(self.places[key].members[0]);
        if query.ttl == Ttl::FULL && heard.arrived() {
            knock.depth = knock.depth.or(heard.depth);
            knock.is_prompt = knock.silences == 0;
        } else if heard.expired() && site.is_some_and(|it| it.inlets.contains(&heard.from)) {
            knock.flows.retain(|it| it.at(query.ttl) != query);
        } else {
            // The inlet may only have been renumbered, so the look decides.
            *slot = None;
        }
        if slot.take_if(|it| it.flows.is_empty()).is_some() {
            look.take_inlet(self.now);
            self.review_site(at);
        }
    }
}
