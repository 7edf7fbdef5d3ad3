//! The probes that one survey has asked for, and when silence may be believed.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::time::Duration;

use evencast_distance::Ttl;
use evencast_distance::packet::ReplyKind;
use evencast_distance::probe::{BETWEEN_TRIES, Heard, Query};
use evencast_types::Instant;
use rustc_hash::FxHashMap;

use super::limits::{HUNTING_GAPS, Limits, REFILL};

/// Between two of a survey's probes, so that a router meets them in order.
const GAP: Duration = Duration::from_millis(3);
/// A probe sent this long after another arrives after it, whichever ECMP branches they take, and yet
/// seldom after the router has earned a new token.
const JUST_AFTER: RangeInclusive<Duration> = Duration::from_millis(8)..=Duration::from_millis(50);
const LONGEST_PATIENCE: Duration = Duration::from_secs(1);
/// The next hop may be an ocean farther than any heard so far.
const OCEAN: Duration = Duration::from_millis(350);
/// Once the target has answered, no hop is farther, but one may be slow.
const SLOW_ROUTER: Duration = Duration::from_millis(130);
/// Tries before silence is believed. Where the router is not known, others may have used up its limit.
const TRIES_IF_KNOWN: u16 = 2;
const TRIES: u16 = 3;
/// How often a silent probe is sent with a control behind it.
const WITNESSED_TRIES: u8 = 3;
/// A flood that lets one probe in a hundred through swallows this many once in 150 times.
const HUNTING_TRIES: u16 = 500;
/// For the target's own hops once a flood has leaked. One voter in a panel who misses such a hop can complete the colluders'
/// quorum, so that must happen under once in a million.
const HOP_HUNTING_TRIES: u16 = 1500;
/// Repeats from this one on must be answered in their order, so no other survey's reply will do.
pub(super) const FRESH: u8 = 96;
/// Marks the repeats of a query that serve as controls, or go before one.
const CONTROL: u8 = 128;

/// The answer is not in yet. Its probe has been asked for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pending;

pub(super) type Known<T> = Result<T, Pending>;

#[derive(Clone, Copy)]
enum State {
    Wanted {
        not_before: Instant,
    },
    /// With the router whose token was spent on it.
    Flying(Option<Ipv4Addr>),
    /// It is sent again and again, without waiting for its replies.
    Hunted,
    Done(Option<Heard>),
}

const WANTED: State = State::Wanted { not_before: Instant::ZERO };

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Asked,
    /// One try is enough, until it is asked in earnest.
    Glanced,
    /// It is sent once, with a control just behind it.
    Witnessed,
    /// The target's own flow, which the router is known to answer. That shows whether it could.
    Control,
}

struct Enquiry {
    query: Query,
    role: Role,
    state: State,
    sent: Instant,
    tries: u16,
    /// It went unanswered, and a probe sent just after it did not.
    is_overtaken: bool,
}

impl Enquiry {
    fn is_hunted_out(&self, target: SocketAddrV4, has_leaked: bool) -> bool {
        let is_hop = has_leaked && self.query == Query::udp(target).at(self.query.ttl);
        self.tries >= if is_hop { HOP_HUNTING_TRIES } else { HUNTING_TRIES }
    }

    fn is_shared(&self) -> bool {
        self.role != Role::Control && !(FRESH..CONTROL).contains(&self.query.repeat)
    }
}

pub(super) struct Evidence {
    target: SocketAddrV4,
    entries: Vec<Enquiry>,
    places: FxHashMap<Query, usize>,
    sent: u32,
    longest_rtt: Option<Duration>,
    gap_ends: Instant,
    /// Up to this depth, silence is taken for a flood.
    pub hunts_to: Ttl,
    /// The target's hops before this one are not sought.
    pub hunts_from: Ttl,
    hunt_at: Instant,
    /// A hunted probe has been answered, so there is a flood, and not only a voter's word for one.
    has_leaked: bool,
    /// There is something new to reason from.
    pub has_news: bool,
}

impl Evidence {
    pub fn new(target: SocketAddrV4) -> Self {
        Self {
            target,
            entries: Vec::new(),
            places: FxHashMap::default(),
            sent: 0,
            longest_rtt: None,
            gap_ends: Instant::ZERO,
            hunts_to: Ttl::ZERO,
            hunts_from: Ttl::ZERO,
            hunt_at: Instant::NEVER,
            has_leaked: false,
            has_news: true,
        }
    }

