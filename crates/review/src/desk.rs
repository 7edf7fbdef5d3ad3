//! Lets each check wait for its probes as plain sequential code, and paces all checks together.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::ready;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::rc::Rc;
use std::time::Duration;

use evencast_distance::probe::{Answer, Heard, Prober, Query};
use evencast_distance::{Micros, Probe, ProbeId, Ttl};
use evencast_types::{Instant, PrefixNote};
use futures_channel::oneshot::{self, Sender};
use futures_util::future::{LocalBoxFuture, Shared, join, join_all};
use futures_util::{FutureExt, StreamExt, stream};
use ipnet::Ipv4Net;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

/// A little longer than Linux takes to earn one more error for a prober.
const PATIENCE: Duration = Duration::from_millis(1200);
/// A router is at one depth, so it gets at most 40 expiring probes a second, 40 for its own address, and 20 others.
const GAP_AT_A_DEPTH: Duration = Duration::from_millis(25);
const GAP_AT_AN_ADDRESS: Duration = Duration::from_millis(25);
/// In a brief review a router can be at two depths, by ECMP branches of unequal length.
const GAP_BELOW_AN_ANCHOR: Duration = Duration::from_millis(36);
const GAP_ELSEWHERE: Duration = Duration::from_millis(50);
/// A little longer than the prober itself keeps between its probes.
const GAP_IN_ALL: Duration = Duration::from_micros(2200);
/// A lane that is behind its turns may send this many probes more than its pace allows.
const CATCH_UP: u32 = 2;
/// Linux gives a prober one error a second, and keeps six.
const GAP_AT_A_ROUTER: Duration = Duration::from_millis(1050);
const BURST_AT_A_ROUTER: u32 = 4;
/// A brief review takes a router for silent while so many other sites wait for its replies.
const LONGEST_QUEUE: Duration = Duration::from_secs(25);
const FEW_TRIES: usize = 3;
/// A flood that lets one probe in a hundred through outlasts this many once in fifty times.
/// A brief review does not press on through a flood, since that takes the replies that other sites wait for.
const PATIENT_TRIES: usize = 8;
const INSISTENT_TRIES: usize = 400;
const TRIES_AT_ONCE: usize = 48;
/// Silence is believed once the control has been answered this often in a row, or this often in all.
const CONTROLS_IN_A_ROW: usize = 3;
const CONTROLS_IN_ALL: usize = 12;
/// About a second of what a venue's senders send to one anchor.
const ECHOES_TO_AN_ANCHOR: u8 = 48;
/// A router's limit shows in every such second, and a brief outage on the way does not.
const SECONDS_FOR_AN_ANCHOR: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Depth(Ttl),
    /// For the depths below this anchor, whose routers only the sites behind it share.
    Below(Ipv4Addr, Ttl),
    Address(Ipv4Addr),
    /// For addresses outside the site. Where they are not routed, one router gets them all, whatever their depth.
    Elsewhere,
    /// For probes that should expire at a router which is already known.
    /// Sites reuse private addresses, so a brief review tells such routers apart by their site's highest anchor.
    Router(Ipv4Addr, Option<Ipv4Addr>),
}

impl Lane {
    /// The gap between its probes, and how many may go at once.
    fn pace(self) -> (Duration, u32) {
        match self {
            Self::Address(_) => (GAP_AT_AN_ADDRESS, 1),
            Self::Depth(_) => (GAP_AT_A_DEPTH, 1),
            Self::Below(..) => (GAP_BELOW_AN_ANCHOR, 1),
            Self::Elsewhere => (GAP_ELSEWHERE, 1),
            Self::Router(..) => (GAP_AT_A_ROUTER, BURST_AT_A_ROUTER),
        }
    }
}

#[derive(Clone, Copy)]
enum Known {
    Heard(Heard),
    /// After this many tries.
    Silent(usize),
}

/// How an address answered a second of echoes.
#[derive(Clone, Debug)]
pub struct Timing {
    pub sent: usize,
    pub round_trips: Vec<Micros>,
}

