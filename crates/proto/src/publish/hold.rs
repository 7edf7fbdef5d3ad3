//! The venue-wide hold, and the notices that go to the clerks during it.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, TapeRules, WallTime};

use crate::context::Context;
use crate::publish::planner::{Planner, Route};
use crate::wire::Frame;
use crate::wire::batch::Receipt;
use crate::wire::notice::Notice;

/// For a notice's jitter, and for its way out of this host.
const NOTICE_SLACK: Duration = Duration::from_millis(2);
/// A batch closes this much before it has to for its auction, in case the core wakes late.
const CLOSING_SLACK: Duration = Duration::from_millis(3);
/// The most of an order's wait for its batch that counts towards its hold.
const MOST_SERVED: Duration = Duration::from_millis(4);
/// A batch that is held is booked this much before it has to be, in case the core wakes late.
pub(crate) const BOOKING_SLACK: Duration = Duration::from_millis(3);
/// Up to this many clerks, each gets a notice twice. So few cannot spare one that has lost it.
const TWICE_UP_TO: usize = 10;
/// So much of that slack is for the notice's way out of this host.
const USUAL_DELAY: Duration = Duration::from_millis(1);
/// The hold allows for the node's own delays up to this, and the allowance halves in this time.
const LONGEST_DELAY: Duration = Duration::from_millis(100);
const DELAYS_HALF_LIFE: Duration = Duration::from_secs(5);
/// More than one turn of a driver can bring.
const MOST_OWN_NOTICES: usize = 1024;

/// When a batch that closes now is to land.
pub(crate) struct Landing {
    /// How much of the wait the wire does not need.
    pub spare: Duration,
    pub instant: Instant,
    /// What its header calls that instant.
    pub stamp: WallTime,
}

/// All of an auction's copies to one peer fall due together, and each batch costs one.
#[derive(Clone, Copy)]
pub(crate) struct Auction {
    pub stamp: WallTime,
    /// Until when a draft can stay open, and still make it.
    pub last_call: Instant,
}

impl Auction {
    /// How long one publisher's batches for it may fill the wire. The rest of the grace is for the copies' own lateness.
    pub const ROOM: Duration = TapeRules::GRACE.saturating_sub(Duration::from_millis(10));
}

#[derive(Default)]
pub(crate) struct Hold {
    /// None if the driver keeps no tape.
    pub venue_reach: Option<Duration>,
    /// A credit errs low, and is only half a round trip, so it cannot stand for this.
    pub notice_delay: Duration,
    /// The longest that a notice has lately taken from its batch's stamp to the socket, and when that last decayed.
    own_delay: (Duration, Instant),
    /// When the oldest notice that has not left was stamped.
    unsent_since: Option<Instant>,
    /// For this node's own clerk.
    pub own_notices: VecDeque<(Now, Box<Notice>)>,
    /// The roster's clerks, and any others that the tape still has in office.
    pub clerks: Vec<NodeId>,
    /// Only a test network's colluder does that.
    pub is_skipped: bool,
}

impl Hold {
    /// What the hold has beyond the longest delay.
    pub fn margin(context: &Context) -> Duration {
        context.roster.tape().receipt_lead + NOTICE_SLACK
    }

    /// From a batch's close until its instant. It is longer here if a clerk is beyond the venue's reach.
    pub fn length(&self, context: &Context, planner: &Planner) -> Duration {
        let Some(agreed) = self.venue_reach.filter(|_| !self.is_skipped) else { return Duration::ZERO };
        let roster = &context.roster;
        let reach = roster.tape().hold.unwrap_or(agreed.min(roster.rules().max_delay));
        reach.max(self.way_to_clerks(context, planner)) + Self::margin(context)
    }

    fn way_to_clerks(&self, context: &Context, planner: &Planner) -> Duration {
        let delays = self.clerks.iter().map(|&id| planner.audience.known_delay(id));
        // One way of a route can take nearly all of the longest round trip.
        let way = delays.fold(self.notice_delay.min(2 * context.roster.rules().max_delay), Duration::max);
        way + self.own_delay.0.saturating_sub(USUAL_DELAY)
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent_since.is_some()
    }

    /// The notices so far have left the host.
    pub fn handle_sent(&mut self, now: impl FnOnce() -> Instant) {
        if let Some(stamped) = self.unsent_since.take() {
            let now = now();
            self.forget_delays(now);
            self.own_delay.0 = self.own_delay.0.max((now - stamped).min(LONGEST_DELAY));
        }
    }

    pub fn forget_delays(&mut self, now: Instant) {
        let (worst, since) = self.own_delay;
        self.own_delay = (worst.mul_f32(0.5f32.powf((now - since).div_duration_f32(DELAYS_HALF_LIFE))), now);
    }

