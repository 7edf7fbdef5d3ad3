//! Checks this host's way out, as far as its [`Exit`].
//!
//! A neighbour can hold a queue there. That adds to every round trip, and delays every copy but the neighbour's own.
//! So the link is held to its vouched length, and anything more is a queue, however long it has stood.

mod rhythm;
#[cfg(test)]
mod tests;

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::Instant;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::exit::Exit;
use super::locate::Locator;
pub use super::queue::{CHECKS_TO_STAND, QUEUE_LASTS, Sight};
use super::queue::{During, Queue, SHORTEST_GAP, SLIGHT, Stake};
use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

pub const DROPS: &str = "its uplink, which it shares with other members, is dropping packets";
pub const BURST: &str = "a check has met a burst in its uplink, which it shares with other members";
pub const UNCHECKED: &str = "no router near its uplink has ever answered, so a neighbour's queue there would pass for \
    distance, and its site needs an anchor that answers echoes";
/// The most round trip that is put down to this host's own access link. A neighbour can slow the gateway's echo.
pub(super) const MOST_ACCESS: Micros = Micros(700);
/// Vouched lengths are rounded down.
pub(super) const ROUNDING: Micros = Micros(200);
/// So many checks follow one that meets a new queue, which may be flickering.
const FOLLOW_UPS: usize = 6;
/// With no queue to watch, a sender earns one prompted check with each unprompted one, and can save this many.
const MOST_SPARE: u8 = 3;
/// A queue below the noise shows only in the least of this many checks. It is counted in steps of this size.
const FAINT: (usize, Micros) = (8, Micros(50));
const MOST_MISSES: u8 = 3;
/// No cut or stall explains this many misses in a row, each while a router past the exit has answered.
const MOST_LONE_MISSES: u8 = 6;
const SECOND_HOP: Ttl = Ttl(2);
/// So many other ways are tried for a nearer hop while a queue seems to have always stood. They go one with each check.
const OTHER_WAYS: u8 = 16;
/// Traces may have spent that hop's errors, so a way that drew none is made up for later, up to this many in all.
const MOST_OTHER_WAYS: u8 = 128;
/// A witness is drawn from so many, since any one may be slow too, or lie past another uplink.
const WITNESSES: usize = 3;

/// One of the quickest of these `echoes` to routers past the exit, each with its least round trip. One that is just as far
/// as the router that is `checked` may be the same.
pub fn choose_witness(
    echoes: impl Iterator<Item = (Micros, Query)>,
    checked: Micros,
    rng: &mut impl Rng,
) -> Option<(Micros, Query)> {
    let mut fit: Vec<_> = echoes.filter(|it| (it.0 - checked).abs() > Micros::NOISE).collect();
    fit.sort_by_key(|it| it.0);
    fit[..fit.len().min(WITNESSES)].choose(rng).copied()
}

/// What a probe of the uplink's is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    Check(Instant),
    Gateway,
    /// How deep the exit's router is.
    Depth,
    OtherWay,
    /// The hop past the exit on the way to the anchor, along with the check that left then.
    Locate(Instant),
    /// Whether a router that was given up at the start was silent only because of a cut.
    Recall,
}