    /// Keeps what a survey of a neighbouring address has just learned, silences and all.
    pub fn inherit(&mut self, earlier: Self) {
        let is_settled = |entry: &Enquiry| entry.is_shared() && matches!(entry.state, State::Done(_));
        self.entries = earlier.entries.into_iter().filter(is_settled).collect();
        self.places = self.entries.iter().map(|entry| entry.query).zip(0..).collect();
    }

    /// The reply to `query`, or `None` for a silence that this node's own probes do not explain.
    pub fn get(&mut self, query: Query) -> Known<Option<Heard>> {
        self.ask(query, Role::Asked)
    }

    /// The same after one try, for where silence is expected.
    pub fn glance(&mut self, query: Query) -> Known<Option<Heard>> {
        self.ask(query, Role::Glanced)
    }

    fn ask(&mut self, query: Query, role: Role) -> Known<Option<Heard>> {
        let flow = Query::udp(self.target).at(query.ttl);
        let is_hunted = query.ttl <= self.hunts_to
            && role != Role::Witnessed
            && match query == flow {
                true => query.ttl >= self.hunts_from,
                false => self.get(flow)?.is_some() && self.is_flooded(query.ttl),
            };
        let Some(entry) = self.places.get(&query).map(|&place| &mut self.entries[place]) else {
            let state = if is_hunted && query != flow { State::Hunted } else { WANTED };
            self.want(query, role, state);
            return Err(Pending);
        };
        if (entry.role, role) == (Role::Glanced, Role::Asked) {
            entry.role = role;
            if matches!(entry.state, State::Done(None)) {
                entry.state = WANTED;
            }
        }
        if is_hunted
            && !entry.is_hunted_out(self.target, self.has_leaked)
            && matches!(entry.state, State::Done(None))
        {
            entry.state = State::Hunted;
        }
        if let State::Done(heard) = entry.state { Ok(heard) } else { Err(Pending) }
    }

    fn want(&mut self, query: Query, role: Role, state: State) {
        self.places.insert(query, self.entries.len());
        self.entries.push(Enquiry { query, role, state, sent: Instant::ZERO, tries: 0, is_overtaken: false });
    }

    fn entry(&self, query: Query) -> Option<&Enquiry> {
        self.places.get(&query).map(|&place| &self.entries[place])
    }

    /// The target's hop at this depth had to be hunted.
    fn is_flooded(&self, ttl: Ttl) -> bool {
        self.entry(Query::udp(self.target).at(ttl)).is_some_and(|it| it.tries > 1 && ttl <= self.hunts_to)
    }

    /// Whether `query` has been tried, and nothing has answered.
    pub fn is_silent(&self, query: Query) -> bool {
        self.entry(query).is_some_and(|it| matches!(it.state, State::Done(None)))
    }

    /// What has been heard for `query`, without asking.
    pub fn peek(&self, query: Query) -> Option<Heard> {
        match self.entry(query)?.state {
            State::Done(heard) => heard,
            _ => None,
        }
    }

