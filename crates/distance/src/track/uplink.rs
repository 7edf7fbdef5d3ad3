//! The link out of this node's own router. A queue there delays every reply, and is no peer's distance.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;

use super::standing::NEXT_DOOR;
use super::{AnchorId, Task, Tracker};
use crate::credit::Link;
use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

/// A neighbour may turn its queue on and off, so the longest of this time is taken to be there still.
const QUEUE_LASTS: Duration = Duration::from_secs(20);
/// Between two checks, when a reply has just been slow or quick and otherwise.
const RESTS: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];

#[derive(Default)]
pub(crate) struct Uplink {
    /// The second hop, and the least round trip that it has ever shown.
    floor: Option<(Ipv4Addr, Micros)>,
    longest: (Micros, Instant),
    /// The last round trip, and the longest queue that two in a row have met, as no stall makes them.
    latest: Option<Micros>,
    lasting: Option<Micros>,
    rested_at: Option<Instant>,
    /// The one flow that is used, so that it meets the same hop.
    query: Option<Query>,
    ignores_ping: bool,
    margin: Micros,
    pub revision: u64,
}

impl Uplink {
    /// A link that has truly grown has another router at its end, or leaves every peer as late as the rest.
    pub fn sample(&mut self, now: Instant, query: Query, heard: Option<Heard>) {
        self.ignores_ping = heard.is_none() && Some(query) != self.query;
        let Some(Heard { from, rtt, .. }) = heard else { return };
        let known = self.floor.filter(|&(hop, _)| hop == from);
        let floor = known.map_or(rtt, |(_, floor)| floor.min(rtt));
        self.floor = Some((from, floor));
        let twice = self.latest.replace(rtt).filter(|_| known.is_some()).map(|it| it.min(rtt) - floor);
        self.lasting = twice.map(|it| it.max(self.lasting.unwrap_or_default()).min(self.queue(now)));
        if known.is_none() || rtt - floor + Micros::NOISE > self.queue(now) {
            self.longest = (rtt - floor, now + QUEUE_LASTS);
        }
    }

    /// For a peer with this credit.
    pub fn margin(&self, credit: Duration) -> Duration {
        if credit > NEXT_DOOR.one_way() { self.margin.whole() } else { Duration::ZERO }
    }

    pub fn queue(&self, now: Instant) -> Micros {
        Some(self.longest.0).filter(|&it| it > Micros::NOISE && now < self.longest.1).unwrap_or_default()
    }
}

impl Tracker {
    /// A neighbour can hold a queue in the link's outward half, which delays every copy but its own. So all of
    /// the link that the venue file does not vouch for is taken to be such a queue.
    pub fn review_margin(&mut self, now: Instant) {
        let (Some(me), Some((_, floor)), Some(queue)) = (self.me, self.uplink.floor, self.uplink.lasting)
        else {
            return;
        };
        let unproven = match self.link(me) {
            Link::Vouched(link) | Link::Allowed(link) => floor - link,
            Link::Unvouched | Link::Barred => floor,
            Link::Landmark => Micros::ZERO,
        };
        let margin =
            Micros::of((unproven - NEXT_DOOR - Micros::NOISE).one_way()) + queue.min(self.uplink.queue(now));
        let is_inside = |&id: &NodeId| id != me && self.standings.one_way(id) <= Some(NEXT_DOOR.one_way());
        let margin = if margin > Micros::ZERO && self.roster.ids().iter().any(is_inside) {
            margin
        } else {
            Micros::ZERO
        };
        self.uplink.revision += u64::from(std::mem::replace(&mut self.uplink.margin, margin) != margin);
    }

    /// A reply has come from the anchor or from behind it.
    pub(super) fn check_uplink(&mut self, now: Instant, id: AnchorId, has_moved: bool) {
        let is_watched = self.uplink.lasting.is_none() || self.uplink.queue(now) > Micros::ZERO;
        // Hundreds of senders may share the hop, and start together.
        let (period, uplink) = (self.turns.period(), &mut self.uplink);
        let rested_at = *uplink.rested_at.get_or_insert_with(|| now + period.mul_f64(self.rng.random()) / 2);
        if (!is_watched && !has_moved) || now < rested_at {
            return;
        }
        let rest = if is_watched { RESTS[1].max(period / 6) } else { RESTS[0].max(period / 12) };
        let uplink = &self.uplink;
        let outward = || self.watch_query(id, 0).filter(|_| self.anchors[&id].depth > Ttl(3));
        let Some(query) = uplink.query.or_else(outward).map(|it| it.at(Ttl(2))) else { return };
        // A flood stops errors, but no echo.
        let ping = uplink.floor.filter(|_| !uplink.ignores_ping).map(|it| Query::echo(it.0).at(Ttl(2)));
        (self.uplink.rested_at, self.uplink.query) = (Some(now + rest), Some(query));
        self.send(ping.unwrap_or(query), Task::Uplink);
    }
}