impl Timing {
    pub fn is_sparse(&self) -> bool {
        4 * self.round_trips.len() < 3 * self.sent
    }
}

type Waiter = Sender<Option<Heard>>;

struct Booking {
    query: Query,
    lane: Lane,
    /// Another lane that it must pass after this one.
    then: Option<Lane>,
    waiter: Waiter,
}

struct State {
    now: Instant,
    prober: Prober<Waiter>,
    /// When each lane has rested from all that is booked in it.
    lanes: FxHashMap<Lane, Instant>,
    /// When each lane has rested from all that it has sent. Probes that have missed their turns must not go together.
    sent: FxHashMap<Lane, Instant>,
    /// By time, and then in the order of asking.
    booked: BTreeMap<(Instant, u64), Booking>,
    bookings: u64,
    /// When the next probe may go, if all are [spaced](ProbeQueue::space_all).
    next_send: Option<Instant>,
    known: FxHashMap<Query, Known>,
    /// By site and depth, the router that has answered there.
    routers: FxHashMap<(Ipv4Net, Ttl), Ipv4Addr>,
    /// The queries that a brief review is asking now, by their number of tries. Many sites ask the same of one anchor.
    asking: FxHashMap<(Query, usize), Shared<LocalBoxFuture<'static, Option<Heard>>>>,
    /// For a site in a brief review, its highest anchor and the depth of that.
    tops: FxHashMap<Ipv4Net, (Ipv4Addr, Ttl)>,
    timings: FxHashMap<Ipv4Addr, Shared<LocalBoxFuture<'static, Timing>>>,
    dice: ChaCha8Rng,
}

impl State {
    fn is_overbooked(&self, lane: Lane) -> bool {
        self.lanes.get(&lane).is_some_and(|&rested| rested > self.now + LONGEST_QUEUE)
    }

    /// Takes the lane's next turn, and returns its time.
    fn take_turn(&mut self, lane: Lane) -> Instant {
        let (gap, burst) = lane.pace();
        let rested = self.lanes.entry(lane).or_insert(self.now);
        let at = self.now.max(*rested - gap * (burst - 1));
        *rested = self.now.max(*rested) + gap;
        at
    }

    fn book(&mut self, booking: Booking) {
        let at = self.take_turn(booking.lane);
        self.bookings += 1;
        self.booked.insert((at, self.bookings), booking);
    }

    /// Sends a probe whose turn has come, or puts it off until its lane has rested.
    fn send(&mut self, number: u64, booking: Booking) {
        let (now, (gap, _)) = (self.now, booking.lane.pace());
        let rested = self.sent.entry(booking.lane).or_insert(now);
        if *rested > now + gap * CATCH_UP {
            self.booked.insert((*rested - gap * CATCH_UP, number), booking);
            return;
        }
        *rested = now.max(*rested) + gap;
        self.next_send = self.next_send.map(|it| it.max(now - GAP_AT_A_DEPTH) + GAP_IN_ALL);
        self.prober.send(now, booking.query, PATIENCE, booking.waiter);
    }
}

#[derive(Clone)]
pub struct ProbeQueue {
    pub source: Ipv4Addr,
    /// The site that its probes are about.
    site: Ipv4Net,
    /// See [`crate::Admission::with_brief`].
    pub is_brief: bool,
    state: Rc<RefCell<State>>,
}

impl ProbeQueue {
    pub fn new(source: SocketAddrV4, seed: [u8; 32], now: Instant) -> Self {
        let state = State {
            now,
            prober: Prober::new(source, &seed),
            lanes: FxHashMap::default(),
            sent: FxHashMap::default(),
            booked: BTreeMap::new(),
            bookings: 0,
            next_send: None,
            known: FxHashMap::default(),
            routers: FxHashMap::default(),
            asking: FxHashMap::default(),
            tops: FxHashMap::default(),
            timings: FxHashMap::default(),
            dice: ChaCha8Rng::from_seed(seed),
        };
        Self {
            source: *source.ip(),
            site: (*source.ip()).into(),
            is_brief: false,
            state: Rc::new(RefCell::new(state)),
        }
    }