    /// `query` goes unanswered although the router at its TTL has the budget, so no flood can be the cause. That must
    /// be seen twice running, since a thin flood lets some controls through by luck.
    pub fn is_surely_swallowed(&mut self, query: Query) -> Known<bool> {
        if self.peek(query).is_some() || self.known_hop(query.ttl).is_none() || self.is_flooded(query.ttl) {
            return Ok(false);
        }
        let mut was_overtaken = false;
        for repeat in (CONTROL..).take(WITNESSED_TRIES.into()).map(|repeat| query.repeated(repeat)) {
            if let Some(heard) = self.ask(repeat, Role::Witnessed)? {
                // The silence was a loss, and what was made of it is wrong.
                let Some(&lost) = self.places.get(&query).filter(|_| self.is_silent(query)) else { break };
                (self.entries[lost].state, self.has_news) = (State::Done(Some(heard)), true);
                return Err(Pending);
            }
            let is_overtaken = self.entry(repeat).is_some_and(|it| it.is_overtaken);
            if std::mem::replace(&mut was_overtaken, is_overtaken) && is_overtaken {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The reply that has shown `query` not to be swallowed.
    pub fn witnessed_reply(&self, query: Query) -> Option<Heard> {
        let repeats = (CONTROL..).take(WITNESSED_TRIES.into()).map(|repeat| query.repeated(repeat));
        [query].into_iter().chain(repeats).find_map(|it| self.peek(it))
    }

    pub fn known_hop(&self, ttl: Ttl) -> Option<Ipv4Addr> {
        self.peek(Query::udp(self.target).at(ttl)).filter(Heard::expired).map(|heard| heard.from)
    }

    pub fn probes_sent(&self) -> u32 {
        self.sent
    }

    /// Fills in what other surveys have heard. True if there is anything new to reason from.
    pub fn recall(&mut self, now: Instant, limits: &Limits) -> bool {
        let wanted =
            self.entries.iter_mut().filter(|it| it.is_shared() && matches!(it.state, State::Wanted { .. }));
        // Only its own tries tell a hunt which hops are flooded.
        let wanted = wanted.filter(|it| it.query.ttl > self.hunts_to || it.query.to != self.target);
        let known = wanted.filter_map(|entry| Some((limits.recall(now, entry.query)?, entry)));
        known
            .map(|(heard, entry)| (entry.state, entry.is_overtaken) = (State::Done(heard), heard.is_none()))
            .count()
            > 0
            || std::mem::take(&mut self.has_news)
    }

    /// The next probe to send, and how long to wait for its reply.
    pub fn poll_query(&mut self, now: Instant, limits: &mut Limits) -> Option<(Query, Duration)> {
        let query = self.poll_wanted(now, limits).or_else(|| self.poll_hunted(now, limits))?;
        // The target's answer may have been another survey's.
        let own = self.peek(Query::echo(*self.target.ip())).map(|it| it.rtt.whole());
        let slack = if own.is_some() { SLOW_ROUTER } else { OCEAN };
        Some((
            query,
            self.longest_rtt.max(own).map_or(LONGEST_PATIENCE, |rtt| (rtt + slack).min(LONGEST_PATIENCE)),
        ))
    }

    fn poll_hunted(&mut self, now: Instant, limits: &mut Limits) -> Option<Query> {
        let gap = HUNTING_GAPS[usize::from(self.has_leaked)];
        let entry =
            self.entries.iter_mut().filter(|it| matches!(it.state, State::Hunted)).min_by_key(|it| it.sent);
        self.hunt_at =
            entry.as_ref().map_or(Instant::NEVER, |it| limits.hunt_at.max(it.sent + BETWEEN_TRIES));
        let entry = entry.filter(|_| now >= self.hunt_at)?;
        (limits.hunt_at, self.sent) = (now + gap, self.sent + 1);
        (entry.sent, entry.tries) = (now, entry.tries + 1);
        if entry.is_hunted_out(self.target, self.has_leaked) {
            entry.state = State::Flying(None);
        }
        Some(entry.query)
    }

    fn poll_wanted(&mut self, now: Instant, limits: &mut Limits) -> Option<Query> {
        let is_due = |it: &Enquiry| matches!(it.state, State::Wanted { not_before } if not_before <= now);
        let is_control = |it: &Enquiry| it.role == Role::Control && matches!(it.state, State::Wanted { .. });
        let control_at =
            |entries: &[Enquiry], ttl| entries.iter().position(|it| is_control(it) && it.query.ttl == ttl);
        let (index, router) = loop {
            let control = self.entries.iter().position(|it| is_due(it) && is_control(it));
            let index = control.or(self.entries.iter().position(is_due)).filter(|_| now >= self.gap_ends)?;
            let Enquiry { query, role, sent, tries, .. } = self.entries[index];
            // One control serves a few probes, which are expected to be silent and so to spend nothing.
            let is_free = role == Role::Control
                || (role == Role::Witnessed && control_at(&self.entries, query.ttl).is_some());
            let router = self.known_hop(query.ttl).filter(|_| !is_free || role == Role::Control);
            let retry_at = (tries > 0).then(|| limits.retry_at(sent));
            match router.map(|it| limits.token_at(it)).max(retry_at).filter(|&at| at > now && !is_free) {
                Some(not_before) => self.entries[index].state = State::Wanted { not_before },
                None => break (index, router),
            }
        };
        router.into_iter().for_each(|router| limits.spend(router, now));
        (self.sent, self.gap_ends) = (self.sent + 1, now + GAP);
        let entry = &mut self.entries[index];
        (entry.state, entry.sent, entry.tries) = (State::Flying(router), now, entry.tries + 1);
        let (query, role) = (entry.query, entry.role);
        if role == Role::Witnessed && router.is_some() {
            let control = Query::udp(self.target).at(query.ttl).repeated(CONTROL | self.sent as u8);
            self.want(control, Role::Control, State::Wanted { not_before: now + GAP * 10 });
        }
        Some(query)
    }

    pub fn poll_timeout(&self) -> Instant {
        let due = |entry: &Enquiry| {
            if let State::Wanted { not_before } = entry.state { Some(not_before) } else { None }
        };
        self.entries.iter().filter_map(due).map(|at| at.max(self.gap_ends)).fold(self.hunt_at, Instant::min)
    }

    pub fn record(&mut self, now: Instant, query: Query, heard: Option<Heard>, limits: &mut Limits) {
        let is_its =
            |entry: &Enquiry| entry.query == query && matches!(entry.state, State::Flying(_) | State::Hunted);
        let Some(index) = self.entries.iter().position(is_its) else { return };
        let is_mute = self.is_silent(Query::udp(self.target).at(query.ttl));
        let entry = &mut self.entries[index];
        let expected = match entry.state {
            State::Flying(expected) => expected,
            _ if heard.is_none() => return,
            _ => None,
        };
        self.has_leaked |= matches!(entry.state, State::Hunted);
        self.has_news = true;
        let spender = heard.filter(|it| it.kind != ReplyKind::Echo).map(|it| it.from);
        // A router that answers for one of its other addresses spends the same token.
        let is_expected =
            spender.is_some() && (spender == expected || heard.is_some_and(|it| it.depth == Some(query.ttl)));
        // A reply that was lost on its way back has been paid for.
        let may_be_lost = heard.is_none() && matches!(entry.role, Role::Asked | Role::Control);
        if (!is_expected && !may_be_lost) || expected.is_none() {
            expected.into_iter().for_each(|router| limits.refund(router));
            spender.into_iter().for_each(|router| limits.spend(router, entry.sent));
        } else if let Some(other) = spender.filter(|&it| Some(it) != expected && !limits.is_crowded) {
            // Or it is another router at that depth. Nothing tells which, so both pay.
            limits.spend(other, entry.sent);
        }
        if let Some(router) = expected.filter(|_| heard.is_none() && entry.role == Role::Control) {
            limits.run_dry(router, now);
        }
        // Linux counts this error twice.
        heard.filter(Heard::has_no_route).into_iter().for_each(|it| limits.spend(it.from, entry.sent));
        let tries = if expected.is_some() { TRIES_IF_KNOWN } else { TRIES };
        entry.state = match heard {
            None if entry.role == Role::Asked && entry.tries < tries && !is_mute => {
                State::Wanted { not_before: entry.sent + if expected.is_some() { GAP } else { REFILL } }
            }
            heard => State::Done(heard),
        };
        if let Some(heard) = heard {
            self.longest_rtt = self.longest_rtt.max(Some(heard.rtt.whole()));
        }
        let is_overtaken = heard.is_none()
            && self.entries[index].role == Role::Witnessed
            && self.was_overtaken(&self.entries[index]);
        self.entries[index].is_overtaken = is_overtaken;
        if heard.is_some() || is_overtaken {
            limits.remember(now, query, heard);
        }
    }

    /// The router at this depth answered a probe sent just after this one, so it was not out of budget.
    fn was_overtaken(&self, silent: &Enquiry) -> bool {
        self.entries.iter().any(|entry| {
            entry.query.ttl == silent.query.ttl
                && JUST_AFTER.contains(&(entry.sent - silent.sent))
                && matches!(entry.state, State::Done(Some(heard)) if Some(heard.from) == self.known_hop(entry.query.ttl))
        })
    }
}

/// Every answer, once all are in. Unlike `collect`, it asks for them all at once.
pub(super) fn all<T>(answers: impl IntoIterator<Item = Known<T>>) -> Known<Vec<T>> {
    let answers: Vec<_> = answers.into_iter().collect();
    answers.into_iter().collect()
}
