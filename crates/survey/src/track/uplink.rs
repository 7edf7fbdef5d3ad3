//! What a queue in the link out of this node's own router, or out of a [`Border`], means for surveyed peers.
//!
//! The link is checked as a listed sender's is. But nothing may vouch for its length, and the way past it must be found.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::listed::direction::Direction;
use evencast_distance::listed::exit::Exit;
use evencast_distance::listed::uplink::{self as checks, CHECKS_TO_STAND, Sight};
use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, LATE_AFTER, NodeId};
use rand::Rng;

use super::border::{Border, Grounds, IN_SITE};
use super::ebb::Ebb;
use super::scouts::NEWS;
use super::standing::NEXT_DOOR;
use super::trunk::Trunk;
use super::{AnchorId, Task, Tracker};
use crate::credit::LastLinkFact;

/// The least time between two checks that a slow or quick reply has prompted.
const REST: Duration = Duration::from_millis(200);
/// This share of the venue is taken to have the same second hop.
const CROWD_SHARE: usize = 10;
/// The checks go on until this many in a row have found no queue.
const CHECKS_TO_CLEAR: u8 = 8;
/// A queue has ended when this many checks in a row have missed it.
const CHECKS_TO_END: usize = 3;
/// A check that leaves this soon after an anchor's round trip has risen may explain that.
const EXPLAINS: Duration = Duration::from_secs(10);
const BUSY_SHARE: f64 = 0.01;
/// The checks a second that all busy senders make together, since they may have one second hop.
const VIGILANT_POOL: f64 = 30.0;
const THIRD_HOP: Ttl = Ttl(3);
const MOST_THIRD_ASKS: u8 = 3;

/// What a probe of the uplink's is for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Errand {
    Check(Instant),
    /// With the check that left then, to a beacon that has answered so soon.
    Witness(Instant, Micros),
    ThirdHop,
}

#[derive(Default)]
pub(crate) struct Uplink {
    checks: checks::Uplink,
    /// A probe that goes well past the link, and that no host sees.
    outward: Option<Query>,
    pub(super) border: Option<Border>,
    /// The far end of the link. With a border it lies deeper than its name says.
    hop: Option<SecondHop>,
    /// The second hop as this node's panel saw it. Its voters can hunt through a flood that hides it from here.
    pub parent: Option<Ipv4Addr>,
    pub has_listed_neighbours: bool,
    /// It takes orders, and has neighbours of either kind.
    is_shared: bool,
    /// That hop's budget must serve traces too, so a sender that is not vigilant checks only while it has a reason.
    checks_owed: u8,
    /// Between two checks of a vigilant sender, and when that began.
    vigil: Option<Duration>,
    checked_at: Instant,
    rested_at: Instant,
    direction: Direction,
    margin: Micros,
    level: Level,
    /// Anchors that have risen since the last check left: when, the queue that was allowed for, and from what.
    raised: Vec<(Instant, AnchorId, Micros, Micros)>,
    /// The queue as of the last check, if two checks have lately met one.
    pub lasting_queue: Micros,
    /// The depth of the bursts that point outward.
    pub swing: Micros,
    pub(super) ebb: Ebb,
    pub(super) trunk: Trunk,
    /// A queue stands, as when the link has grown, and with no neighbours there is no margin for it.
    pub delays_every_copy: bool,
    /// By how much it does, one way, even if that is too little to tell of.
    pub lag: Duration,
    pub revision: u64,
}

/// The queue that the latest checks have all met. Jitter only adds, so that is the least of them.
#[derive(Clone, Copy, Default)]
struct Level {
    latest: [Micros; CHECKS_TO_STAND],
    /// When the last of them left.
    sent: Instant,
    /// A queue that has fallen may be one that comes and goes. So until then no more stands than it fell to.
    trough: (Micros, Instant),
}

impl Level {
    fn handle_check(&mut self, sent: Instant, queue: Micros) {
        // One stall is no level, so its end is no fall.
        let has_fallen = self.latest[..2].iter().all(|&it| queue + Micros::NOISE < it);
        if has_fallen && (sent >= self.trough.1 || queue <= self.trough.0 + Micros::NOISE) {
            self.trough = (queue, sent + checks::QUEUE_LASTS);
        }
        self.latest.rotate_right(1);
        (self.latest[0], self.sent) = (queue, sent);
    }

    fn standing(&self) -> Micros {
        let trough = (self.sent < self.trough.1).then_some(self.trough.0);
        self.latest.into_iter().chain(trough).min().unwrap_or_default()
    }
}