    pub fn about(&self, site: Ipv4Net) -> Self {
        Self { site, ..self.clone() }
    }

    /// Hundreds of sites at once would overflow the prober's own queue, and its losses would pass for silence.
    pub fn space_all(&self) {
        let state = &mut *self.state.borrow_mut();
        state.next_send = Some(state.now);
    }

    pub fn briefly_about(&self, note: &PrefixNote) -> Self {
        Self { is_brief: true, ..self.about(note.prefix) }
    }

    /// The site's probes that expire past this anchor then share a lane only with those of the other sites behind it.
    pub fn set_top(&self, anchor: Ipv4Addr, depth: Ttl) {
        self.state.borrow_mut().tops.insert(self.site, (anchor, depth));
    }

    /// Sites that are listed together often share routers, and so those routers' replies.
    pub fn shuffle<T>(&self, sites: &mut [T]) {
        sites.shuffle(&mut self.state.borrow_mut().dice);
    }

    /// One probe, when its lane is free. Dropping the future before then takes it back.
    pub fn once(&self, query: Query) -> impl Future<Output = Option<Heard>> + use<> {
        self.book(query, self.lane_of(query), None)
    }

    fn lane_of(&self, query: Query) -> Lane {
        match query.ttl {
            Ttl::FULL => Lane::Address(*query.to.ip()),
            depth if self.site.contains(query.to.ip()) => {
                let top = self.state.borrow().tops.get(&self.site).copied().filter(|it| it.1 < depth);
                top.map_or(Lane::Depth(depth), |(anchor, _)| Lane::Below(anchor, depth))
            }
            _ => Lane::Elsewhere,
        }
    }

    fn lane_at(&self, router: Ipv4Addr) -> Lane {
        let top = || self.state.borrow().tops.get(&self.site).map_or(self.site.addr(), |it| it.0);
        Lane::Router(router, (self.is_brief && router.is_private()).then(top))
    }

    /// The same, but it waits until the router that should report it has an error to spare.
    async fn in_turn(&self, query: Query) -> Option<Heard> {
        let router = self.state.borrow().routers.get(&(self.site, query.ttl)).copied();
        let Some(lane) = router.map(|it| self.lane_at(it)) else {
            let heard = self.once(query).await;
            // Among thousands of sites, such first probes take a good part of a router's replies.
            if let Some(hop) = heard.filter(|it| self.is_brief && it.expired()) {
                let lane = self.lane_at(hop.from);
                self.state.borrow_mut().take_turn(lane);
            }
            return heard;
        };
        if self.is_brief && self.state.borrow().is_overbooked(lane) {
            return None;
        }
        let heard = self.book(query, lane, Some(self.lane_of(query))).await;
        // Most silence is of a probe that was dropped on its way, and that cost the router nothing.
        if heard.is_none() {
            self.state
                .borrow_mut()
                .lanes
                .entry(lane)
                .and_modify(|rested| *rested = *rested - GAP_AT_A_ROUTER * 3 / 4);
        }
        heard
    }

    fn book(
        &self,
        query: Query,
        lane: Lane,
        then: Option<Lane>,
    ) -> impl Future<Output = Option<Heard>> + use<> {
        let (waiter, answer) = oneshot::channel();
        self.state.borrow_mut().book(Booking { query, lane, then, waiter });
        answer.map(|answer| answer.ok().flatten())
    }

    /// The reply that `query` has drawn before, or draws in a few tries.
    pub async fn ask(&self, query: Query) -> Option<Heard> {
        self.ask_up_to(query, FEW_TRIES).await
    }

    async fn ask_up_to(&self, query: Query, tries: usize) -> Option<Heard> {
        if !self.is_brief {
            return self.try_up_to(query, tries, 1).await;
        }
        let desk = self.clone();
        let ask = async move {
            let heard = desk.try_up_to(query, tries, 1).await;
            desk.state.borrow_mut().asking.remove(&(query, tries));
            heard
        };
        let asking = self
            .state
            .borrow_mut()
            .asking
            .entry((query, tries))
            .or_insert_with(|| ask.boxed_local().shared())
            .clone();
        asking.await
    }