#[derive(Default)]
pub struct Uplink {
    exit: Exit,
    /// Of the hop past the exit, once that is known, and a flow that passes that hop.
    depth: Option<Ttl>,
    toward: Option<Query>,
    other_ways: u8,
    ways_heard: u8,
    other_way_at: Instant,
    /// The router that is asked, and the vouched round trip from this host's router to it.
    router: Option<Ipv4Addr>,
    vouched: Option<Micros>,
    /// It is asked by a plain echo.
    is_anchor: bool,
    /// The hop past the exit ignores echoes.
    by_expiry: bool,
    /// The last hop that has not. It is asked again after a cut, since a probe that expires may meet another.
    pinged: Option<Ipv4Addr>,
    /// The anchor or the exit's router, if it is silent. One that had never answered is taken up again once at most.
    given_up: Option<Ipv4Addr>,
    /// If it had answered: its least round trip, and the one that was vouched for.
    dead_anchor: Option<(Micros, Option<Micros>)>,
    has_started_over: bool,
    /// While a farther router stands in for the silent hop past the exit: what was vouched for that hop, and its least
    /// round trip.
    stood_in_for: Option<(Option<Micros>, Option<Micros>)>,
    access: Option<Micros>,
    least: Option<Micros>,
    queue: Queue,
    /// How deep the router that is asked by a plain echo lies.
    anchor_depth: Ttl,
    locator: Locator,
    /// The hop's answer, while the check that left with it is away.
    located: Option<(Instant, Query, Heard)>,
    /// A check has found the link empty, or enough have met a queue to believe it.
    is_settled: bool,
    sent: u32,
    misses: u8,
    /// How many of them came while a router past the exit was heard, and whether one has been since the last.
    lone_misses: u8,
    has_heard_past: bool,
    /// Checks that are owed to a new queue, which may be flickering.
    follow_ups: usize,
    spare: u8,
    due: Instant,
    is_prompted: bool,
    /// Between two checks that nothing has prompted.
    rest: Duration,
    /// The same while a neighbour could read this host's orders early.
    shared_rest: Duration,
    /// As of its last order, and until when that counts.
    stake: (Stake, Instant),
    /// How much longer than an empty link the last few checks took.
    excess: [Micros; FAINT.0],
    /// This host is busy, and has neighbours.
    pub is_vigilant: bool,
    /// The other senders that may check the same router: those that are busy, and all that publish.
    fellows: (u32, usize),
    /// Every member's site is listed, so none can hold a queue between the exit and the anchor.
    pub may_leave_anchor: bool,
}

impl Uplink {
    /// `crowd` senders ask the same router, and `luck` is from 0 to 1.
    pub fn new(now: Instant, exit: Exit, crowd: usize, luck: f64) -> Self {
        let (rest, shared_rest) = rhythm::rests(crowd);
        Self {
            exit,
            depth: Some(SECOND_HOP).filter(|_| !exit.is_above),
            router: exit.anchor,
            vouched: if exit.anchor.is_some() { exit.to_anchor } else { exit.to_hop },
            is_anchor: exit.anchor.is_some(),
            due: now + (rest / 4).mul_f64(luck),
            rest,
            shared_rest,
            spare: MOST_SPARE,
            ..Self::default()
        }
    }

    /// Other routers are timed only once this is true.
    pub fn has_been_tried(&self) -> bool {
        (self.least.is_some() && self.is_settled) || self.misses >= MOST_MISSES
    }

    /// The link works, but no check of it is answered. A queue there would pass for distance.
    pub fn is_unchecked(&self) -> bool {
        self.lone_misses >= MOST_LONE_MISSES
    }

    /// A delay stands, and other routers lie between the exit and the anchor.
    fn has_delay_to_locate(&self) -> bool {
        let is_far = self.is_anchor
            && self.router == self.exit.anchor
            && self.anchor_depth > self.depth.unwrap_or(SECOND_HOP);
        is_far && self.exit.length.is_some() && self.standing_queue() > Micros::ZERO
    }

    /// Whether copies to the other sites behind this host's anchor may turn off before the delay that the checks meet.
    pub fn may_spare_siblings(&self) -> bool {
        !self.locator.is_before_exit() && self.has_delay_to_locate()
    }

    /// How many other ways out have been tried, if more are to be.
    pub fn search(&self) -> Option<usize> {
        let has_ways_left = self.ways_heard < OTHER_WAYS * 2 && self.other_ways < MOST_OTHER_WAYS;
        (self.has_always_stood() && self.exit.anchor.is_none() && has_ways_left)
            .then_some(self.other_ways.into())
    }

    pub fn is_wary(&self, now: Instant) -> bool {
        self.queue.is_wary(now)
    }

    /// The longest queue that may be there now.
    pub fn queue(&self, now: Instant) -> Micros {
        self.queue.longest(now)
    }

    /// The same without what may be the access link, by which no copy is late.
    pub fn queue_past_access(&self, now: Instant) -> Micros {
        let access = self.allowed().zip(self.vouched).filter(|_| self.has_always_stood());
        (self.queue(now) - access.map_or(Micros::ZERO, |(allowed, vouched)| allowed - vouched))
            .max(Micros::ZERO)
    }

    /// The queue that the latest checks have all met, unless it is as slight as an access link.
    pub fn standing_queue(&self) -> Micros {
        self.queue.standing()
    }