#[derive(Clone, Copy)]
struct SecondHop {
    address: Ipv4Addr,
    /// The least round trip to it or to the hop after it, and whether one stall could have set that.
    least: Micros,
    is_confirmed: bool,
    third_asks: u8,
}

impl Uplink {
    pub fn has_border(&self) -> bool {
        self.border.is_some()
    }

    /// For a peer with this credit.
    pub fn margin(&self, credit: Duration, least: Duration) -> Duration {
        if credit > self.inside().one_way() { self.margin.whole().max(least) } else { Duration::ZERO }
    }

    /// A peer that is credited no more than this is taken to be on this side of the link.
    fn inside(&self) -> Micros {
        let link_end = self.border.and(self.hop).map(|it| it.least - Micros::NOISE);
        // Nothing says where the members hang whose nearness had the way traced.
        let has_grown = self.border.is_some_and(|it| matches!(it.grounds, Grounds::Growth { .. }));
        link_end.into_iter().fold(if has_grown { IN_SITE } else { NEXT_DOOR }, Micros::max)
    }

    /// The part of the round trip to the far end of the link that is known to be no queue, since the way has been that long.
    fn calm(&self) -> Micros {
        match self.border {
            Some(Border { grounds: Grounds::Growth { calm, .. }, .. }) => calm,
            _ => Micros::ZERO,
        }
    }

    /// The rest of that round trip.
    pub(super) fn unproven_link(&self) -> Micros {
        self.hop.map_or(Micros::ZERO, |it| it.least - self.calm())
    }

    /// What a link that is checked for having grown adds now, with any queue that is remembered.
    pub(super) fn growth(&self, now: Instant) -> Option<Micros> {
        let Grounds::Growth { was, .. } = self.border?.grounds else { return None };
        Some(self.hop?.least - was + self.queue(now))
    }

    pub(super) fn demand_check(&mut self) {
        self.checks_owed = self.checks_owed.max(1);
        self.checks.demand();
    }

    /// A probe that meets the router at this depth of the way out, and that no host sees. An echo costs it no error.
    pub(super) fn witness(&self, depth: Ttl) -> Option<Query> {
        let hop = self.hop.filter(|_| depth == self.exit_depth() + 1);
        hop.map(|it| Query::echo(it.address)).or(self.outward)
    }

    /// Of the router whose uplink is checked.
    pub(super) fn exit_depth(&self) -> Ttl {
        self.border.map_or(Ttl::FIRST, |it| it.depth)
    }

    /// The longest queue that may be there now, beyond any that has always stood.
    pub fn queue(&self, now: Instant) -> Micros {
        self.checks.queue(now)
    }

    /// The part of it that has stood still, as when the link has grown. Checks after `since` must have met it too.
    pub(super) fn standing_queue(&self, since: Instant) -> Micros {
        if self.level.sent >= since { self.level.standing() } else { Micros::ZERO }
    }

    /// The anchor's round trip is new, or has risen.
    pub(super) fn note_raise(&mut self, now: Instant, id: AnchorId, old: Option<Micros>) {
        self.raised.retain(|it| it.1 != id && now < it.0 + EXPLAINS);
        self.raised.push((now, id, self.queue(now), old.unwrap_or_default()));
    }

    /// An anchor's first round trip without the queue. One that is shorter than the longest queue has not met that.
    pub(super) fn first_without_queue(&self, now: Instant, rtt: Micros) -> Micros {
        let queue = Some(self.queue(now)).filter(|&it| it <= rtt + Micros::NOISE);
        (rtt - queue.unwrap_or(self.level.latest[0])).max(Micros::ZERO)
    }

    /// A round trip without the queue, which may have been empty just then. So that takes it no lower than `floor`.
    pub(super) fn without_queue(&self, now: Instant, rtt: Micros, floor: Micros) -> Micros {
        (rtt - self.queue(now)).max(rtt.min(floor))
    }

    pub fn drops(&self, now: Instant) -> bool {
        self.checks.drops(now)
    }

    pub fn is_in_doubt(&self, now: Instant) -> bool {
        self.checks.is_in_doubt(now)
    }

    pub fn overflows(&self, now: Instant) -> bool {
        self.direction.outward(now) > Micros::NOISE && self.checks.overflows(now)
    }