    /// As [`Self::ask`], for as long as it takes to get through a flood.
    pub async fn insist(&self, query: Query) -> Option<Heard> {
        if self.is_brief {
            return self.ask_up_to(query, PATIENT_TRIES).await;
        }
        self.ask(query).await;
        self.try_up_to(query, INSISTENT_TRIES, TRIES_AT_ONCE).await
    }

    async fn try_up_to(&self, query: Query, tries: usize, at_once: usize) -> Option<Heard> {
        let known = self.state.borrow().known.get(&query).copied();
        match known {
            Some(Known::Heard(heard)) => return Some(heard),
            Some(Known::Silent(tried)) if tried >= tries => return None,
            _ => {}
        }
        let send = |_| {
            if at_once == 1 { self.in_turn(query).left_future() } else { self.once(query).right_future() }
        };
        let heard = stream::iter(0..tries).map(send).buffer_unordered(at_once).filter_map(ready).next().await;
        let state = &mut *self.state.borrow_mut();
        state.known.insert(query, heard.map_or(Known::Silent(tries), Known::Heard));
        state.routers.extend(heard.filter(Heard::expired).map(|hop| ((self.site, query.ttl), hop.from)));
        heard
    }

    /// Whether `query` draws nothing where `control` draws an error. Silence alone could be a rate limit.
    pub async fn is_swallowed(&self, query: Query, control: Query) -> bool {
        if self.ask(query).await.is_some() {
            return false;
        }
        let (mut in_a_row, mut rounds) = (0, 1..PATIENT_TRIES);
        while in_a_row < CONTROLS_IN_A_ROW {
            match join(self.in_turn(query), self.in_turn(control)).await {
                (Some(_), _) => return false,
                (None, Some(_)) => in_a_row += 1,
                (None, None) if self.is_brief && rounds.next().is_some() => in_a_row = 0,
                (None, None) if self.is_brief => return false,
                (None, None) => return self.is_swallowed_in_a_flood(query, control).await,
            }
        }
        true
    }

    /// The same, for an objection. Other checks share the router's replies, and may have taken three by chance.
    pub async fn is_surely_swallowed(&self, query: Query, control: Query) -> bool {
        self.is_swallowed(query, control).await && self.insist(query).await.is_none()
    }

    /// The two are tried in a random order, so that each is as likely as the other to get a scarce reply.
    async fn is_swallowed_in_a_flood(&self, query: Query, control: Query) -> bool {
        let either = stream::repeat_with(|| {
            let is_control = self.state.borrow_mut().dice.random();
            self.once(if is_control { control } else { query }).map(move |heard| heard.map(|_| is_control))
        });
        let mut answers = either.buffer_unordered(TRIES_AT_ONCE);
        for _ in 0..CONTROLS_IN_ALL {
            if answers.by_ref().take(2 * INSISTENT_TRIES).filter_map(ready).next().await != Some(true) {
                return false;
            }
        }
        true
    }

    /// The round trips of the echoes that are answered, each on a flow of its own.
    pub async fn echo(&self, address: Ipv4Addr, count: u8) -> Vec<Micros> {
        let answers = join_all((0..count).map(|flow| self.once(Query::echo(address).repeated(flow)))).await;
        answers.into_iter().flatten().filter(Heard::arrived).map(|heard| heard.rtt).collect()
    }

    /// Many sites name one anchor, and it is timed once.
    pub fn time_anchor(&self, address: Ipv4Addr) -> impl Future<Output = Timing> + use<> {
        let desk = self.clone();
        let timing = async move {
            let mut timing = Timing { sent: ECHOES_TO_AN_ANCHOR.into(), round_trips: Vec::new() };
            for _ in 0..SECONDS_FOR_AN_ANCHOR {
                if timing.is_sparse() {
                    timing.round_trips = desk.echo(address, ECHOES_TO_AN_ANCHOR).await;
                }
            }
            timing
        };
        self.state
            .borrow_mut()
            .timings
            .entry(address)
            .or_insert_with(|| timing.boxed_local().shared())
            .clone()
    }