    /// A round trip without a slight queue. The probe may have missed what does not stand, so that takes it no lower than `floor`.
    pub fn without_queue(&self, now: Instant, rtt: Micros, floor: Micros) -> Micros {
        match self.queue(now) {
            Micros::ZERO => rtt,
            queue => (rtt - queue).max((rtt - self.queue.least()).min(floor)),
        }
    }

    /// A queue that is too short for any one check to show. Only a vigilant host checks often enough to follow one.
    pub fn faint_queue(&self) -> Micros {
        let least = self.excess.into_iter().min().filter(|&it| self.is_vigilant && it <= Micros::NOISE);
        FAINT.1 * (least.unwrap_or_default().0 / FAINT.1.0)
    }

    /// How much longer the queue may be than it has lately been at its shortest.
    pub fn swing(&self, now: Instant) -> Micros {
        self.queue.swing(now)
    }

    /// Whether a check has come back sooner than the roster's length and slowness together allow.
    pub fn is_nearer_than_vouched(&self) -> bool {
        self.least.zip(self.vouched).is_some_and(|(least, vouched)| least + Micros::NOISE < vouched)
    }

    /// The most that a check can take with no queue, by the roster.
    fn allowed(&self) -> Option<Micros> {
        Some(self.vouched? + self.access.map_or(MOST_ACCESS, |access| access.min(MOST_ACCESS)) + ROUNDING)
    }

    /// No check has found the link empty, and a long access link does not explain that. A neighbour that also loads
    /// the gateway could then pass some of its queue off as the access link, so none is allowed for.
    fn has_always_stood(&self) -> bool {
        let access = self.access.unwrap_or(MOST_ACCESS * 2);
        let longer = Some(access - MOST_ACCESS).filter(|it| (Micros::ZERO..=MOST_ACCESS).contains(it));
        let slack = Micros::NOISE + longer.unwrap_or_default();
        self.least.zip(self.allowed()).is_some_and(|(least, allowed)| least > allowed + slack)
    }

    /// Whether a probe's reply must be held against the checks before and after it. Many hosts have a slight queue for
    /// good, by a long access link, and a check for each of their probes would crowd the router that is asked.
    pub fn needs_watching(&self, now: Instant) -> bool {
        self.queue(now) > SLIGHT
    }

    /// The round trip to this host's router, or less.
    pub fn access(&self) -> Micros {
        let by_length = self.least.zip(self.vouched).map(|(least, vouched)| least - vouched);
        let least = self.access.into_iter().chain(by_length).min().filter(|_| !self.has_always_stood());
        least.unwrap_or_default().clamp(Micros::ZERO, MOST_ACCESS)
    }

    /// Whether a probe that waits for the next check would wait only a moment, and should. It then meets the same queue.
    pub fn is_worth_waiting_for(&self, now: Instant) -> bool {
        self.swing(now) > SLIGHT && self.poll_timeout() <= now + SHORTEST_GAP
    }

    pub fn bursts(&self, now: Instant) -> Micros {
        self.queue.bursts(now)
    }

    /// Whether copies may be lost in the link while a neighbour gets its own.
    pub fn drops(&self, now: Instant) -> bool {
        self.queue.drops(now)
    }

    pub fn is_in_doubt(&self, now: Instant) -> bool {
        self.queue.is_in_doubt(now)
    }

    pub fn overflows(&self, now: Instant) -> bool {
        self.queue.overflows(now)
    }

    /// Asks for an echo to another router past the exit, if the check that is about to leave needs a witness. `choose`
    /// is given the least round trip of the checks.
    pub fn call_witness<T>(&mut self, choose: impl FnOnce(Micros) -> Option<T>) -> Option<T> {
        let witness = self.least.filter(|_| self.queue.needs_witness()).and_then(choose)?;
        self.queue.await_witness();
        Some(witness)
    }