    /// An address past the link. The checks begin once there is one.
    fn outside(&self) -> Option<Ipv4Addr> {
        self.outward.map(|it| *it.to.ip()).or(self.border.map(|it| it.parent))
    }

    /// Between two checks that have no reason, if it makes any.
    fn unprompted_gap(&self) -> Option<Duration> {
        self.vigil.into_iter().chain(self.checks.publishers_rest(self.checked_at)).min()
    }

    pub(super) fn poll_timeout(&self) -> Instant {
        let has_reason = self.checks_owed > 0 || !self.hop.is_some_and(|it| it.is_confirmed);
        let wanted_at = match self.unprompted_gap() {
            _ if has_reason => Instant::ZERO,
            Some(gap) => self.checked_at + gap,
            None => Instant::NEVER,
        };
        self.outside().map_or(Instant::NEVER, |_| self.checks.poll_timeout().max(wanted_at))
    }
}

impl Tracker {
    /// A neighbour can hold a queue in the link's outward half, which delays every copy but its own. So all of
    /// the link that the venue file does not vouch for is taken to be such a queue.
    pub fn review_margin(&mut self, now: Instant) {
        self.review_border(now);
        let Some((me, hop)) = self.me.zip(self.uplink.hop.filter(|it| it.is_confirmed)) else { return };
        // A queue would delay whatever answers from behind that hop too, and its slowness does not.
        let behind = self.anchors_at(hop.address).filter_map(|id| self.anchors[&id].beyond);
        let floor = behind.fold(hop.least, Micros::min) - self.uplink.calm();
        let unproven = match self.link(me) {
            // An anchor with no gateway may be anywhere near, so only changes in the uplink mean anything.
            _ if self.roster.site(me).is_some_and(|site| site.gateway.is_none()) => Micros::ZERO,
            LastLinkFact::Vouched(link) | LastLinkFact::Allowed(link) => floor - link,
            LastLinkFact::Unvouched | LastLinkFact::Barred => floor,
        };
        self.uplink.direction.review(now, self.roster.ids().len());
        let outward = self.uplink.queue(now).min(self.uplink.direction.outward(now));
        self.uplink.swing = self.uplink.checks.bursts(now).min(outward);
        let margin = Micros::of((unproven - NEXT_DOOR - Micros::NOISE).one_way()) + outward;
        let margin = if margin > Micros::ZERO && self.has_neighbours() { margin } else { Micros::ZERO };
        self.uplink.revision += u64::from(std::mem::replace(&mut self.uplink.margin, margin) != margin);
        let unmet = Some(self.uplink.checks.standing_queue())
            .filter(|&it| it > Micros::ZERO && !self.has_neighbours());
        self.uplink.delays_every_copy = unmet.is_some_and(|it| it.whole() > LATE_AFTER);
        self.uplink.lag = unmet.unwrap_or_default().one_way();
        self.ask_third_hop();
    }

    fn has_neighbours(&self) -> bool {
        let Some(me) = self.me else { return false };
        let is_inside = |&id: &NodeId| match self.roster.site(id) {
            Some(_) => id != me && self.roster.site(me).is_some(),
            None => id != me && self.standings.one_way(id) <= Some(self.uplink.inside().one_way()),
        };
        let listed = self.uplink.border.and(self.uplink.trunk.nearest_listed);
        self.uplink.has_listed_neighbours
            || listed.is_some_and(|it| it <= self.uplink.inside().one_way())
            || self.roster.ids().iter().any(is_inside)
    }

    /// A busy sender that has neighbours checks without a reason, as often as its share of the orders allows.
    pub fn set_flow_share(&mut self, share: f64) {
        self.uplink.is_shared = self.standings.is_trusted && self.has_neighbours();
        let is_vigilant = share >= BUSY_SHARE && self.uplink.is_shared;
        self.uplink.checks.is_vigilant = is_vigilant;
        self.uplink.vigil = is_vigilant.then(|| Duration::from_secs_f64(1.0 / (VIGILANT_POOL * share)));
    }

    pub fn handle_demand(&mut self, now: Instant) {
        if self.standings.is_trusted {
            self.uplink.checks.handle_demand(now, self.uplink.is_shared);
        }
    }

    /// A copy that has come in by the uplink shows whether a queue there points inward.
    pub fn handle_arrival(&mut self, now: Instant, publisher: NodeId, offset_ns: i64) {
        if let Some(distance) =
            self.standings.one_way(publisher).filter(|&it| it > self.uplink.inside().one_way())
        {
            let is_queue = self.uplink.queue(now) > Micros::ZERO;
            self.uplink.direction.handle_arrival(now, publisher, offset_ns, distance, is_queue);
            self.uplink.direction.review(now, self.roster.ids().len());
        }
    }