    pub fn handle_icmp(&self, arrived: Instant, packet: &[u8]) {
        let answer = self.state.borrow_mut().prober.handle_icmp(arrived, packet);
        answer.into_iter().for_each(deliver);
    }

    pub fn handle_probe_sent(&self, id: ProbeId, left: Instant) {
        self.state.borrow_mut().prober.handle_sent(id, left);
    }

    /// Sends the probes that are due, and ends those whose time is up.
    pub fn handle_timeout(&self, now: Instant) {
        let state = &mut *self.state.borrow_mut();
        state.now = state.now.max(now);
        while let Some(first) = state.booked.first_entry().filter(|first| first.key().0 <= now)
            && state.next_send <= Some(now)
        {
            let ((_, number), booking) = first.remove_entry();
            match booking.then {
                _ if booking.waiter.is_canceled() => {}
                Some(lane) => state.book(Booking { lane, then: None, ..booking }),
                None => state.send(number, booking),
            }
        }
        std::iter::from_fn(|| state.prober.poll_expired(now)).for_each(deliver);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let state = self.state.borrow();
        let booked =
            state.booked.first_key_value().map(|((at, _), _)| state.next_send.map_or(*at, |it| it.max(*at)));
        booked.into_iter().chain(state.prober.poll_timeout()).min()
    }

    pub fn poll_probe(&self) -> Option<Probe> {
        self.state.borrow_mut().prober.poll_probe()
    }
}

/// A check that has its answer from an earlier try no longer listens.
fn deliver(Answer { purpose, heard, .. }: Answer<Waiter>) {
    let _ = purpose.send(heard);
}

#[cfg(test)]
mod tests {
    use evencast_netmodel::packet::host_reply;

    use super::*;

    /// Times an anchor that answers whenever `answers` says so of the time since the start.
    fn timing(answers: impl Fn(Duration) -> bool) -> Timing {
        let began = Instant::from_nanos(1 << 40);
        let desk = ProbeQueue::new("192.0.2.1:7400".parse().unwrap(), [0; 32], began);
        let mut timing = desk.time_anchor(Ipv4Addr::new(198, 51, 100, 1)).boxed_local();
        loop {
            if let Some(timing) = timing.as_mut().now_or_never() {
                return timing;
            }
            let Some(now) = desk.poll_timeout() else { continue };
            desk.handle_timeout(now);
            for probe in std::iter::from_fn(|| desk.poll_probe()).filter(|_| answers(now - began)) {
                desk.handle_icmp(now, &host_reply(&probe.packet).unwrap());
            }
        }
    }

    #[test]
    fn probes_that_have_missed_their_turns_keep_their_lanes_pace() {
        let began = Instant::from_nanos(1 << 40);
        let desk = ProbeQueue::new("192.0.2.1:7400".parse().unwrap(), [0; 32], began);
        let echo = Query::echo(Ipv4Addr::new(198, 51, 100, 1));
        let _waiting = Vec::from_iter((0..200).map(|flow| desk.once(echo.repeated(flow))));
        let (late, mut sent) = (began + Duration::from_secs(10), Vec::new());
        while let Some(now) = desk.poll_timeout().map(|it| it.max(late)) {
            desk.handle_timeout(now);
            sent.extend(std::iter::from_fn(|| desk.poll_probe()).map(|_| now));
        }
        assert_eq!(sent.len(), 200);
        assert!(sent.windows(45).all(|it| it[44] - it[0] >= Duration::from_secs(1)));
    }

    #[test]
    fn a_brief_outage_is_not_taken_for_an_anchors_limit() {
        assert!(!timing(|age| !(300..800).contains(&age.as_millis())).is_sparse());
        assert!(timing(|age| age.as_millis() % 100 < 50).is_sparse());
    }
}