    /// The probes that are due at [`Self::poll_timeout`]. `outside` is any address past the link, drawn afresh.
    pub fn poll(&mut self, now: Instant, outside: Option<Ipv4Addr>, luck: f64) -> Vec<(Query, Errand)> {
        self.book_next(now, luck);
        let gateway =
            self.exit.gateway.filter(|_| self.sent.is_power_of_two() || self.sent.is_multiple_of(64));
        let mut probes = Vec::from_iter(gateway.map(|gateway| (Query::echo(gateway), Errand::Gateway)));
        let recalls = (!self.has_started_over || self.dead_anchor.is_some())
            && self.sent.is_multiple_of(if self.sent < 64 || self.is_unchecked() { 2 } else { 64 });
        probes.extend(self.given_up.filter(|_| recalls).map(|router| (Query::echo(router), Errand::Recall)));
        // A flood stops a router's errors but not its echoes, and some routers ignore echoes.
        let check = match (self.router, self.depth, outside, self.exit.router) {
            (Some(anchor), ..) if self.is_anchor => Query::echo(anchor),
            (_, _, None, _) | (_, None, _, None) => {
                self.misses = MOST_MISSES;
                return probes;
            }
            (_, None, _, Some(router)) => {
                let query =
                    if self.misses == 1 { Query::closed_port(router, 0) } else { Query::echo(router) };
                probes.push((query, Errand::Depth));
                return probes;
            }
            (Some(hop), Some(depth), ..) if !self.by_expiry => Query::echo(hop).at(depth),
            (None, Some(depth), Some(outside), _) if self.misses > 0 || self.toward.is_none() => {
                self.toward.insert(Query::echo(outside)).at(depth)
            }
            (_, Some(depth), Some(outside), _) => self.toward.unwrap_or(Query::echo(outside)).at(depth),
        };
        self.queue.begin_check(now);
        probes.push((check, Errand::Check(now)));
        if !self.has_delay_to_locate() {
            self.locator = Locator::default();
        } else if self.locator.take_turn(now, self.rest) {
            probes.extend(match self.depth {
                Some(depth) => Some((check.at(depth), Errand::Locate(now))),
                None => self.exit.router.map(|router| (Query::echo(router), Errand::Depth)),
            });
        }
        if let Some((outside, depth)) =
            outside.zip(self.depth).filter(|_| self.stood_in_for.is_some() && now >= self.other_way_at)
        {
            self.other_way_at = now + rhythm::EXPIRY_GAP;
            probes.push((Query::echo(outside).at(depth), Errand::OtherWay));
        }
        // The hop that was met first may be slow, or lie past a longer cable or a link to one of the provider's customers.
        let is_due = self.other_ways < OTHER_WAYS || now >= self.other_way_at;
        if let Some((outside, depth)) = outside.zip(self.depth).filter(|_| is_due && self.search().is_some())
        {
            (self.other_ways, self.other_way_at) = (self.other_ways + 1, now + self.rest / 2);
            self.follow_ups = self.follow_ups.max((self.other_ways < OTHER_WAYS).into());
            // Every route may pass a slow hop, and the next router then answers sooner.
            let depth = depth + u8::from(self.other_ways.is_multiple_of(4));
            probes.push((Query::closed_port(outside, self.other_ways).at(depth), Errand::OtherWay));
        }
        probes
    }

    /// If that router says nothing, this host's own uplink is checked instead.
    pub fn handle_depth(&mut self, now: Instant, heard: Option<Heard>) {
        if self.depth.is_some() || self.is_anchor {
            return self.depth = self.depth.or(heard.map(|it| it.place() + 1));
        }
        (self.misses, self.due) = (self.misses + 1, now);
        if let Some(heard) = heard {
            (self.depth, self.misses) = (Some(heard.place() + 1), 0);
        } else if self.misses >= MOST_MISSES {
            (self.depth, self.misses, self.given_up) = (Some(SECOND_HOP), 0, self.exit.router);
        }
    }

    /// The router that was given up has answered. True if the checks begin afresh.
    pub fn handle_recall(&mut self, now: Instant) -> bool {
        // Any queue is as true as it was, and so is what has been taken off for it.
        if let Some((least, vouched)) = self.dead_anchor.take() {
            (self.router, self.least, self.vouched) = (self.given_up.take(), Some(least), vouched);
            (self.is_anchor, self.by_expiry, self.pinged, self.misses, self.lone_misses) =
                (true, false, None, 0, 0);
            self.stood_in_for = None;
            return false;
        }
        if self.given_up.is_none() {
            return false;
        }
        let Self { access, rest, shared_rest, is_vigilant, has_started_over, .. } = *self;
        if !has_started_over {
            *self = Self {
                access,
                rest,
                shared_rest,
                is_vigilant,
                has_started_over: true,
                ..Self::new(now, self.exit, 0, 0.0)
            };
        }
        !has_started_over
    }