    /// How much of the hold an order may serve before its batch closes: what neither notices nor copies need. An auction
    /// has no use for that. A node that is behind may need it all, and one that has yet to time a clerk cannot tell.
    pub fn slack(&self, route: Route, context: &Context, planner: &Planner) -> Duration {
        let is_timed = |&id: &NodeId| {
            id == context.me || !context.is_up(id) || !planner.audience.known_delay(id).is_zero()
        };
        if !context.roster.tape().auction.is_zero()
            || !context.lag.is_zero()
            || !self.clerks.iter().all(is_timed)
        {
            return Duration::ZERO;
        }
        let for_notices = self.way_to_clerks(context, planner) + Self::margin(context);
        let needed = for_notices.max(planner.lead(route) + BOOKING_SLACK);
        self.length(context, planner).saturating_sub(needed).min(MOST_SERVED)
    }

    /// How long a notice takes to reach a quorum of the clerks, or all that could vouch for its batch if they are fewer. A
    /// clerk cannot if its copy would come after the grace, so no clerk's word counts for more than that over its credit.
    pub fn way_to_quorum(
        &self,
        delays: &[(NodeId, Duration)],
        context: &Context,
        planner: &Planner,
    ) -> Duration {
        let could_vouch =
            |it: &&(NodeId, Duration)| it.1 <= planner.audience.known_delay(it.0) + TapeRules::GRACE;
        let mut delays = Vec::from_iter(delays.iter().filter(could_vouch).map(|it| it.1));
        delays.sort_unstable();
        let others = self.clerks.iter().filter(|&&id| id != context.me).count();
        delays.truncate(others - self.clerks.len().saturating_sub(1) / 3);
        delays.pop().unwrap_or_default()
    }

    /// `ready` is how long the batch will take to reach the disk, and its orders have `served` that much of their hold.
    /// Its instant is not before `floor`.
    pub fn landing(
        &self,
        now: Now,
        (ready, served): (Duration, Duration),
        floor: WallTime,
        route: Route,
        context: &Context,
        planner: &Planner,
    ) -> Landing {
        let soonest = self.soonest(now, (ready, served), route, context, planner);
        let stamp = soonest.stamp.max(floor);
        let stamp = if self.is_skipped { stamp } else { context.roster.tape().next_auction(stamp) };
        if stamp == soonest.stamp {
            return soonest;
        }
        let spare =
            (soonest.instant - now.mono + (stamp - soonest.stamp)).saturating_sub(planner.lead(route));
        Landing { spare, instant: planner.forecast(now.mono + spare, route), stamp }
    }

    fn soonest(
        &self,
        now: Now,
        (ready, served): (Duration, Duration),
        route: Route,
        context: &Context,
        planner: &Planner,
    ) -> Landing {
        let named_sooner = now.wall - planner.stamp(now, now.mono);
        let spare = match self.length(context, planner) {
            Duration::ZERO => Duration::ZERO,
            hold => (hold + named_sooner).saturating_sub(planner.lead(route) + served),
        };
        let instant = planner.forecast(now.mono + ready.max(spare), route);
        Landing { spare, instant, stamp: planner.stamp(now, instant) }
    }

    /// The auction that an order makes if it is taken now. None if the venue has none.
    pub fn auction(
        &self,
        now: Now,
        ready: Duration,
        context: &Context,
        planner: &Planner,
    ) -> Option<Auction> {
        let rules = Some(context.roster.tape()).filter(|it| !it.auction.is_zero() && !self.is_skipped)?;
        let slowest = if planner.borrowing.is_some() { Route::Split } else { Route::Relayed };
        let soonest = self.soonest(now, (ready, Duration::ZERO), slowest, context, planner).stamp;
        let stamp = rules.next_auction(soonest);
        Some(Auction { stamp, last_call: now.mono + (stamp - soonest).saturating_sub(CLOSING_SLACK) })
    }

    pub fn announce(&mut self, now: Now, context: &mut Context, receipt: &Receipt) {
        if self.venue_reach.is_none() {
            return;
        }
        self.unsent_since.get_or_insert(now.mono);
        let notice = Box::new(Notice::of(receipt));
        if self.clerks.contains(&context.me) && self.own_notices.len() < MOST_OWN_NOTICES {
            self.own_notices.push_back((now, notice.clone()));
        }
        let bare = Frame::BareNotice { instant_ns: notice.instant.as_nanos(), seal: notice.seal };
        let frames = if context.has_wire_5() { bare } else { Frame::Notice { notice } }.to_bytes();
        let is_twice = self.clerks.len() <= TWICE_UP_TO;
        for _ in 0..1 + usize::from(is_twice) {
            context.send_frames(self.clerks.iter().copied(), &frames);
        }
    }
}