    /// A reply has come from the anchor or from behind it.
    pub(super) fn check_uplink(&mut self, now: Instant, id: AnchorId, has_moved: bool) {
        if self.uplink.outward.is_none() && self.anchors[&id].depth > THIRD_HOP {
            self.uplink.outward = self.watch_query(id, 0);
            // Hundreds of senders may share the hop, and start together.
            let start = now + self.turns.period().mul_f64(self.rng.random()) / 2;
            self.restart_checks(start, self.uplink.border.map(|it| it.parent));
        }
        self.look_for_hidden_tenants(now, id);
        if has_moved && now >= self.uplink.rested_at {
            self.uplink.rested_at = now + REST.max(self.turns.period() / 12);
            self.uplink.demand_check();
        }
    }

    pub(super) fn set_border(&mut self, now: Instant, border: Option<Border>) {
        (self.uplink.border, self.uplink.revision) = (border, self.uplink.revision + 1);
        self.restart_checks(now, border.map(|it| it.parent));
    }

    /// They ping `anchor`, or with none find the second hop.
    fn restart_checks(&mut self, now: Instant, anchor: Option<Ipv4Addr>) {
        let exit = Exit { anchor, ..Exit::default() };
        let crowd = self.roster.ids().len() / CROWD_SHARE;
        (self.uplink.checks, self.uplink.hop) =
            (checks::Uplink::new(now, exit, crowd, self.rng.random()), None);
        self.uplink.level = Level::default();
    }

    /// Queues the check that is due. False if none is.
    pub(super) fn poll_uplink(&mut self, now: Instant) -> bool {
        let Some(outside) = self.uplink.outside().filter(|_| now >= self.uplink.poll_timeout()) else {
            return false;
        };
        // Nobody must be able to time a queue to fall between checks.
        self.uplink.checked_at =
            now - self.uplink.unprompted_gap().unwrap_or_default().mul_f64(self.rng.random::<f64>() / 4.0);
        for (query, errand) in self.uplink.checks.poll(now, Some(outside), self.rng.random()) {
            // With no vouched length to hold the link to, it has no other errand.
            if let checks::Errand::Check(sent) = errand {
                self.send(query, Task::Uplink(Errand::Check(sent)));
                self.send_witness(sent);
            }
        }
        true
    }

    /// Pings one of the nearest beacons past the link along with a check, if that needs a witness.
    fn send_witness(&mut self, sent: Instant) {
        let Self { uplink, anchors, rng, .. } = self;
        let (exit_depth, is_publishing) =
            (uplink.exit_depth(), uplink.checks.publishers_rest(sent).is_some());
        let witness = uplink.checks.call_witness(|checked| {
            let beacons = anchors
                .values()
                .filter(|it| is_publishing && it.is_beacon && !it.by_port && it.depth > exit_depth);
            let echoes = beacons
                .filter_map(|it| Some((it.quickest?.max(it.live_gauge()?.floor), Query::echo(it.address))));
            checks::choose_witness(echoes, checked, rng)
        });
        if let Some((least, query)) = witness {
            self.send(query, Task::Uplink(Errand::Witness(sent, least)));
        }
    }

    pub(super) fn handle_uplink(&mut self, now: Instant, errand: Errand, heard: Option<Heard>) {
        match errand {
            Errand::Check(sent) => self.handle_check(now, sent, heard),
            Errand::Witness(sent, least) => {
                let excess = heard.filter(Heard::arrived).map(|it| it.rtt - least);
                if let Some(sight) = self.uplink.checks.handle_witness(now, sent, excess) {
                    self.weigh_check(now, sent, sight);
                }
            }
            Errand::ThirdHop => self.handle_third_hop(now, heard),
        }
    }