    pub fn count_other_way(&mut self) {
        self.ways_heard = self.ways_heard.saturating_add(1);
    }

    pub fn handle_gateway(&mut self, heard: Heard) {
        self.access = Some(self.access.map_or(heard.rtt, |access| access.min(heard.rtt)));
    }

    /// What the check has shown, unless it was lost or waits for its witness.
    pub fn handle_check(&mut self, now: Instant, sent: Instant, heard: Option<Heard>) -> Option<Sight> {
        // One that was sent to a router which has since been replaced has been written off.
        if !self.queue.awaits(sent) {
            return None;
        }
        // A probe that was meant to expire may have reached a gateway, which a member can load.
        let heard = heard.filter(|it| Some(it.from) == self.router || (!self.is_anchor && it.expired()));
        let is_back = self.by_expiry && heard.is_some() && self.pinged.take().is_some();
        let heard =
            heard.filter(|it| (!is_back || Some(it.from) == self.router) && self.may_replace_router(it));
        let excess = heard.map(|heard| self.excess_of(heard));
        let queue = self.queue.handle_check(now, sent, excess).map(|sight| self.follow_up(sight));
        if is_back {
            (self.by_expiry, self.misses) = (false, 0);
            self.demand();
        }
        if is_back || heard.is_some() {
            return queue;
        }
        self.misses = self.misses.saturating_add(1);
        self.by_expiry ^= self.router.is_some() && self.misses.is_multiple_of(2);
        self.demand();
        self.lone_misses = self.lone_misses.saturating_add(std::mem::take(&mut self.has_heard_past).into());
        if self.stood_in_for.is_some() {
            if self.misses >= MOST_MISSES {
                self.return_to_hop();
            }
        } else if let Some(least) = self.least.filter(|_| self.is_anchor && self.is_unchecked()) {
            // The roster may state no length for the hop, which is no farther than the anchor. A queue may stand already.
            let to_hop = self.exit.to_hop.filter(|_| !self.exit.is_unstated);
            self.dead_anchor = Some((least, self.vouched));
            (self.given_up, self.vouched) = (self.router.take(), to_hop.or(self.vouched).or(Some(least)));
            (self.is_anchor, self.least, self.by_expiry, self.misses) = (false, None, false, 0);
            self.demand();
        } else if self.is_anchor && self.least.is_none() && self.misses == MOST_MISSES {
            (self.is_anchor, self.router, self.vouched, self.misses) = (false, None, self.exit.to_hop, 0);
            self.given_up = self.exit.anchor;
            self.demand();
        }
        None
    }

    pub fn is_answered(&self, sent: Instant) -> bool {
        self.queue.excess_of(sent).is_some()
    }

    /// Checks at a router past the exit whose least round trip has been `least`. Nothing vouches for the route to it, so
    /// only a rise counts as a queue.
    pub fn stand_in(&mut self, router: Ipv4Addr, least: Micros) {
        self.stood_in_for = Some((self.vouched.take(), self.least));
        (self.router, self.least, self.is_anchor, self.is_settled) = (Some(router), Some(least), true, true);
        (self.by_expiry, self.pinged, self.misses, self.lone_misses) = (false, None, 0, 0);
    }

    /// No router whose distance the roster vouches for has ever answered a check, so a queue may have stood all along.
    pub fn has_never_been_checked(&self) -> bool {
        let least = self.stood_in_for.map_or(self.least, |it| it.1);
        least.is_none() && self.dead_anchor.is_none()
    }

    pub fn has_a_stand_in(&self) -> bool {
        self.stood_in_for.is_some()
    }

    fn return_to_hop(&mut self) {
        (self.vouched, self.least) = self.stood_in_for.take().unwrap_or_default();
        (self.router, self.is_anchor, self.by_expiry) = (None, false, false);
    }

    /// A router past the exit has answered `query`. If it leaves less room for a queue than the one that is asked ever
    /// has, then that one is slow or lies another way. True if this one is now asked in its place.
    pub fn handle_router(&mut self, query: Query, heard: Heard) -> bool {
        self.has_heard_past |= heard.hops_back > 0;
        if self.stood_in_for.is_some() {
            if heard.expired() {
                self.return_to_hop();
                (self.router, self.toward, self.misses, self.lone_misses) =
                    (Some(heard.from), Some(query), 0, 0);
            }
            return false;
        }
        let Some(least) = self.least.filter(|_| heard.hops_back > 0 && self.router != Some(heard.from))
        else {
            return false;
        };
        let is_better = match self.vouched.zip(self.exit.length) {
            Some((vouched, length)) => {
                heard.rtt >= length && heard.rtt - length + Micros::NOISE * 2 < least - vouched
            }
            None => self.exit.anchor.is_none() && heard.rtt + Micros::NOISE * 2 < least,
        };
        if is_better {
            self.turn_to(query, heard);
        }
        is_better
    }

    pub fn handle_hop(&mut self, sent: Instant, query: Query, heard: Heard) {
        self.located = Some((sent, query, heard));
    }

    /// Holds the hop's answer against its check's, once both have come. True if the hop is now asked in the anchor's place.
    pub fn locate(&mut self) -> bool {
        let Some((sent, query, heard)) = self.located.take_if(|it| !self.queue.awaits(it.0)) else {
            return false;
        };
        let Some((check, length)) = self.queue.excess_of(sent).zip(self.exit.length) else { return false };
        // A branch with a router more makes the probe expire before the link.
        let is_past = self.has_delay_to_locate()
            && heard.rtt + Micros::NOISE >= length
            && self.locator.handle_answers(heard.rtt - length - self.access(), check)
            && self.may_leave_anchor;
        if is_past {
            self.turn_to(query, heard);
        }
        is_past
    }

    /// The router that has answered `query` is asked from now on.
    fn turn_to(&mut self, query: Query, heard: Heard) {
        (self.router, self.is_anchor, self.least) = (Some(heard.from), heard.arrived(), Some(heard.rtt));
        (self.vouched, self.toward, self.by_expiry) = (self.exit.length, Some(query), false);
        self.pinged = None;
        self.depth = heard.expired().then_some(query.ttl).or(self.depth);
        self.queue.write_off();
        self.demand();
    }

    /// A branch with a router more makes a check expire before the link. Round trips to its two ends must not be compared.
    fn may_replace_router(&mut self, heard: &Heard) -> bool {
        let is_past = |rtt: Micros| self.exit.length.is_none_or(|length| rtt + Micros::NOISE >= length);
        let least = self.least.filter(|_| self.router != Some(heard.from));
        let ends = least.map(|least| (is_past(least), is_past(heard.rtt)));
        self.least.take_if(|_| ends == Some((false, true)));
        ends != Some((true, false))
    }

    /// How much longer the check took than it would with the link empty.
    fn excess_of(&mut self, heard: Heard) -> Micros {
        (self.misses, self.lone_misses, self.anchor_depth) = (0, 0, heard.place());
        if heard.expired() && !self.is_anchor {
            self.router = Some(heard.from);
        }
        self.pinged = Some(heard.from).filter(|_| heard.arrived() && !self.is_anchor);
        let least = *self.least.insert(self.least.map_or(heard.rtt, |least| least.min(heard.rtt)));
        let empty = if self.has_always_stood() { self.vouched } else { self.allowed() };
        let empty = empty.map_or(least, |empty| least.min(empty));
        self.excess.rotate_left(1);
        self.excess[FAINT.0 - 1] = heard.rtt - least;
        heard.rtt - empty
    }

    /// The same for a check's witness, which took `excess` longer than it has done.
    pub fn handle_witness(&mut self, now: Instant, sent: Instant, excess: Option<Micros>) -> Option<Sight> {
        self.queue.handle_witness(now, sent, excess).map(|sight| self.follow_up(sight))
    }

    fn follow_up(&mut self, sight: Sight) -> Sight {
        self.is_settled |= sight.believed > Micros::ZERO || sight.is_settled;
        if !sight.is_settled {
            self.follow_ups = self.follow_ups.max(if sight.reading > SLIGHT { FOLLOW_UPS } else { 0 });
            self.demand();
        }
        sight
    }

    /// The queue that a probe met.
    pub fn during(&self, left: Instant, arrived: Instant) -> During {
        self.queue.during(left, arrived, self.misses < MOST_MISSES)
    }
}