    fn handle_check(&mut self, now: Instant, sent: Instant, heard: Option<Heard>) {
        // A panel that a flood has cut short may have named a router far past the second hop.
        let uplink = &mut self.uplink;
        let heard = heard.filter(|it| it.expired() || Ttl(it.hops_back) <= uplink.exit_depth());
        let sight = uplink.checks.handle_check(now, sent, heard);
        let Some(heard) = heard.filter(|_| uplink.checks.is_answered(sent)) else {
            // A flood stops errors, but no echo.
            let is_hidden = uplink.hop.is_none() && uplink.checks.has_been_tried();
            if let Some(parent) = uplink.parent.take_if(|_| is_hidden) {
                self.restart_checks(now, Some(parent));
            }
            return;
        };
        let first = SecondHop { address: heard.from, least: heard.rtt, is_confirmed: false, third_asks: 0 };
        match &mut uplink.hop {
            // A link that has truly grown has another router at its end, or leaves every peer as late as the rest.
            Some(hop) if hop.address != heard.from => return self.set_border(now, None),
            Some(hop) => {
                uplink.ebb.note_link(now, hop.least - heard.rtt);
                (hop.least, hop.is_confirmed) = (hop.least.min(heard.rtt), true);
            }
            None => {
                uplink.hop = Some(first);
                uplink.checks.demand();
            }
        }
        sight.into_iter().for_each(|sight| self.weigh_check(now, sent, sight));
    }

    fn weigh_check(&mut self, now: Instant, sent: Instant, Sight { reading: queue, .. }: Sight) {
        let uplink = &mut self.uplink;
        uplink.checks_owed = if uplink.queue(now).max(queue) > Micros::ZERO {
            CHECKS_TO_CLEAR
        } else {
            uplink.checks_owed.saturating_sub(1)
        };
        uplink.lasting_queue = if uplink.checks.is_wary(now) { uplink.queue(now) } else { Micros::ZERO };
        uplink.level.handle_check(sent, queue);
        uplink.direction.handle_check(now, sent, queue, queue, self.roster.ids().len());
        self.take_back_rises(now, sent, queue);
        self.follow_ebb(now);
        self.review_margin(now);
    }

    /// An anchor may have taken the queue for distance before any check had met it. If it has truly risen, it will again.
    fn take_back_rises(&mut self, now: Instant, sent: Instant, queue: Micros) {
        let is_checked = |it: &mut (Instant, AnchorId, Micros, Micros)| it.0 <= sent || queue > it.2 + NEWS;
        for (at, id, allowed, old) in self.uplink.raised.extract_if(.., is_checked).collect::<Vec<_>>() {
            let gauge = self.anchors.get_mut(&id).and_then(|it| it.gauge.as_mut());
            if let Some(gauge) = gauge.filter(|_| queue > allowed + NEWS && sent < at + EXPLAINS) {
                // The check may have met a deeper burst than the anchor did.
                gauge.floor = (gauge.floor - (queue - allowed)).max(old.min(gauge.floor));
                self.refresh_anchor(now, id);
            }
        }
    }

    /// A queue that comes and goes may have been taken off a reply that had missed it. Once it has ended, the floor goes
    /// back up to the anchor's quickest reply. That takes two replies with a check in between, and no pulse can slow a
    /// reply that has already come.
    pub(super) fn give_back_queue(&mut self, now: Instant, id: AnchorId, rtt: Micros) {
        let level = self.uplink.level;
        let has_ended =
            self.uplink.checks.is_wary(now) && level.latest[..CHECKS_TO_END] == [Micros::ZERO; CHECKS_TO_END];
        let anchor = self.anchor_mut(id);
        let quickest = *anchor.quickest.insert(anchor.quickest.map_or(rtt, |it| it.min(rtt)));
        let since = anchor.unexplained_since.take().unwrap_or(now);
        match anchor.gauge.as_mut().filter(|it| has_ended && it.floor + NEWS < quickest) {
            Some(gauge) if level.sent >= since && since < now => {
                gauge.floor = quickest;
                self.forget_old_route(id, None);
            }
            Some(_) => anchor.unexplained_since = Some(since),
            None => {}
        }
    }

    /// It exposes a second hop that is slow to answer.
    fn ask_third_hop(&mut self) {
        let depth = self.uplink.exit_depth() + 2;
        let Uplink { hop: Some(hop), outward: Some(outward), margin, .. } = &mut self.uplink else { return };
        if *margin > Micros::ZERO && hop.third_asks < MOST_THIRD_ASKS {
            hop.third_asks += 1;
            let query = outward.at(depth);
            self.send(query, Task::Uplink(Errand::ThirdHop));
        }
    }

    fn handle_third_hop(&mut self, now: Instant, heard: Option<Heard>) {
        if let Some((hop, heard)) = self.uplink.hop.as_mut().zip(heard.filter(Heard::expired)) {
            hop.least = hop.least.min(heard.rtt);
            self.review_margin(now);
        }
    }
}
